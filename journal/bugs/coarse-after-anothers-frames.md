# One user's costly frames left another's coarse on an idle cluster

**Found by** the frames' tester, a model, in 0.2.0.

**How it showed.** After five frames with a banded function of 1,024 points, another user's plain frames were coarse or refused.

**Cause.** A new transfer function starts from the effort that all others have taken. Each level's figure was corrected only by tasks at that level, which the wrong figure kept few.

**Fix.** A task corrects the other levels too, and [the score foresees a banded function's cost](jagged-functions-cost-too-much.md).
A new function still starts from the others' figures, so its first frames can be coarser than they need be.

**Tests.** `RateBook.AStyleThatFollowsACostlyOneLearnsItsFinestLevelFromTheOthers`.
