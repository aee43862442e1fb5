# One frame's long stripes left other users' frames empty

**Found by** the ray caster's developer, a model, in checking the cost of double precision.

**How it showed.** Beside one frame along very flat cells, plain frames of 500 ms came with every block missing, for as long as its stripes ran.

**Cause.** A thread looks at its queue only between stripes, and one stripe could take seconds or minutes.

**Fix.** Drawing in double precision pauses every 16,384 steps. If another frame's task then comes first, a stand-in thread draws it while the first waits. A long stripe also never shares a turn. Putting the stripe down would have needed the kernel's and the queue's state to be saved.

**Cost.** A thread is started for each such pause. Stripes in single precision still run to their end: that is at most 8,192 steps a ray.

**Test.** `test_a_frame_of_very_long_stripes_stops_no_other` and `DrawQueueTest.ALongStripeGivesWayToAnotherFrameAndNeverSharesItsTurn`.
