# Twenty fields in the catalog

A field is 120 timesteps of 32,768 blocks. 0.3.0 took seven. With five, a gateway had 2.7 GB, and kept only half of the summaries.
All runs are **single ones**, with one catalog member, disks in memory and every holder down, on four cores that were shared with other work.

## The roofline

| of 20 fields | bytes | who needs them |
|---|---|---|
| Homes and fingerprints, 14 bytes a block | 1.1 GB | The director needs all. A frame needs 0.5 MB. |
| Summaries, 192 bytes a block | 15.1 GB | Only frames, 6.3 MB at a time. They never change. |

On a link of 1 Gbit/s, and in etcd's base64, five fields' homes take 3 s and twenty's 12 s. So a start must not wait for them.
A timestep's summaries take 67 ms there, or 670 ms at 100 Mbit/s, and 13 ms from a disk of 500 MB/s. So they belong on the gateway's disk.

## Where the summaries are kept

| option | verdict |
|---|---|
| On holders, or made again from the voxels | Frames must come with any holders lost, and scores may not depend on faults. Making a timestep's again reads 2 TB. Not built. |
| Files beside etcd, on its members | etcd would stay near 2.5 GB. But it needs its own replication, rejoining, scrubbing and back-ups, and a member's disk holds as much. Not built. |
| Fewer or coarser figures | The old limit leaves 82 bytes a block, homes included. It would change the scores of stored data. Not built. |
| **In etcd, packed, under a quota of 32 GiB** | Every promise keeps its mechanism. Chosen. |

Bytes a block, with each page coded by itself, for the three synthetic volumes in blocks of 32³ and of 256³:

| code | bytes |
|---|---|
| zstd | 143–177 |
| zstd, column by column | 134–167 |
| … of the differences between bands | 121–146 |
| … of what the best of eight predictions leaves of each column | 105–126 |
| **A Rice code of that, with its own width for each column** | 106–123 |

I had hoped that packing alone would do. It gives 1.6, and 20 fields needed 3.9. So the quota does the work, and packing saves three tenths of
the file, of back-ups and of a member's rejoining. Only full pages are packed. No release changes those, so an older gateway cannot damage one, and old pages need no migration.
The filler had written random bytes, which hide any such gain. It now repeats four pages of the volume that packs worst, and `--noise` gives the random bytes.

A member had 7.7 GB of memory after five fields. That is etcd's log: up to 15,000 transactions of up to 1.4 MB. Now it is 7,000, of 0.43 MB at most.

## The gateway

| change | why |
|---|---|
| Summaries are copied to its disk, and memory has 512 MB of them, not 2,048 | Any timestep is near, also after a restart and while the catalog is down. |
| Rankers' looks count against that memory | They are up to 34 MB for a timestep of 6.5, and no limit had covered them. |
| Homes are read in 16 stretches, four at a time, before any summaries | Reads, merges and the reading ahead had all waited for each other. |
| The director records how many of a dataset's first timesteps are ready | The list of datasets, which is the viewer's first call, had waited for every page of every dataset. |

The changes were measured only together. The run before had more competition for its cores, so its times are too long, and its summaries were random bytes.

| five fields' timesteps | before | after |
|---|---|---|
| The catalog's file | 4.42 GB | 3.15 GB |
| A member's memory besides | 7.7 GB | 3.8 GB |
| A first frame, most of which waits for holders that are down | 3.4 s | 3.4 s |
| All homes | 33 s | 5.2 s |
| A gateway's memory, idle and after frames of 40 timesteps | 2.4 and 2.7 GB | 0.9 and 1.3 GB |
| Its processor a minute after the start, when it is now filling its disk | 0.33 cores | 0.84 cores |

A timestep's summaries take 79 ms from a catalog on loopback, and 6 ms from the gateway's files. The list of datasets still took 4.1 s, hardly less than all homes.
It may have waited for the recovery that follows a member's restart. That was not looked into.

## Twenty fields

2,400 timesteps in one dataset, on a real disk, filled twice in 12 minutes each. The file has 12.5 GB of the 25.8 that are allowed, the member 3.7 to 4.2 GB of memory besides, and a gateway 1.4 to 1.9 GB.
A first frame came 3.8 and 5.1 s after the gateway's start. A killed member needs about a minute to serve again.

