# While disks were refilled, uploads from far away got 503 `catalog_busy`

**Found by** the operator's tester, a model: 7 of 11 uploads failed, with 200 to 300 ms between all machines.

**Cause.** A holder that lacks copies is audited every 5 s, and each audit raises two fences. An upload has to get from its holders' confirmation to its commit between two, which takes about ten round trips.

**Fix.** After a fence, no audit begins for ten times as long as it took, up to 15 s. Holders that fall due meanwhile share the next. That holds for every reason to audit, such as a drain's moves.
In the tester's case at 250 ms, 7 of 7 uploads were saved.

**What is left.** The tester of the storage fixes, a model, uploaded four blocks at a time. At 300 ms, 11 of 16 still failed. At 200 ms none of 44 did, and at 120 ms one of 52, on a busy machine.
Writers of one timestep queue behind each other's commits, and so outlast the gap. **That is open,** and the next thing to try is below.

**Not chosen.** To leave out the fences that a recheck does not need. Each is part of the argument that no drop races a commit, and this fix leaves that argument alone.

**Cost.** With a slow or distant catalog, a lost copy is noticed up to 15 s later. An upload that meets an audit still begins again: the slowest took 18 s, against 5.

**Test.** `test_uploads_get_between_the_fences_of_frequent_audits`. With four writers and a longer delay it is expected to fail.
