# yt's order of axes, and a field's fluid, were dropped

- **Found by.** A model testing the clients and file formats.
- **How it showed.** A Cartesian dataset in the order zyx had x and z swapped. The density of dust could be appended to that of gas.
- **Cause.** `from_yt` read neither.
- **Fix.** Another order of axes is refused, with the way to upload it.
- **Open.** The fluid is still dropped. No fix has been tried. One must let `gas` and a code's own type pass for each other.
- **Tests.** `test_yts_axes_in_another_order_are_refused`, and the expected failure `test_yts_fluids_are_told_apart`.
