# A copy reported success though holders that were written off had more

**Found by** a tester, a model, in 0.6.0.

**How it showed.** After a lost catalog, with holders of three groups written off, `dlvr dataset copy` exited with 0. The source was deleted as the manual says, and the returning holders erased a confirmed timestep. Also, a copy or derivation whose source was deleted meanwhile advised waiting for holders.

**Cause.** The copy asked only whether the recovery had ended. The second passed on the holders' failure without looking why.

**Fix.** The copy of a sealed dataset copies what is known, and then fails with `not_recovered` while any holder that was written off may return. After a failure, both calls first see whether their sources are still there.

**Wrong guess.** That only write-offs in three groups need count. A second tester revoked one of the three, or emptied it, and the copy succeeded again. Nothing on record tells afterwards that a holder came back empty.

**Cost.** After a loss, a dead holder must be revoked before a copy exits with 0, even if it had nothing more.

**Tests.** The last two tests of `test_copying.py`.
