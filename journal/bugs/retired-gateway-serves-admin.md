# A retired gateway served the admin on connections that were open

Found by the rights tester, a model. It made tokens and deleted datasets.

**Cause.** Only new connections and the lease checked for retirement, and the cluster's own token needs no lease.

**Fix.** Each call checks, before and after its body. It costs nothing.

**Test.** `test_sessions.py::test_a_retired_gateway_hangs_up_on_the_admins_open_connection`.
