# A surplus of values in VTK's XML loaded scrambled

**Found by** a tester, a model.

**How it showed.** Doubles that were declared as Float32, and points' values as CellData, loaded with exit 0.

**Cause.** VTK reads as many bytes as it expects, and nobody compared the array's own count.

**Fix.** The count is compared with the extent, in all three forms.

**Test.** `test_a_surplus_of_values_in_vtk_is_refused`.
