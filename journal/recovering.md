# One state for a catalog that may have gone back

0.3.0 had three marks (`unsure`, `forgetful`, `unheard`), a search of the holders at each upload, and four checks on holders' notes. Each guarded
one call, and every other call went on answering from the old catalog. Tests showed six faults: saved data got a 404 under a status that said all was well,
other bytes took a saved block's place, 0.2.0's blocks were kept back for ever, sound copies were unreadable, the status counted copies that did not exist,
and a gateway denied new data from memory without saying so.

Now there is one state, and one function without I/O says when it ends (`src/gateway/recovery/verdict.h`).

## What is enough after a cold start

Members that start from old images look intact, so every cold start begins the state. The difficulty is to end it. Save a block on three holders while all others
are down, put the images back, and start only the others: that is bit for bit a power cut which three holders did not survive.

| ends when | trouble |
|---|---|
| a gateway remembers nothing newer | It may come from the same image, or be wiped. This was 0.3.0's rule. |
| every holder is listed | On 600 loaned machines, never. |
| most holders are listed | Opens at once in the case above, if there are seven holders or more. |
| holders hold a watermark of the catalog's revision | To be sound it must reach most holders before each upload is acknowledged, which the promise that three holders suffice forbids. Sent lazily, it does not help in the case above. |
| most holders are listed, and the rest have been away for the grace period | Chosen at first (`bd5faf8`), so that a large pool needs no operator. It only delays the case above: on nine holders a saved block got a 404 and then other bytes, under a status that said all was well. |
| **the unlisted holders lie in under three groups, or the operator gives them up** | Chosen. Any one receipt shows a loss. It takes 50 to 90 ms on six holders. With 5% of 600 away, it takes the operator. |

So a power cut of the catalog can keep older datasets from taking uploads until someone acts. Frames, reads, repair and new datasets go on. The two cases look the same, so
any rule that ends the state by itself has the loss in it. A majority still frees names, since a name that is used twice loses nothing. Holders that were gone before do not count against it.

After a known loss, two of a block's holders may have been wiped as well, so nothing less than every holder will do. Listings add up in the catalog, since all holders are never up at once.

## Smaller choices

- **A holder's news is not yet a loss.** A receipt whose copy is unreadable stays for ever. If it began a full recovery, each reconnection would void all tokens. So it has
  that one holder listed, and a loss is concluded only when something is about to be put back.
- **Uploads get a 503, not a 409.** To a loader a 409 means that other bytes are saved.
- **Writing off is not draining.** In 0.3.0 it was, so the last holder of a third group could not be given up.
- **A place with no copy is vacant** (`kNoHolder`). Repeating a holder in the record would not do, since equal ids mean "not saved". Frames do get the first holder repeated, so the scheduler needs no new case.
- **No block comes back while three groups are awaited,** as in 0.3.0. On a large pool that is always, so its operator has to write the absent ones off. We first believed receipts
  meanwhile. After an accepted loss a block can have two contents with receipts, and a test then read the older one. Its holders had been away when it was given up, so nothing marks it.
- **A replaced admin token is one more revoked token.** Holders kept its hash all along, and a gateway ignored it. 0.3.0 also asked them before one admin token revoked another.
  We do not: if an old one is put back on a catalog that has forgotten it, both end, and the operator writes a third.

## The moment before the mark

A cold start's mark is a write, and etcd serves gateways as soon as it takes one. With the marking process stopped, a wiped gateway saved other bytes in a forgotten
block's place in every run of `test_cold_starts.py`.

| cure | verdict |
|---|---|
| A first election on other ports | Stopping the first leader once cost 1.8 to 9.5 s (catalog-members.md). Not built. |
| Each gateway's start, or each election, begins the state | It would take the operator whenever three groups have a holder away. Not built. |
| Members vouch for each Raft term | It needs a second process beside every etcd for good, and uploads stop if those die. A write that is already on its way gets through. Not built. |
| The member advertises a mark in etcd's list of members | Likewise for a write on its way. Not built. |
| **The member shows a longer certificate chain until it has marked, and gateways hang up on that** | Chosen. It is the one thing that a running etcd lets us change, and it costs no round trip. Calls that clear a full catalog pass, or the mark could never be written. |

That left three gaps.

