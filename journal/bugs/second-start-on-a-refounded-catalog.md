# A gateway's second start on a refounded catalog did not wait for the holders

**Found by** the tester of the fixes to tokens and sessions, a model.

**How it showed.** A gateway had missed the replacement of the admin token, and started twice before any holder. The old token made another admin token, which lasted.

**Cause.** Only the gateway's note of its last catalog showed the change, and its first start overwrote that.

**Fix.** It marks the catalog as `forgetful`, whether that was restored or founded again.

**Cost.** Until `dlvr recover`, each gateway that starts on a refounded catalog waits for half of the holders.

**Test.** `test_a_gateway_that_starts_twice_on_a_catalog_founded_again_still_waits_for_the_holders`
