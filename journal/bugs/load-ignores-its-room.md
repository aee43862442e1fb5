# A load ignored its batch job's memory and its temporary folder

**Found by** a tester, a model, by reading.

**How it showed.** A load was sized by the machine's memory, and a plotfile of 16 MB could need 33 GB of temporary files with no word.

**Cause.** Nothing asked about either.

**Fix.** `room.py` counts an output's arrays from its tree, and refuses before anything is read or made. It also limits how many outputs go at once.

**Test.** `test_a_batch_jobs_memory_bounds_a_load` and `test_a_load_needs_room_for_its_temporary_files`.
