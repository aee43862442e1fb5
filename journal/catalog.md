# The catalog's records, and repair without clocks

## Pages

etcd takes 1.5 MiB a request, and keeps every key's index in memory. The target has 3.9 million blocks, each with 14 bytes that repair changes
and a 192-byte summary that never changes. Only the last option was built. The other rows are arithmetic.

| option | keys | trouble |
|---|---|---|
| a key a block | 3.9 million | A cold gateway reads 32,768 keys for one frame. 128 operations a transaction cap a commit. |
| a key a commit, folded when the timestep is whole | up to 3.9 million meanwhile | A timestep is 6.7 MB, so the fold takes several transactions, and has a state in between. Racing uploads need something else to settle them. |
| pages of 128 blocks, whole | 30,720 | One lost holder touches about half of all pages, so its repair would send 400 MB to every gateway. |
| **pages of 128 blocks, homes apart from summaries** | 61,440 | One upload rewrites up to 26 kB. |

A page's compare-and-swap settles racing uploads, and the watch carries only homes, a fifteenth of the bytes. Each page has its revision, so a gateway can
merge pages from the watch and from reads in any order. That lets a cold one load the timestep that is asked for first. `journal/figures-of-the-parts.md` has the measured sizes and times.

## Asking etcd twice

A paused member accepts connections and says nothing, so waiting for an error is too slow. After 250 ms a call also goes to the next member. Writes
are hedged too, which means that a duplicate can land at any later time. "Create if absent" is then unsafe: a late one would bring back a revoked token
or a deleted dataset. So all such changes compare one `edition` key, which never returns to an earlier revision.

The same holds for a watch, which on a stalled member is just quiet. Every write touches a beacon key. Twice a second, and before any 404 or 409,
a gateway reads the beacon through the hedged path, and moves its watch if that has not got as far.

## Checked against etcd

| relied on | where it is stated or tested |
|---|---|
| Calls are atomic, durable and in real-time order. A timed-out write may have happened. Watch events may never arrive. | etcd's "API guarantees" pages |
| A transaction of ranges alone is a linearizable read (but see below), and is not logged. | `EtcdServer.Txn` in its source |
| A watch from a compacted revision is cancelled. | `test_a_gateway_catches_up_past_a_compaction` |

One thing relied on was false. Resuming a watch at the next revision looks right, and passed every test. But etcd's tracker (etcd-io/etcd, 18089, "Watch dropping an event
when compacting on delete") says that a watch that starts exactly at the compacted revision loses that revision's deletions. It does on Debian's 3.4.23: in
`test_a_deletion_at_the_compacted_revision_is_not_missed` a revoked token stayed valid. The watch now resumes one revision early, so this case is reported as a compaction.

A second reading, against etcd's pages on recovery, maintenance and tuning, found three more mismatches:

- A restore is meant to make a new cluster. Ours reused the default token, and so could keep the old cluster's id. A gateway noticed it only by seeing the revision
  fall, which it misses if it stalls meanwhile, and it would then have directed repair from a record of the lost future. The token now comes from the snapshot, and gateways check the id.
- History counts against the quota, and every commit rewrites whole pages. At 100 commits a second of five pages each, ten minutes of history is 8 GB, by arithmetic. It is now kept for one to two minutes.
- The default election time-out suits round trips up to 100 ms. `docs/operating/catalog.md` now says how to raise it.

A third reading, for the lease, found that reads are not always linearizable. etcd's tracker has "Stale reads caused by process pausing" (20418): a leader that was
paused and replaced can confirm a read with old acknowledgements, because retries reuse their request's id. `requestCurrentIndex` in 3.4.23 does that. We did not
provoke it in etcd itself. A proxy that repeats old answers (`test_stale_reads.py`) showed two faults:

- One stale answer looked like a restore, and that gateway refused every upload until it was restarted.
- A stale answer renewed the lease, and the gateway went on answering though it had missed an acknowledged deletion.

