# The banner of missing blocks stayed after their holders had returned

- **Found by.** A model that tried 0.2.0's viewer as a user.
- **How it showed.** It went only with the next edit.
- **Cause.** Nothing but an edit or a new connection asked for a frame.
- **Fix.** Every 2 s, a degraded page asks for the holders of one harmed block, and draws again if there is one.
- **Cost.** One small call every 2 s from each such page.
- **Test.** `tests/cluster/test_viewer_truth.py`: `test_the_banner_of_missing_blocks_goes_when_holders_return`.
