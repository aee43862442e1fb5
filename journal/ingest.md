# Getting volumes in

All figures are from one 32-core virtual machine that was running other builds and clusters (load 20 to 80). Differences
under about 25% mean nothing. `bench/clients/python_costs.py` gives the upload figures.

## Straight to the holders

Three copies of four levels are 4.2 times a file's bytes at blocks of 32. Through one gateway's 1 Gbit/s, that is 30 MB of
volume a second, or three months for 250 TB. So `dlvr ingest` makes the levels itself, sends them to the holders with a
gateway's grant, and has a gateway record them afterwards.

**Rounds, not retries.** A batch whose holder fails is dropped, with all that were waiting for that holder. When the rest
is done, the writer plans the unsaved blocks again without it, and reads them from the file again. A failure, an
unconfirmed copy and a resumed upload then take one path, and no memory waits for a substitute. The price is a pause at
the end of each round and timestep while the slowest holder finishes, and up to 20 s for one that stalls.

**Which batch next.** In file order, one holder that is behind stops everything once its backlog is full. The queue
instead takes the first of the next 2,048 batches whose three holders have room. Compared with `kLookAhead = 1`, on 48
holders slowed 12 to 120 times on 100 Mbit/s, for 384³:

| | file order | look ahead |
|---|---|---|
| no faults | 11.4, 7.3, 8.1 s | 9.1, 8.5, 8.2 s |
| three holders cut off for 3 s in turn | 9.0, 11.5 s | 8.6, 9.4 s |

I expected a clear win, and there is none without faults: at this size the backlogs hold much of the file. It stays because
it is three lines, and because a long upload meets stalls all the time. That reason is not measured.

**A stall is measured by bytes, not by a call's length.** An 80 MB put takes 6 s on a free link and minutes on one that
many writers share, so any fixed timeout is wrong for one of them.

**The memory bound was wrong at first**, though the queue counted correctly. With `--memory-mb 128` and a 587 MB file:

| allocator | peak | CPU |
|---|---|---|
| glibc's default, an arena for each thread | 405–440 MB | 14.5–16.0 s |
| every large buffer mapped (`M_MMAP_THRESHOLD` of 1 MB) | 87 MB | 20.8 s |
| one arena | 102–117 MB | 14.8–16.8 s |
| two arenas (chosen, to halve contention on the lock) | 135–148 MB | 14.8–15.8 s |

**Resuming compares every saved block before sending any**, since saved blocks never change, and two files mixed in one
timestep could not be repaired. For the same reason the generators are compiled without fused multiply-adds and have their
own `exp`: machines that share a synthetic volume must agree on the margins to the bit, whatever their processors.

## Python: a box of blocks in one PUT

The package may use only the public API. Its first uploader (commit fffa050) sent one block a call.

| 384³, blocks of 32, uncapped links | time | CPU of catalog, gateways, holders |
|---|---|---|
| `dlvr ingest` | 1.1–1.4 s | 0.5, 0.2, 5 s |
| a PUT for each block, 96 at once | 4.3–5.5 s | 12, 8, 16 s |
| the same, 400 at once, one gateway | 5.4 s | 13, 8, 15 s |
| a PUT for each box of 64×64×256 voxels, 24 at once (chosen) | 2.9–3.3 s | 6, 6, 5 s |
| the same, 64 at once | 3.2 s | 6, 7, 6 s |

I guessed wrong twice. Python's interpreter was not the limit: it used under half a core. Nor was it two gateways racing
for one catalog page: one gateway was no faster. Each small PUT cost three files with their syncs and a share of a catalog
round, and its margin made it 3.4 times the block's size. A box has one margin (1.7 times) and one file for each cube.

What remains is the gateway's event loop, which was fully busy encrypting the three copies. So the goal of 80% of
`dlvr ingest` is met where holders have 100 Mbit/s (88%), and missed on uncapped links (40%). Closing that gap would take
levels, summaries and the holders' protocol written again in Python.

Python's resume compares only a sample of what is saved, unless asked for all, because the only comparison that the API
offers is to send the bytes again.

## HDF5 is linked statically

Every node is the same program, so whatever HDF5 loads, 600 holders load too.

| | libraries loaded | `dlvr --version`, best of 100 | resident when idle | private |
|---|---|---|---|---|
| Debian's shared library, with curl for its S3 driver | 46 | 18.8 ms | 15.8 MB | 1.9 MB |
| static (chosen) | 18 | 13.2 ms | 12.1 MB | 1.2 MB |

The price is a rebuild to pick up a fix in HDF5. The library allows one caller at a time, so an array that lies in one
piece is read with `pread` by all threads, and only chunked ones go through it.

## When float64 does not fit

Refusing any value that underflows would refuse every Gaussian's tails. Refusing none would turn a field of 1e-50 into
zeros. The rule is to refuse if values vanish within twelve decades of the largest. It needs a pass over the file before the
first block is saved, which only float64 and scaled arrays pay.
