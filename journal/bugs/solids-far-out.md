# Far from the camera or from zero, solids lost their faces

**Found by** a model testing pictures, for a camera 10⁹ to 10¹² voxels away. Random frames then showed the same for origins over 10¹⁰ voxels from zero, and wrong rows of pixels in plain volumes.

**How it showed.** Of 480 random frames of cut surfaces from afar, 20 differed from the reference, by up to 249 levels. With a distant origin 3 did.

| cause | fix |
|---|---|
| Surfaces counted time from the camera. From 10⁹ steps on, a time's last bit is as long as the sliver within which a face belongs to a block. | All scenes skip the same whole number of steps first, rounded in the volume's frame. So does the reference. |
| The faces of blocks and of the volume were worked out as `origin + n·spacing`, and so missed the voxels' own. | The ranking, the choice of tiles, the ray caster and the reference all move such an origin to zero (`NearZero`). A cut or clip face within one rounding of the volume's high face lies in it. |
| A slope under 10⁻¹³ counts as none. Through a lens of 10⁻¹¹ degrees, whole rows of rays became one. | A request is refused if its pixels are under 10⁻¹¹ radians and its camera is over 10⁶ voxels away, or if the camera is over 10¹² voxels away. |

**A wrong guess.** That only the reference was off at a distant origin, as [an earlier page](far-origin-moves-the-eye.md) has it. That held only without cuts and tiles.

**Cost.** Those requests get a 400, and need a nearer camera or the orthographic lens. The reference shares `far_places.cpp` with the ray caster.

**Tests.** `RandomFarFramesTest`, `test_a_solid_far_out_equals_the_reference`
