# Fields with a large offset are drawn in double precision (open)

**Found by** the tester of the loaders' fixes, a model.

**How it showed.** A temperature of 290 ± 7 in three layers was mostly at level 3, and refused from inside, where 0.2.0 drew level 0 in about a second.

**Cause.** The [rule for single precision](../rounding.md) counts the rounding of the whole value, and the ray caster no longer centres values.

**Fix.** None yet. The pictures are right. Centring the values again, for each brick, is the next thing to try.

**Test.** None.
