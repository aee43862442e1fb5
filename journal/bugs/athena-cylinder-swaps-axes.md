# A cylinder of Athena++ had z and phi swapped

**Found by** a tester, a model.

**How it showed.** With yt 4.1, `velocity_z` was the azimuthal velocity.

**Cause.** The file has r, phi and z, and yt 4.1 names them r, z and phi. The loader corrected the cells' places and not the fields.

**Fix.** The file is opened as polar, which is that order.

**Test.** `test_athenas_cylinder_has_phi_before_z`.
