# With `--units`, a file in other units joined unconverted

**Found by** the tester of the loaders' fixes, a model.

**How it showed.** A file in kg/m3 was appended to one in g/cm3, 1,000 times too large.

**Cause.** The files' own units were compared only if the scale was not 1.

**Fix.** They always are. The cost is that two spellings of one unit cannot share a dataset.

**Test.** `test_stated_units_do_not_let_other_units_in_unconverted`
