# The clients: failover, and the time that they add

All figures are from a 32-core machine that other work kept at a load of 20 to 45, with 8 holders on loopback. They are
upper bounds, and differ by a third from run to run.

## Noticing a stalled gateway

A dead gateway resets the connection. A stalled or cut-off one says nothing, and neither does a healthy one that is
drawing. So while a frame is awaited, the client asks for signs of life on a second connection. In `dlvr render` that call
is `GET /v1/gateways`, so a user who gave one `--url` learns the others at no cost in time.

A missed probe may only mean a slow link. So the first request is not dropped: a second gateway joins a race, and the first
answer wins. The viewer does move, since its stream has state, but it counts any message as a sign of life.

The patience is a fifth of the limit. Its floor was 250 ms at first, a guess at what a false alarm deserves. That made
failover useless at short limits, and a false alarm in a race costs only one more request. `dlvr render`, from start to
exit, with its first gateway stopped by SIGSTOP:

| limit | floor of 250 ms | **floor of 100 ms** |
|---|---|---|
| 2000 ms | a frame after 470 to 510 ms | a frame after 470 to 500 ms |
| 300 ms | `late`, 3 of 3 | a frame after 170 ms, 3 of 3 |

`late` must itself come within the grace. Both clients first gave up 15 ms before its end. On eight cores that were busy with other
tests, Python's `Late` then came 13 ms after its timer at the 95th percentile, and at least 8 of 300 were past the grace. They now give up
50 ms before its end, and 4 of 300 were past it, all in stalls of over 100 ms. A gateway aims to be done 125 ms before the end.

## Time added to a frame

The goal is under 50 ms. `bench/clients/added_time.py` gives medians of 21. The viewer ran in headless Chromium with no GPU.

| | 422 visible blocks | 13,819 |
|---|---|---|
| `dlvr render`, over a bare POST | 24 ms | 40 to 49 ms |
| the viewer: click to request, and last byte to paint | 34 to 41 ms | 38 to 48 ms |
| the same, with the overlay of levels | 44 ms | 76 ms |

- About 20 ms of the command's time passes before it does anything: `dlvr --version` takes as long.
- We expected the overlay's 108 ms to be in projecting each block's corners. Sharing corners between blocks showed no gain
  (111 ms, under a higher load). Filling an array in place of 13,819 `fillRect` calls gave 76 ms. That still misses the
  goal. The overlay is off by default.

## Writing a manifest

Every frame, previews too, lists up to 30,000 blocks. `build/bin/manifest_bench`:

| writer | time | text | packed by zlib at level 1 |
|---|---|---|---|
| the JSON library | 3.3 ms | 877 kB | 359 kB |
| **by hand, with three digits that repeat until the score moves by 0.5%** | **0.7 ms** | 473 kB | **108 kB** |

The size is the larger gain: 250 kB is 20 ms of a 100 Mbit/s link. What is left is mostly the ids, which are shuffled in
this benchmark.

## Failover under a benchmark, and in a drag

When a site was cut off, the users of `dlvr bench` waited out a deadline before they left, and lost 8 requests that a real client
would have saved. They now use the watch of `dlvr render`. Closing the old stream would have let a false alarm hide a late frame, so it
stays open and is judged too.

Python made one race for each request, and only a race that was still open could demote a gateway. In a drag none lives for a whole
probe, so the stream stayed on a stalled gateway until the drag ended. A failed probe now always demotes.

The first draft of `test_failover.py` kept six holders 60 times slower throughout, to keep a frame in flight. Its benchmark case was
refused frames. With no fault at all that fleet left up to 87% of a frame's blocks missing, so the fixture was wrong. The holders are now slow
only until the fault, and the frame must have no holes.
