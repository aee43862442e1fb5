# A drain failed if its holder had copies in hundreds of timesteps

**Found by** the storage tester, a model.

**How it showed.** With 400 timesteps and groups 300 ms apart, or 2,000 and 40 ms, `dlvr drain` exited with 1 once the copies had moved. Nothing was lost.

**Cause.** A check asked the homes of each timestep's spare copies in turn, also when its time for reading them back was up and the answer could change nothing. That took over the command's minute. The audit, which drops the spares, did the same.

**Fix.** Both ask nothing more once their time is up.

**Cost.** A timestep that a check has not reached gives no remark, so the reason for a stuck drain may show later.

**Test.** `test_drain.py::test_a_check_of_a_long_series_ends_before_the_command_gives_up`
