# A stored field's name was refused, or gave another field

**Found by** a tester, a model.

**How it showed.** FLASH's `ye` was refused by a message that listed it. Castro's `angular_momentum_z` gave yt's own field, in other units.

**Cause.** FLASH pads its names with spaces, and a bare name always meant the gas's field.

**Fix.** Spaces are stripped. If the gas's field does not come from the stored one of its name, the loader asks which is meant.

**Test.** `test_flashs_short_names_need_no_spaces` and `test_a_stored_field_is_not_taken_for_yts_own_of_that_name`.
