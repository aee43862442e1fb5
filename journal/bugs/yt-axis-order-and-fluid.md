# yt's order of axes, and a field's fluid, were dropped

- **Found by.** A model testing the clients and file formats.
- **How it showed.** A Cartesian dataset in the order zyx had x and z swapped. The density of dust could be appended to that of gas.
- **Cause.** `from_yt` read neither.
- **Fix.** Another order of axes is refused, with the way to upload it. The fluid is recorded as the field's group, and a code's own field counts as `gas` where yt has that alias for it.
- **Cost.** Appending from yt to a dataset that was loaded from another group of an HDF5 file needs `field=`. A dataset that an earlier release loaded from yt records no fluid, and takes any.
- **Tests.** `test_yts_axes_in_another_order_are_refused`, and `test_yts_fluids_are_told_apart`.
