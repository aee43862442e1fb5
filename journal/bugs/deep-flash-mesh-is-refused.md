# A deep plot file of FLASH is refused

**Found by** a tester, a model.

**How it showed.** One of 23 levels was said not to lie on its cells.

**Cause.** Its blocks' corners are in float32.

**Fix.** Blocks are placed by their order among their parents' children, provided that this agrees with the corners to float32's rounding.

**Test.** `test_mesh_levels.py::test_flashs_blocks_are_placed_beyond_the_reach_of_float32`.
