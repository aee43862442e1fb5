# `from_yt` trusted yt's placeholders and gradients

- **Found by.** A model testing the file readers.
- **How it showed.** An axisymmetric run was a wedge of one radian, and a flat one had a depth of 1 beside widths of 1e8. A level above a plotfile's finest
  raised `IndexError`. Wrong gradients of yt 4.1 were saved.
- **Cause.** yt gives an absent axis the width 1, and has ratios only for the levels in a file. Its ghost zones are wrong where a level refines by 4, can be a
  cell off in periodic domains, and wrap around r.
- **Fix.** Absent angles span their whole range, and a made-up depth is one cell. Periodic domains use the exact ghost zones of open ones. The ends of r and θ
  have no gradient.
- **Cost.** Gradients are refused where a level refines by 4.
- **Test.** `test_stated_facts.py`, `test_yt.py`.
