# VTK's pieces gave unset memory, stale ghosts and the wrong direction

- **Found by.** A model testing the file readers.
- **How it showed.** A rank's `.vti` with the run's `WholeExtent` was saved half as garbage. In a `.pvti`, ghost cells replaced their owners' values and
  `Direction` was dropped. A file of three times loaded one.
- **Cause.** VTK was left to join the pieces. It allocates the whole extent, and copies each piece over the last.
- **Fix.** VTK reads one piece at a time, and the joiner of ranks' files puts them together, owners first. Less than the stated whole needs `--sparse`. Several
  times are refused.
- **Cost.** A file of several pieces is copied once to a temporary file. Overlaps that conflict and bear no marks are now refused.
- **Test.** `test_vtk_pieces.py`.
- **Wrong guess.** I meant to take the whole's geometry from VTK's parallel reader. With no arrays selected, it lost the origin and spacing too.
