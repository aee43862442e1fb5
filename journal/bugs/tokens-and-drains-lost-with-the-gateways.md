# Newer tokens and drains are lost when the catalog goes back and every gateway loses its disk

**Found by** the developer of [the gateways' memory](absent-member-is-outvoted.md), a model, by reasoning.

**How it showed.** The members came back as old images, and the gateways with empty folders. A user's new token got a 401, and a drained holder took blocks again.

**Cause.** Only the catalog and the gateways' disks had those records. Holders were not trusted with them, since a stolen one could make itself an admin.

**Fix.** The first holder that is up in each of five groups keeps a copy of a gateway's memory, which that gateway signs. Every gateway reads every holder's copy when it connects, and treats it like its own disk.

| rule | why |
|---|---|
| Only a gateway's signature counts, and only for the same catalog. | A holder cannot make a token, and a restore or new keys still end all newer ones. |
| The copy is enciphered, with a secret that the catalog has from its first gateway on. | A holder still never sees a valid token's hash. |
| A holder takes a new copy only from a gateway that names the checksum of the old one. | A catalog that has gone back cannot overwrite what it has yet to learn. |
| Half of the holders must say which tokens are lost, and a holder's drains must [continue the catalog's](forgotten-drains-outnumber-later-ones.md). | A copy on a holder that was away may have what was undone since. |

**Cost.** Making a token or a drain takes one or two more round trips and a sync, and waits 1 s at most for them. A gateway asks each holder once more on each connection.
New are the file `records`, the call `TradeRecordCopy` and the key `secret`.

**What went wrong.** The first draft only signed the copy. A stolen holder could then have revoked every token, by reporting its hash as lost.

**Tests.** `test_record_copies.py`.

| not built | why |
|---|---|
| A copy on every holder | With 160 users, each new token would send 8 MB to 600 holders. |
| A signed note for each token | Each would carry a certificate, and none could ever be dropped. |

**What is left.** A token gets a 401 until one of those holders and half of all have answered. One whose copies are all lost too must be made again.
