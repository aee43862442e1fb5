# A whole field that lies in a layer is refused as incomplete

**Found by** a model testing the fixes of loading.

**How it showed.** A cloud that thins out to zero was refused or not by where its base lay, so appends stopped in mid-run.

**Cause.** The new test for a rank's share of zeros looked only at the width of one run, and many widths are some division's share.

**Fix.** A run is no share if the line has zeros at both ends, or if the field fades into it, going by its whole face. At first single rows decided, and a model testing that showed that some row of a velocity always fades.

**Cost.** A missing outer rank passes if the field happens to fade just there, or if the opposite one is missing too. A sharp floor of a share's width still needs `--sparse`.

**Test.** `test_a_field_in_a_layer_loads`.
