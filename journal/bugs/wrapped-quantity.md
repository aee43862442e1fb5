# A quantity in a masked or Dask array lost its units

**Found by** a tester, a model.

**How it showed.** 1,000 kg/m3 with `units="g/cm3"` was saved as 1,000.

**Cause.** Only the outer array was asked for units.

**Fix.** The inner one is asked too.

**Test.** `test_a_wrapped_quantity_keeps_its_units`.
