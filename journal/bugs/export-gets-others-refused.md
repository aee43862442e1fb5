# One export got other users' frames refused, or left them only their floors

**Found by** the tester of the promises, a model. Beside one `full_detail` frame of 17,576 blocks, another user's small frame was refused at limits of 500 and 2000 ms, where 0.2.0 drew it in full.
A smaller export left others coarse, and on a gateway of 100 Mbit/s it had them refused with suggested limits of 35 to 91 s.

**Cause.** Three forecasts counted work that is spread over minutes as if it all stood before a new frame: the loop's open tasks, the holders' background backlog, and, once the gateway's link was full, all bytes still to come.
Holders take the earliest deadline first, so it does not.

**Fix.** Background work that is due in over 5 s is a class of its own in every forecast, `Priority::patient`. Holders still order it as background. On a full link it counts by the delay that answers really have.

**What failed.** Leaving such tasks out of the loop's backlog alone ended the refusals, but frames stayed at a mean level of 1.7, since their last pass is planned in the background.

**Cost.** A holder's report has one more figure.

**Still open.** A holder with thousands of tasks queued takes longer over each order. With holders slowed 15 times, a frame of 150 ms took 550 beside the large export, and at a limit of 500 ms it came as its floor.
A frame of thousands of tasks with an interactive limit counted in full on the loop until [a later fix](dead-and-distant-work-as-backlog.md).

**Tests.** `Shares.TasksThatAreNotDueSoonAreInNoInteractiveFramesWay`, `Shares.TheDetailOfAnExportIsNoBacklogOfTheLoopForOthers`, `Link.AnExportThatFillsItHoldsUpAFloorOnlyByTheQueueThatItHasMade`.
