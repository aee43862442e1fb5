# Uploads went unanswered for minutes, and a refused one could be saved

**Found by** a model testing slow catalogs.

**How it showed.** While the catalog's answers trickled, an upload waited for as long as they did. If the confirmation of its commit was lost, it got `catalog_down`, although the block was saved.

**Cause.** Each step had a limit, often one that progress puts off, and the whole had none. An upload also kept its turn on the link while it waited for the catalog, so others queued behind it. Holders never learnt that a caller had given up.

**Fix.** A call has one `Deadline` of 60 s, which stands still only while its voxels move or wait for the link. When it passes, or the client has left, one stop token ends the puts, takes them out of the holders' queues, and keeps the blocks out of every later transaction. A refusal is `outcome_unknown` once they may have been sent to the catalog. [The list of waits](../waits.md) has the rest.

**Cost.** A catalog that needs over 60 s for one call's steps takes no uploads. During a rolling upgrade, an older holder logs each cancellation as an unknown message.

**Wrong guesses.** A deadline that grows with the body would give a block of 64 MB five minutes to wait for the catalog, and still refuse it needlessly on a shared narrow link.

**Test.** `test_upload_deadlines.py` and `cancelling_test.cpp`.
