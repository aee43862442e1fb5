# A copy reported success though holders that were written off had more

**Found by** a tester, a model, in 0.6.0.

**How it showed.** After a lost catalog, with holders of three groups written off, `dlvr dataset copy` exited with 0. The source was deleted as the manual says, and the returning holders erased a confirmed timestep. Also, a copy or derivation whose source was deleted meanwhile advised waiting for holders.

**Cause.** The copy asked only whether the recovery had ended. The second passed on the holders' failure without looking why.

**Fix.** The copy of a sealed dataset copies what is known, and then fails with `not_recovered` while unheard holders lie in three groups and one of them may return. After a failure, both calls first see whether their sources are still there.

**Tests.** The last two tests of `test_copying.py`.
