# A gateway that ran on hid a small rollback, and a saved block was replaced

- **Found by.** A model testing rollbacks. A test of ours that failed now and then had the same cause.
- **How it showed.** The members started from images that were a few writes old. With every holder up, a saved block got a 404, and other bytes took its place.
- **Cause.** The marks of the cold start lifted the revision past the lost writes, and the gateway took equal or higher revisions for the same history. It read the
  directory again, but kept its pages of blocks. So its recovery pass saw nothing missing, and ended the state.
- **Fix.** Each watch must begin with the last write that the gateway has, and each probe compares the beacon's value. Failing that, the catalog is read again. It must then have
  every dataset, deletion, revocation and saved block that the gateway had, or it counts as having gone back. No pass can run before that comparison.
- **Cost.** A watch that resumes after its last write was compacted away reads the catalog again.
- **Test.** `tests/cluster/test_small_rollbacks.py`, and `Replica.IsNotLoadedFromACatalogThatHasLostABlock`.
- **Not chosen.** To count any other history as a loss. A gateway that has followed one damaged member would then void every token, with nothing lost.
