# Readers dropped what files state

- **Found by.** Models testing the file readers and the commands.
- **How it showed.** An external link lost the coordinates around it, and was mirrored. NRRD lost `space origin`, `axis maxs`, `space units` and `old min`.
  `unit="deg"` was read as radians. Bytes with a valid range up to 255 lost their upper half. CF's `bounds` and tiled FITS's blanks were ignored. A time of day
  in a VTK title became the time, and a true time lost its unit.
  FITS's `TIMEUNIT`, an attribute `time_units` and openPMD's `unitDimension` were ignored too, so options could relabel them.
- **Cause.** Each reader looked only for the usual spelling of a fact.
- **Fix.** Each of them is read. One function knows the spellings of `units`.
- **Cost.** Such files load otherwise than before, so they should not be appended to what 0.4.0 made of their kind.
- **Test.** `test_stated_facts.py`.
- **Wrong guess.** I expected `ZBLANK` to be enough. astropy 5.2 writes a NaN as the lowest integer without that keyword, so each tile's own scale is used.
