# Sealing, and the operator's list

## The problem

After a restore or an empty catalog, a recovery listed the holders and then opened the old datasets for uploads again. To do so safely it had to prove that a block which it had not found was never saved, and it could not:
the block's holders might be written off, or emptied, or have old disks, or be unknown to a catalog that had forgotten them. Where it was wrong, one block got two confirmed contents, or one timestep two times.
The next recovery then had to weigh them. Five rounds of patches refined that weighing, and [the last one](bugs/restore-revives-what-was-given-up.md) caused new losses and was undone.
We knew of these cases, each from a test that was expected to fail:

- An older back-up brought back bytes that had been given up, in place of later ones.
- Timesteps that had been given up outranked a later one.
- Two holders were written off, the third had an old disk, and other bytes replaced the block.
- With every gateway's disk lost too, a deletion was undone, holders that had joined late were overlooked, and revoked holders that started first were let in.

The first three come from reopening. The last three come from asking a catalog that was lost which holders there are.

## The rules

**Nothing reopens.** A known loss begins an *epoch*, which is a random number, and each dataset records the epoch in which it was created. The transaction that records a block reads the epoch, and refuses new blocks for a dataset of another.
So no proof is needed that a block was never saved. A sealed dataset takes no writes, so a catalog that goes back to before the seal has forgotten none. A missing epoch is 0, so an upgrade seals nothing.

**The operator lists the holders.** `hosts.txt` and `cluster.json` are on no node's disk. Until each holder on that list is heard or written off, nothing is served or recorded, and no gateway directs repair.
Since nothing is recorded early, the order in which holders answer cannot matter. A write-off can no longer lead to a replacement, so it needs no second word.

There are three states:

| evidence | seals | ends when |
|---|---|---|
| A cold start | nothing | the unheard holders lie in under three groups, or are written off with `--power-cut` |
| A holder has a note or a receipt that the catalog lacks | that dataset | every holder is heard. A write-off turns it into the next state. |
| A restore, an empty catalog, a gateway's memory, a forgotten revocation, or `--went-back` | every dataset | every holder on the list is heard or written off |

## Options

| option | why not |
|---|---|
| Treat a holder's sign as a known loss too, which saves a state | One borrowed machine could then seal everything, and stop all frames until an operator came. |
| Treat it as a cold start, which also saves a state | The quorum for blocks would do. But a deleted dataset would be served, though we had proof that the catalog had gone back. |
| Revoke the holders that are not on the list | Holders made with `dlvr keys issue` are in no `hosts.txt`, so one forgotten name would shut a last copy out for good. They are kept out until a later list names them. |
| Refuse a list that lacks a known holder | Revoked holders that start first are known too, and would hold up the recovery. |
| Give the list each holder's group | It is needed only until the holder joins, and by then nothing depends on it. Such a record has no group. |
| Show `sealed` in a dataset's description | Clients send descriptions back, and compare them before and after a recovery. The refusal and `dlvr recover` say it. |
| Have `dlvr restore` refuse a back-up that names no authority | Every back-up of 0.4.0 would need a flag. Now one dataset in common with a holder is proof enough, and holders learn nothing from the catalog until then. |

## Wrong guesses

- *"A holder that returns with forgotten blocks is proof of a loss."* Every machine that was written off for the night would have begun another epoch in the morning, and sealed what had been loaded since. A sign about a sealed dataset now means nothing new.
- *"Each gateway that remembers a later catalog can begin an epoch."* One that starts a day late would then stop the cluster again. A gateway now remembers the epoch, and keeps quiet if the catalog has moved on from it.
- *"With sealing, a write-off risks nothing."* A refused upload can leave one copy with no receipt. If the three holders of the saved content are written off, the recovery itself would record that copy in its place.
  Such copies are now left out while holders of three groups are away, written off or not.
- *"The mark `superseded` tells which of two contents is older."* An audit puts it on whatever the present record lacks, so after a restore it is on the newer one. It no longer counts against a receipt.

## What went

- Guessed names, origins and spacings, and the code that took a guess off the record again. `--describe` replaces them.
- The weighing of timelines by how far their holders reach. A timeline with no receipt beyond the parting yields, and between two with receipts the admin chooses.
- Accepting a loss after a loss, resuming a loss when a written-off holder returns, and a gateway's note of whether its disk was blank.

The list, the adoption and the admin's choices add more lines than that, so the gain is in what has to be proved, and not in size.

## The model test

The model's operator now gives the list, and never says `--power-cut` of old images. The promises that no saved block is replaced, and that each comes back, used to be excused once a loss had been accepted. They now have no excuse, and hold for the 5,000 seeds that are run.
With reopening put back, seed 35 replaces a block. The model does not show the need for the list, since it leaves out holders that join before the first dataset. `test_a_backup_from_before_any_dataset_overlooks_no_holder` does.

Rival contents can still be made by old images and a wrong `--power-cut`, and that is how the cluster tests now make them.
