# Pressures and temperatures rested on yt's gamma and mu

**Found by** a tester, a model.

**How it showed.** The pressure of an Athena++ run with a gamma of 4/3 was doubled. A developer then found by reading that a magnetised run's also included the field's energy.

**Cause.** yt takes 5/3 and a primordial mu. It looks for Athena++'s magnetic field as `B1`, which the code calls `Bcc1`.

**Fix.** The loader watches which of the dataset's attributes a field reads, and asks for `--gamma`, `--mu` or `--code-units`. It takes the magnetic energy off.

**Test.** `test_a_field_that_needs_gamma_or_mu_or_the_scales_asks_for_them` and `test_athenas_magnetic_energy_is_no_heat`.
