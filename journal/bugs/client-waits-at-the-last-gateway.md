# A reduction hangs at a frozen gateway, though another serves

**Found by** a model testing the clients.

**How it showed.** One of two gateways was frozen, and the other restarted during a series. The command printed nothing more, and Python waited for two minutes.

**Cause.** Both clients stopped watching once every gateway had had its turn, and the command's reductions have no time limit.

**Fix.** The last gateway is watched like the others. If it is silent, one that had failed and is well again gets a second turn.

**Test.** `test_a_call_leaves_the_last_gateway_for_one_that_has_restarted`.
