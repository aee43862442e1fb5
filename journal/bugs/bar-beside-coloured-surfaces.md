# A surface of its own colour got the transfer function's bar

**Found by** a model testing the clients.

**How it showed.** An orange surface at 0.2 could be read off the bar as another value.

**Cause.** The bar never looked at the surfaces.

**Fix.** A figure has a swatch for each, or a stripe where cut faces need the rest of the bar. The viewer, which gets such colours only by a link, shows no bar.

**Cost.** None.

**Test.** `test_labels_of_numbers.py`.
