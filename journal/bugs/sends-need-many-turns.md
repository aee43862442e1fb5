# A send needs the gateway again for every 64 kB

**Found by** a tester, a model.

**How it showed.** While a gateway stuttered, a picture of 500 kB took 600 to 800 ms on an idle link of 200 Mbit/s.

**Cause.** The kernel held only 32 kB that were unsent. Beast, Asio and the TLS batch each wrote 64 kB in a turn of the loop.

**Fix.** A picture goes out as one ready-made frame, and after a stall the kernel is given all of it. See [the design](../gateway-under-pressure.md).

**Test.** `test_stuttering_gateway.py`.
