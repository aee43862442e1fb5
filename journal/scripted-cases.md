# The scripted fault cases on 0.6.0

Reviewers of 0.5.0 left 246 scripts, each of which plays one fault and judges the result. We ran them all at `b458af45`, on busy cores, to see whether sealing, fewer bits, parts or meshes had brought any fault back. None had.

| result | cases |
|---|---|
| Right | 225 |
| Right on quiet cores, but not every time on busy ones | 2 |
| Out of date since recoveries [wait for a list of holders and seal](sealing.md#fault-cases-that-the-rules-outdate) | 15 |
| Out of date since [expanding series are refused in proper units](yt-defaults.md) | 1 |
| Out of date since packs have a new layout | 3 |

## The two that depend on the load

`history/surfaces_with_every_ray_have_holes` looks for the shortest limit that is admitted. On busy cores the first such frame had holes in both runs, which is the known issue of holders that are slower than forecast. On quiet cores it was right twice.

`outside/learner_for_ever` pauses a member as soon as the others list it as a learner. In three runs of four its etcd had not begun by then, so the case could not go on. The fourth was right, as were two runs of 0.5.0.
`test_rejoining.py::test_a_learner_that_had_caught_up_votes_after_a_power_cut` holds the result.

## Four that are newly out of date

Three cases check a holder's files with their own reader of the old packs, which finds no sound copy even on a healthy holder. We changed a copy of that reader to compare each level with its bytes from before the fault, and all three were right.

| case | why it stops | the test that holds its result |
|---|---|---|
| `losses/restart_keeps_damaged_twin` | That reader | `StoreTest.OfTwinsAStartKeepsOneThatIsWhole` |
| `outside/scrub_forgets_at_restarts` | Likewise | `test_hidden_damage.py::test_the_scrub_finds_all_damage_within_one_period` |
| `outside/repair_sticks_to_a_bad_disk` | Likewise | `test_hidden_damage.py::test_copies_damaged_on_a_read_only_disk_are_made_elsewhere` |
| `upgrading/old_backup_revokes_holders_in_use` | Its `dlvr recover` has no `--hosts`. With that it is right. | `test_generations.py::test_a_drain_that_0_3_0_ended_is_not_made_final_after_a_restore` |

## A second reader

A model that had written none of these lists read each outdated case beside the test that is named for it. It agreed that all are out of date, and found four tests that held less than their cases.
For `operator/restore_after_drain` the wrong test was named. The test for `upgrading/old_backup_revokes_holders_in_use` now reads its blocks back, and `rollback/old_drains_undo_a_deletion` and `operating/stolen_holder_cannot_be_revoked` have new tests.
