# A movie between two octants was refused at its second frame

**Found by** a model testing the clients.

**How it showed.** "cut.octant must be true, or three signs".

**Cause.** The signs were interpolated like any numbers.

**Fix.** Each frame takes the nearer keyframe's octant.

**Cost.** None.

**Test.** `test_labels_of_numbers.py`.
