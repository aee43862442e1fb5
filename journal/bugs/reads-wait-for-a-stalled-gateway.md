# `dlvr read` and `dlvr value` waited out a stalled gateway, again for each part

- **Found by.** The clients' tester, a model.
- **How it showed.** A value took 30 s and a small slice 150 s, with another gateway well.
- **Cause.** A call had only its timeout, and each part began at the first gateway.
- **Fix.** A call that takes over a second is watched, and moves on once its gateway is silent and another answers.
  Parts begin at the gateway that answered.
- **Cost.** A thread for each call, where there are several gateways.
- **Test.** `tests/cluster/test_passing_over.py`: `test_reading_leaves_a_stalled_gateway_long_before_its_timeout`.
