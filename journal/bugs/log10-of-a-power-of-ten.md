# log10(10000) was just under 4

- **Found by.** A model testing the numbers.
- **How it showed.** `density * (log10(T) >= 4)` lost all the gas at a floor of 1e4 K.
- **Cause.** The logarithm was rounded, and then multiplied by a rounded constant. Powers went through that logarithm
  too.
- **Fix.** Logarithms, exponentials and powers are carried in two doubles and rounded once. A power of two numbers is
  worked out by the parser. The C library would have been simpler, but its bits depend on the processor, and three
  holders must derive the same block.
- **Cost.** These functions take longer: see [exact expressions](../exact-expressions.md). A derived voxel may very
  rarely differ in its last bit from that of 0.4.0.
- **Test.** `tests/cluster/test_expressions.py`, and `Evaluator.RoundsLogarithmsAndPowersOnce`.
