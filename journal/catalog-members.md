# A catalog member with an old disk

Raft assumes that a disk never forgets. Ours may be wiped or rolled back, two at a time, with no operator. And a member that was only
restarted must not count as one of the two.

## What plain etcd does

Five etcd 3.4.23 members, restarted with their own command lines. One run each.

| case | plain etcd |
|---|---|
| One member is rolled back. | It panics (`tocommit … out of range`). |
| One member is wiped. | It exits. |
| Two members miss a write, two more are rolled back, and the fifth starts 3 s after them. | Four members have lost an acknowledged write, and the fifth still answers with it. |
| An ordinary restart, until the member answers as a voter. | 0.14 s |

The third row is the danger, since nothing reports it.

## The first rule: never trust the disk

Up to 0.2.0 (`17f76db`), a member that found a quorum erased its folder and joined as a learner. With no quorum the members read the ends of
etcd's private logs, waited 10 s for the absent, and started the newest three. It had four faults, and one cause: it could not tell a good
disk from an old one, so it treated all alike, and used timers in place of the knowledge.

| case | first rule | present rule |
|---|---|---|
| Two old disks, and the one member with a write starts 12 s late, or takes 25 s to open. | The write is lost, and its only copy erased. | All five have it. |
| One member is lost, one restarts, and a second is lost just then. | No quorum ever returns. | The catalog goes on. |
| A power cut, with a 40 MB catalog on 10 Mbit/s. | Three voters for 150 s. | Five after 1.1 s, and nothing is copied. |
| A round trip of 280 ms, or `ETCDCTL_ENDPOINTS` in the environment. | The probe of 1 s fails, and the member starts unchecked. | An intact disk is checked locally. A wiped one rejoins in 7 s. |
| One restart, until five etcds vote (five runs) | 0.6 to 2.0 s | 0.2 to 1.6 s |
| All five restart (five runs) | 5.2 to 18.9 s | 1.1 to 1.7 s |

The times are from a busy machine, and are for steering only.

## Why no rule that only asks the others can work

Take four members that answer, and one that does not. Either the fifth is lost and the four are whole, and the catalog must go on. Or two
of the four were rolled back, two had lagged, and the fifth has the only copy of a write, and the catalog must wait. The four say exactly
the same things in both cases. So a member must learn from its own machine whether its disk is the one that it left.

| option | verdict |
|---|---|
| Always wait for all five, or for an operator. | Safe, but one dead machine and a power cut then stop the catalog. Not built. |
| Go on, and merge the late member's writes afterwards. | A missing key cannot be told from a deleted one, so revoked tokens would return. Not built. |
| A counter of starts outside the data folder. | It misses a snapshot from the last run, and needs a second writable place. Not built. |
| Compare inode numbers. | `cp` over existing files keeps them, and some file systems change them at each mount. Not built. |
| Record a file's change time, which no program can set. | Chosen. `rsync` leaves that file alone, so a file that was last written before it was born counts too. |

An intact disk votes. An empty, copied or damaged one joins a quorum as a learner, and its old data is set aside, never erased. A false
alarm, such as `chown`, errs on the safe side. Disks of 0.2.0 have no stamp, and count as copies.

## Whole images

A virtual machine's snapshot brings the change time back too. The simplest version (`a2d86c3`) started every intact disk at once, and so lost
the third row of the first table to old images, which the first rule had survived. Copies already needed a ranking, for a cluster whose folders
were all moved. So `dbb09cf` gives every disk a place in it: with no quorum, the best three start, and an intact disk waits at most 10 s for better
ones.

That version ranked by the revision in the database, from `etcdctl snapshot status`, to be rid of etcd's private log. I knew that it can be 0.1 s behind the log,
and thought that `etcdctl endpoint hashkv` made the test's member catch up. It does not: only `Hash` commits. So the one member with a write could tie with
those that lacked it, lose the tie by its name, and be outvoted with all five present. The test failed now and then, and the fault was real.

