# A gateway kept the histogram of a rival that had lost

**Found by** a tester, a model.

**How it showed.** After `dlvr recover --prefer`, automatic colours ran to 997 for values up to 1, until the gateway restarted.

**Cause.** Histograms were kept by timestep alone.

**Fix.** They are kept by its content and tree too.

**Test.** `test_the_admin_chooses_between_two_saved_contents`.
