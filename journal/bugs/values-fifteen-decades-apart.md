# A pixel missed its reference beside a value 15 decades larger

The ray caster's developer, a model, stated it as a limit.

**How it showed.** A sample lies about 10⁻¹³ voxels from a plane of centres, and the next plane holds 10²⁰. It is ordinary if it is put on the plane, and 10⁷ if not.

**Cause.** Both renderers put a sample on a plane that only rounding keeps it from. But each had its own reach for that, and its own rounding of the place.

**Fix.** Both take the place from `VoxelRays::sample_place`, bit for bit, as for [grazing rays](rays-a-hair-from-a-face.md). The ray caster also mixes from the nearest voxel, which keeps its digits.

**What it does not do.** A renderer with no such rule shows its own rounding noise, times 10²⁰, and so differs. One did in 10 of 320 views along axes and diagonals, on grids whose planes doubles cannot hold.

**Test.** `HugeValues.SamplesJustOffAPlaneEqualTheReference`.