By reading, a stale page could also have been taken for a timestep's whole record. Sending every read through the log would cost each upload a sync. So a read goes
through the log first only after a second without one, since no election is quicker, or when its answer is older than an earlier one.

## Clean-up against commits

A copy that is on no record may be an orphan, or its commit may be on its way.

1. **An age limit** is the usual answer. A gateway that is paused for longer, between its holders' confirmation and its commit, then acknowledges a block with no copies.
2. **Recording each upload's intent first** is safe, but doubles the writes, and intents need an age limit of their own.
3. **A fence.** The director lists a disk, raises a counter in the catalog, and drops only what the holder has not confirmed since the listing. A commit is refused if
   one of its holders was fenced after it confirmed. This costs an upload nothing, and was chosen. The age limit stays, only to spare uploads needless retries.

One counter for the whole cluster would have been simpler, but with a holder returning every few seconds it could starve a slow commit. So the record names holders.

The fence turned out to be needed the other way round too. A holder confirms, is wiped, returns and passes its audit, and only then does the commit land: a copy on record that
nobody knows is lost. So an audit starts with a fence as well.

The first test raced uploads against clean-up with no age limit. It is kept, but nothing in it forces the window open. `test_a_commit_that_clean_up_has_overtaken_is_not_believed` does, by
stalling the uploader's catalog member. With the fence check switched off it fails: the block is on record and has no copies.

## Where a wiped holder's copies go

Refilling it keeps the layout, but runs at one link's speed: 32 hours for 1.4 TB. So its cubes go to the whole fleet, and rebalancing gives it a share again later. That moves the bytes twice,
but only the first move is urgent. A single damaged block is refilled in place, to keep its cube together.

The goal was five times one link. The first run gave 7.1 to 7.2 for the fullest of 60 holders, and 2.3 to 3.3 for a middling one of 35 MB. The guess was the auditor's 250 ms
turn, and fast targets drawing two jobs while others idled. Changing both made no difference that shows above the noise: 5.5 to 5.8, and 2.7 to 2.8. Timing the two parts apart showed
that about a second is fixed: 0.3 to 0.5 s to dial the holder and audit it, and 0.5 s for even one round of dialling, copying, syncing, confirming and recording.

Counting round trips then found five delays, and none was bandwidth: a redial every 250 ms, the auditor's polling, listing a disk that was known to be empty, a director that could
sleep through the audit's result, and a confirmation that the fetch had just given. Without them 25 to 34 MB are copied at 4.5 to 5.7 times one link, or 2.9 to 4.1 from the start of the holder's
process. What is left is seven round trips and one cube's time on one link, 0.39 s, which is all that the goal allows for 24 MB. Dialling sources while a holder is still absent would save two of
them. I did not build it: real losses are terabytes.

## What repair costs frames

The first measurement gave 48.0 dB with and without repair. That is the cap, so it showed nothing. With `desk`'s limit cut to 700 ms the headline can move (`journal/figures-of-the-parts.md` has the table).
One wiped holder changed it by −0.8, +2.0 and +2.5 dB: nothing that shows above the noise. But that repair takes a second or two of thirty. Wiping ten or eleven holders in turn cost 4.6, −1.4 and 7.3 dB.

That is not all repair's doing. The same kills without the wipes cost 1.6 and −1.7 dB (seeds 1 and 2). And a wiped holder has no blocks to draw until it is refilled, so by the end a sixth of the fleet is mostly idle.
I suspected the links, and did find a fault: lanes put frames first only within a connection, so each copy that a holder was sending took as much of its link as a gateway did. `BulkGate` ends that.
Afterwards, with a newer scheduler too, ten wipes still cost 3.4 and 2.4 dB (seeds 1 and 3, at `d891536`). So the links were not shown to be the cause. These runs shared a machine at a load of 35 to 60,
and telling 1 dB from none needs a quiet one and far more frames.
