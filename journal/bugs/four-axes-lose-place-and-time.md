# Some files of four axes lost their place or times

- **Found by.** A model testing the clients and file formats. NRRD was its lead.
- **How it showed.** FITS with TIME as axis 1 lost its origin, spacing and flips. FITS with a UTC axis, and OME-Zarr, lost their times. So did NRRD whose space includes time, or that lists its times.
- **Cause.** Only FITS axes 1 to 3 placed a cube, only TIME dated it, and OME's axis of time was read as a length.
- **Fix.** FITS axes are renumbered so that those in space come first. The standard's time scales date a cube, and files that count from other dates are brought to the first one's.
- **The trap.** [Reading such times failed before](fits-axis-of-time.md), since each file may count from its own start. Nearly every OME image also has an axis of time with the one value 0.
  So times with no stated start never reorder files. They count only if they rise through all the files as listed, and a lone 0 is no time.
- **What the fix broke at first.** A model testing it had series reversed or refused. astropy's default `MJDREF = 0` passed for a start, `TIMEOFFS` was ignored, a lone UTC value hid the keyword `TIME`, and NRRD's fourth axis got times
  from a made-up step. Each is cured. Reading an NRRD key `time` was undone, as it may be a time of day. A newly flipped cube could follow unflipped timesteps, so the dataset now records that flip.
  It also found that the keyword `TIME` could reverse files with other `MJDREF`s. It now counts from those, but only where it would contradict them otherwise, since it is not of the standard.
- **Cost.** These datasets now have times, so a further file is appended with `--times`, and not `--first-timestep`. A load that an earlier release began, without times, cannot be resumed by the same command.
  A FITS file of four axes with UTC among its three long ones needs `--axes`.
- **Tests.** `test_unusual_layouts.py`: those of FITS, OME-Zarr and NRRD.
