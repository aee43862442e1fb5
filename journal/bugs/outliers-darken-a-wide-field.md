# A few extreme voxels left a field of many decades dark

- **Found by.** A model testing the first pictures.
- **How it showed.** Three voxels of 1e12 moved the top of an automatic range from 0.18 to 2,520.
- **Cause.** A summary says how far the other voxels reach, up to about 500,000 times their median. Beyond that it
  recorded no outliers at all.
- **Fix.** An unused value of two bits now stands for a coarser scale, which reaches 34 decades. Stored summaries mean
  what they did.
- **Cost.** Datasets that are already saved keep their summaries, and so their ranges.
- **Test.** `tests/cluster/test_automatic_ranges.py`.
