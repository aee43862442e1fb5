# A join of only the first rank, or without it, was saved as the whole

**Found by** a model testing the clients.

**How it showed.** The manual's command for Athena matched only `id0/run.0000.vtk`, and loaded a quarter of the run. Slabs at the offsets 8, 16 and 24 were saved from 0 on.

**Cause.** Athena adds the rank to the names of all files but the first, so none seemed to be left out. The least offset was taken away, whatever it was.

**Fix.** Files in other ranks' folders count with or without the rank in their names. At first that held only one way round, and a model testing it left out `id0` unnoticed. Offsets that begin beyond the first cell need `--origin`.

**Cost.** The ranks' folders are listed for each moment. A sound run whose offsets count ghost cells that it does not store needs `--origin` too.

**Test.** `test_athenas_first_rank_is_not_taken_for_the_whole` and `test_the_offsets_show_that_the_first_rank_is_gone`.

**Parts that their coordinates place.** A later model's lead was that `rank1` to `rank3` load when the file of `rank0` is gone, since some codes count from 1. They are now refused if one more part
would make the whole begin at zero, or centre it there. A sound run that counts from 1 and lies just so needs `--sparse`. Anywhere else the files are those of a sound run, and nothing can show the loss.
At first a part's stored width was taken, and a model testing it got past with ghost cells, shared points and a spare cell.
The tests are `test_coordinates_show_whether_ranks_count_from_one` and `test_rank_0_is_missed_among_parts_of_other_widths`.
