# A deviation in blocks of 256 was mostly rounding

- **Found by.** A model testing the numbers.
- **How it showed.** A nearly uniform medium had a `std` of 2.3e-6 of its mean, for 5e-10.
- **Cause.** A bin added hundreds of thousands of equal squares one by one, and all rounded the same way.
- **Fix.** A block's sums are compensated.
- **Cost.** Bins take more memory on holders, and sums differ from those of 0.4.0 in their last bits.
- **Test.** `tests/cluster/test_expressions.py`: `test_a_nearly_uniform_block_of_256_has_nearly_no_deviation`.
