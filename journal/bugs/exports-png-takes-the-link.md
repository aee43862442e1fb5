# While an export's PNG left a narrow gateway, other users were refused

**Found by** a developer, a model, when a new test of [floors beside an export](floors-wait-behind-detail.md) failed in 3 of 5 runs.

**How it showed.** On 10 Mbit/s, a frame of 64² with a limit of 5 s was refused while the preview of a 4096² export left, though that had ten minutes.

**Cause.** PNGs leave one at a time, however long one takes.

**Fix.** A PNG that needs over 0.5 s, and has eight times that, leaves beside the others. They plan for half of the link meanwhile, and other such PNGs wait. The same test then passed 5 of 5.

**Cost.** None on links that carry a PNG in 0.5 s.

**Still open.** It begins only in a gap between other frames. If it finds none before its own slot, it takes the whole link then: `AnExportsPngThatFindsNoGapGetsOthersRefusedAtItsOwnSlot`, an expected failure.

**Test.** `WhileAnExportsPngLeavesOtherFramesHaveHalfOfTheLinkAndOtherExportsWait`
