# New blocks are shut out with the drained holders that took them

**Found by** a reader of the model test's excuses, and shown on real programs by a tester. Both are models.

**How it showed.** Three holders were drained while they were off. The catalog and the gateway's disk were lost, and the four others were written off. A new dataset was confirmed on the three. When the four returned, all its blocks gave 503 for good.

**Cause.** A holder's note of a revocation did not say why it was made, so a forgotten one was repeated at once, whatever was on record.

**Fix.** The signed note and the gateway's own file say whether the holder was only drained. Such a holder is marked as drained but not revoked. It takes no more copies and no recovery waits for it, and the director ends its drain on the usual evidence. Holders that still shut it out are told to let it in. `dlvr keys revoke` makes a drained holder a distrusted one, which is shut out at once.

**Found in the fix,** by another tester, a model: a back-up from between a holder's drain and its revocation turned the notes back into `drained`, so a second loss let it in. Holders now also say which are distrusted, and the catalog takes that over.

**Not chosen.** Refusing the uploads is not possible, since the same holders look just so if nobody was drained. Shutting out at once during a recovery, when no upload can have happened, fails on a back-up that was made after those uploads.

**Cost.** After a restore, a drained holder that is on the operator's list can connect until its copies are off the record, which is some seconds after the recovery. Notes that no upgraded gateway has signed anew count as distrust.

**A first version** also shut out a holder that was down, once nothing was on record for it. That lost the blocks if the catalog was lost again before the others had ever returned, and the drained holders were down during that recovery. It looks like any recovery after a drain, so such a holder now stays `draining` until it is searched, left off the operator's list, or drained by hand. Its keys work until then.

**Test.** `test_forgotten_drains.py`. The model test no longer excuses such uploads, and requires each saved block to be on a holder that is not shut out.
