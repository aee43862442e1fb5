# Gadget's runs were cosmological whenever OmegaLambda was set

**Found by** a developer, a model, by reading yt.

**How it showed.** An isolated run whose parameter file had kept an OmegaLambda of 0.7 got the age of the universe as its time, lengths divided by h, and periodic faces. A cosmological run without a constant got its expansion factor as its time.

**Cause.** yt looks at nothing else.

**Fix.** The loader goes by `ComovingIntegrationOn`, or else by whether the header's time is the expansion factor of its redshift.

**Test.** `test_gadget_expands_only_if_its_time_is_the_expansion_factor`.
