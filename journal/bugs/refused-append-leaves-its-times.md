# A refused append leaves its times behind

**Found by** a model testing the fixes of loading. **Open.**

**How it shows.** An append of several timesteps begins at an existing time, with other values. It is refused, but its later times stay in the dataset, unready. The true next timestep is then refused, since it does not come after them. No saved block changes.

**Cause.** The dataset grows before any block is sent, and only a block's upload compares values.

**Not tried,** for lack of time: to send the existing timesteps before the dataset grows, in both loaders.

**Test.** `test_an_append_of_other_values_adds_none_of_its_times`, an expected failure.
