# Connections between nodes

A cancel or a partial image must not wait behind a 64 MB copy, and 600 slowed holders with 6 gateways must share one machine
without the network layer distorting what is measured.

Figures are from `bench/net` on a 32-core virtual machine with a load average of 20 to 30 from other work. Rates and waits
repeated to within a few percent, but for the case of 100 flows. CPU times are probably high.

## Lanes are no use behind the kernel's queues

One connection carries three lanes, cut into 16 KiB records. That settles the order only up to the socket. I measured the
median ping on a connection that is full of bulk, with the kernel's default buffers, and with `TCP_NOTSENT_LOWAT` at 32 KiB plus,
under an injected cap, a receive buffer of 96 KiB. (The default is `tune_socket` without those two lines. It was not committed.)

| bottleneck | default buffers | short buffers |
|---|---|---|
| the sender, 100 Mbit/s | 2.2 ms | 2.2 ms |
| the receiver, 100 Mbit/s | 305 ms | 9 ms |
| the receiver, 100 Mbit/s, 8 flows | 1,149 ms | 158 ms |
| the receiver, 1,000 Mbit/s, 100 flows | 956 ms | 159 ms |

What remains is about 200 KB in the kernel for each busy connection, draining at that connection's share. It is also how much
`drop_unsent` cannot take back. A ping on an idle connection took under 4 ms in every case, because the cap is shared by fair
queueing. So a holder's heartbeat passes other holders' megabytes, and any bytes at all count as a sign of life.

Not built: a connection for each lane would remove the rest, but triples 3,600 handshakes of about 6 ms of CPU each, and
makes "the holder is gone" three events.

## A cap that was a tenth too low

The first token bucket (afba577) kept 4 ms of credit, and I expected that to cover late timers. With 100 flows into 1,000 Mbit/s it
carried 901: a loop that is busy for longer than 4 ms lost the difference, where a real link would have gone on filling
the socket's buffer. Bytes that were already waiting may now catch up on 40 ms (c022ed2), and an idle link still saves only 4 ms.
That gave 972, and 99.6 to 100.0 for a cap of 100.

## Always TLS

With TLS on loopback too, tests run the code that is deployed. For both ends together it costs 24 to 29 µs a call and 2.1 ms a
megabyte. A gateway at a full 1,000 Mbit/s therefore spends about an eighth of a core on it.

## What idling costs

600 holders, 6 gateways, 40 ms between groups, a heartbeat every 200 ms on each of the 3,600 connections:

| | CPU | resident memory |
|---|---|---|
| a holder | 0.0024 core | 23 MB, of which 5 MB is its own share |
| a gateway | 0.21 core | 95 MB |

That is 70 to 80 µs a heartbeat at each end, ten times the benchmark's figure for a message, which I had not expected. In a
profile, half is the kernel, mostly waking the other process, and the rest is spread thinly, as cold caches would cause. Only fewer heartbeats would help, and
avoiding a stalled holder within 0.7 s needs these. The cost grows with holders × gateways, so 3,000 holders would take up to a
core on each gateway. To spare holders a second timer, the dialling end injects the round trip in both directions.

## Whose fault is silence?

A gateway that was paused or cut off finds every holder silent. Blaming them would write false failures into manifests, and
refuse frames just when it is back. So silence is counted on a clock that runs only while the gateway is running and hearing some
holder (`net/silence.h`). The price: if all holders stall at once, it takes 12 s to say so.
