# Files were saved under other times than their own

- **Found by.** A model testing the commands.
- **How it showed.** Files listed newest first ran backwards under `--times`. A file of 0.3 took its neighbour's 0.2. A restarted run lost its times. `--time
  0.781472` was one bit off, so Python appended it again.
- **Cause.** Own times were dropped whenever they were few or did not rise. CLI11 reads a double by way of `long double`.
- **Fix.** Falling files need falling `--times`. A partial load sends its own times, with nulls between, and the gateway holds them against the neighbour's. An
  array of times is kept in any order. Options are rounded once.
- **Cost.** Files that state falling redshifts as their time cannot be given rising `--times` in one command.
- **Test.** `test_joining_a_dataset.py`, `test_stated_facts.py`.
