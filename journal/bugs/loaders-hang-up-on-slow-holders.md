# Many loaders hung up on slow but healthy holders

**Found by** the storage tester, a model.

**How it showed.** Sixteen loaders on three holders slowed 40 times saved nothing in 150 s.

**Cause.** A holder told its loaders that it was alive only while it received or stored something. Merely to receive 256 MB used up 52 s of its share of a core, in which it did neither.
The loaders hung up and sent it all again, which cost as much once more.

**Fix.** It also tells them while a storage thread waits for its turn on the processor. One that is stuck in a disk call stays silent.

**Cost.** None known.

**Test.** `AHolderThatWaitsForItsProcessorIsNotSilent`