- Members that lagged, and ran all along, show no such chain. So once in each term a gateway hears a majority before it believes any read. At first only uploads waited, and a saved block got a 404.
- Members that join the new quorum would make up that majority. So a member joins only once it has heard a majority too.
- An upload was checked only when it began, and could be recorded minutes into the state. Now the transaction that records it reads and compares the state. We had looked only at the 0.1 s.

A majority that has run all along can lack a write only as in [catalog-members.md](catalog-members.md#whole-images): its one member with that write missed the election.
We took that member to be overwritten on its return. But it knows its write to be committed, so it follows no new leader, and answers reads while its log is the longer one.
It then made up the majority, and other bytes were saved. So each member is now heard through the log, which that one can no longer apply.

The cost is about four round trips at a gateway's start, after each election, and after 8 s without a read, since old images can reach the same term again.
A gateway that reaches only two members now serves from memory after an election. Before, it could still read, though not record.

### What is left

Two members lag, two are old images, and the one member with the write misses the election. It returns while neither old image has marked, which lasts for good if both die.
A wrong answer also needs a gateway that never saw the write, and the block's three holders down. That member can still make up the majority in three ways.

| it | found by |
|---|---|
| was cut off before it heard of the commit, and so is overwritten | Reasoning |
| takes the new log for the sequel of its own, since images from before its election repeat its term | A test. The gateway read the unmarked catalog in 3 of 5 runs, and did not come to serve within 90 s in the other 2. No run of 15 more gave a wrong answer. |
| is sent a snapshot, once the new log has grown by some 7,000 entries | Reasoning |

In the first and the last, the three members that answer look just as if the leader had died with a write that nobody had acknowledged, and a second member had died after voting.
That is two lost nodes, with which uploads must go on. So no rule that only asks those three can be right in both cases.

| cure | verdict |
|---|---|
| An upload waits until a majority has *applied* its record, and a gateway's majority must agree on the number of writes | Built (`4766f0be`), and taken out. It adds three reads in a row to each upload, and leaves the snapshot. Its test of the second way still failed in 1 of 5 runs: an old image had joined, it seems on the outvoted member's word. Joining members would have to compare too. |
| A new term after 8 s without a read begins the state, unless all members are heard | It covers all three. But a plain outage with a member down would take the operator whenever three groups have a holder away. Not built. |
| A cold member raises its Raft term by a telltale step before it votes | Every voter then has the trace, and uploads pay nothing. It means adding one record to etcd's private log. **Chosen.** |

Terms now fall into eras of 2³². A cold member moves to the era after that of its log's last entry, so members that start together choose the same one, and a late one forces no election.
A gateway that meets an era which a majority has not marked marks it itself. That covers all three ways.

One case stays: the images are from before a cold start that both lagging members took part in. They then repeat an era that is marked, and only the older guards hold.
An era from the clock would close that, but members that start a moment apart would begin two recoveries.

## A wrong guess

The change was expected to save several hundred lines. It deleted about 1,000 and added as many. The search at each upload went, but an explicit write-off,
the rule for cold starts, vacant places and the check of each returning holder are new, and the rebuilding itself stays. One more mechanism could now go: a drain's handing on
of copies that are on no record, about 200 lines. The drain would then have to wait for `dlvr recover` after any abandoned upload.

## A recovery beside a drain

A recovery wrote its records under no fence. One that had listed a leaver before its copies were handed on could record it after the drain had ended: 3 of 24 runs
on a loaded machine. The heirs had the data, and repair mended the record within 0.5 s. Listing again whenever a holder had become `drained` did not help (5 of 64),
since only a drain that revokes sets that flag. Now a drain ends with a fence and a second count, and a recovery that meets a leaver lists the heirs and writes under the fence (0 of 64).

That still went by each holder's standing at the first listing. One that was drained while the blocks were being read got all its 216 places back. Now the standing at the write counts,
every write is fenced, and no revoked holder is recorded.

After ten fenced tries it lists once more and writes regardless, since a stuck drain raises fences for ever. A drain would have to end between that listing and the write.
That loses nothing: it ends only once heirs have the copies, a spare copy is dropped only after three homes have read theirs back, and the audit that follows records the heirs.

## Two lists of revocations

Gateways told holders of revoked tokens and holders twice: in memory, to end their grants, and on disk, to outlast the catalog. The second list now does both. Its calls used to wait for each other,
so a hung disk would have put off a revocation by 35 s. Now they do not, and a holder acts before it syncs.
