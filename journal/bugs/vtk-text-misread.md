# VTK files in text were misread in silence

- **Found by.** The clients' tester, a model.
- **How it showed.** A legacy file that was cut within a number loaded unset memory with VTK 9.7, and a wrong last voxel with any version. One number such as `0.1234-100`, as Fortran writes it, shifted every later voxel.
- **Cause.** VTK 9.7 does not complain at the end of a file. Every version reads a bare exponent as a second number.
- **Fix.** A file with no last newline is read from a copy that has one, so VTK complains of missing numbers. It is refused if its last number is shorter than all of the last 64 kB, has fewer digits after the point than they, or lacks the space that ends the line before, as in VTK's own files. Bare exponents are refused.
- **Not done.** Refusing every file with no last newline: scripts write those. So among numbers of many lengths, a cut within the very last can pass, and is the same to the byte as a whole file. No rule can be right for both. That test is an expected failure, and so is that of a whole file that ends in its shortest number.
- **Test.** `test_readers.py`: `test_vtk_as_text_needs_no_last_newline_but_all_its_numbers`, `test_the_layout_of_a_legacy_vtk_text_shows_a_cut_in_its_last_number` and `test_legacy_vtk_that_is_cut_within_its_last_number_is_refused`. The tests run with VTK 9.1. The tester's script was run with 9.7.
- **What failed.** An array named `flux_0.1-100GeV` was taken for a bare exponent: `test_the_name_of_a_vtk_array_is_no_number`.
