# Values below float32's range became 0 in silence

- **Found by.** A model testing the numbers.
- **How it showed.** The integral of `density**2` over a wind, chosen by `where`, was 49% low. Voxels that did not count
  also caused needless refusals.
- **Cause.** The guard looked only at the largest value, of whole tiles.
- **Fix.** Holders report the smallest and largest values that count, and the gateway refuses if a sum, bin, pixel or
  threshold could feel the loss. Taking the largest after masking was not enough: a profile's outer bins were as wrong,
  with no mask at all. See [exact expressions](../exact-expressions.md).
- **Wrong guess.** The first fix refused every picture, a default histogram and `where` from 0 for one voxel at a floor.
  Another model found that by testing it. Only weighted pictures are still refused so.
- **Cost.** Some profiles and projections now need a constant factor.
- **Test.** `tests/cluster/test_expressions.py`.
