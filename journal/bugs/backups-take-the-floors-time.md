# On an idle cluster, a finer pass's backups left holes in the floor

**Found by** the tester of the clients' fixes, a model.

**How it showed.** One user, nine slowed holders, a limit of 0.85 s and no fault. Three frames in 50 lacked a fifth of their blocks or more, between frames that reached level 0 in 0.6 s.

**Cause.** Holders handed back some of the finer pass while the floor was still being drawn. Each piece got an urgent backup with the floor's own deadline, so a floor of 30 tasks shared its
holders with 300 more. Their messages took the time, and neither pass came whole.

**Fix.** While a holder that is well owes a part of the floor, finer passes get no second try and no backup. Three runs of 50 then had no hole. About one such frame in six still ends as its floor, as before.

**Wrong guess.** That the holders' periodic probe of their processors held up the floor. The gateway's count of tasks showed otherwise.

**Test.** `Overload.AFinerPassThatIsHandedBackTakesNothingFromAFloorThatIsStillComing`.
