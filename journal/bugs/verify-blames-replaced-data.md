# `dlvr verify` called a right frame wrong once its data was replaced

**Found by** a model testing pictures.

**How it showed.** After a dataset, or the field that coloured it, was deleted and loaded with other values, an older frame failed with `picture.pixels` and status 1.
A deleted dataset, a refused token or a cluster that was down gave status 1 too.

**Cause.** Voxels were read by name, and the manifest's `data` was ignored. Every failure but bad input had the status that blames the frame.

**Fix.** `/v1/resolve` gives the `data` that a frame would have now. The command compares it before it reads from the cluster, and again before it reports a violation. Whatever keeps it from checking gives status 2.

**Not taken.** To compare the datasets' ids would refuse the same values loaded again, or copied to another cluster.

**Cost.** One more call. Frames of 0.2.0 have no `data`, and are checked as before.

**Test.** `test_a_frame_of_replaced_data_is_not_called_wrong`
