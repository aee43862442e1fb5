# New holders count as ready before they are witnesses

**Found by** CI, in `test_a_series_that_is_newer_than_the_loss_grows_without_the_holder`.

**How it showed.** After a restore with five of six holders up, every change got a 503: "too few holders have said what was revoked".

**Cause.** An empty folder has gaps until a sound catalog fills it in. Only the director did that, every 0.5 s. `dlvr up`, `dlvr_holders_ready` and the status did not wait:
in three starts of three, the gaps closed 0.02 to 0.37 s after `dlvr up` had returned. Holders that were stopped in that moment proved nothing to the next recovery.

**Fix.** Every gateway fills a folder in as soon as its holder connects, or the recovery ends. Until then the holder is not ready, and neither the status nor `dlvr recover` tells of the end.
A first `dlvr up` waits for that however slow the machine is.

**Cost.** One more call on each new connection to a holder. Just after a recovery, a holder with a hung disk can hold up the status for 3 s.

**Test.** `test_new_folders.py`. Without the fix it is a race, which one case of three lost, with CI's message.
