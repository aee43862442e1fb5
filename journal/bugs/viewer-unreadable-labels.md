# Labels vanished on a bright picture, and a log bar lacked its decades

- **Found by.** A model that tried 0.2.0's viewer as a user.
- **How it showed.** White on yellow in a bright core. A range of 0.03 to 9 had ticks at 2 and 6 alone.
- **Cause.** The labels' colour went by the background, not by what was under them. With fewer than three decades in
  range, the ticks were those of a linear scale.
- **Fix.** Labels have a backing of their own. Ticks fall back on 1, 3, 2 and 5 times each decade.
- **Test.** `tests/cluster/test_viewer.py`: `test_labels_stand_out_from_a_bright_picture_and_a_log_bar_has_its_decades`.
