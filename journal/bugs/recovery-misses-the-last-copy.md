# A recovery ends while a block's last copy is away, and other bytes take its place

**Found by** the operator tester, a model, before the release of 0.3.0. Fixed, but for a loss that leaves no trace.

**How it showed.** After a restore, two of a block's holders had empty disks and the third was down. Or all three were down, and one had been drained with `--no-wait`. `dlvr recover` named the absent ones and exited with 0, and an upload of other bytes got a 200.

**Cause.** A recovery goes on unless holders that are not drained are down in three groups, and then ended the catalog's doubt. But an emptied or rolled-back disk answers too, so any one absent holder may have a last copy.

**Fix.** Once the catalog is known to have forgotten something, a block of an older dataset counts as unsaved only when every holder has been heard or drained.

| step | what happens |
|---|---|
| The loss becomes known. | `forgetful` is set. A recovery now also sets it before it records a block that has a [receipt](../receipts.md), since that record takes away the only sign. |
| A recovery ends. | The holders that it missed go on record, in `unheard`. Each is struck off by the first recovery that hears it, so they need never all be up at once. |
| One of them is down, and not drained. | A block that is on no record gets a 503, which names the holder. Saved blocks and newer datasets are not affected. |
| One of them is up, drained or not. | Uploads search it first, and the director runs a recovery. Its copies need no receipt. |

**Cost.** After a restore, one dead holder stops loads into older datasets until an operator starts or drains it. A catalog that has only restarted, or was upgraded, refuses nothing.
A gateway now reads etcd's `create_revision`, or a new series would count as old from its first append.

**What went wrong.** The first fix relied on the returning holder's newest receipt. A second tester, a model, showed that a recovery which puts that block back hides the others.
The second left the catalog `unsure` if the recovery had warnings, but a timestep of which it found nothing gives none. Neither helped while the holder was down. That second rule is gone.

Another tester, a model, then got past this fix in five ways.

| it showed | now | cost |
|---|---|---|
| The recovery itself recorded what a refused upload had left, while the saved content's holders were down. | While an unheard holder is down and not drained, a block with no receipt is put off, and the doubt stays. | 0.2.0's blocks wait for that holder too. |
| An upload came before the director's recovery, though another timestep's receipt showed the loss. | The upload first recovers that timestep, which sets `forgetful`. It compares every dataset's receipts. | That upload waits for the search. |
| Repair had moved all copies, so a refused upload's disputed them. | Repair gives receipts. | A round trip and a sync for each job. |
| A holder was heard with an empty folder, and came back on its disk. | An audit that finds an unrecorded copy with a receipt asks for a recovery. Uploads [read the receipts themselves](receipts-that-uploads-overlooked.md). | One more call in an audit that finds unrecorded copies. |
| One stale note said that the absent holder was drained. | In a new catalog, a holder counts as drained only if every note says so. | A drain may have to be repeated. |

| not built | why |
|---|---|
| Keep `forgetful` until one recovery hears every holder | Among 600, one is always absent, and each in turn would stop uploads. |
| Count emptied holders as absent, and refuse only at three groups | A disk that was rolled back cannot be told from one that never had the block. |
| Refuse uploads for drained holders too | A drain is how an operator says that a holder is gone for good. One that is [still being emptied](unfinished-drain-counts-as-gone.md) is waited for. |

**What cannot be fixed.** The catalog goes back to whole images, every gateway loses its disk, and each holder that has saved anything since is down. Take a second history, in which all nodes
stopped at the time of the images, and the same holders then died. Every running node has the same disk in both, and gets the same messages. In the second the upload must succeed, since the catalog works and
three healthy holders exist. So it succeeds in the first. Both contents are kept.

**Tests.** `test_unheard_holders.py`, whose last test is that case, and is expected to fail.
In `test_forgetful_catalog.py`: `test_other_bytes_are_refused_after_a_recovery_that_missed_the_last_copy` and `test_blocks_that_a_recovery_missed_come_back_with_their_holder`.
