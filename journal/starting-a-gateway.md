# Starting a gateway among 3,000 holders

## The problem

With five fields on 3,000 holders, a gateway [served after 15 to 20 s](loop-steps.md#where-a-starts-time-goes). The goal was 5 s, with no step of its loop over 10 ms, and traffic in proportion to what has changed.

The figures are from the set-up of `bench/gateway/loop_steps.py`. The gateway, etcd and all stand-ins share eight cores of a busy machine, and the stand-ins use as much processor as the gateway. Each is a **single run**, unless it lists several.

## The benchmark hid things

| what it lacked | effect |
|---|---|
| Stand-ins had no list of holders. | Every gateway reads every holder's list when it connects, to find holders that the catalog has forgotten. That is 3,000 lists of 3,000, and had never shown. |
| They had no bundles of parts. | The announcements are 270 MB, and not the 100 that we had worked out. |
| Its blocks had no hashes. | The director asked the stand-ins to read them all, and their refusals kept its loop 96% busy for good. It is 17% without. |

The last was found last, so the first table below has it, after the gateway serves. With hashes the catalog is twice as large.

## What each change gains

The stand-ins could answer in the old way or the new, for each change by itself.

| change, each on top of the last | serves after, s | from holders by then, MB | until all disks are checked: s; the loop's processor, s; MB |
|---|---|---|---|
| before | 13.1 | 327 | 99; 76; 1,211 |
| A poll of a holder's room leaves out its digests. | 12.9 | 290 | did not end in 110 s |
| A holder sends its list only if its names differ from the catalog's. | 11.9 | 289 | 66; 52; 670 |
| Regions go by digests, and the gateway keeps its map. | 4.7 | 16 | not measured |

The polls also went on for ever. Every 20 s each gateway had each holder go through all its 20,000 blocks, on the loop that takes orders, and by arithmetic received 2 MB/s for it.

With the catalog mended, and inspections that wait for it together, which was not measured alone:

| start | serves after, s | from holders, MB | the loop's processor, s | all disks are checked after, s | longest step, ms |
|---|---|---|---|---|---|
| the first ever, which also recovers and sends the lists | 15.0 | 381 | 9.3 | 54 | 12.9 |
| with no map of regions, as on a new machine | 9.7 | 282 | 4.4 | | 13.8 |
| after a clean stop, three runs | 8.5, 7.1, 7.4 | 20 to 24 | 3.6 to 3.9 | 22 to 23 | 7.0, 11.7, 7.7 |
| with no map, once the digests were kept up to date, two runs | 8.1, 7.8 | 280 | 6.7, 6.1 | | 20.7, 21.0 |
| … and after a clean stop, three runs | **5.7, 5.6, 5.8** | 17 | 3.6 | | 11.4, 19.2, 16.9 |

At first the gateway summed a holder's digests at each connection, which took 1.25 s of its loop. In the last two rows the machine was busier, and the same handshakes took a third more processor.

## Regions

| option | verdict |
|---|---|
| Ask the holders for a timestep when a frame first wants it | That frame waits for 3,000 answers, and playback for each step. The director needs all timesteps anyway. Not built. |
| A tighter encoding | About three times less, by arithmetic, and still all of it each time. Not built. |
| 64 digests for each holder, over a map that the gateway writes when it stops | Chosen. It serves a holder's restart and a broken connection too. |

The file has 225 MB, and takes 0.7 s to write. It needs no sync and may be of any age, since only what a holder's digests confirm is used. After a crash, the file of the last clean stop still spares what has not changed.
The price is that a returning holder's regions come one round trip after its first heartbeat.

## The goals

**5 s is missed by 0.7 s.** The four threads that shake hands take 2.3 to 3.3 s each, and the stand-ins' side as long again, on the same cores. About 1.9 ms of a side's 3 to 4 is the key exchange on P-384,
which this machine's OpenSSL policy prescribes: `openssl speed` gives 0.95 ms an operation, and 0.04 for X25519. That choice stays the administrator's. Together the gateway and the stand-ins need 36 s of processor, or 4.5 s of all eight cores, and etcd is meanwhile sending the catalog.
A gateway with cores of its own was not measured.

**10 ms is missed.** A start's longest step took 6 to 23 ms, and was not sampled. An idle loop's took 3.5. Four overviews that no holder answers had a step of 62 ms, and three were refused. Of the loop's 265 ms in their ticks, second tries took 130 and sending orders 65. That is planning, which was not changed here.

The three scans over all holders were suspected too. They take 0.4% of an idle loop, and were left. Each holder still rewrites its whole list when another joins: one synced write of about 100 kB, off its loop, which was not timed.
