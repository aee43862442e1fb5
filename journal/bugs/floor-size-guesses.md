# A floor's size was guessed too small after a plain picture, and too large in every new timestep

**Found by** the tester of the frames' fixes, a model.

**How it showed.** On 5 Mbit/s, a picture of 12 kB was followed by one of 1.3 MB, on another background or from the other side of a slab. That was admitted and came 1.5 s late.
A run of like timesteps, which needed 0.9 s each, was refused at 1.5 s for good.

**Cause.** The background and the scale were no part of a look, and a flat face vouched for any camera. Another timestep's floor counted for nothing, and a refusal teaches nothing.

**Fix.** Both are part of the look. A floor of under 0.05 bytes for each pixel that it covers vouches only for its own camera and timestep. Any other also vouches for other timesteps,
scaled by the error that the ranking expects at level 3. A suggested limit allows for twice the expected size.

**What failed.** That error alone did not tell the slab's sides apart: it is one block thick, and the ranking gave both 1,150.

**Cost.** More refusals on narrow links after a flat picture, and longer suggested limits.

**Tests.** `AFloorSizesLikeTimestepsButNoBusierViewAndNoOtherBackground`, `AFlatFaceSaysNothingOfTheOtherSide`, `TheSuggestedLimitDoesForAFloorThatCompressesBadly`
