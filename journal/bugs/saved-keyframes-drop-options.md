# Saved keyframes dropped a movie's dataset and options

- **Found by.** A model testing the clients.
- **How it showed.** A movie of `temp` through saved frames of `dens` showed `dens`, under the labels of `temp`, and without its `background` and `transfer`.
- **Cause.** A saved keyframe took only the movie's size and limit.
- **Fix.** A frame of another dataset is refused. If the first keyframe is a saved one, the options override every saved one. Otherwise they are where the movie starts, as before.
- **Test.** `test_redrawing.py`: `test_saved_keyframes_drop_neither_a_movies_options_nor_its_dataset`.
