# Rays that lie in a block's face lost steps

**Found by** the frames tester, a model, as a dark line. The audit of 0.3.0 had met a pixel that was 50 off on such a ray, under an opacity of 10⁶.

**How it showed.** An orbit at a quarter turn, at an odd size, had a dark line through its middle.

**Cause.** The turn leaves 1e-16 in the middle rays' direction. The kernel took that for zero, and the steps that were redone in doubles did not. They found the ray outside its block, and added nothing.

**Fix.** Both paths take the same rays to lie in a face. The audit's own frame was not kept, so that it had this cause is inferred: it fits, and the test fails at that opacity without the fix.

**Cost.** None.

**Test.** `PrecisionTest.RaysInAFaceAreDrawnAtAnyOpacity`.
