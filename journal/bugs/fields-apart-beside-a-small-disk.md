# Fields stayed apart in silence beside a small disk

**Found by** a model testing the storage.

**How it showed.** The first field nearly filled one holder. The next ones' copies went elsewhere for good, and the status showed nothing to do.

**Cause.** Only followers moved, and only to the first field's holders.

**Fix.** The first field's copy now leaves a holder that has no room for its followers. If neither side has room, the copies count as stuck.

**Test.** `test_keeping.py::test_a_field_leaves_a_holder_that_has_no_room_for_those_beside_it`, and `TogetherTest.CopiesThatHaveNoRoomToComeTogetherAreStuck`.
