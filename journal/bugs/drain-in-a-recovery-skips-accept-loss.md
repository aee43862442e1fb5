# A drain during a recovery let it end without `--accept-loss`

**Found by** a model testing the operator's tools.

**How it showed.** After a restore, a block's emptied holder was drained and its two absent ones were written off. The recovery ended, and other bytes replaced the saved block. It also showed with no lost disk, if the drained holder's heir went down.

**Cause.** A drained holder counts as replaced, so the recovery forgot what it had lost. And an heir that was listed before it got its copy was not awaited.

**Fix.** No drain ends while the catalog recovers.

**Cost.** A leaver must stay until then.

**What went wrong.** The fix was committed without a run of the older drain tests. One of them waited for a drain to end inside a recovery, and hung. It now waits until only the recovery holds the drain up, makes the same check of the first records, and then also ends the drain and wipes the leaver.

**Test.** `test_a_drain_does_not_stand_in_for_accepting_a_loss`.
