# A step of FITS lost its exponent

**Found by** a tester, a model.

**How it showed.** `CDELT1 = 3.086D+18` loaded as 3.086, and a step that was text or malformed as 1.

**Cause.** WCS parses the raw cards itself, and passes over what it does not understand.

**Fix.** It gets cards that are written anew from astropy's values. An axis's card that is no number is refused.

**Test.** `test_an_exponent_of_fits_may_have_a_d` and `test_a_step_of_fits_that_is_no_number_is_refused`.

**What the fix broke.** At first it parsed every card, so a sloppy `OBSERVER` refused a cube, and it cut numbers to 14 digits. A tester found both: `test_other_cards_may_be_sloppy_and_a_step_keeps_every_digit`.
