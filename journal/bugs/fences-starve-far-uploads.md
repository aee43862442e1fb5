# While disks were refilled, uploads from far away got 503 `catalog_busy`

**Found by** the operator's tester, a model: 7 of 11 uploads failed, with 200 to 300 ms between all machines.

**Cause.** A holder that lacks copies is audited every 5 s, and each audit raises two fences. An upload has to get from its holders' confirmation to its commit between two, which takes about ten round trips.

**Fix.** After a fence, no audit begins for ten times as long as it took, up to 15 s. Holders that fall due meanwhile share the next. That holds for every reason to audit, such as a drain's moves.
In the tester's case at 250 ms, 7 of 7 uploads were saved.

**A second fix.** The tester of the storage fixes, a model, uploaded four blocks at a time. At 300 ms, 11 of 16 still failed. At 200 ms none of 44 did, and at 120 ms one of 52, on a busy machine.
Writers of one timestep queue behind each other's commits, and so outlast the gap. So the recheck of known losses is no longer an audit: it only strikes off losses that are mended.
The first fence is there so that no loss is missed, and the second so that no drop races a commit. A recheck looks for no loss and drops nothing, and never runs beside an audit of the same holder.

With four writers, holders 300 ms away and one of three being refilled, one run each on a busy machine:

| delay of each call to the catalog | before | after |
|---|---|---|
| 0.3 s | 16 of 16 saved, in up to 27 s | 16 of 16, in up to 19 s |
| 0.6 s | 7 of 12 saved | 12 of 12, in up to 26 s |

**What is left.** Real audits still raise fences. They are frequent only with an `orphan_age_s` of seconds, or, by reading, while blocks are moved off a holder. **That is open.**

**Not chosen.** To fence a sweep only if it will drop or set aside. An upload that is under way is on no record, so it would be fenced just when that hurts.

**Cost.** With a slow or distant catalog, a lost copy is noticed up to 15 s later. A holder that lacks copies is swept no more often than any other. An upload that meets an audit still begins again: the slowest took 18 s, against 5.

**Tests.** `test_known_losses_are_checked_again_without_a_fence`, and `test_uploads_get_between_the_fences_of_frequent_audits`. With four writers and a longer delay it is expected to fail.
