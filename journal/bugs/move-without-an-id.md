# `dlvr dataset move` can revive a dataset, or move its successor

**Found by** a model reading the recovery.

**How it showed.** By reading.

**Cause.** It read the description, and put it back by name.

**Fix.** It gives the id, which a `PUT` now heeds.

**Test.** `test_a_move_neither_revives_a_dataset_nor_changes_its_successor`.
