# A dataset's view was reset by a visit to another

- **Found by.** A model that tried 0.2.0's viewer as a user.
- **How it showed.** Camera and colours were the defaults again on coming back.
- **Cause.** Choosing a dataset always had the gateway choose its view anew.
- **Fix.** The page keeps each dataset's last view.
- **Test.** `tests/cluster/test_viewer.py`: `test_another_dataset_stops_the_play_and_the_first_comes_back_as_it_was`.
