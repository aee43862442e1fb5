# Four kinds of evidence that look like their opposites

**Found by** models reading the recovery's design. **Open.** In each row the running nodes have the same state as in the twin, so any rule acts alike in both.

| what goes wrong | its twin | expected failure in |
|---|---|---|
| A block's third holder has an old disk image. Writing off the other two needs no `--accept-loss`, and other bytes can take its place. | Two holders are lost, and the block was never uploaded. | `test_lasting_evidence.py` |
| A gateway signs a deletion that under three holders note, and is revoked. A restore before anyone has signed it again undoes it. | A thief of that gateway's key makes up a deletion. | `test_lasting_evidence.py` |
| A gateway's expired key signs a deletion, which a hostile holder shows. | It was signed [before the certificate ended](proofs-end-with-their-certificate.md). The signer chooses the date. | `test_lasting_evidence.py` |
| Another cluster's folder of 0.4.0 is let into a cluster that never had a dataset. | The cluster's own folder returns after the catalog and the gateways' disks were lost. | `test_foreign_folders.py` |

**The old disk image.** Only a block's three holders and the catalog learn of it before it is confirmed. Here the catalog has gone back, two holders are away, and the third has gone back. A gateway's disk tells only that the catalog did.
To ask for `--accept-loss` whenever two groups are written off would ask it for every loss of two holders, which is promised to be safe, and a word that is always needed warns of nothing.
A gateway could sync a count of each holder's receipts before it confirms an upload. That was not built. It costs each upload a sync, and fails when that gateway's disk is lost too.
