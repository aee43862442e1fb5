# Play skipped a frame, and one clip handle moved both ends

**Found by** the viewer's tester, a model.

**How it showed.** Pause and Play while drawing, and a handle dragged past the other.

**Cause.** Play always stepped at once, and the handles swapped roles.

**Fix.** Play waits for the frame that is being drawn. A handle stops a voxel short of the other.

**Test.** `test_play_skips_no_frame_that_is_being_drawn_and_a_clip_handle_stops_at_the_other`
