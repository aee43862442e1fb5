# A load kept every cell that it had read

**Found by** a tester, a model.

**How it showed.** It held 10.7 bytes a voxel besides its temporary file.

**Cause.** Each batch of cells was part of a cycle of references, and the loader all but turns the collector off.

**Fix.** Each batch is cleared once it is read. That leaves 2.8 bytes a voxel for 448³ cells.

**Test.** `test_a_load_lets_go_of_the_cells_that_it_has_read`.
