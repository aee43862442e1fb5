# openPMD's fields were misplaced when yt read them

**Found by** a tester, a model, in a real output of Warp. A developer found the same for CM1 and CF/Radial by reading yt.

**How it showed.** A field at the nodes lay half a cell too high, and a run in x and z had its z along y.

**Cause.** yt ignores a record's `position` and `axisLabels`. For CM1 and CF/Radial it takes the outermost centres for the box's faces.

**Fix.** Such a field is refused, and the message names the reader of plain arrays, which places it rightly.

**Test.** `test_openpmd_loads_through_yt_only_where_that_places_it` and `test_cm1_is_sent_to_the_reader_that_places_its_cells`.
