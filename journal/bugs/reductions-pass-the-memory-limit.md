# Reductions took a holder past its owner's memory limit

- **Found by.** A model testing the operator's tools.
- **How it showed.** With `--memory 500MB`, statistics of seven fields in blocks of 256 took 704 MB.
- **Cause.** A holder read a block of every field for each of its cores, outside any account.
- **Fix.** Reductions and derivations each keep within `drawing_mb`, but for a single piece. If a block of each field
  would not fit, a reduction reads them in slabs of tiles, in the same order and so to the same bits.
- **Open.** Blocks that are fetched from a peer come whole, and a derivation holds the block that it makes.
- **Cost.** Under a limit, fewer blocks are reduced at once, and slabs are copied once more.
- **Test.** `tests/cluster/test_reduction_memory.py`.
