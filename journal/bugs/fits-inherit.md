# An extension of FITS did not inherit

**Found by** a tester, a model.

**How it showed.** With `INHERIT = T`, the primary header's units and time were ignored, so `--units` relabelled the values.

**Cause.** Only the extension's header was read.

**Fix.** It takes the primary's units, times and axes where it has none of its own.

**Test.** `test_an_extension_inherits_if_it_says_so`.
