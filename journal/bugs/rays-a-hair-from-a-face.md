# A ray a hair from a face missed its reference

The ray caster's developer, a model, found it with `OddViewsTest`.

**How it showed.** Of 720,000 views from on or within 10⁻² to 10⁻¹¹ voxels of faces, edges and corners, 38 had a pixel over 0.3 of a level from the plain renderer's, and the worst was 242 off.
Such a ray runs almost along a face, or nicks a block at an opacity of 10⁵ or more.

**Causes.**

- The pixel hangs on the last bits of a double. The ray caster worked in voxels from its scene's corner, and the reference in the dataset's units, each with its own tie-breaks.
- The reference found a stretch's block by its midpoint, which can round onto the face.
- Culling left a hundredth of a pixel for rounding. For a block 10⁻¹⁰ voxels from the eye that is less than a last bit.

**Fix.** `VoxelRays` gives both renderers their rays, times at faces and samples' places, with [one set of tie-breaks](../../docs/internals/ray-caster.md#ties).
The kernel hands a ray to the marcher in doubles if it passes a face at so small a slope that a last bit would show. Culling also leaves 10⁻⁹ voxels. None of those views fails now, nor any of 1,200,000 others.

**Cost.** In `kernel_bench --side 256 --image 512`, plain volumes take 1% longer, cut ones 3 to 7%, and surfaces 17%.
A mistake in aiming would now be in both renderers. The reference's own tests, against pictures worked out by formula, guard that.
A third renderer that rounds in another order can still differ at such a pixel.

**Wrong guess.** This page once said that no fix was possible, since the camera's last bit moved the reference as far as the error. That hid the second and third causes.

**Tests.** `OddViewsTest.PixelsThatHangOnALastBitEqualTheReference` and `ALastBitOfTheCameraChangesTheReferenceLittle`, and `TiedViewsTest`.
