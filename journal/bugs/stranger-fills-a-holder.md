# A client with no keys took a holder to gigabytes, and could stop direct ingest

Found by the rights tester, a model. One `PutBlocks` of 150 MiB of empty copies needed over 4 GB. So did empty calls whose refusals were never
read. The manual itself said that anyone could use up the memory for loaders, by announcing large messages and sending nothing.

**Cause.** A holder parsed a message before it looked at the grant inside. Its allowance counted bytes on the wire, and neither what they
become nor the replies.

**Fix.** A connection without a certificate is a stranger until one of its calls succeeds (`common/net/guest.h`). A stranger gets enough to show a
grant, and gives way when connections run out. Every message of a guest is counted at the most that it can swell to, and unsent replies are few.
For peers with keys, a long body's parts are counted before it is parsed (`common/protocol/parsed_size.h`).

**Cost.** A loader first puts an empty batch on each connection: one more round trip for each holder. No new message was needed.

**Tests.** `endpoint_test.cpp` (strangers and guests), `parsed_size_test.cpp`, and
`test_bad_calls.py::test_a_message_that_would_swell_once_parsed_is_not_parsed`.

A smaller limit on bodies alone would have left the allowance open to strangers.
