# Each byte leaves the source once

A loader sent all three copies itself, and made 45 to 54 MB/s a core. From a source on 1 Gbit/s, 250 TB would have taken over a month.

Figures are single runs on eight cores of a virtual AMD EPYC whose other cores were busy, at a load of 50 to 200. Processor times vary by a fifth.
The file is a supernova of 1024³, in the page cache, and the holders' disks are in memory. `bench/placement/loading.py` has the fleet: 48 holders slowed 1 to 10 times, on 100 Mbit/s, here with caches of 20 MB.

| in blocks of 256³ | before | after | goal |
|---|---|---|---|
| Bytes sent for each byte of voxels | 1.76 | 0.60 | 0.5: **missed** |
| A loader's core | 46 MB/s | 149, and 135 without AVX-512 | 200: **missed** |
| One loader on 1 Gbit/s, 64 blocks from start to end | 63 MB/s | 93, or 45% of its link | 85%: **missed** |
| … from 20% to 80% of the copies | 73 MB/s | 177, or 86% | |
| … with 512 blocks of 128³ and an eighth of the memory, which models a longer load | | 154, or 75%. In the middle 199, or 96% | |
| What frames lose beside a load | | 0.4 dB, none late | 2 dB |

The third and fourth rows' "before" is the new loader with passing switched off, so they show that change alone.

**The bytes.** The goal came from 1.37, when a copy took 0.457 of the floats. [Layers of bits](fewer-bits.md) have since made it 0.588, and no passing sends less than one copy.
The rest is the timestep's last block, which goes straight to all three. So 250 TB of such data need 14 days of 1 Gbit/s.

**The short load.** Its link needs 21 s, and it took 46. Forty puts share the link at first, so none ends for 9 s. Then the takes come in a bunch, and a slowed holder needs seconds to check each block.
The file's second reading and the last block follow. Meanwhile the rebalancer, which sees four blocks a holder, copied a further 12%. We took all that to be paid once for a load, but [a longer one](figures-of-0.6.0.md#a-longer-load) paused between timesteps too.

## Who moves the block

| design | verdict |
|---|---|
| A chain of puts, each holder forwarding | Not built. It is a second way of copying, a holder would answer for others, and it would hold a grant to write. |
| The gateway orders the copies at the commit | Not built. It needs no new right, but commits would last minutes, and the loader could not step in. |
| **The loader orders two holders to fetch from the first** | It is repair's `Copier`, with its check of the hash, its memory limits and its pacing. Each holder answers the loader on its own connection, so revocation and the withdrawal of unrecorded copies work as they did. |

Two things could have widened a writer's rights. A grant to read would open the whole timestep, so the giver issues a pass for just the blocks that it was sent. And a loader that named an address could make
holders dial anything, so it names a holder, and the taker asks a gateway where that is. Signed addresses would have cost a millisecond for each holder in each plan.

A giver that is silent for 8 s, trickles, or sends other voxels is given up. The loader then makes the batch again and sends it straight, so no memory waits for the takers.
After three failures in a row, a holder does not give, or does not take, for 30 s.

| tried | result |
|---|---|
| Fetching on the bulk lane, and not in the background (the commit that the next reverts: "Fetch passed blocks on the bulk lane") | 44.2 s against 46.4, which is within the noise. The background lane stays, since it makes way for frames on shared uplinks. |
| A backlog of four batches a holder, and not two | The same 199 MB/s. |

## Through a gateway

Python's upload of 268 MB to 18 holders on 100 Mbit/s, through a gateway on 300 Mbit/s, with a round trip of 40 ms. Cells are MB/s.

| | blocks of 32³ | 64³ | 128³ |
|---|---|---|---|
| before | 11 | 13 | 12 |
| always passed on | 14 | 15 | 8 |
| … with the upload's turn counted by the bytes that are sent | 15 | 16 | 11 |
| … only beyond three batches at once, and Python allowing large calls more time (chosen) | 15 | 16 | 14 |

I expected a gain everywhere, and blamed the loss on the background lane. The bulk lane gave 7. The cause was that a call takes twice as long, under two limits on how many run at once.
Blocks of 256³, through a gateway on 1 Gbit/s and with two cores for everything, went from 14 to 18 MB/s.
The gateway's processor time fell from about 10 s to 4 to 6. The bodies, with their margins, still come in uncompressed, which allows about 22 MB/s for small blocks.
On uncapped links, the second row's build made 95, 149 and 171 MB/s, against 122, 144 and 163 before. So small blocks lost a fifth there, and that was not measured again. Holders spend up to 1.4 times as much on narrow links, and twice on uncapped ones, since a taker checks the hash and the tiles' ranges.

## The loader's core

Milliseconds for a block of 67 MB, from profiles. The goal is 335. Fingerprints, summaries and coded sizes were compared with the old loader's, on fields with holes, infinities and outliers.

| | before | after | what changed |
|---|---|---|---|
| The kernel: fresh pages, reads and sockets | 510 | 112 | One heap that keeps its pages. Files are decoded a plane at a time, and the second reading has rows four times as long. A third is sent. |
| Levels, made twice | 212 | 32 | Vectors, on slabs of eight planes that stay in the cache |
| The summary's passes, and the count of zeros | 208 | 45 | Vectors, along whole rows |
| The summary's probes | 104 | 45 | Prefetching |
| Coding | 86 | 41 | Widths and packing in vectors |
| Copies and clearing | 111 | 72 | Levels are cut straight from what was read. |
| SHA-256 and TLS | 102 | 65 | A third is sent. |
| all | 1,385 | 450 | |

The hash alone takes about 45 ms, and one reading of 74,000 rows about 70, so this design cannot go much under 200 ms. What stands between is memory: a block is walked about fifteen times, and fits no cache.
The next step would be to summarise, hash and code each slab while it is there. Blocks of 128³ make about 100 MB/s a core, since their rows take twice as many calls for each byte.

**Wrong guesses.** [Keeping freed memory](loading.md) had once saved only 5%, but it must be asked of the one main heap, since the others hold no block of over 64 MB. The first prefetch changed nothing, because g++ had dropped it as a function without effect.
And the compiler's vectoriser did not do the packing, which is written in Highway. Prefetching the next tile, and the probes further ahead, saved 1 to 3% of the samples, and was left out.

**A wide file that is not cached** is read in small pieces: 1 GB with rows of 8,192 voxels waited for the disk 87,000 times, which took 3 s more here, and would take minutes on a spinning disk. Advising the kernel of whole planes could read thirty times too much, and was not tried.

## Frames and faults

`bench/placement/frames_beside_loading.py` drew the same 75 frames on 48 holders slowed 4 to 40 times. They had a mean of 48.0 dB alone, the worst 45.0, and 47.6 beside the load, the worst 34.8.
That is an easy case: the frames had room to spare, and the load ran at 66 MB/s, since its loader shared two cores with other work.

Four loads ran beside PUTs and frames on twelve holders, two of them with four ports closed. In each, sixteen holders were killed, paused or cut off, two at a time, for up to 11 s.
Every load and PUT succeeded, and every block read back from each of the three groups alone. The loaders sent 1.1 to 1.7 copies.
