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
  We first left such copies out only while holders of three groups were away. A tester broke that three ways, as with two holders written off and an old disk in the third. They are now left out while any holder is away.
  The price is that blocks of 0.2.0, which have no receipts, wait until the absent holders are started or revoked, or for `--prefer`.
- *"During the recovery from a known loss, every dataset is sealed."* Those made since are not, and images of that time can come back. So a write-off begins another epoch whenever a closed dataset is unsealed.
- *"Rivals meet only in an empty catalog."* They also meet when the record has one content and a returning holder has a receipt for the other. Such a dataset is now taken off the record and recovered afresh, which needs no second way to refuse or to choose.
  Only holders that were written off, or that a loss has yet to list, can cause that, and only once for each dataset and run of a gateway. Otherwise the loser's receipts would undo each choice.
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

## Fault cases that the rules outdate

We ran the 73 scripted cases about losses, rollbacks, upgrades and operating. Three need the program of 0.3.0, and were not run. The cases below either wait for service without `dlvr recover`, or upload to a dataset that is now sealed.
"Right with an operator" means that the unchanged case passed when a thread beside it ran `dlvr recover` whenever the status asked for it. All tests are in `tests/cluster`.

| case | why it stops | the test that holds its result |
|---|---|---|
| `rollback/backup_copies_one_members_damage` | Awaits the list. Right with an operator. | `test_operator_commands.py::test_a_backup_passes_over_damaged_members` |
| `rollback/old_folders_after_an_empty_catalog_revive_tokens` | Likewise | `test_generations.py::test_a_catalog_that_was_left_behind_revives_no_token` |
| `rollback/old_drains_undo_a_deletion` | Likewise | `test_hidden_datasets.py::test_drained_holders_and_an_absent_one_do_not_outvote_a_deletion` |
| `rollback/recover_is_silent_about_an_undone_deletion` | Likewise | `test_hidden_datasets.py::test_an_older_upload_on_holders_that_were_written_off_undoes_no_deletion` |
| `rollback/series_is_short_while_recovering`, `recorded/series_in_recovery_is_short` | Likewise | `test_recovery_gate.py::test_a_series_is_whole_or_put_off_throughout_a_recovery`, `test_all_timesteps_are_all_or_none` |
| `recorded/live_dataset_is_called_deleted` | Likewise | `test_recovery_gate.py::test_a_series_is_whole_or_put_off_throughout_a_recovery`, `test_a_pinned_dataset_is_not_called_deleted` |
| `upgrading/restore_revives_spent_write_offs` | Its `dlvr recover` has no `--hosts`. Right with an operator. | `test_generations.py::test_write_offs_that_had_ended_do_not_come_back` |
| `rollback/running_gateway_hides_a_rollback` | With an operator its first round is right, and its second uploads to the sealed dataset. | `test_small_rollbacks.py`, `test_sealing.py::test_a_gateway_that_starts_late_brings_no_second_loss` |
| `rollback/load_across_a_rollback_loses_a_block` | Uploads to the sealed dataset | `test_small_rollbacks.py`, `test_sealing.py::test_a_known_loss_awaits_the_operator_and_seals` |
| `operator/restore_after_drain` | Awaits the list | `test_recovery.py::test_blocks_that_were_moved_since_the_backup_are_readable_though_their_holders_are_full`, `test_holders_that_were_drained_since_the_backup_are_not_waited_for` |
| `operating/drain_after_restore_loses_blocks` | Its drain awaits the list. | `test_drain.py::test_copies_that_a_restored_catalog_has_elsewhere_are_moved_first` |
| `operating/member_missed_the_restore`, `operating/second_restore_is_overwritten` | Their loads await the list. | `test_catalog.py::test_members_that_missed_a_restore_join_the_restored_catalog` |
| `operating/stolen_holder_cannot_be_revoked` | Likewise | `test_sessions.py::test_a_restore_lets_no_lost_key_back_in`, `test_generations.py::test_a_holder_that_joined_since_the_backup_is_revoked_while_it_is_off` |

`operating/up_after_interrupted_first_up` found a real bug: a first `dlvr up` waited for a recovery that only the operator could end. It now says so, and returns.

These still pass, but no longer test what they were written for, because the step that set them up is now refused:

| case | the test that holds its result |
|---|---|
| `rollback/forgotten_deletion_destroys_later_uploads`, `rollback/write_off_lets_an_old_deletion_through` | `test_forgetful_catalog.py::test_nothing_is_saved_in_a_dataset_whose_deletion_only_written_off_holders_know`, `test_hidden_datasets.py::test_an_overruled_deletion_that_comes_back_destroys_nothing` |
| `rollback/drain_files_blocks_under_another_time` | `test_generations.py::test_a_drain_files_no_block_under_another_time` |
| `rollback/drained_holders_take_uploads_and_are_shut_out` | `test_former_holders.py::test_no_block_is_saved_on_drained_holders_that_start_first` |
| `rollback/restore_overlooks_newer_holders` | `test_recovery_quorums.py::test_a_backup_from_before_any_dataset_overlooks_no_holder` |
| `rollback/deletion_in_a_recovery_does_not_hold`, `recorded/deletion_after_restore_is_undone` | `test_rival_evidence.py::test_a_deletion_in_a_recovery_waits_for_the_holders_of_an_older_upload`, `test_recovery_gate.py::test_a_deletion_does_not_hit_the_predecessor` |
| `operating/restore_leaves_disks_full` | `test_recovery.py::test_what_happened_since_an_old_backup_comes_back` |
| `upgrading/revoked_holder_returns_after_the_stopgap`, `upgrading/restore_forgets_a_retirement` | Both are right with an operator. `test_recovery_gate.py::test_a_holder_stays_revoked_though_a_gateway_is_shut_out_with_the_restore`, `test_generations.py::test_a_retirement_outlasts_a_restore` |
