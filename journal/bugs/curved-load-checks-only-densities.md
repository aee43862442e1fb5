# A refined curved load checks only its densities

**Found by** a tester, a model.

**How it showed.** A thin disc's velocity had an integral 5.4% too high, with no word. A series could be diluted in only some of its outputs.

**Cause.** Only densities were compared with the cells, and a miss changed the rule for that one output.

**Fix.** Every field's integral and volume are proven, and a miss is a refusal. The leaves at the grid's edge are split until ordinary shapes pass.

**Test.** `test_proofs.py`: the ordinary shapes, and `test_a_field_that_is_no_density_is_held_to_its_volume_too`.
