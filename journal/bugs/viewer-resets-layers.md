# A new range or scale reset the layers that had been dragged

- **Found by.** A model that tried 0.2.0's viewer as a user.
- **How it showed.** They were evenly spaced again, with no undo.
- **Cause.** The page sent the gateway only their number.
- **Fix.** It sends the layers themselves, unless they are still as the gateway spaced them.
- **Test.** `tests/cluster/test_viewer.py`: `test_a_range_can_be_typed_past_its_old_end_and_moved_layers_stay`.
- **What failed.** The page knew only the last spaced layers, until a reload. Any others counted as moved, so on signed data they got a log scale refused, as the clients' tester, a model, found.
  The tab now remembers the last 200 lists: `test_layers_that_were_never_moved_are_spaced_anew_after_a_reload`. A link does not say how its layers came about, so in another tab they stay at their values.
