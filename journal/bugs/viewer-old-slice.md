# An old slice came back over a newer frame

- **Found by.** The viewer's and clients' tester, a model.
- **How it showed.** After a slice, the volume and another timestep, choosing the slice showed the first timestep's
  until the voxels came.
- **Cause.** The last voxels were kept, to be drawn while others are fetched.
- **Fix.** They are dropped when the volume is asked for.
- **Test.** `tests/cluster/test_viewer_truth.py`: `test_an_old_slice_does_not_come_back_over_a_newer_frame`.
