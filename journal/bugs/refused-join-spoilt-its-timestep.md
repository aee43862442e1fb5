# A refused join had already saved voxels

- **Found by.** A model testing the clients.
- **How it showed.** `dlvr ingest --join` met a stale rank's file at an overlap, and exited with 2. The right files were then refused too, since other values were saved.
- **Cause.** Overlaps are compared as they are read, and the check before sending stopped at the first box of a float32 array.
- **Fix.** An array whose pieces overlap is read through before anything is sent.
- **Cost.** One more reading of such files by `dlvr ingest`.
- **Test.** `test_stated_facts.py`: `test_every_overlap_is_compared_before_anything_is_sent`.
