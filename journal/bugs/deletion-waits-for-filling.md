# A deleted dataset's room does not come back while copies move

**Found by** the tester who checks a record against the promises, a model.

**How it showed.** The holders are full, so the operator adds one and deletes a dataset. Its blocks stayed on the old holders, and uploads were refused, for as long as the filling lasted.

**Cause.** A holder keeps moved copies for 15 s, for frames under way. That put off its whole sweep, and each move began the 15 s again.

**Fix.** Deleted datasets are dropped from such a holder at once. Its moved copies still stay until 15 s after its last move: they cost room, but break no promise.

**Test.** `test_a_deleted_datasets_room_comes_back_while_copies_keep_moving`.
