# Rebuilding the catalog from the holders

In 0.2.0, 250 TB hung on one database of under 1 GB. A pack already names its dataset's id, timestep, shape and checksums. What holders lacked was the dataset's name and description,
the fact of a deletion, the summaries, and which of two racing uploads had won.

## Descriptions and deletions

| option | trouble |
|---|---|
| In each pack | A description can be 800 kB, with its times. A dataset with no blocks, and all that 0.2.0 stored, would have none. |
| Sent by the director's audits | A block could be acknowledged before any holder has its description. |
| **A note for each dataset, on every holder** | One call and one sync, the first time that a gateway has a holder confirm a block of it. |

A note is the catalog's record as bytes, so a new field in the description needs no change here. Its version is its number of timesteps. The director sends notes to every holder,
which is also how 0.2.0's datasets get theirs.

Repeating a deletion is the one step of a recovery that destroys anything, so it takes three holders' word. Signed notes would let one suffice, but a signature is only as
good as a gateway's certificate, which expires.

## Summaries

Holders could keep each block's 192 bytes, and a recovery would then read no voxels. That needs a change to every way that a block reaches a holder, and 0.2.0's blocks would still need the slow way.
So only the slow way was built: one holder of each block reads it and makes its summary again. It also checks the copy before it goes on record. The result is the same to the byte, which the tests compare.

By arithmetic, the target's 250 TB and its coarser levels are 480 GB for each of 600 holders, or 53 minutes at 150 MB/s. The catalog's 3.9 million records take about 100 s of that time. Timesteps
come back one by one. If an hour is too long for the loss of all five members, stored summaries are the next step.

## Races

Both of two racing uploads can leave three synced copies. Taking the content with more copies looks right, and is not: the winner may have lost two. So the gateway that answers 409 first marks
its own copies as superseded, and the audit marks any that it missed. With two unmarked contents, recovery records neither and says so. One content is recorded even from one copy. That may complete an
upload that was never acknowledged, which a 503 always allowed.

## What the first tests found

- **A gateway that was not restarted kept the restored catalog without a director.** The back-up holds the director's lease, and that gateway went on renewing it.
- By reading: such a gateway also keeps its holders connected, so those that the catalog has forgotten would never join it. It now sends them on.
- By reading: the director dropped the regions of any timestep that was not on record, a quarter of all stored bytes. They now stay.
- A recovery that starts before most holders have joined would have repair copy their blocks needlessly. It waits until no holder has joined for 4 s, which is most of the time on small clusters.

## The random test

`test_catalog_chaos.py` damages one to five members in each round, while two loaders upload, a dataset is deleted, and a wiped holder is repaired. Clean-up runs twice a second, with no keeping time.
With up to two damaged members every block must be there with no `dlvr recover`. Its first draft waited for the catalog to come back from three empty members, which Raft cannot do: the operator's step,
to empty the other two, was missing from the test. The first long run stopped two rounds short of 200, in the test's own code: it had taken a
gateway's second-old "up" for a wiped member's return, and found no file to damage. Rounds now start only once every member runs etcd, and that seed passes. `journal/figures-of-the-parts.md` has the results.

With the check for gaps, or the comparison of members, switched off, the test written for it fails.
