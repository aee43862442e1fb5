# An outer group's time beat the one beside the array

**Found by** the tester of the loaders' fixes, a model.

**How it showed.** `/run` had the attribute 0, `/run/s1/time` was 5, and the timestep was saved at 0.

**Cause.** Any group but the root could overrule an array.

**Fix.** Only a group that is nearer than the array can.

**Test.** `test_a_time_beside_the_array_comes_before_an_outer_groups`
