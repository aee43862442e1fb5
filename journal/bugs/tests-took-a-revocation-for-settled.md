# A test failed now and then with `unsettled` in its set-up

**Found by** a run of the tests on a loaded machine.

**How it showed.** `test_a_replaced_admin_token_that_the_back_up_lacks_is_refused` got a 503 for a revocation. With eight copies to a core it did in 3 of 51 runs, and with three in none of 30.

**Cause.** The test was wrong. With a gateway dead, a revocation takes 3.4 s of the 9 s for which a call waits. A build with a trace showed a starved gateway, whose 0.3 s timer took 1.9 s and then 3.3 s.
It gave the documented answer, and settled the revocation 5 s later with no further call. No wake-up was lost, and no session was left over, which had been the first guesses.

**Fix.** Where such a revocation only sets the scene, in eight places, `settle` in `test_sessions.py` repeats it after `unsettled`, as the manual tells operators to, and accepts no other refusal. Tests of whether a revocation settles still make one call.
