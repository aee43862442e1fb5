# Fields of different times were combined

- **Found by.** A model testing the numbers.
- **How it showed.** Temperature lacked one dump. `density * temperature` then paired t = 1 with t = 2, and gave 6e9 for
  4e9.
- **Cause.** Timesteps are paired by number, and only putting a dataset beside another compared times. Nothing compared
  units of length or time.
- **Fix.** `common/protocol/combining.h` decides for every pair of a call's datasets. Reductions, derivations,
  `colour_by`, `beside` and appends all ask it. Pairing by time instead would have given holders a timestep for each
  input, and frames' manifests two.
- **Wrong guess.** A short list of spellings refused `um` beside `micrometers`, as another model found by testing it.
- **Cost.** Such calls are refused. Fields beside one another cannot have different cadences, unless they had parted
  before. Units are compared by spelling, so 1000 ms is not 1 s.
- **Test.** `tests/cluster/test_combining.py`.
