# With unequal clocks, a second replacement of the admin token revoked the new one

**Found by** the tester of the fixes to tokens and sessions, a model.

**How it showed.** The token was replaced on a gateway whose clock was ahead, and soon again on another. The newest was revoked, and the one before it kept.

**Cause.** A gateway whose last token was lost already compared its file's time with that of another machine's file.

**Fix.** Times count only for a gateway with no token on record, or whose last one is lost in a catalog that has gone back.

**What failed.** At first the exception went altogether. The tester of that fix, a model, restored a back-up: a stale gateway's replaced token then looked new and revoked the valid one, and the holders reported the stale one lost, so none was left.

**Cost.** A token that was installed on a gateway that was down, and that no gateway ever ran with, replaces a later one when that gateway starts.

**Tests.** `test_a_second_replacement_of_the_admin_token_does_not_hang_on_clocks`, `test_a_stale_gateways_admin_token_does_not_revoke_the_newest_after_a_restore`
