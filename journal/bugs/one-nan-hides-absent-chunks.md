# One NaN hid the absent chunks of a Zarr array

- **Found by.** A model testing the clients and file formats.
- **How it showed.** A half-written array with the fill NaN loaded, half of it with no data, if one written cell was NaN.
- **Cause.** That cell was taken for a sign of a mask, whose chunks writers may leave out. A mask need not thin out, so no face was looked at.
- **Fix.** `chunk_faces.py` adds up the faces around each gap, and those after the last stored chunks. A mask's edge lies mostly within chunks, so a field that mostly ends on those faces is refused.
- **Not built.** Counting a background only in chunks beside absent ones. A coast or scattered NaNs lie in those too.
- **Numbers.** Eight kinds of mask, in seven layouts of chunks, gave 560 random arrays of 64 cells a side. Each was loaded whole, and with only its lower half written.
  Before, every half that lacked data loaded. Now 99 of the 480 whose chunks end at the cut do, 77 of them in chunks under eight cells thick, and none with a coast, ground or stray NaNs. Of the whole arrays 24 are now refused, all of them fields that fill a box, and 19 of those in chunks that are planes.
- **A first version went too far.** It let only 33 load, but a model testing it had a whole basin with a flat floor refused, in chunks that are planes. There every flat end lies on a face, so the field must now also have its full width.
- **Cost.** A masked field that truly ends flat on the faces of its chunks needs `--sparse`. The chunks beside a gap are read again, once for each such face.
- **Still open.** A masked field that narrows fast towards the cut loads, with no data in its unwritten part. So does one whose writer stopped within its last chunks, or whose gap adjoins a much larger one of its mask.
  Its store has the bytes of a whole field with a flat top. Judging each face alone would refuse every box with one side on the chunks' faces.
- **Tests.** `test_unusual_layouts.py`: `test_a_mask_does_not_hide_absent_chunks`, `test_a_mask_does_not_hide_one_lost_chunk`, and the expected failures `test_a_field_that_narrows_fast_does_not_hide_absent_chunks` and `test_a_coast_does_not_hide_a_lost_chunk_beside_it`.
