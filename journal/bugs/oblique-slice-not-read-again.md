# An oblique slice's manifest could not read it again

**Found by** a model testing the commands.

**How it showed.** The manual's `client.slice(**manifest["slice"])` raised `KeyError`.

**Cause.** Such a slice is a projection, whose manifest had only the gateway's request.

**Fix.** It has the call's arguments too.

**Cost.** None.

**Test.** `test_slice_manifests.py`.
