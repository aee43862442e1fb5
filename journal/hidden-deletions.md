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

The model test found a hole in the first version, at its 43,856th seed. A dataset was deleted, kept and deleted again. A back-up with the first deletion overwrote the holders' notes of the second, and a back-up with the keeping then revived the dataset.
A holder's note now never gives way to a deletion that the holder knows as overruled.

One run of a cluster test found a hidden dataset with blocks but no description, after a back-up that had the deletion. A restored catalog answers for a moment before its new epoch is marked, and a gateway could pass the deletion on as final meanwhile.
Holders now erase a description only for a sound catalog, and drop voxels only once the gateway has compared the catalog with its memory.

A gateway's own memory of a deletion used to refuse the dataset until the recovery ended, and was then forgotten. It now hides the dataset like any other note, which removed a state.

## Revoked tokens after old images

A revocation was confirmed by most holders that were not written off, and a gateway served users once any three holders had answered. The two sets need not meet. Now a write-off no longer lowers the first number,
since the catalog can forget a write-off, and the gateway waits for half of all holders and half of the steady ones. `keepers_test.cpp` tries every mixture of six holders.

Taken strictly, that would keep users waiting until morning after a power cut at night, wherever most holders are on loan. The writer's side cannot give way instead, or no token could be revoked while one of two steady holders is down.
So a gateway whose own disk is intact and shows no loss leaves out the part-time holders that are away. What remains is a revocation that most steady holders missed, followed by old images of the members and of that gateway, at night. Its twin is a power cut at night.

## The first tenth of a second

After old images of the members and the gateways, a gateway answered from a deleted dataset's summaries until the first holder had told it otherwise. A gateway that starts while the catalog is recovering now has no lease
until a pass has heard all but two groups, or enough holders to meet any deletion, or for 3 s. Counting those from the gateway's start alone was a mistake: after a power cut the holders often start later, and users were then let in a moment before the pass.
So the 3 s begin again when enough holders have told of revoked tokens. The lease was the place for it, since every answer and the health check already go through it. A gateway that runs through the cold start is not held up, because it has its own proof of continuity.

## Old images, put back twice

The first images are from before a deletion that the recovery does not meet, and the dataset takes an upload. The second have the deletion, in the present epoch, and it dropped that upload too.
The model test met this at seed 1,607. We first called it a limit, whose twin was a holder that slept through a deletion and a power cut. That was wrong: the holder of the upload has been in a generation that the second images never saw, and the sleeper has not.

So the catalog lists its generations, and a holder notes the present one before it takes blocks of a dataset. A deletion drops nothing on a holder whose generation the catalog lacks. It hides the dataset instead.

A second model broke the first version with a third set of images. Repair had copied the hidden dataset in a generation that came after the deletion, and those images listed that generation too.
Our proof had assumed that a dataset takes blocks only before its deletion, which is false of a hidden one. A deletion now covers only the generations that were listed when it was made.

| question | chosen | not chosen |
|---|---|---|
| When does a holder note it? | With its first description, and before its first block in each generation. | At every cold start, for every dataset. That is a synced write for each dataset on each holder, while users wait. |
| How does a deletion after a restore become final, when holders still have forgotten generations? | It lists those that its gateway has seen, since they are over by then. | Rewriting the holders' notes after a recovery. A deletion in the half second before that would have come back as a hidden dataset. |
| Why not compare with the deletion's own generation alone? | | Every holder that slept from before a power cut until after a deletion would hand the admin its leftovers. |

## What is left

- While no holder at all is up after old images, the admin token still reads a deleted dataset's description and histogram. Its twin is a power cut with all holders down.
- A drain cannot end while a hidden dataset has a block on record whose copies were all dropped. The drain's remark points to `dlvr hidden list`.

## Earlier cases that the rule outdates

These reproductions of earlier bugs no longer get through their own steps, since each expects a recovery to end without `dlvr recover`. The tests are in `tests/cluster`.