Arithmetic had foretold the size, but not this: all homes took 146 s in one run, and had not come after 300 s in the other. etcd 3.4 visits every key of a range before it applies the limit.
The scrub asked for four keys of all that were left, which is over a million. It now keeps to a timestep's keys, and homes are read in stretches of five reads.
The two were measured only together, once, on crowded cores, and with 256 stretches where there are now 240:

| | all homes | etcd's processor until then | frames of random timesteps that were not refused, soon after |
|---|---|---|---|
| before | not after 62 s | 140 s | 2 of 20 |
| after | 31 s | 55 s | 18 of 20 |

etcd still took 0.9 cores afterwards, while the gateway was reading summaries. That was not profiled.

## What is left

- A back-up and a defragmentation move the whole file, and neither was run at this size. [Rejoining was](#five-members-at-full-size).
- The scrub reads 100 kB/s, so 20 fields take it about 30 hours for each member.
- Every gateway keeps all homes, at 55 MB a field. Fingerprints are over half of that, and could go to the disk too.
- Filling a gateway's disk shares its link with frames. What that costs them was not measured.

## A gateway while 1,200 timesteps are viewed

A real gateway served one frame of each of 1,200 timesteps of 64 blocks, three times over. `summaries_mb` was 8 and `recent_frames_mb` 4, so that both caches filled early, as the defaults would with large timesteps.

| frames so far | 1 | 200 | 400 | 600 | 1,200 | 2,400 | 3,600 |
|---|---|---|---|---|---|---|---|
| anonymous memory, MiB | 10 | 40 | 47 | 49 | 51 | 52 | 52 |

About 296 timesteps stayed in memory. Each of the three holders stayed at 72 MiB or less, with a cache of 32.

## Why deletions and revocations stay on record

A holder or a back-up of any age may return. Without its deletion's record a dataset would then come back, and without its revocation's a token would work again. No age makes dropping them safe.

We wrote 50,000 of each straight into the catalog of three holders, on three overloaded cores.

| | with none | with 100,000 |
|---|---|---|
| a member's file | under 0.1 MB | 16.5 MB |
| anonymous memory of a member, gateway and holder | 25, 9 and 6 MiB | 151, 85 to 104, and 18 MiB |
| a gateway's start | 0.7 s | 7 and 16 s |
| a revocation | 0.05 s | 1.2 and 1.8 s |

The holders had to learn them all at once. After a minute they had 9.5 MB of notes and were not through, so two further deletions were in force but refused as `unsettled`. We did not wait for the end.

## Five members at full size

The question that one machine has no room for: with twenty fields, does a member that has lost its disk still catch up while writes go on, and what time, memory and disk does it take?

It cannot be brought under etcd's advice of 8 GiB without loss. That would be 109 bytes a block, and the packed summaries alone take 106 to 123, beside 30 of homes and hashes.

Five machines of 4 cores and 16 GB, and one for the filler and a gateway. Their network was a tunnel, capped at 1 Gbit/s with a round trip of 40 ms once the catalog was full. These are **single runs.**
The filler now gives blocks their hashes, which it had left out. It took 20 minutes on etcd 3.4.23. Each file then had 12.7 GB, and each member 4.4 to 4.8 GB of memory besides.

| step | writes of 20 kB meanwhile | until it votes | its peak memory and folder |
|---|---|---|---|
| 3.4.23: two members are emptied together | about 8 a second | 270 and 502 s | 0.9 and 12.9 GB |
| All five are killed, and start on 3.5.16 | none for 36 s | 34 to 44 s | 0.9 and 13.2 GB |
| Two others are emptied together | about 60 a second | 302 and 550 s | 1.1 and 13.5 GB |
| All five are killed, and start on 3.5.30 | none for 27 s | 26 to 45 s | 0.9 and 13.7 GB |
| All five are killed, and start on 3.6.18 | none for 36 s | 35 to 60 s | 0.8 and 13.7 GB |
| The fifth is emptied | about 60 a second | 295 s | 1.0 and 13.9 GB |

I had feared that the leader would drop its log while a learner opened the file, and so send it again for ever. No rejoining took long enough for a second transfer. The file came at about 60 MB/s, and the rest is opening it twice.
Writes stopped for under 3 s when members were emptied, but for 11 s when the fifth was. I had emptied it while two others were still opening their files, so there was no quorum until they had.
All five had each of the first 7,614 writes, and in the end the same count of 1,229,462 records. A leader's file grew by 0.4 GB while it sent itself.

Not run at this size: a slower link, which gives the log longer to move on; a member that keeps its old disk, which by arithmetic doubles its folder; and the bulk load that filled it, beside a rejoining.
