# Holders never call a gateway at a reused address or name

**Found by** two models, testing the core and the operator's tools.

**How it showed.** Holders with no port ignored a gateway at another's former address, or with the name of a retired one that still ran. It gave `no_live_copy` and empty frames with every node up.

**Cause.** A holder called no address whose remembered name already had a connection.

**Fix.** Gateways tell their own address, and a line counts as served only by a connection with both its name and its address.

**Test.** The first two of `test_moving_nodes.py`.
