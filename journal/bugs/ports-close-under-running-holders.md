# Ports that closed under running holders stopped repair and loads

**Found by** a model testing the storage.

**How it showed.** A firewall was switched on, and kept open connections. A wiped holder got none of its copies back, and `dlvr synth` failed, with every holder up.

**Cause.** A gateway named a relay only for a holder that had had to call it.

**Fix.** Every live holder has a detour through the gateway. For one that seems dialable it is a last resort, taken once the direct dial has failed or has hung for 2.5 s. Its use makes the gateway try the port again, so that holders take over the relaying.

**Cost.** About 80 bytes for each source in an order.

**Test.** `test_closing_ports.py`.
