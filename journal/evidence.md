# What may destroy a copy, and who checks the catalog

## The problem

Three faults of the catalog each destroyed acknowledged blocks in 0.2.0, with every holder healthy:

- One bit of a fingerprint flipped on one member's disk. A gateway read that member, took all three good copies for the losers of a race, and dropped them.
- etcd 3.4.23 skipped a stalled gateway's watch events (its issue 17529). That gateway became director, and dropped the blocks as orphans: 2 runs of 4.
- After a restore from a back-up, everything uploaded since was an orphan. The manual said so, as a limit.

The fence ([catalog](catalog.md)) proves that clean-up cannot race a commit, but the proof starts from a record that is right. The common cause was that
the absence of a record was an order to delete. So there are two separate jobs: lose nothing when the record is wrong, and notice that it is.

## Losing nothing

Each drop was checked for evidence that does not come from the catalog's page.

| drop | evidence | verdict |
|---|---|---|
| a fourth copy | Three holders confirm the same fingerprint after the listing, and a holder refuses to drop what was confirmed since its listing. | Safe with any record. Two directors with different records cannot drop each other's copies, since each would have to confirm before the other's listing and after its own. |
| a deleted dataset | A record that names its random 64-bit id | Safe. It is a record that is present, and has a checksum. |
| other content | None | Now three holders must confirm the saved content, and 30 days must pass. |
| a copy on no record | None | There can be none. |

For the last row I weighed three designs.

1. **Keep it for 30 days.** Simple, but the promise would then hold only if an operator reads the status within a month.
2. **Have the holder learn that its copy was saved,** and expire the others. That adds a round trip and a sync to each upload, and does nothing for 0.2.0's data.
3. **Never drop it.** Chosen. What this leaks is the blocks that were in flight when a loader died and was never run again. A retry reuses those copies or makes them fourth
   copies, and deleting the dataset takes the rest.

My first plan moved such copies out of the store's index, with a way back for uploads, repair and recovery. A mark beside the index does the same with no change to the store:
the copy stays listed, so every path that could want it already finds it. Only the marks of superseded copies are on disk, because [recovery](recovery.md) needs them.

## Noticing

| option | finds | misses | cost |
|---|---|---|---|
| A checksum in each value | A flipped value, on any number of members | A record that is missing because its key flipped; an older version that shows through; all that 0.2.0 wrote | 13 bytes a record |
| Read two members whole | Any damage to one | Damage that a snapshot has copied | Twice the 849 MB of a cold start |
| etcd's own corruption check | Any difference | Whatever is read before its next pass | Its alarm stops writes on all members, so one flipped bit would be an outage. |
| Compare `HashKV` from a gateway | Any difference | The same | In 3.4.23 the JSON gateway serves only `Hash`, which cannot be pinned to a revision. |
| **Checksums, and a second member for keys and revisions** | All of these | | One more round trip for each read |

Only the last was built. I began with checksums alone, and the case that ended that was a flipped key: the page is then simply absent, and absence has no checksum.
A flipped revision is worse. That member fails a compare-and-swap that the others carry out, and from then on has another history. So each write puts a random value in the beacon,
and every comparison includes it.

A block's `PUT`, median of 40, one run each on a busy machine. The later program (`ad239f2`) has other changes too.

| round trip between groups | 0.2.0 | with second opinions |
|---|---|---|
| 0 | 21 ms | 34 ms |
| 40 ms | 103 ms | 107 ms |

Uploads that arrive together share one read, and frames never wait for one. The probe that a frame may wait 130 ms for still asks one member, and a separate loop confirms the beacon once a second.

At first two members were enough for a value with no checksum. But a member that joins afresh copies the leader's file, so one flip and one wipe make two members that agree. Such values now need three,
and the director's scrub rewrites those pages with a checksum, so that the cost ends.

Gaps in a watch needed no new record. etcd counts each key's changes, and every write touches the beacon, so its version must rise by exactly one.

## Replacing the member

The gateway that finds the damage records the member's id, and removes it from etcd's membership. That reuses the path that a wiped member takes. It waits until three others are up, since
a damaged member still votes and stores its log correctly. The first version kept the finding in that gateway's memory, and the test failed when `dlvr status` happened to ask another one, which said only "down".
