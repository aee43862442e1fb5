# A catalog member with an old disk

Raft assumes that a disk never forgets. Ours may be wiped or rolled back, two at a time, with no operator.

## What plain etcd does

I restarted five etcd 3.4.23 members with their own command lines, and then with `dlvr catalog`. One run each.

| case | plain etcd | `dlvr catalog` |
|---|---|---|
| One member is rolled back. | It panics (`tocommit … out of range`). | It is replaced. |
| One member is wiped. | It exits. | It is replaced. |
| Two members miss a write, two more are rolled back, and the fifth starts 3 s after them. | Four members have lost an acknowledged write, and the fifth still answers with it. | All five have it. |
| An ordinary restart, until the member answers as a voter. | 0.14 s | 1.1 s |

The third row is the danger, since nothing reports it. It is now
`test_a_write_that_one_disk_alone_still_has_survives_a_cold_start`.

## Options

| option | why not |
|---|---|
| Keep a counter of starts outside the data folder. | It misses a snapshot that was taken during the last run, and a real rollback takes the whole machine back. |
| Ask the others how far this member had got. | Only the present leader knows, and it forgets at each election. It says nothing of a forgotten vote. |
| Replace a member when etcd panics. | The third row never panics. |
| Never trust the disk. | After a power cut, nobody could start. |

None of these was built. The choice is the last one, with an exception for when the others have no quorum. Then the waiting
members compare the ends of their logs, and only the newest three start. Three is a bare majority, so a leader needs the vote
of the newest, and has everything that it has. All five starting would let four stale members outvote it.

It costs a copy of the catalog at every restart. For about a second, a member that was only restarted has no disk, and counts
as one of the two that may be lost. If a member is absent for over 10 s at a cold start, the rest go on without it. A write is
then lost only if that member alone had it, which takes three failures.

## What went wrong

- I planned to become etcd as a learner, and leave a helper behind to promote it. But etcd exits if the membership changes between
  `member add` and its start, which is just what a second returning member causes. The learner is now a child process that can be
  tried again, and the `exec` comes after its promotion.
- `--new` first founded a catalog only from an absent folder. When a failed `dlvr up` killed the members while they were creating
  their folders, all five then waited for each other for ever. A log that has never seen an election now counts as empty.
- etcd allows one learner at a time, so one that dies would keep every other member out. It is removed after 15 s, and the wait
  doubles each time.
