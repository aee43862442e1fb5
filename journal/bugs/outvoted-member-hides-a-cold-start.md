# An outvoted member hides a cold start

**Found by** a model testing rollbacks.

**How it showed.** Two old images and two lagging members outvoted a write. Its member then completed a majority for a wiped gateway, before either image had marked the catalog. Other bytes replaced the block.

**Cause.** Only the cold members knew of the cold start.

**Fix.** They raise their Raft term to a new era before they vote, and a gateway marks any era that is unmarked. [recovering.md](../recovering.md#what-is-left) has the design, and the case that stays.

**Cost.** After an election, a gateway makes three more reads.

**Test.** `test_outvoted_members.py`. Its elections are a race, so not every run reaches the faulty state. One run without the fix passed. So a second test there takes the members' marks away, and leaves only the term.
It also showed that a gateway which first heard the outvoted member, and then the others, served nobody for good: it restarted itself only if it had begun. Now it does so before that too.
