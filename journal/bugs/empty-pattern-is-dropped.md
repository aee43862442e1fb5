# A pattern that matched nothing was dropped

**Found by** a tester, a model.

**How it showed.** A mistyped folder left two outputs out, with exit 0. Names such as `plt00010.old.123` were dropped in silence too.

**Cause.** Matches were simply added to a list.

**Fix.** An empty pattern is an error, at the end if the load follows. A replaced output is left out with a warning, and only beside its successor.

**Test.** `test_a_pattern_that_matches_nothing_is_an_error` and `test_a_replaced_output_is_left_out_aloud_unless_it_is_the_users_choice`.
