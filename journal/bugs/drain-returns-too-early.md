# `dlvr drain` says that a holder can go while it has last copies

**Found by** the testers of operators' tools, models, in 0.2.0.

**How it showed.** In three ways. A loader with an old plan saved blocks on drained holders. After a restore, copies that had moved to the holder since the back-up were on no record, and all 64 blocks were lost.
A gateway that had read only part of the catalog counted 0 copies, of 4,024.

**Cause.** The command waited for one figure of the status to be 0, and that figure is also 0 when it is not known.

**Fix.** The command asks a gateway for evidence (`gateway/repair/drain.cpp`). No copy comes on record for a draining holder, and a fence makes that hold for gateways that are behind. The holder's own disk is listed.
Each saved block on it must be read back by its three homes. Each copy that is on no record is handed to another holder, so that `dlvr recover` still finds it. A gateway that cannot know refuses.

**Cost.** A drain reads three copies of all that it has moved. It waits for a home that is down, unless repair can replace that home. For a holder that is itself down, it takes 10 s, and waits until no block is short.

**Tests.** `test_drain.py`; `RepairPlanTest.ASpareCopyEndsTheGracePeriodIfItFitsOrHoldsUpADrain`.

**A wrong first fix.** It handed such a copy to one fixed holder, which might have it already, so each drain could leave one copy fewer. A second storage tester, a model, showed that.
All holders are now asked, and the copy goes to a group that lacks it.

**Not built.** Refusing to end while the holder has copies on no record. Every interrupted upload leaves some, and they cannot be told from blocks that a restore has forgotten.
