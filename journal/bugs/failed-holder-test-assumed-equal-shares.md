# A test of the loader's bytes assumed that equal holders get equal shares

**Found by** CI: `test_a_failed_holder_costs_only_its_own_copies` saw 3.973 copies sent, where it allowed 3.9.

**Cause.** The test was wrong. A loader sends three copies, and whatever it had queued for the holder that dies. That is the holder's share, which the test took
to be at most three quarters. But shares follow measured speeds, and on a busy machine four equal holders measure differently. Three runs gave 3 + 24/36, 3 + 18/36 and 3 + 22/36 copies, to within 0.002,
for a load of 36 cubes. The failure was 3 + 35/36.

**Wrong guess.** We first suspected that surviving holders were sent copies twice, as uploads through a gateway once were.

**Fix.** The test reads the dead holder's share from the layouts, and allows that and one cube. For the usual share it is stricter: 3.78. It also took the size of one copy from the
fullest survivor, which need not have every block, and now takes it from a load with no fault.
