# `dlvr status` lists a gateway without the catalog as well

**Found by** a model testing the operator's tools.

**How it showed.** A gateway had missed new keys, and said so when asked. The command printed a healthy cluster.

**Cause.** Of each gateway's own status, only the policy was compared.

**Fix.** It also names a refusal, a lost catalog, and more holders down.

**Test.** `test_without_the_catalog.py`: `test_the_status_command_names_a_gateway_without_the_catalog`.
