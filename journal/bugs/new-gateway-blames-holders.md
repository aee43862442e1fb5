# A gateway that had just started was late, and blamed healthy holders

**Found by** a tester of 0.2.0, a model.

**How it showed.** Its first frames were up to 1.2 s late, and had `failure` events.

**Cause.** A holder that was still being dialled counted as down.

**Fix.** Its orders wait until its first dial has ended, and it is not blamed meanwhile.

**Tests.** `test_promises.py`: `test_a_gateway_that_has_just_started_blames_no_holder_that_it_has_yet_to_reach`, `test_a_gateway_that_starts_while_holders_stall_is_on_time_and_names_them`.
