# A paused gateway sends holes, and blames healthy holders

**Found by** a tester, a model.

**How it showed.** A gateway was stopped from 0.1 s into a frame until its end. The frame lacked 38 to 76% of its blocks, with timeouts against holders whose results lay in its sockets.

**Cause.** The tick that cut the pass ran before the sockets were read.

**Fix.** Cuts, doubts, silences and refusals go by the time up to which all has been read. See [the design](../gateway-under-pressure.md).

**Test.** `StalledGateway.ItJudgesNoHolderUntilItHasReadWhatCameMeanwhile`.
