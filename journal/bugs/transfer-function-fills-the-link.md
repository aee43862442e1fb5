# On a narrow gateway link, a frame with a new transfer function was late and black

**Found by** the audit's `trickle` scenario, and then shown alone by the developer, both models.

**How it showed.** On an idle cluster of 18 holders behind 10 Mbit/s, 64² frames with 1,024 new points and limits of 300 to 700 ms lacked from a third to all of their blocks. Some were late too.

**Cause.** Each holder is sent the 40 kB of points once, which took 0.6 s in all. No plan counted that.

**Fix.** The gateway's model of a holder keeps the last 16 transfer functions that it was sent. A pass's times allow for those that are lacking, and refinement waits until the floor's orders have left.

**What failed.** At first such a floor still got a trial. Its refusal then waited behind its own orders, and came after 325 ms.

**Cost.** Those frames are refused, or coarser.

**Still open.** `trickle` still fails. Its drags send such requests every 20 ms, which is more than the link carries, and a request's clock starts only when it has come.

**Test.** `AFrameWhoseTransferFunctionCannotReachItsHoldersInTimeIsRefused`
