# Recovery by proof instead of by inference

Up to 0.4.0, recovery inferred what had happened. It counted the holders that knew of a deletion, ordered descriptions by their size, and took a missing note for an event that never was.
Two rounds of added rules left some thirty ways to lose a block or revive what was gone. Five invariants replace those rules. The last section says what stays open.
[Sealing](sealing.md) and [hidden deletions](hidden-deletions.md) have since replaced the stamps, the signatures and the accepting of losses, and closed most of what is listed as open here.

## 1. Generations and stamps

A catalog can go back only at a cold start or a restore, and members mark both. The first mark in a term of Raft, or a gateway that starts and finds the catalog gone back, begins a **generation**, named by a random number, since a member knows nothing else.

- A write-off counts only in the generation in which it was given. In a later one it only says that the holder has yet to be listed. A recovery that ends without the holder carries it over.
- A drain that 0.3.0 ended without a revocation counts as unfinished after a loss.
- Each dataset has a **stamp**, a version vector that counts its edits in each generation. Its first upload in a generation counts as an edit. A holder syncs the stamped description before any copy on it is recorded.

Descriptions merge: the most timesteps, and the most edits in each generation. A holder takes only a description that is behind its own in neither.

*Tried first:* a stamp as one number, lifted by the clock. After two restores, a fast clock could rank one line of history above another that it had never seen.

*Not chosen:* a numbered generation in every receipt. It changes a file format, and only tells apart two confirmed contents of one block, which takes an accepted loss. Both are kept already.

## 2. A deletion covers the generations that it knew

A deletion names the dataset's stamp at that moment, with its earlier generations whole, since those had ended. A gateway signs it, and one signed copy is proof, even after that certificate has ended. A dataset is deleted just if that covers every description.
That is a merge by maximum, so the order in which holders answer cannot change the outcome.

No decision about all holders destroys a voxel. Each holder's blocks are dropped only if the deletion covers *that holder's* description. If a deletion is repeated while the holders of a later upload are away,
the dataset comes back with them, and `dlvr recover` says that it was kept. That warning is in the catalog, so any gateway gives it.

Notes of earlier releases have no signature, and a new site voids those that do. A sound catalog signs them anew. Until then such a note counts if three holders have it, and the others, answering or not, lie in under three groups.

*Not chosen:* deletions that cover everything up to the time at which they were made. They would also hold against an edit that the deleting catalog had forgotten, where now the dataset comes back.
But a fast clock could then destroy confirmed voxels, and an undone deletion can be repeated.

## 3. Whoever reads must meet whoever wrote

| fact | confirmed once it is on | a recovery hears |
|---|---|---|
| a block | copies in three groups | after a loss, every holder; after a cold start, all but two groups |
| a deletion, a revocation | most holders. Or most of those that are not asleep, with most steady ones, or in three groups if there are none. | half of all and half of the steady ones, or all but two groups if there are none, before any user is served |
| a holder's joining | older holders in three groups, or all outside two groups. Until then it is a *newcomer*, and takes no uploads. | every holder that any other names, whenever that one connects. Such a name shows a loss. |
| the end of a drain | most holders that stay, in three groups | after a loss, or at a gateway with an empty disk, all but two groups, before any upload |

Three groups alone would be the cleaner rule for newcomers. But then a cluster of three could not replace a dead holder without a write-off.
If the unaware holders lie in two groups, any upload needs one that knows. *Tried first:* most older holders. That refused the replacements of two holders in four, and yet let three unaware groups save other bytes.

**What a holder lacks proves nothing if its folder has gaps:** it began empty, or a note was damaged, and no sound catalog has filled it in since. Such a holder counts as listed, but as no witness.
Emptied, revoked and written-off holders together may not span three groups without `--accept-loss`. The first two kinds count until repair has made their copies again. A note or a copy that gives a read error is tried again, and keeps the recovery going until it is read or its holder is written off.

**The lack of a receipt proves nothing either.** A copy on no record is left out only if copies of it cannot have been in three groups, counting the groups that are unheard or have gaps. Otherwise it is recorded.

| other cure | trouble |
|---|---|
| Confirm an upload only once its receipts are synced | A loader that resumes is told "saved" by the record alone, and damage can take a receipt later. |
| Keep the recovery going for such a copy | A power cut in the middle of a load, with one holder dead, would stop all uploads until an operator came. |

Recording it turns an interrupted upload into a whole block, which its 503 allowed for.

**A folder belongs to the certificate authority under which it last joined.** The catalog lists every authority that its gateways have had. A holder with data under any other tells nothing, is refused, and exits with the cure.
A random id of the cluster would have to be taken from the holders after a loss, and the first to join would then decide who is foreign.

