# Two old disk images outvote a write whose last member is away for 10 s

**Found by** the developer of the catalog's start rule, a model, by reasoning.

**How it showed.** Two members miss a write, two more come back as whole images from before it, and all stop. The four start after 10 s, and a saved block gives a 404 until an operator thinks of `dlvr recover`.

**Cause.** The four say exactly what they would if the fifth were lost and nothing were wrong. [No rule among the members](../catalog-members.md#why-no-rule-that-only-asks-the-others-can-work) can be safe here and also start after a power cut with one machine dead.

**Fix.** The holders are the witnesses. A member that starts on a timer marks its disk, and puts a key once there is a quorum. The director then runs a recovery, until one succeeds, and removes the key.

**Cost.** Each such start costs a recovery, in which an upload that was cut short after its three copies may become saved. The director reads one more key a second while the catalog changes.

**Test.** `test_outvoted_writes.py`.

**What went wrong.** At first this recovery, like an operator's, took one copy for enough. A second storage tester, a model, showed that an ordinary power cut then made a refused upload saved, on one holder.
It now takes copies in three groups, and runs again when an absent holder returns. Three copies were not enough, as a third tester, a model, showed: a substitute can leave two in one group.

**Tokens and drains.** No holder knows of those, so at first they were lost. Now each gateway keeps them on its disk, and syncs them before it acknowledges one. At its next start on the same catalog it records again
a token that is neither there nor on record as revoked, and a drain that has been begun or cancelled more often than the catalog says. It also keeps the newest revision that it has seen, which
tells for certain that writes are gone. [Uploads cannot replace the outvoted blocks](forgotten-block-is-replaced.md) meanwhile.

That first brought revoked tokens back, as a fourth tester, a model, showed: when the revocation was lost too, and when a gateway of 0.2.0 had made it. Now half of the holders must first say which tokens are lost,
a revocation meanwhile ends the token, and no token is kept while a gateway of 0.2.0 is on record.

It needs one gateway that saw the change, with its disk, or [a holder's signed copy](tokens-and-drains-lost-with-the-gateways.md). Until one has started, the others do not know the token, and cannot revoke it.

| not built | why |
|---|---|
| Wait for all five | One dead machine and a power cut would stop every gateway that restarts, which the promise of two lost nodes forbids. |
| Start only if three logs end at the same time | Two members that were down for a day look just like the images. And an image that is taken just before the others stop passes. |
| Refuse uploads until the recovery has ended | It cannot end while holders in three groups are away, though uploads could go on. |
| Bring tokens back after a restore too | A back-up is a way to be rid of them, and 0.2.0's manual says to make them again, which would be refused. |
