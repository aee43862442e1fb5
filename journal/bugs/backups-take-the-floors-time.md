# On an idle cluster, a finer pass's backups left holes in the floor

**Found by** the tester of the clients' fixes, a model.

**How it showed.** One user, nine slowed holders, a limit of 0.85 s and no fault. Three frames in 50 lacked a fifth of their blocks or more, between frames that reached level 0 in 0.6 s.

**Cause.** Holders handed back some of the finer pass while the floor was still being drawn. Each piece got an urgent backup with the floor's own deadline, so a floor of 30 tasks shared its
holders with 300 more. Their messages took the time, and neither pass came whole.

**Fix.** While a holder that is well owes a part of the floor, what was handed back of finer passes gets no second try and no backup. Two runs of 50 then had no hole. About one such frame in six still ends as its floor, as before.

**What failed.** At first all recovery of finer passes waited. The last tester of the frames, a model, stalled a group, whose holders count as well for 0.7 s: 22 of 48 short frames had holes, against 4 before.
With only handed-back work waiting, 4 had, at limits of 400 and 500 ms, for [another cause](stalled-group-makes-holes.md).

**Wrong guess.** That the holders' periodic probe of their processors held up the floor. The gateway's count of tasks showed otherwise.

**Test.** `Overload.AFinerPassThatIsHandedBackTakesNothingFromAFloorThatIsStillComing` and `AFinerPassIsRecoveredFromAStalledHolderThatAlsoOwesTheFloor`.
