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

Four million more frames, over several builds, found these:

| cause | fix |
|---|---|
| A flat ray's nudge off a face was rounded from each scene's own corner, so no block owned the ray. | It is added in the volume's frame. |
| That nudge could take a ray off its plane of centres, where a plateau had a surface's very value. | A sample's doubt includes it. |
| The first fix above left a skin where a box shares a high face with the volume. | Such a face lies at infinity. |
| The two sides dropped different slivers in front of a block, and in scenes that the cut does not touch. | Surfaces drop the first kind, and volumes keep it. All scenes have a cutter wherever a sliver could show. |

After the last fix, 256 fresh seeds (737,000 frames) all passed. Three earlier frames still differ, by 8 to 53 levels (seeds 4070, 5001 and 20010).
In each, a ray enters the volume at an angle under 10⁻⁸, and the camera's last bits decide where: see [a ray a hair from a face](rays-a-hair-from-a-face.md).
