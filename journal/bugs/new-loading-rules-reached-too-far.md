# The new rules for loading reached too far, and not far enough

- **Found by.** A model testing those fixes. None of the regressions was released.
- **Cause.** Each rule had been tried on the faulty file, and on too few sound ones near it.
- **Cost.** Behind Dask, a lost chunk that is two cells thick is no longer noticed.
- **Test.** Beside each rule's own, in `test_stated_facts.py`, `test_computed_arrays.py`, `test_units.py`, `test_vtk_pieces.py`, `test_unfinished_files.py`, `test_joining_a_dataset.py` and `test_preset_ranges.py`.

| how it showed | fix |
|---|---|
| A centred disk was a lost chunk. | A box is at least three cells thick, and the field jumps at its faces. |
| Smooth FITS tiles lost their minima. | A blank must round to less than the least true value. |
| -9999 in shorts became 55537. | Only bytes are unsigned by their range. |
| A linked array took the linking file's time. | Its own file comes first. |
| `H-field` in a VTK title meant hours. | Capitals, and words before `-` or `:`, are no units. |
| A linear preset with one low point was laid out by ratio. | Only with its range kept, with no scale stated, and if all its points survive. |
| Sound parts were refused: one bit off, from every fourth rank, or with the whole's shape in another order. | Each is allowed. |
| Any offset passed for a conversion, and other units excused a forgotten one. | Only that of 0 °C converts, and the gateway misses a forgotten one. |
| A command's `--offset` was converted with the values. | Only units that a `Volume` was given convert its offset. |
| Holes in classic NetCDF, binary VTK and mapped arrays were saved. | They get the test for holes too. |
| `decode_coords="all"` and `open_zarr` lost `bounds`. | They are looked for there too. |
