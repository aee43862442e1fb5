# Margins were never compared in a timestep that 0.4.0 began

**Found by** the model that [added the comparison](mixed-uploads-have-seams.md).

**How it showed.** A timestep with blocks of two volumes, of which 0.4.0 had recorded one or more, was drawn with seams for ever.

**Cause.** The sums cancel only over all of a timestep's blocks, and those blocks had none.

**Fix.** The gateway that directs repair looks for whole timesteps with such pages. It has holders read each of a page's blocks, with the call that a recovery uses, and records the page's sums. A timestep that fails is tried again, after up to an hour.

**Cost.** After an upgrade, one copy of every older block is read once, with one call at a time on each holder. A mixture that 0.4.0 drew is then refused.

**What that left.** Until then the timestep was drawn unchecked. The sums need every block's voxels, so nothing can tell sooner, and refusing such frames would shut all older data after an upgrade: for hours in a large cluster, and for ever where a block is lost. [Later](../exact-margins.md) a frame came to start the reading itself, and to be refused if that takes too long.

**Tests.** `test_seams.py`. `test_upgrade.py` shows that each release's data passes.
