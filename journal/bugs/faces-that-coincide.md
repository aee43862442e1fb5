# Cuts lost or doubled a face where it met another

- **Found by.** `RandomSurfacesTest` with other seeds. The first case was 2.6 levels off. Three more, in 73,000 frames, were 26 to 143 off.
- **A wrong guess.** That the view's narrowness, 0.008°, had cost the marcher its digits. All four were ties between planes, which the ray caster and the reference broke differently.

| cause | fix |
|---|---|
| A cut's box owned its high faces, so a ray in one was cut. | It owns only its low ones. |
| Whether a ray that starts on a face came in through it hung on rounding. | Within 10⁻⁹ voxels it does not. |
| The reference took the plane of a box's face for a face, even outside the box, within 10⁻⁶ steps of the camera. | It intersects stretches, and no longer classifies points between planes. |
| A scene knew only the planes that touch it. A face under 10⁻⁶ steps in front of a block is that block's to draw, so nobody drew it, and the block could be culled as deep in a solid. A cut at 1.6 with a spacing of `0.1f` is such a case. | Scenes and the ranking know all planes within two slivers. |
| A volume kept a sliver between the cut and its own face. | Its cutter knows the volume's faces too. |
| A grazing ray met one face at two times, in the cut's units and in the block's. | Cuts are put into voxels as the clip box is, and surfaces count time from the ray's true start. That also removed the wider doubt of samples in cut views. |

- **Test.** `EqualTheReferenceWhereRaysStartOnFacesOrRunInThem` crowds cameras, cuts and boxes onto a few planes. It found the last three causes within 90,000 frames. Also `picture_kind_test.cpp`.
