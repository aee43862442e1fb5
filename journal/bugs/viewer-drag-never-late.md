# A drag with every gateway dead was "Drawing…" until it ended

- **Found by.** A model that tried 0.2.0's viewer as a user.
- **How it showed.** "Late" did not come within the limit.
- **Cause.** Only the newest request was timed, and each was replaced before it could be late.
- **Fix.** The time since the first unanswered request counts too, and a late drag stays late until a picture comes.
- **Test.** `tests/cluster/test_viewer.py`: `test_a_drag_that_gets_no_picture_is_late_while_it_goes_on`.
