# One user's units commanded another's terminal

**Found by** a tester, a model, in 0.6.0.

**How it showed.** `dlvr statistics` printed escape sequences and new lines from a dataset's units.

**Cause.** Only a label's length was checked, and labels were printed as they were.

**Fix.** A new description may have no control character in `field` or any units. The command and the Python client escape them in units, in a load's summary, and in every refusal's message, since older datasets may have some.

**Tests.** `test_plain_labels.py`.
