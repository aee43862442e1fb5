# A derivation failed though a spare copy of its input was good

**Found by** a model fixing [the same for reductions](spare-copy-was-not-reduced.md).

**How it showed.** An input's three copies on record had failed, and repair had not yet recorded a fourth. The derivation was refused with `too_few_holders`.

**Cause.** Its orders named only the holders on record.

**Fix.** When a cube cannot be made, the gateway asks every live holder for its inputs. If any has a copy that is not on record, the cube is ordered once more, from the holders that answered.

**Cost.** A derivation that must fail takes one search longer for each input.

**Test.** `test_spare_copies.py::test_a_block_is_derived_from_its_spare_copy_without_repair`.
