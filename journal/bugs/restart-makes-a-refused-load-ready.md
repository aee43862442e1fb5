# A restart made a refused load ready

**Found by** a model testing the operator's tools.

**How it showed.** `dlvr ingest` refused a file that changed, with 511 of 512 blocks saved. After `dlvr down` and `dlvr up`, or `dlvr recover`, the timestep was ready, as a mixture of two states.

**Cause.** The loader held back only the record of its last block. The block itself lay on three holders, and a recovery must take that for a block that may have been confirmed.

**Fix.** The last block is read into memory, the file is read again and compared with the other writers' blocks, and only then is that copy sent. It is now the last one that is unsaved, whatever its number.

**Cost.** One more plan and one more round trip to the holders for each timestep.

**Test.** `test_a_mapped_file_that_changes_never_becomes_ready`.
