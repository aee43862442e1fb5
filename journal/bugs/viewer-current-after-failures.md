# A picture that failed holders had left coarse was a green "Current"

- **Found by.** A model that tried 0.2.0's viewer as a user.
- **How it showed.** With 9 of 12 holders killed, a drag ended in a coarse picture with no warning.
- **Cause.** The page warned only of missing blocks, and any final frame was current. Coarse copies had stood in for the
  lost blocks.
- **Fix.** Blocks that a `failure` event has left coarse are counted. The state is then "Current, but degraded", with a
  warning.
- **Test.** `tests/cluster/test_viewer.py`: `test_failed_holders_are_told_of_until_they_return`.
