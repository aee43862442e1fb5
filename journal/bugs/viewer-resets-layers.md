# A new range or scale reset the layers that had been dragged

- **Found by.** A model that tried 0.2.0's viewer as a user.
- **How it showed.** They were evenly spaced again, with no undo.
- **Cause.** The page sent the gateway only their number.
- **Fix.** It sends the layers themselves, unless they are still as the gateway spaced them.
- **Test.** `tests/cluster/test_viewer.py`: `test_a_range_can_be_typed_past_its_old_end_and_moved_layers_stay`.
