# Behind a token-bucket shaper, clients overstated their link

- **Found by.** The clients' tester, a model.
- **How it showed.** On 6 Mbit/s with a burst of 128 KB they stated 20 or more, and frames were late.
- **Cause.** They kept the fastest filler, which had fitted into the burst.
- **Fix.** The filler that timed the link decides. If it is far slower than the one before, it is fetched once more, to
  rule out a pause of the machine. Only a frame as large as it can raise the figure.
- **Cost.** A wide link now gets all three fillers, 1.2 MB.
- **Test.** `tests/cluster/test_passing_over.py`: `test_a_shapers_burst_is_not_taken_for_the_link`.
- **What failed.** A burst larger than all three still hides the link.
