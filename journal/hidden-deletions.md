# A recovered deletion hides, and never destroys

## The problem

A recovery used to repeat the deletions that holders told it of, and so had to decide whether to believe them. It weighed a gateway's signature, the number of holders that agreed, and a version vector of edits: see [generations.md](generations.md).
Either verdict could be wrong, and three known bugs were such verdicts:

- A dataset was deleted while the holders of an older upload were written off. Their edit was not covered by the deletion, so the dataset came back with them.
- A deletion that two holders had noted was undone once the gateway that signed it was revoked.
- A gateway's expired key and one dishonest holder could sign a deletion, which then destroyed the dataset.

The last two pull in opposite directions. To honour an old signature is to trust a stolen key, and to refuse it is to undo a deletion. No rule about signatures ends both.

## The rule

The weighing was needed because the two outcomes were "serve" and "destroy". There is now a third, which is safe whether or not the deletion is true: the dataset is hidden, and an admin decides.

- A deletion drops voxels only in the epoch in which an admin made it. A power cut keeps the epoch, so a holder that slept through a deletion still drops its blocks.
- Any other deletion hides: one in a back-up, on a gateway's disk, in one holder's note, or stored by an earlier release.
- Each deletion has a random id. Keeping a dataset overrules that id, and no other.
- A deletion is confirmed once most holders, in three groups, have noted it. A recovery after a cold start hears all but two groups, so it meets one of them.

Signatures, the count of witnesses and the version vector are gone. One counter of edits orders descriptions that have the same timesteps, and an old vector is read as its sum.

## Choices

| question | chosen | not chosen |
|---|---|---|
| Where does a hidden dataset live? | On record, under its name with `~ID` added, which no user can give. Repair, drains and the recovery of blocks treat it like any other, and keeping it is one transaction. | Off the record, to be rebuilt from the holders when it is kept. It would not be repaired meanwhile, would lose the hashes of its blocks on one holder's word, and keeping it would read every block. |
| What ends a holder's note of a deletion? | Overruling its id. | A higher count of edits. That is the old weighing again: an edit in another line of history would undo a deletion, and a dishonest holder could claim the highest count. |
| Is every recovered deletion listed? | Only while some holder may have a block of it. | All. After an empty catalog the admin would face every dataset that was ever deleted, with nothing to keep in any. |
| Do a hidden dataset's missing blocks count as lost? | No. | Yes. Holders drop a deleted dataset's blocks at once, so nearly every hiding would raise the alarm for lost data. |
| Is a deletion final in its epoch, or only until the next cold start? | In its epoch. | Every power cut would then hand the admin the leftovers on all sleeping holders. |

Old images of the catalog can bring back the very epoch of a deletion that has been overruled since. So holders note the overruled ids too, and such a holder neither drops its blocks nor forgets the description. The dataset is hidden again.

A gateway's own memory of a deletion used to refuse the dataset until the recovery ended, and was then forgotten. It now hides the dataset like any other note, which removed a state.

## Revoked tokens after old images

A revocation was confirmed by most holders that were not written off, and a gateway served users once any three holders had answered. The two sets need not meet. Now a write-off no longer lowers the first number,
since the catalog can forget a write-off, and the gateway waits for half of all holders and half of the steady ones. `keepers_test.cpp` tries every mixture of six holders.

Taken strictly, that would keep users waiting until morning after a power cut at night, wherever most holders are on loan. The writer's side cannot give way instead, or no token could be revoked while one of two steady holders is down.
So a gateway whose own disk is intact and shows no loss leaves out the part-time holders that are away. What remains is a revocation that most steady holders missed, followed by old images of the members and of that gateway, at night. Its twin is a power cut at night.

## The first tenth of a second

After old images of the members and the gateways, a gateway answered from a deleted dataset's summaries until the first holder had told it otherwise. A gateway that starts while the catalog is recovering now has no lease
until a pass has heard all but two groups, or for 3 s. The lease was the place for it, since every answer and the health check already go through it. A gateway that runs through the cold start is not held up, because it has its own proof of continuity.
