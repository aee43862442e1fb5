# A derivation failed though a spare copy of its input was good

**Found by** a model fixing [the same for reductions](spare-copy-was-not-reduced.md).

**How it showed.** An input's three copies on record had failed, and repair had not yet recorded a fourth. The derivation was refused with `too_few_holders`.

**Cause.** Its orders named only the holders on record.

**Fix.** When a cube cannot be made, the gateway asks every live holder for its inputs. If any has a copy that was not on record at the start, the cube is ordered once more, from the holders that answered.

**Wrong guess.** That the newest record would do for this. Repair had often recorded the spare by the time the first try had failed, so there seemed to be none.

**Cost.** A derivation that must fail takes one search longer for each input.

**Test.** `test_deriving_from_spares.py`. With a director running, repair records the spare too soon for a test to show the bug.
