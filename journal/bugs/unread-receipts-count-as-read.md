# Other bytes replaced a forgotten block, since its holder had stalled once

**Found by** the storage developer, a model, from a lead.

**How it showed.** A holder came back with a disk that the recovery had not seen, and was paused during the next upload. Once it ran again, other bytes for its block got a 200, before its audit.

**Cause.** [A gateway reads each holder's receipts](receipts-that-uploads-overlooked.md) once for each connection, and a read that failed counted too. A holder that has stalled comes back on the same connection. One that connected anew during the round was counted as read as well.

**Fix.** A read does not count if the holder went down during it, or has another connection by the end of the round. A holder that is up gets 10 s to answer, as in a search, and not 2 s.

**Cost.** In a dataset that is older than a recovery, a holder that is up but whose reads hang delays a gateway's first upload to a timestep by 10 s.

**Not built.** To refuse uploads until such a holder answers. One bad disk would stop all loads into older datasets for good. It counts as down instead, and its audit finds the receipts later.

**Test.** `test_unheard_holders.py::test_an_upload_reads_the_receipts_of_a_holder_that_stalled_at_the_first_try`
