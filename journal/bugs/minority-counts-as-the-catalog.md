# With most of the catalog stalled, frames were refused only at their limit

**Found by** a tester of the frames' fixes, a model.

**How it showed.** In the first 1.5 s after three members were paused, frames of 2 s that needed summaries were refused after 2 s. With a limit over 5 s that lasted 3 s.

**Cause.** Any bytes from any member counted as the catalog being heard: a lone leader's lease renewals, and the start of an error. A long limit took every fresh stall for an election.

**Fix.** Only a transaction's answer counts, since that takes a majority. A frame with a long limit also asks every member for its version, which needs no leader and no disk.
If most are silent for 130 ms, no election can end the stall, and the frame is refused.

**Not chosen.** To refuse whenever summaries take over 130 ms keeps every refusal in time, but refuses figures during each election, slow sync or large read.

**Cost.** Five small calls for such a frame. A stall of over 130 ms now refuses a long frame that could have outwaited it.

**What no design can do.** A catalog that is over 30 ms away cannot be asked in time, and one may stall just after it has answered. If that outlasts the limit, the refusal comes at the limit.

**Tests.** `test_a_frame_is_refused_at_once_though_a_minority_of_the_catalog_answers`, `test_a_long_frame_is_refused_at_once_when_the_catalog_stalls`
