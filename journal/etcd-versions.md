# Running on etcd 3.4 to 3.7

Release 0.5.0 ran only on etcd 3.4, which its makers no longer fix. They fix the newest two series, now 3.6 and 3.7. Debian 13 has 3.5.

## What was run

| etcd | from | run |
|---|---|---|
| 3.4.23 | Debian 12 | Every test, at every change |
| 3.5.16 | Debian 13 | `test_etcd_versions.py`, at every change. Once, 31 files of the catalog's and recovery's tests. |
| 3.5.30 | Debian unstable | By hand, as a step of the upgrades |
| 3.6.18, 3.7.5 | Built from their source, against Debian's Go libraries, without the gRPC proxy and the tables | By hand: the same 31 files, and `test_etcd_versions.py` |

Neither Debian nor conda-forge had 3.6 or 3.7, so **no regular test runs on those two,** and their makers' own binaries were not tried. A second look at conda-forge, at the end of this release's work, found nothing later than 3.4.16, so the upgrade to 3.6 was not repeated.
`DLVR_ETCDS` names a folder of any versions for that file.

Flags, the JSON gateway, the peer port, the certificate that is read for each connection, and the log's format needed no change. Only restoring moved, from `etcdctl` to `etcdutl`.

## Which etcd may take over a disk

etcd itself stops if it is older than its catalog. A member took that for a damaged disk, gave up its seat, set the disk aside, and failed again as a learner. And etcd does not notice a skipped series at all.
So a member now decides before it touches anything, for its own disk, and again for the quorum that it is about to join.

| the catalog's version comes from | verdict |
|---|---|
| A note of the last etcd that ran on the disk | Not enough. It cannot tell whether the others have followed, so it must forbid going back in the midst of an upgrade, and it lets one member run two series ahead. |
| The other members, by `/version` | Not enough. After a power cut there are none to ask. |
| `clusterVersion` in the database, which the check of back-ups could already read | Not enough. It lacks the patch. And a restore keeps the back-up's, which cannot rise while an empty member waits to join. |
| **All three** | Chosen. `require_next_etcd` is the whole rule. |

The patch matters once. Up to 3.5.19, a learner's promotion did not reach the database, and up to 3.5.25 removed members could stay in it (etcd's changelog, 19563 and 20995). 3.6 takes its members from there.
Every rejoining here is a promotion, and Debian 13 has 3.5.16, so the step from that to 3.6 is refused. I did not provoke either fault.

## 3.6 forgets who votes

The first upgrade through all versions hung: a member of 3.6.18 took writes and answered no read. Its log had `Validation on configuration change failed` at every start. I first took that for a repeated removal of ours.

When 3.6 replays an entry that set an earlier cluster version, it takes that for a downgrade, and saves a snapshot at the end of that megabyte of log. The snapshot has Raft's voters of that moment, and the database's members of now.
At the next start, later changes of members look invalid, and never reach Raft. The member then ignores the answers of a leader whose seat is newer, and counts votes against the old list.
It takes an upgrade, a rejoining within 2,000 entries of the earlier version's entry, and two starts. Each of our starts is two, since a disk is tried first.

| option | verdict |
|---|---|
| Fewer entries between snapshots | Worse: a replay that passes that count saves such a snapshot too. Not built. |
| Write 2,000 empty entries before every change of members | It slows each rejoining, and cannot help a log that 0.5.0 wrote. Not built. |
| Let the member rejoin | All five have the same log, so none would be left. Not built. |
| **Remove a snapshot whose two lists differ, if a later change of members explains that** | Chosen. It is done before every start, so no crash can come between. The file holds no records, and etcd replays from the one before. |

`test_members_know_who_votes_after_each_upgrade` fails on 3.5.30 to 3.6.18 without this, and passes with it. 3.7 takes Raft's voters from the database too.

## What else differed

Of about 290 tests, all passed on 3.5.16 but one with a time limit, which ran beside 13 others. On 3.6.18 and 3.7.5, without the timed ones, two cases of `test_a_gateway_acts_on_no_catalog_that_has_yet_to_be_marked` fail.
In both, old images have outvoted a member whose log is longer than the new leader's. The leader then tries to send it a snapshot, has none, and stops with `need non-empty snapshot`. Those series make one every 100 entries, and the test's log is shorter.
With 120 writes before them, both cases pass on 3.6.18. So it takes a catalog that has next to nothing in it.

Ten of the scripted fault cases, on restores, old images, cold starts and a distant member, were right on 3.5.16 and on 3.6.18. One, `restore_answers_for_deleted_dataset`, first got no gateway within 60 s on either, on two overloaded cores.
It was right in all six later runs, and the first ones' logs were gone, so the load is only the likely cause. An eleventh, `power_cut_leaves_three_voters`, waits for its old fault, which did not come. The other cases were not run on these versions.

A cluster that 0.5.0 had made went through all the versions with `dlvr down` and `dlvr up`, and both skipped steps were refused.

Three upgrades from 3.4.23 through all four later versions, under uploads, lost nothing. In each step a member was emptied, one or two were killed soon after each start, and once all five were. [Five members of 12.7 GB](large-catalogs.md#five-members-at-full-size) went from 3.4 to 3.6.

## The private log stays

| what a member needs | etcd's public tools |
|---|---|
| The last term and index, to [rank disks](catalog-members.md#whole-images) | `etcdutl snapshot status` reads only the database, which lags. Ranking by that lost a write in 5 of 18 runs. `etcd-dump-logs` is in neither of Debian's packages. |
| The ids of the catalog and the member, with etcd stopped | None prints them. |
| To raise the term before a cold start, and to begin a learner's log | None writes a log. |

The records that we use are the same from 3.4 to 3.7. A member refuses any later series until it has been tried.
