# A recovery still sometimes ends on one empty holder

**Found by** a developer, a model, rerunning an earlier tester's script. **Open.**

**How it shows.** A new cluster of six holders saves a dataset, and at once loses its catalog and one holder's disk. With only that holder up, `dlvr recover` exits with 0, the dataset gets 404, and another takes its name.
The saved one returns under a stand-in name. This showed in 1 of 6 runs at 3751a439, and in 1 of 3 at c7b586ed.

**Cause.** Not traced. A guess is that the gateway had not yet written the holders that it knew to its disk.

**Test.** None yet.
