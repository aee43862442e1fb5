# A derived dataset changed its arithmetic at the upgrade

**Found by** a model testing the operator's tools.

**How it showed.** `log10(T) >= 4` of two identical timesteps had the means 0.50 and 1.00, since 0.4.0 had derived the first. Also, the same `--spacing 0.002877` or `--time` as before the upgrade was refused.

**Cause.** The dataset's record did not say which arithmetic made it. And 0.4.0 had stored such options one bit off.

**Fix.** The record has the arithmetic's version. An older dataset is not carried on if its expression has a function that has changed. Origins, spacings and times that are neighbouring doubles match when a file joins a dataset.

**Cost.** Such datasets must be derived again to grow. A new time cannot be appended one bit after another.

**Test.** `test_deriving_again.py` and `test_joining_a_dataset.py`.
