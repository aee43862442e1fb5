# A range could not be typed past its old end

- **Found by.** A model that tried 0.2.0's viewer as a user.
- **How it showed.** From 0.01 to 5, typing 10 and then 100 gave 0.01 to 100.
- **Cause.** Each end was sent with the view's other end. 10 to 5 was refused, and the 10 was then forgotten.
- **Fix.** An end that has been typed is kept until it is in the view.
- **Test.** `tests/cluster/test_viewer.py`: `test_a_range_can_be_typed_past_its_old_end_and_moved_layers_stay`.
