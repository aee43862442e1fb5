# Parts mixed two versions of an output, or left one unsaved

**Found by** a tester, a model.

**How it showed.** Two parts that read two versions of a plotfile made one ready timestep. Two that saw four and six outputs left the third unsaved.

**Cause.** Shares were cut through outputs, by the number of outputs.

**Fix.** A part takes whole timesteps by their numbers, and first compares the latest one that is ready. See [whole-outputs](../whole-outputs.md).

**Test.** `test_a_part_refuses_another_version_of_the_run` and `test_parts_that_start_while_the_run_grows_leave_no_hole`.
