# Recolouring a saved frame is late or refused

**Found by** a model trying to break the fixes of saved frames.

**How it showed.** With stalled gateways, Python took 33 s for a limit of 1 s. `dlvr render` refused a log scale beside a saved range from zero, and a colour map beside saved points. No release had these.

**Cause.** The check that the data is unchanged ran before the frame's clock began. The command kept all of the saved colours, whatever was named.

**Fix.** The check runs beside the frame, and ends with its limit. The command drops what clashes with an option.

**Test.** The last two of `test_redrawing.py`.
