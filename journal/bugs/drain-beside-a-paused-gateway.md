# A drain could not end beside a paused gateway

**How it showed.** With one gateway paused, three of six holders were drained. The last command failed with `unsettled`.

**The cause.** The end of a drain revokes the holder, which must hold on the paused gateway too. That takes a majority of its witnesses, and revoked holders cannot be asked.
The roll call would have ended that gateway's session after 10 s, but by then three of its six witnesses had been shut out.

**The fix.** A drain does not end while some session has a majority only with the leavers. The roll call then uses them. `test_a_gateway_that_wakes_draws_from_where_the_blocks_are_now` has six holders again.
