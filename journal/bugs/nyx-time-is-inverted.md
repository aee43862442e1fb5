# Nyx's times were 39 decades off

**Found by** a tester, a model.

**How it showed.** 13.5 Gyr were saved as 1.4e-38 Gyr, and the density had no units.

**Cause.** yt has the inverse of Nyx's unit of time, and no units for its fields.

**Fix.** Both are set when the file is opened. Nyx keeps `Mpccm` and `Msun`, in which its densities fit float32.

**Test.** `test_nyx_has_its_times_and_comoving_densities`.
