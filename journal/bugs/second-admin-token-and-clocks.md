# With unequal clocks, a second replacement of the admin token revoked the new one

**Found by** the tester of the fixes to tokens and sessions, a model.

**How it showed.** The token was replaced on a gateway whose clock was ahead, and soon again on another. The newest was revoked, and the one before it kept.

**Cause.** A gateway whose last token was lost already compared its file's time with that of another machine's file.

**Fix.** That exception is gone. Times count only for a gateway with no token on record.

**Cost.** A token that was installed on a gateway that was down, and that no gateway ever ran with, replaces a later one when that gateway starts.

**Test.** `test_a_second_replacement_of_the_admin_token_does_not_hang_on_clocks`
