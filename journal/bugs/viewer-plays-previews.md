# Play showed mostly previews

- **Found by.** A model that tried 0.2.0's viewer as a user.
- **How it showed.** Sharp pictures only flashed by.
- **Cause.** Each timestep's preview replaced the last one's final frame at once.
- **Fix.** Play leaves previews out. See [the viewer from anywhere](../viewer-from-anywhere.md#play).
- **Test.** `tests/cluster/test_viewer.py`: `test_play_shows_no_previews`.