| case | the test that holds its result now |
|---|---|
| `rollback/old_drains_undo_a_deletion` | `test_recovery.py`: `test_holders_that_were_drained_since_the_backup_are_not_waited_for`, and `test_hidden_datasets.py`: `test_what_a_holder_still_has_waits_for_the_admin` |
| `rollback/old_folders_after_an_empty_catalog_revive_tokens` | `test_generations.py`: `test_a_catalog_that_was_left_behind_revives_no_token` |
| `operating/stolen_holder_cannot_be_revoked` | `test_sessions.py`: `test_a_holder_that_has_never_joined_can_be_revoked`, and `test_generations.py`: `test_revoked_holders_that_start_first_after_a_restore_stay_out` |

These still pass, but may prove nothing, because they accept a refused deletion or a refused upload. Their tests are in `test_hidden_datasets.py`.

| case | the test that holds its result now |
|---|---|
| `rollback/deletion_beside_a_down_holder_is_undone`, `rollback/recover_is_silent_about_an_undone_deletion` | `test_what_a_holder_still_has_waits_for_the_admin` |
| `rollback/forgotten_deletion_destroys_later_uploads`, `rollback/write_off_lets_an_old_deletion_through` | `test_an_overruled_deletion_that_comes_back_destroys_nothing`, `test_a_holder_that_returns_after_the_recovery_keeps_its_blocks_and_voids_no_token` |

## What the whole suite found afterwards

- **An audit that came too early was the last for a long time.** Once audits dropped nothing before the gateway had checked the catalog, a sleeping holder's first audit could fall into that moment. It then kept a deleted dataset's blocks until the next periodic audit.
  On two busy cores that failed `test_a_power_cut_leaves_a_deletion_final` in 2 of 9 runs, and in none of 9 once such an audit was repeated after 2 s.
- **Two tests assumed the old rule.** One expected a deletion to be confirmed beside a hung holder in one of three groups, and now runs on while it is unsettled. The other lost the catalog before a returned holder had heard of a deletion, and so met a hidden dataset in 4 of 6 runs. It now waits for that.
  A model other than the author read both changes. No test now has leftovers and a successor of the same name together before a loss.
- **A drain could stall.** When receipts overruled the record's time for a timestep, the holders with the losing time kept their note, and took no copies of that dataset. Replacing the note is safe only if the holder has no block from that timestep on, which the gateway cannot know.
  It now names the timestep, and the holder decides.

## More seeds

With 400,000 seeds in place of 5,000, the model found the old rule's loss at seed 93,767, which is too far for the suite, so a cluster test holds it. With the new rule it found something else at seed 181,611.
Six of nine holders were drained, old images forgot that, and the six were started while the others were down. They alone confirmed a deletion. A restore then shut them out, and the dataset came back.
A deletion is now refused while unheard holders of three groups are down, since all who know of a drain could be among them. We first used the uploads' rule, which also waits for holders that are up, and that refused a deletion during any long listing.

## An unlucky operator, on real processes

The model test has no real etcd, disks or commands. So a script, by a model that had not written the code, played an operator at random on eight holders in four groups, with two gateways and only six names for its uploads.
Four of its seven seeds began under 0.5.0, and kept that release's back-ups, images and deletions through the upgrade. Each ran for three or four minutes, at `576a8541`.

| what it did | times |
|---|---|
| Saved a dataset, by an upload or a copy | 113 |
| Deleted one, and got a confirmation | 74 |
| Deleted one, and got a 503 or no answer. In 22 deletions, every process was killed within 40 ms of the call. | 22 |
| Lost the catalog, restored any earlier back-up, or put any earlier images back. Half of the time, both gateways lost their disks too. | 76 |
| Killed every process at rest | 17 |
| Kept a hidden dataset, or deleted one | 16 and 20 |

At each start, holders of up to two groups stayed off, and after a loss they were written off. A client asked 25,000 times for the list and for a deleted dataset's block.
**No dataset whose deletion was confirmed was listed or served again.** No other was hidden unless the script had tried to delete it, and in 24 audits every saved one read back whole.
Holders' disks were never lost or rolled back, and no holder was drained. The script was not kept.

Two messages of `dlvr recover` can mislead. It prints `deleted again: NAME` for a dataset that it has only hidden. And it can warn that nothing proves some blocks of a hidden dataset, which it calls `NAME~ID`, and exit with 3 for that.
