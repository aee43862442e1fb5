# Two racing uploads of one box were both refused, and left a ready mixture

**Found by** a model testing the storage.

**How it showed.** Both got 409, and the timestep was ready with 45 blocks of one and 19 of the other.

**Cause.** A box's cubes were recorded side by side, each by itself.

**Fix.** All cubes are stored first. The blocks are then recorded in rising order, 16 pages of the catalog at a time, and each such step is all or nothing. Whoever records the first block in which the two differ wins. The loser stops there, and has saved only what the winner has too.

**Wrong guesses.** To record the lowest block first fails for volumes that begin alike, as with an empty corner. One transaction cannot hold a column of 512 blocks.

**Cost.** A box that spans more than 16 pages takes a few round trips to the catalog for each 16. One cube that cannot be stored now leaves the whole box unsaved.

**Limit.** Of two different boxes that overlap, the loser can leave blocks outside the overlap, if it spans more than 16 pages.

**Test.** `test_boxes.py::test_of_two_racing_boxes_one_wins_whole`.
