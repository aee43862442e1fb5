# A stalled group left holes in short frames

**Found by** the last tester of the frames, a model.

**How it showed.** Twelve slowed holders in four groups, 80 ms apart. The gateway's own group was paused as a frame was sent. At limits of 300 to 850 ms, 39 of 48 frames had holes, though every block had two live copies.

**Causes.** A holder counts as well until it has been silent for 0.7 s. Until then its tasks were tried again only near the end, and on its neighbours, which looked near and idle.
And a finer pass with faint holes was shown in place of a whole floor, if a fault seemed to have made them.

**Fix.** A frame takes a group for stalled once work is half overdue there, and none of its holders has been heard since that was due, while another group has. All its tasks there are then at risk,
and it is used only where no other will do. The judgement is the frame's own, so a wrong one refuses nobody. A whole picture now always wins over one with holes.

With the first change alone, 2 of the 48 had holes, both at 300 ms.

Only time in which the gateway itself runs counts as silence, and it takes 30 ms. At first any did, so after a stall of its own it doubted all groups but the first that it read.

**Cost.** A slow group of very few holders can get second tries that it did not need. A frame that would have been fine but for a faint hole is all at level 3.

**Not chosen.** To doubt each holder by itself would double the work of every floor that is slower than its forecast. To acknowledge each order would add a message for each to the gateway's loop.

**What no design can do.** A second try needs a round trip after the first is overdue. A limit of under about four round trips has no time for both, and the stall may begin after the verdict.

**Tests.** `AShortFrameIsWholeThoughTheNearestGroupStalls`, `AGatewayThatHasItselfStalledTakesNoGroupForSilent`, `AWholeFloorIsShownRatherThanAFinerPassThatStalledHoldersHaveLeftHolesIn`
