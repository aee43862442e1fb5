# A drain filed voxels under another time

- **Found by.** A model testing rollbacks.
- **How it showed.** After an accepted loss, a timestep had got a new time. A holder of its former blocks was drained, and the timestep became ready with those.
- **Cause.** The drain handed on the copies and their receipts. Only the leaver's description had told them from the new timestep's.
- **Fix.** A drain hands on no copy that a recovery leaves out for its time.
- **Cost.** Those copies stay on the drained holder's disk alone.
- **Test.** `tests/cluster/test_generations.py`: `test_a_drain_files_no_block_under_another_time`.
