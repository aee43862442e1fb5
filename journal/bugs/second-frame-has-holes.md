# A user's second frame was admitted, and then came with holes

**Found by** the tester of the promises, a model. Of two frames asked for at once, the second lacked 56 to 372 of 496 blocks in 4 of 6 tries, while later users got fine pictures. One user with eight threads got black frames on an idle cluster.

**Cause.** A further frame's floor, and every second try of it, was background work. Everybody's detail went first, also detail that was planned after the frame had been admitted.

**Fix.** The floors of a user's second and third frame are normal work, which others see and plan around. Later ones stay in the background, so a flood is refused first.
Once any frame can no longer be refused, what would be a hole is drawn as urgent work.

**What would not do.** A second try as normal work: a holder hands a new task back rather than make an accepted one late.

**Cost.** In the simulator, beside a flood of 20 streams (150 holders, 16 users, two seeds), the others' median fell from 45.9 and 47.0 dB to 45.5 and 46.4.

**Tests.** `Shares.AFurtherFrameThatWasAdmittedComesWholeThoughOnlyUrgentWorkGetsATurn`, `Shares.OnlyAFloodsFloorsWaitForOtherUsersDetail`.
