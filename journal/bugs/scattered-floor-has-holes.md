# A floor of 32,768 tasks was admitted, and came with half of its blocks missing

**Found by** the load tester of 0.2.0, a model.

**How it showed.** Straight after an upload of singly placed blocks, before any region was built, six frames of six with a limit of 2 s lacked 30 to 50% of their blocks. No node had a fault.

**Cause.** Planning such a floor takes 70 to 130 ms, and sending it longer. Admission went by the time before planning, so it gave the floor the benefit of a trial, and by the verdict a refusal was too late.

**Fix.** A floor's pieces are counted before it is planned, which takes 2 to 6 ms. From 4,000 on it gets no trial, and must fit 1.5 times over.

**Cost.** Such a frame is refused at some limits that would just have done, and the limit that it is told is generous: 20 to 30 s where 4 s did.

**Test.** `AFloorOfThousandsOfTasksIsRefusedUnlessItSurelyFits`
