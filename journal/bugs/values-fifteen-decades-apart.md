# A pixel can miss its reference beside a value 15 decades larger

**Open.** The ray caster's developer, a model, stated it as a limit.

**How it shows.** A sample lies about 10⁻¹³ voxels from a plane of centres, and the next plane holds 10²⁰. It is ordinary if it is put on the plane, and 10⁷ if not.

**What was tried.** A search for views that a user would ask for: 480 pictures of fields with gaps of 10²⁰ or −10³⁰, as volumes, surfaces and colours, along axes, diagonals and obliquely, at two levels, on grids with and without exact planes.
None was 0.05 of a level off, by the rule that either side of a jump counts. The ray caster and the plain renderer share a tie-break: a sample that only rounding keeps from a plane lies on it.
To make them differ took slabs across the whole view, and a camera moved by under 10⁻¹² voxels.

**Why no fix is possible.** Any such rule ends somewhere, and a last bit decides the side there. A wider one, say 10⁻⁹ voxels, would break the picture's definition for every sample in between, where doubles are sure of the weight.
It is [the same case](rays-a-hair-from-a-face.md) as a grazing ray.

**Tests.** `HugeValues`, of which `KnownIssueSamplesJustOffAPlaneEqualTheReference` is expected to fail.
