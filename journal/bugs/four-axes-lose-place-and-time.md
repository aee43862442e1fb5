# Some files of four axes lose their place or times

- **Found by.** A model testing the clients and file formats.
- **How it shows.** FITS with TIME as axis 1 loses its origin, spacing and flips. FITS with a UTC axis, and OME-Zarr, lose their times.
- **Cause.** Only FITS axes 1 to 3 place a cube, only TIME dates it, and OME's axis of time is read as a length.
- **Open.** No fix has been tried.
- **Test.** `test_fits_of_four_axes_keeps_its_place_and_times` is an expected failure. OME-Zarr has none.
