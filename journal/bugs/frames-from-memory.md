# A gateway without the catalog blamed healthy holders, and chose an old timestep

**Found by** a developer, a model, who listed every answer that rests on the catalog.

**How it showed.** A dataset was moved while one gateway's link to the catalog was stalled. Frames there had holes, and `failure` events for holders that had rightly given their copies up.
And a frame that named no timestep got timestep 1, though timestep 0 had been completed through another gateway.

**Cause.** A holder's word that it lacks a copy was taken for a loss, whatever the age of the record. The first ready timestep was read from the replica as it was.

**Fix.** While the catalog is out of reach, an absent copy is no event, and nor are [colours that no lender has](failed-loans-were-timeouts.md). If that leaves a block of the sketch with no holder, the frame is refused
with `from_memory`, which clients take to another gateway. If only finer levels are missing, the frame keeps its whole, coarser picture, limited by `gateway`.

**What failed.** A default timestep other than 0 was chosen only after catching up. A model testing the storage then had all 15 such frames refused with a healthy catalog 70 ms away, and all 16 with one that was down, where frames are promised.
A gateway cannot tell a catalog that is down from one that only it cannot reach. So this was undone.
Such a frame now gives the catalog a tenth of its limit, and 80 ms at most. If that is not enough it is still drawn, its manifest has `timestep_from_memory`, and the clients warn.

**Wrong guess.** That holders must first learn to tell a moved copy from a lost one, since frames are promised when holders and catalog are both lost. But a lost holder does not answer, and one that gave a copy up does.

**Cost.** Without the catalog, a block whose last copy is damaged gets its frames refused, where they had a true hole. The refusal comes when the block's holders have all answered, which can be after 200 ms.

**Still open.** If all three former holders of a block are down, say drained and switched off, the frame has a hole and names them. Nothing tells that from the loss for which a frame is promised.

**Tests.** `test_frames_from_memory.py`
