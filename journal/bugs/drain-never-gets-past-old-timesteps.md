# A drain never ended if its holder had forgotten copies in many timesteps

**Found by** the operator tester, a model.

**How it showed.** After a restore, with 120 forgotten timesteps and groups 80 ms apart, `dlvr drain` levelled off at 90 copies left, with no remark.

**Cause.** Each check began at the first timestep, and had 5 s for work. Copies that were handed on stay on the leaver, so finding that out again used up the time.

**Fix.** A check first surveys all such timesteps, 16 at a time. Its 5 s begin after that, so each check hands on more. The tester's drain ended after 100 s, on a busy machine.

**Cost.** A check that also has spare copies to read back can take 5 s longer.

**Test.** `test_drain.py::test_each_check_hands_on_more_of_many_forgotten_timesteps`
