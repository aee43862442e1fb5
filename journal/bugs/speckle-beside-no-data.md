# Faces beside no data were speckled

**Found by** the pixels tester, a model.

**How it showed.** On a clip face on or near a plane of voxel centres, each ray kept or dropped its step by the rounding of a float.

**Cause.** The floor of a rounded position chose the eight voxels.

**Fix.** A face on a plane uses the cell inside it, for every ray. Wherever else a slip could show, blocks with no data are drawn in double precision. Tiles that were not read have a NaN of their own, so that they do not count. I first chose the cell above. That is allowed, but lets no data outside the clip box eat into the cut.

**Cost.** A masked block near the eye, or at a face just beside a plane, takes 20 to 80 times as long.

**Test.** `PrecisionTest.FacesBesideNoDataAreNotSpeckled`.
