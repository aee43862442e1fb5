# Trying to break the new recovery

[Sealing](sealing.md) and [hidden deletions](hidden-deletions.md) replaced most of the recovery's reasoning at once. We then tried to make it lose or replace a block, answer wrongly, undo a revocation, or get stuck.

## What was tried

- **Random bad days,** 82 seeds on real clusters that began with three to seven holders. Clients uploaded, read, appended, copied, deleted and revoked throughout, and each upload had bytes of its own, so that any replacement would show.
  Meanwhile there were 282 losses of the catalog and 155 power cuts, mixed with wiped gateways, drains, write-offs, and holders that were away, wiped or on old disks. Twenty runs began on release 0.5.0, some of them upgrading in the middle of a recovery.
  The last 49 had hidden deletions. After each day the script followed the manual, and then required every confirmed block back in three groups.
- **Scripted cases** from reading the code, and half-finished loads whose copies were interrupted by faults.
- **One run with frames and reductions** through two restores. No value was wrong. On overloaded cores some refusals and deletions were late, repair once took over 40 s to settle, and 1,132 of 2,946 blocks still had a spare copy at the end. We did not look into those.

## What was found

| what happened | now |
|---|---|
| An upload that was cut short left a copy, which took a saved block's place for good. It was enough to write off one holder, have two wiped, and repeat `dlvr recover`. | A copy without a receipt waits while any holder is away. |
| `--went-back` did nothing on images that were taken during a recovery, and other bytes were accepted. | It begins an epoch. |
| After old images, a deleted dataset was answered for a moment if the holders started over 3 s after the gateway. | The wait begins again when they answer. |
| After a loss of the catalog and the gateways' disks, images from before it revived a void token, though the gateways remembered a later epoch. | That is a loss, unless the images have an epoch of their own. The twin is then a gateway that starts late. |
| The manual's step 3 replaced the list of step 2, and so kept out the holders of `--also`. | It gives no list. |
| A loader that outlived a loss was told that its message was malformed, and an interrupted copy was told to copy itself. | Both get the right advice. |
| The admin is asked about rivals again if a loser is later written off and returns. | The manual says so. |
| A revoked holder that is still on the operator's list gets back in, if the gateways' disks are lost too and the gateway that signed its revocation is shut out. | The manual says to take it off the list. |

The random runs lost and replaced nothing. They led to only one of these finds, the void token, by way of a dataset that was sealed unexpectedly. The two that replaced a block came from reading, since each needs a state that chance seldom makes.
Part-time holders, full or damaged disks, dishonest holders and separate machines were not tried.

## The tests that stand in for outdated cases

We read each outdated case beside the test that the two pages name for it. Four were held less strictly, and their rows now name other tests:

- `series_is_short_while_recovering`, its twin in `recorded`, and `live_dataset_is_called_deleted` ask all through a recovery, where their tests looked at one state of it.
- The test for `revoked_holder_returns_after_the_stopgap` shut no gateway out.

The row for `drain_after_restore_loses_blocks` also named the wrong test. `old_drains_undo_a_deletion` and `stolen_holder_cannot_be_revoked` are each held in two halves, by two tests, and no test has both.
