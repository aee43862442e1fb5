# What one holder's word is worth

## Hashes

Voxels can be forged to match a fingerprint, so uploads bring a SHA-256. Blocks that were recovered, derived or saved by 0.4.0 had none, and `test_forged_voxels.py` showed that one hostile holder could then have its forgery read and spread by repair.

| option | outcome |
|---|---|
| Record the hash from the one holder that is asked | If that one is hostile, the honest copies are rejected for ever. This is worse than no hash. |
| Ask all three | Three reads of every block, and a third opinion is needed only in a dispute. |
| Ask two, and the third if they differ | Chosen. A recovery reads twice what it did, spread over the same holders. |

Derivations and copies are made on three holders anyway, so their hashes cost nothing. The background pass that summed old margins now also asks for missing hashes, through the same function as a recovery. That replaced two loops that asked holders in rounds.

A block with one readable copy goes on record without a hash, and the background adds it when a second holder is up. If two holders differ and there is no third, the block stays off the record, since nothing tells which is honest.

## One copy and no receipt

A gateway can die after one holder has stored an upload. If the cluster then restarts without the other holders, a recovery finds one copy and no receipt. It cannot tell that from a confirmed block whose receipt was lost, so it records it, and the timestep became ready on one copy.

Leaving the block off the record would let other bytes replace one that may have been confirmed. Withholding `ready` for every block with fewer than three copies would break the promise that lost holders never make a timestep unready. So only a block with neither a receipt nor three copies is marked *unproven* in its page. It can be read, and it refuses other bytes, but it is not listed as saved until repair has filled its places.

I first applied that after a known loss too, because one rule is simpler. Three older tests then failed, and they were right. After a loss, a missing record says nothing, and a block of 0.2.0, which has no receipt, may well have been ready. With one of three groups gone it would never have been ready again. So the mark is made only when no loss is known.

## Copies that are listed but not read

A drain counted other holders' copies of unrecorded blocks from their indexes. It now has them read back before it ends. It does so once, after all are handed on, since a drain is checked every few seconds and would otherwise read them all each time.

## File systems that read their cache

ZFS before 2.3 ignores `O_DIRECT`, and a program cannot empty its cache, so a holder refuses it unless `holder.trusts_cache` is set.

The same was planned for compressed Btrfs. But compression is a property of each extent, so no mount option tells, and Btrfs has only the page cache, which `posix_fadvise` empties. A check there drops the file's pages first. Frames must then read that pack from the disk again, once in each scrub period.

Neither file system was at hand. The tests rename an ordinary one with a preloaded library, and show the refusal and the dropped pages.
