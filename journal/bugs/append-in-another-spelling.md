# An append in `kg m-3` was refused after `kg/m3`

**Found by** a model testing the fixes of loading.

**How it showed.** The second file was said to be in other units.

**Cause.** The gateway compared the two as text, but for `^` and `**`.

**Fix.** It compares their symbols and powers. Nothing cancels, so `g/g` is not `m/m`, and `W/m2 K` equals only itself. The first plan was to tell the gateway which scales the loader had found, which would not have helped a load without `--units`.

**Cost.** None.

**Test.** `test_joining_a_dataset.py`.
