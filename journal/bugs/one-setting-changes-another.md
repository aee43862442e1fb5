# Changing one setting of a saved frame changed another

- **Found by.** The clients' tester, a model, and the importers' tester.
- **How it showed.** In 0.2.0 `--colormap` reset the range, `--azimuth` the zoom, and a symlog frame got a linear bar.
  Later, new layers dropped the user's `unit_length`, and `fov_deg` or `points` alone were refused.
- **Cause.** A change replaced the whole camera or transfer function.
- **Fix.** The manifest keeps the shorthand, and the gateway merges `changes` into either form. Only an automatic
  `unit_length` follows new layers.
- **Test.** The `Changes` tests of `src/gateway/look/shorthand_test.cpp`; `tests/cluster/test_python_client.py`:
  `test_a_figure_has_units_time_and_the_frames_own_colours`.