| rank by | the write is lost |
|---|---|
| the database's revision | In 5 of 18 runs |
| the revision, after etcd has replayed its log | Not built. A follower has an acknowledged write before it knows that it is committed, and does not apply it. |
| the last term and index that etcd prints at its start | Not built. It costs a start of etcd, and the wording is less stable than the log's format. |
| the last term and index in the log, with its checksums checked | In none of 28. Chosen: it is the very order that Raft's votes use, and it is synced before a write is acknowledged. |

The 10 s had three more gaps.

| gap | now |
|---|---|
| The time ran from a member's own start, even while a newer log was known to be opening. | It runs from when the newest log is open. A member that stalls just then looks the same, so the wait ends after two minutes. |
| With one member absent, all four started at once, and three old ones could elect each other. | An absent member drops out of the ranking, and the best three of the rest start. |
| A member that was itself paused counted that time. | It counts only its own rounds of asking. |

What remains takes three faults: two old images, and the only member with the write absent for 10 s after all have stopped. By the argument above nothing can do better and still go on,
so [holders and gateways bring such a write back](bugs/absent-member-is-outvoted.md).
The timer costs 10 s when a restart is needed for a quorum while a member is absent.

## Founding

`--new` was needed because an empty member could not know that the others were empty too. Now it asks. The first member draws a token once all five
answer as empty. Each writes that token down, and none starts etcd until all have, so a crash at any point resumes. The token gives the new catalog
another identity, which gateways notice.

## A name that gets no answer

Asio resolves on one thread for each loop, and cannot cancel, so one silent name held up every probe of every member. Each name now has its own
thread, shared by those who wait for it. With one member's name silent, a member restarts in 0.3 s, and the other four start cold after the 10 s above. Before, neither happened.

## A full catalog

At its quota etcd refuses every put, and each of our deletions and revocations includes one. Gateways now refuse new datasets and uploads at three
quarters of the quota. Asking etcd twice a second is too slow for large descriptions, so each gateway adds what it has admitted since. History and
fragments can still fill the file, so a gateway that sees the alarm compacts, defragments each member and disarms it. That alone, the old manual's cure, cannot help a file that is full of live records.
Any gateway does this: a director needs a lease, which a full catalog refuses.

Room did not always come back: once in four runs on busy cores, uploads were still refused 90 s after a deletion and a compaction. etcd counts freed pages
only at its next writes, and a catalog that refuses uploads may have none. So a gateway that finds it full asks for a lease of a second, which is a write
on every member and leaves no history. That by itself made the figure fall from 6.16 to 5.99 MB with nothing deleted, in 2 of 6 runs, so a full catalog now stays full until it is 1 MB under the limit.

Clearing an alarm went on when its compaction had been lost with a dying leader. That left no alarm, and a file full of history until etcd's own compaction. Now the alarm stays until the history has gone.

## A slow catalog

A gateway gave itself 1.5 s to catch up, and then answered from what it knew. On starved cores that gave a 404 for an acknowledged block, in 2 of 6 runs of a test.
A longer time would only make that rarer. Now a call that would say that a token, dataset or block is absent waits until the gateway has caught up, or has found the catalog down. Calls that can
be answered from memory keep the 1.5 s, so that a stalled catalog holds them up no longer than before.

## What went wrong

- etcd exits if the membership changes between `member add` and its start, which is just what a second returning member causes. So the learner is
  a child process that can be tried again, and the `exec` comes after its promotion.
- A disk is likewise tried in a child first, since after the `exec` nobody is left to replace it. That try first lasted until etcd served. After a power cut it
  therefore elected a leader and killed it, and members waited out etcd's 7 s for proposals that had died with it: 1.8 to 9.5 s. With no quorum it now ends once the files are open.
- etcd allows one learner at a time. Removing one after a time made slow learners evict each other. Now only one whose port has been closed for 15 s is removed.
- I expected to compare members by `HashKV`. In 3.4 its path in the JSON gateway answers with another hash, of the whole file. Gateways compare the records themselves.
- A newer etcd would not have helped: none can tell an old disk either. Debian's stays.