## 4. Continuity is proven

Each watch begins with the last write that the gateway has, and each probe compares the beacon. Failing either, the gateway reads the catalog again, which must have every dataset, stamp, deletion, revocation and
saved block that it had. Otherwise the catalog has gone back. On its disk a gateway keeps the revision, the catalogs that it has left behind, the holders with their revocations, and the ids of deleted datasets.

## 5. One gate

| while | what is refused | where |
|---|---|---|
| a loss is known, and too few holders have told of deletions | any call that names an older dataset, and the list of datasets | `Context::known_dataset`, through which every call finds its datasets |
| the gateway remembers a closed dataset as deleted | the same, for that dataset | the same |
| a dataset is closed, and may lack timesteps | "all timesteps", and after a loss "the first that is ready" | `Context::require_ready_known` |
| a dataset is closed, and a holder is neither heard nor written off | its deletion | `Recovery::require_known_edits` |
| a dataset is closed | new blocks and edits | the transaction that would record them |

A cold start with no sign of a loss refuses no frame and no read.

## The model test

`recovery/model_test.cpp` draws histories of 40 steps on 3 to 10 holders: uploads, deletions, reloads, tokens, joins, drains, wipes, repair, back-ups, restores, old images, power cuts and write-offs.
The verdicts, stamps, choice of blocks, quorums and marks are the real functions. The passes around them are modelled, as single steps, so it finds no race. No gateway remembers anything.

CI runs 5,000 seeds. The first to break a promise is 77,259: after write-offs one holder alone notes a token's end, old images come back without it, and it is wiped. That is a row of the table below.
Each of seven old rules, put back, breaks one within 20,000: a deletion that covers everything, or all earlier clock times; a write-off that lasts for ever;
an emptied holder that is a witness, or is whole at once; and uploads to newcomers, or to drained holders.
With one fixed mixture of steps, 3,000 seeds found only the first two. Each seed now draws its own mixture, and holders often swap places with those that are down.

It leaves out uploads during a cold start, joins before the first dataset, and the two rows on barely known holders below. `verdict_test.cpp` tries all mixtures of six steady and part-time holders against the quorums for deletions. It expects a deletion to hold only if no holder was written off at the time, and no loss is accepted.

## What no running node can tell

In each row the catalog has gone back, every gateway's disk is lost or old, and all holders that know better are down. Every running node then has the same state as in a harmless history, so any rule acts alike in both.
Either it refuses the harmless one until an operator comes, or it errs in the other. The tests are in `test_recovery_quorums.py`, `test_generations.py` and `test_former_holders.py`, as expected failures.

| history | its harmless twin | we |
|---|---|---|
| Holders that were drained while off start first, and the gateway is an old image too | A power cut after which three groups each lack a holder | load new datasets, whose blocks are lost once those holders are shut out again |
| The same after a restore, or with an empty gateway | The same with no drain | refuse uploads. The operator is at hand, or four nodes have failed. |
| A token was revoked by holders that are all away | That power cut, after which frames must come | accept the token |
| Revoked holders start first, or an old admin token is installed on an empty catalog | A restore with some dead holders, or a new cluster | let them in, or nothing could ever be listed |
| A deletion was settled by writing off the holders that are now up | A restore with two of four holders lost, after which blocks must be readable | serve the dataset |
| The first dataset went to holders that joined while all older ones were down | A cluster that never had data | deny it until they return. It keeps its own id, so no block is replaced. |
| Older holders of under three groups knew a newcomer, and are away | A power cut with two holders lost | deny its block, but cannot replace it |
| The same, and further new holders join | Those two are replaced | take uploads, which can replace the block |

One refusal is made beforehand. If older holders are down in three groups and up in fewer, a block on newcomers would have no witness that a recovery must hear. We refuse that upload, though three healthy holders could take it.
Likewise a deletion stays `unsettled` while half of the holders are down, since the other half must be able to serve alone.

*Not chosen, on paper:* repeating a forgotten drain as a drain, so that the first row's blocks are handed on. Holders that know of the revocation would have to talk to a revoked one again, and a second rollback would still lose the blocks.

## Not built yet

- A back-up from before an accepted loss brings back the content that was given up, in place of the one saved since. [An attempt](bugs/restore-revives-what-was-given-up.md) was undone.
- Old images of the members *and* of a gateway: until the first holder has answered, in some 0.1 s, that gateway answers from summaries of a dataset that was deleted.
- Quorums for deletions go by the restored list of holders and of their hours, which may have changed since.
- Two clusters with one authority are not told apart.
- Old images that repeat an era: see [recovering.md](recovering.md#what-is-left).
