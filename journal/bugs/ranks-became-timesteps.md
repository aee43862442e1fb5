# Ranks of one moment became timesteps, or were not missed

- **Found by.** A model testing the file readers.
- **How it showed.** If only rank 0 stated the time, two halves became two timesteps. An absent outer layer gave a smaller volume.
- **Cause.** Parts were grouped by their time, and none counted as a time. Nothing said how large the whole was.
- **Fix.** One stated time holds for all, and moments must start at the same offset. The whole is held against `WholeExtent` or `dims`, and ranks' numbers may
  have no gap.
- **Cost.** Joining only some ranks needs `--sparse`.
- **Test.** `test_stated_facts.py`. The lack of the last ranks, where no file states the whole, is an expected failure.
