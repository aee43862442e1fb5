# A field beside a turned one was mirrored

**Found by** a tester, a model.

**How it showed.** After a load with `--spacing 1,1,-2`, a second field with only `--beside` took the grid but not the flip. A weighted mean was 4e-5 for 0.36.

**Cause.** The neighbour's conversion was not looked at.

**Fix.** The gateway refuses it, unless it is turned alike or states its own spacing. A bare array beside a named field passes, since it has more likely been computed from that one's voxels.

**Test.** `test_a_field_beside_a_turned_one_is_turned_alike_or_says_otherwise`.
