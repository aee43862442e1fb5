# Copies that have nowhere to go keep others from being made

**Found by** the testers of storage and of data losses, and an outside tester, all models, in 0.2.0.

**How it showed.** With one group full, blocks stayed at one copy though another group had room. More than 4,096 such cubes hid all later ones.

**Cause.** A holder with one byte of room counted as a successor, and each plan looked at the same first 4,096 cubes.

**Fix.** A place counts as fillable only if a block fits, and a job shrinks to what fits. Cubes that are stuck, busy or resting take no part of the 4,096, and each plan begins at another timestep.

**Cost.** A cube may be split over two holders when room is short.

**Tests.** `RepairPlanTest`: `AGroupWithAFewBytesLeftHoldsUpNoOther`, `MovesAsMuchOfACubeAsFits`, `CubesThatAreStuckOrRestingHideNoOthers`; `test_stuck_repairs.py`.
