# A plotfile whose cells are not numbered from 0 is moved

**Found by** a tester, a model. The gradients were found by a developer, a model, when one test spoilt those after it.

**How it showed.** With yt 4.1, such a shell in r and θ had 16% too much mass. Its gradients were wrong with either yt, and so were those of every other dataset that was open.

**Cause.** The correction of yt 4.1's places counted from 0. yt also keeps the first index in one array that all its datasets share.

**Fix.** The places come from the header's cell sizes and the first index of level 0. Each dataset gets its own offset, and a gradient is refused if that is not 0.

**Test.** `test_mesh_levels.py`: the curved plotfiles, and `test_one_plotfiles_offset_does_not_move_anothers_gradient`.
