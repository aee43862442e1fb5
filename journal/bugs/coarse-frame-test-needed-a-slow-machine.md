# A test took a suggested limit to give a coarse frame

**Found by** a run of the viewer's tests on three busy cores: `test_a_coarse_frame_is_explained_in_pythons_words` got all 64 blocks at level 0.

**Cause.** The test was wrong. A suggested limit is about twelve times the floor's forecast, and level 0 costs about five floors. Whether the frame was coarse depended on the machine.

**Fix.** The test searches for a limit that gives a coarse frame, and then asserts what it did before.
