# Four kinds of evidence that look like their opposites

**Found by** models reading the recovery's design. **Open.** In each row the running nodes have the same state as in the twin, so any rule acts alike in both.

| what goes wrong | its twin | expected failure in |
|---|---|---|
| A block's third holder has an old disk image. Writing off the other two needs no `--accept-loss`, and other bytes can take its place. | Two holders are lost, and the block was never uploaded. | `test_lasting_evidence.py` |
| A gateway signs a deletion that under three holders note, and is revoked. A restore before anyone has signed it again undoes it. | A thief of that gateway's key makes up a deletion. | `test_lasting_evidence.py` |
| A gateway's expired key signs a deletion, which a hostile holder shows. | It was signed [before the certificate ended](proofs-end-with-their-certificate.md). The signer chooses the date. | None |
| Another cluster's folder of 0.4.0 is let into a cluster that never had a dataset. | The cluster's own folder returns after the catalog and the gateways' disks were lost. | `test_foreign_folders.py` |
