# After a restore, other bytes replace a block that was saved since the back-up

**Found by** the storage tester, a model, before the release of 0.3.0.

**How it showed.** Between a restore and `dlvr recover`, an upload of other bytes got a 2xx for a saved block. So it did during a recovery, and after members had come back with old disks.
A dataset that was made since the back-up could be made again, with other voxels under its name.

**Cause.** A block that was on no record counted as unsaved, also in a catalog that had reason to know better.

**Fix.** The catalog says when it may have forgotten, and a gateway then recovers a timestep before it takes the first upload to it. So the upload meets the record that it would have met without the fault.

| key | set when | a block needs copies in | with holders down in three groups |
|---|---|---|---|
| `forgetful` | etcd's id is not the one on record, a gateway has seen a later revision, or a recovery has put back a dataset, or a block with a receipt | one group | uploads get a 503, as new blocks do with [any holder down](recovery-misses-the-last-copy.md) |
| `unsure` | members started on a timer or from copied disks, or the catalog is 0.2.0's and may be a back-up | three groups | uploads go on |

A recovery that succeeds removes them. A name needs no key, since holders' notes tell of a dataset that the catalog lacks: creating it, or uploading under it, is a 409, `not_recovered`.

**Cost.** Until the recovery, each gateway's first upload to an unfinished timestep asks every holder, and gets a 503 if that takes over 20 s. A new dataset costs one more round trip to the catalog.
A gateway syncs a small file twice a second while the catalog changes.

**Tests.** `test_forgetful_catalog.py`, from `test_other_bytes_are_refused_for_a_block_that_a_restore_has_forgotten` to `test_a_forgotten_datasets_name_is_not_given_out_again`.

**What went wrong.** A second tester, a model, broke the first version in four ways.

| it showed | now |
|---|---|
| New datasets were searched too. So three long-dead holders stopped all uploads, and a refused upload's one copy became saved. | A dataset that was created after the keys is left alone. At first its record's last change stood in for its creation, and a third tester, a model, got past that with a new fill value. |
| One slow holder made each search wait behind its blocks. `unsure` stayed for a holder that had been drained. | Only holders with blocks of that timestep are asked for more than their totals, and not on the bulk lane. Drained ones are not awaited. |
| With a refused upload's copies beside the saved ones, the search recorded neither, and the upload went on. | It is a 409, `not_recovered`, until `dlvr recover` has reported the two contents. |
| A back-up of 0.2.0 was only `unsure`, so a block with a holder down was replaced. | A gateway that has run on another catalog sets `forgetful`. |

| not built | why |
|---|---|
| The three holders of the upload refuse other content | The saved block may lie on substitutes. Two racing uploads would also refuse each other. |
| Refuse all uploads until a recovery has ended | That takes an hour for 250 TB, and 0.2.0's manual has no such step. |
| Search the holders before every first upload, with no key | What a refused upload has left looks just like a forgotten block, and would become saved. |
| Count every cold start as unsure | Each restart of a cluster would cost a recovery, which never ends while three dead holders are on record. |

**What left no sign.** Three or more members came back as whole images, and every gateway had lost its own disk, or stopped within half a second of those images. Other bytes were then accepted.
Holders now keep [receipts](../receipts.md), and one that the catalog lacks sets `unsure`. The tests are `test_other_bytes_are_refused_after_a_loss_that_leaves_no_sign` and
`test_one_copy_with_its_receipt_shows_a_loss_that_leaves_no_other_sign`.

**Two contents.** A recovery recorded neither, since taking the one with more copies gives wrong voxels when the saved one has lost two. It now takes the one with a receipt:
`test_a_block_comes_back_beside_what_a_refused_upload_left`. That test's first set-up saved both contents and had the catalog forget each, which no evidence could decide. It now has an upload really refused.
