# A recovery repeated an old deletion, and destroyed voxels that were saved after it

- **Found by.** A model testing rollbacks.
- **How it showed.** A dataset was deleted while three holders ran. The catalog was restored without them, and a timestep was saved. When they returned, that timestep left every disk.
- **Cause.** Whether anything had been saved since was guessed from which holders answered. Holders that were away or written off did not count.
- **Fix.** A deletion covers only the stamps that it knew, and a holder whose description has a higher one keeps its blocks: see [generations.md](../generations.md).
- **Cost.** A dataset's first upload after each cold start takes one more write to the catalog.
- **Test.** `tests/cluster/test_hidden_datasets.py`. The stamps have since given way to [hiding](../hidden-deletions.md).
