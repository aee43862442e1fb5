# Surfaces where a ray grazes its way in

Three seeds of `RandomSurfacesTest` have pixels 8 to 53 levels from the reference. We followed one ray of each in 80 digits.
All three come in through a face at a slope of under 10⁻⁸, so a position's last bit moves the entry by over 10⁻⁶ steps.

| seed | in 80 digits | verdict |
|---|---|---|
| 20010 | The first sample is 7·10⁻¹⁶ voxels from a plane of centres, and below the surface's value by 10⁻²⁰ of it. | One hit, as the reference has. The kernel has two. No double can tell them apart. |
| 5001 | The ray cuts an edge of a solid for 9·10⁻⁶ steps, at a depth of 4·10⁻¹⁵ voxels. | Opaque, as the kernel has it. The reference misses the solid. |
| 4070 | The entry is 4·10⁻⁶ voxels from a plane of centres, which is less than rounding moves it. | Both hit the face, in different colours of the second field. |

Neither renderer was changed. Agreement would need a definition under which such a ray runs along the face, and any threshold for that has an edge of its own.
