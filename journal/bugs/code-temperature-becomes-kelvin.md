# `--code-units` turned the code's unit of temperature into a kelvin

**Found by** a tester, a model, in a real output of GAMER, before the option was released.

**How it showed.** A temperature of 5.8e8 K was saved as 5.3e5 K. MPI-AMRVAC's stored temperature was labelled K too.

**Cause.** The loader kept `code_temperature` only while no other scale was known.

**Fix.** It is a scale of its own. A field that comes from it stays in it, unless the file is in physical units or `--code-units` has a temperature.

**Test.** `test_the_other_scales_do_not_make_the_codes_temperature_a_kelvin`, and the one after it.
