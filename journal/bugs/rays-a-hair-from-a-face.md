# A ray a hair from a face has no one reference

**Open, and no fix is possible.** The ray caster's developer, a model, found it with `OddViewsTest`.

**How it shows.** Of 900,000 views from on or within 10⁻² to 10⁻¹¹ voxels of faces, edges and corners, 27 had a pixel over 0.3 of a level from the plain renderer's, and the worst was 40 off.
Such a ray runs almost along a face, or nicks an edge at an opacity of 10⁵ or more.

**Cause.** The pixel hangs on the last bits of a double, and two ways of working out one ray round differently.

| views | what was found |
|---|---|
| 24 | Moving the camera by one last bit, of its own coordinates or of a block's edge, changes the plain renderer's own pixel by as much as the error, and often by over 100 levels. |
| 1 | The same, at four last bits. |
| 1 | The ray nicks a corner for 1.5·10⁻⁵ voxels, and the camera's last bits change the pixel by 2.6 levels. The error is 14. |
| 1 | The ray passes exactly through an edge. The ray caster has that right, and the plain renderer's rounding nicks a third block. |

**Why no fix is possible.** The picture is defined in double precision, but not down to the order of the operations. Two faithful renderers can therefore differ at such a pixel by more than twice the margin, and then no frame is within 1 of both.
Copying the plain renderer's arithmetic would only hide that from `dlvr verify`.

**Test.** `OddViewsKnownIssue.ALastBitOfTheCameraChangesTheReferenceLittle` is expected to fail.
