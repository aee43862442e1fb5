# How a holder keeps its blocks

One store must suit two cases. A real holder has 20,000 blocks of 80 MB on a spinning disk. A test run has 600 holders
on one disk, taking 196,608 copies of 185 KB in about two minutes. In both, "saved" means synced.

Figures are from `bench/store` on a 32-core virtual machine with ext4, while other builds were running. They are good to
about 30%.

## A file for each block, or for each batch

300 stores at once, 2.2 GB of 32³ blocks, two runs (`store_bench DIR --holders 300 --blocks 40 --batch N`). A batch of one is
a file for each block.

| blocks in a file | MB/s | CPU, ms a MB |
|---|---|---|
| 1 | 646, 474 | 7.6, 33 |
| 8 | 1,173, 1,143 | 5.3, 7.7 |
| 40 | 1,490, 1,269 | 3.0, 3.7 |

Every option clears the 300 MB/s that the test needs, which I had not expected of a file for each block. CPU decides it: the
600 slowed holders have about 20 cores between them, and 36 GB at 33 ms a MB would take all of that for a minute. So a put
is one file, and a dropped block is a hole in it. An 80 MB block fills a batch, and gets its own file with no second code path.

Not built: an append-only log needs the same two syncs (the data, then the record that it is there), and compaction as well,
which needs free space just when there is none.

## Starting

Opening 20,000 packs to read their tables took 2.5 to 2.7 s on this solid-state disk. At a seek each, a spinning one would need
minutes. An index file would fix that, but it is a second truth to keep in step through crashes. A pack of one item never
changes, and its table is 88 bytes, so the table now goes in the file's name: **0.075 s** (b4ce705). Blocks of 128³ and up always
get such a pack. The price is an ugly name, and 2 µs more for each open.

## Reading

Level 0 of a 256³ block, from the page cache, checked:

| | ms |
|---|---|
| plain `std::vector` | 63, 69 |
| with `MADV_HUGEPAGE` before it is touched | 24, 27 |
| and XXH3 picking AVX-512 at run time | 24, 21 |

I had suspected the vector's zeroing and the checksum. It was the 17,000 page faults. The checksum matters more at level 1,
whose buffer is reused: 1.7 ms became 0.9.

Voxels first travelled as protobuf fields. Parsing them would have copied up to 80 MB on the event loop, beside cancels and
heartbeats, so they became attachments (013be92), which go from the socket's buffer to the file.

## What the manual pages changed

I read fsync(2), write(2), close(2) and fallocate(2) against `store/disk.cpp`.

- Short writes and `EINTR` were handled. A test now provokes a real short write, with `RLIMIT_FSIZE`.
- A write-back error is reported once to each descriptor. All threads share the folder's descriptor, so one could take the error,
  and another acknowledge a put whose name was lost. A failed folder sync now stays in force until a restart.
- The data folder's own name was synced only if the store had created it, and the node creates it first. Now it always is.
- Errors from `close` are ignored, since every written file is synced before it is closed.

## Does the crash test bite?

`StoreTest.FollowsItsModelThroughCrashesAndErrors` runs on a disk that keeps or loses each unsynced sector and name by itself.
I removed each of the four syncs of puts, drops and starts in turn, and the test failed each time. The least obvious is the one at a
start: a killed process can leave a renamed pack that is visible but not durable, which the next process would confirm to a gateway.

## Yielding to frames

Storage threads waited for the drawing queue to empty after each megabyte, for up to 250 ms. That reads as a mild rule, and nobody had measured it on a holder whose queue
never empties. `bench/placement/uploads_under_frames.py` does, with three holders at a quarter of a core and 100 Mbit/s. One run each, on a busy machine:

| | 2 blocks of 256³ | 216 `PUT`s of 16³ | frames' work during each |
|---|---|---|---|
| idle holders | 13.5 s | 1.2 to 1.5 s | |
| busy, waiting 250 ms | 33.8 s | 30.7 s | −13%, −1% |
| **busy, resting nine times as long as the piece took** | 17.3 s | 8.9 s | −20%, −12% |

I had feared for large uploads. Small ones suffered far more, since each paid the whole wait for a millisecond of work. Much of a large upload's cost to frames is TLS on the
event loop, which no rule here paces.

## Power cuts

The store's own tests cut the power on a model of a disk. That leaves out the real system calls, and whether an acknowledgement waits for them. `test_power_cuts.py` preloads
a library into real holders that copies aside whatever they `fsync`, and then puts only that back. It fails if either the file's or the folder's sync is taken out.
