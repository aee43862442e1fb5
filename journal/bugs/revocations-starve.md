# With a gateway down, overlapping revocations starved each other

Found by the rights tester and the history tester, both models. With one every 2 s, 7 of 10 were refused as `unsettled`, with every holder up.

**Cause.** A holder told only how long it had kept the youngest of a batch.

**Fix.** It tells each one's age, and each settles by itself. Rounds run side by side, so a stalled holder delays none. It costs nothing.
Adding up answers over several rounds would be simpler, and wrong: the majority must have it during one and the same term.

**Tests.** `test_sessions.py::test_later_revocations_do_not_hold_up_an_earlier_one`, and `revocation_board_test.cpp`.
