# Play went on for ever in a dataset of one timestep

- **Found by.** A model that tried 0.2.0's viewer as a user.
- **How it showed.** After Play and the choice of such a dataset, the picture flickered, and Pause was disabled.
- **Cause.** Only the button or a failed frame ended Play.
- **Fix.** Another dataset ends it too.
- **Test.** `tests/cluster/test_viewer.py`: `test_another_dataset_stops_the_play_and_the_first_comes_back_as_it_was`.
