# Reductions took a holder past its owner's memory limit

- **Found by.** A model testing the operator's tools.
- **How it showed.** With `--memory 500MB`, statistics of seven fields in blocks of 256 took 704 MB.
- **Cause.** A holder read a block of every field for each of its cores, outside any account.
- **Fix.** Reductions and derivations each keep within `drawing_mb`, but for a single piece. Partly open: that piece is
  one block of each field, and comes on top of the cache.
- **Cost.** Under a limit, fewer blocks are reduced at once.
- **Test.** `tests/cluster/test_reduction_memory.py`.
