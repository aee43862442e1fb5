# Given times went to other outputs

**Found by** a tester, a model.

**How it showed.** `--times 2,1 late early` swapped the two outputs.

**Cause.** Outputs were sorted by their own clocks, and the times were not.

**Fix.** With given times the listed order holds, so the rule of plain files applies.

**Test.** `test_given_times_stay_with_their_outputs`.
