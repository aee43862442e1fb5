# Pixels beside zeros seemed wrong by up to 26, and the reference was at fault

**Found by** the tester of the promises, a model: 80 of 8,385 pixels, in an orthographic view whose rays lie on planes of voxel centres, with log points near 10⁻²⁰.

**Cause.** The outside reference divides by the image's width and multiplies by it again, so its rays miss their planes by a last bit. A zero beside a 1 then reads 10⁻¹⁶, which on that scale is another colour.
The product puts such a sample on its plane, where exact arithmetic has it.

**Shown by** a copy of that reference that finds the same rays with no rounding. Every pixel then agrees. Nothing was changed in the product.

The tester's frames beside a fill of 10²⁰ look like the same thing, and were not traced.

**Test.** `PrecisionTest.SamplesOnAPlaneOfCentresIgnoreHugeNeighbours` holds the product's side.
