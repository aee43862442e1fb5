# A restart saved a refused upload on one copy

**Found by** a model testing the operator's tools. A model reading the recovery suspected the same of a revoked loader's blocks, and a test showed it.

**How it showed.** With two of three holders stalled, an upload got 503 `too_few_holders`. After a restart without them, the block was saved and ready on one copy. If that disk was then lost, it was unreadable, and other bytes got a 409.

**Cause.** A recovery must allow that unheard holders have the other copies, and that receipts were lost. Only a definite refusal marked its copies, and no 503 counted as one.

**Fix.** A copy can be marked on disk as *withdrawn*. A gateway does so if its upload fails before any commit was sent. A holder does so for a loader's new copies when their connection closes.
Every upload's copy is confirmed by its holder before it goes on record, and that takes the mark away first. A recovery or a drain leaves out a marked copy, and a recovery only if it has no receipt.

*First idea, dropped on paper:* the mark of a 409, which condemns that content on every holder unless there is a receipt. After a 503 the same bytes are usually sent again, so a confirmed block would then have hung on its receipts alone.

**Cost.** Such a 503 comes one round trip and sync later, and up to 5 s if a holder stalls just then. The next upload of those bytes needs one more sync. `SetAside` and the file `set-aside` gain a field.

**What is left.** A copy has no mark if its gateway or holder stopped first, or a derivation failed while making it. A recovery takes it for an interrupted upload, and may save it: nothing tells it from a confirmed copy whose receipt is lost.

**Tests.** `test_withdrawn_uploads.py`.
