# A cut with a very long or short normal dropped visible blocks

**Found by** a model testing pictures.

**How it showed.** With a normal of 1.7·10³⁰⁸, or of 10⁻³⁰⁰ beside cells of 10⁻³⁰, blocks on the side that stays were not listed.

**Cause.** Rays were cut with the unit normal, but blocks were culled with the normal as given. Its product with a block's size overflowed, or became zero.

**Fix.** Culling uses the unit normal. So does the reference for the lamp's direction, which could overflow in the same way.

**Cost.** A square root for each block and plane.

**Test.** `PictureKind.ACutIsTheSameWhateverTheLengthOfItsNormal`
