# On a narrow gateway link, a small frame gave up on its floor with a quarter of its time left

**Found by** the audit's `trickle`, a model's.

**How it showed.** On 10 Mbit/s, frames of 97×61 with a limit of 2 s came with holes after 1.4 to 1.7 s, and their `timeout`s ended then.

**Cause.** [Late floors](late-floors-collide.md) keep out of each other's slots. Those of larger frames are guesses of a third of a second each, which a floor that never comes does not use.

**Fix.** A late floor that such slots would end early makes a draft. If that needs at most 35 ms of the link, it waits for its own last moment, and leaves sooner only just ahead of a long PNG that would make it late.

**What failed.** To count the others' PNGs once they were made left a moment in which the long one could leave and the draft could not.

**Cost.** None where no slot takes 0.1 s. Each such draft can take 35 ms of another frame's margin.

**Still open.** Larger drafts still keep out of each other's guessed slots: `KnownIssues.LateFloorsOnANarrowLinkEndEachOtherEarly`, an expected failure.

**Test.** `ASmallLateFloorWaitsUntilItsLimitOrUntilALargeOneNeedsTheLink`
