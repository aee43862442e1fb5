# Slow clients: where a stale frame waits

A deadline is timed at the client, so a frame that the gateway has "sent" is not done. During a drag a gateway makes a
dozen pictures a second, which is more than a slow link carries.

## The queue that mattered was the kernel's

The gateway's outbox holds one frame at most: a newer frame drops a waiting preview, and turns a waiting final frame into
`superseded`. That alone bounds memory, but hardly helps the user. Linux takes megabytes into a socket's send buffer at
once, so the outbox stays empty, stale frames queue where we cannot drop them, and every write seems instant.

`bench/clients/slow_reader.py` drags for 4.8 s at 480 pixels, reads at 4 Mbit/s, and times the last request's final frame
(limit 2 s; a 256³ supernova on 8 holders; three runs each):

| the kernel may hold unsent | last final frame after |
|---|---|
| as much as it likes (`kUnsentKernelBytes` set to 1 GiB) | 7.37 to 7.39 s: late |
| **32 KiB (`TCP_NOTSENT_LOWAT`)** | **0.81 to 0.99 s** |

A small `SO_SNDBUF` was not tried. It would also cap the bytes in flight, and so the speed over a long path.

## Telling the scheduler how long sending takes

This is how 0.2.0 did it. [delivery.md](delivery.md) has what replaced it.

With that option a write lasts about as long as the sending, so writes can be timed (`api/send_meter.h`). These choices
are reasoned, not measured against each other:

- **The second slowest of the last seven frames**, not a mean. After one pause of the gateway a mean would say that no
  frame can arrive in time. Requests would be refused, a refusal gives no new sample, and the estimate would never recover.
  Samples also expire after 30 s, for the same reason.
- **A new connection borrows the gateway's median**, so one slow client does not spoil it for POSTs.
- **The round trip and the congestion window come from `TCP_INFO`.** A new connection 100 ms away needs six more round
  trips for a megabyte, however wide the link.

A client that is far slower than the gateway's others can still get its first two large frames late. Its own timer then
reports that.

## Lost packets, and new connections

`large-frames-lossy` of `bench/sites/trials.py` had late frames. To see why, a temporary trace set each send's foreseen time against the
time until its last byte was acknowledged: 773 sends of over 100 kB, 40 to 80 ms away, with BBR, on a busy machine.

| sends | round trips beyond what was foreseen: median / 90% / 99% |
|---|---|
| with no packet lost | −0.2 / 0.8 / 4.6 |
| with loss, on a connection that had lost before | 0.4 / 1.7 / 5.6 |
| a connection's first with loss | 0.3 / 4.0 / 10.1 |

I had blamed the onset of loss. The largest misses were connections' first frames, with or without it: a window took 1 to 1.3 round trips
to double as a rule, and up to 3, where the model rounded down from 1. It now takes 1.25. Loss cannot be foreseen, so every frame keeps three
round trips for it. That is capped at an eighth of the limit, or distant users' short limits would all be refused.

| late answers of 275, in each run | |
|---|---|
| before, on a busy machine | 0, 1, 0, 0 |
| after, on a busy machine | **10**, 0, 0 |
| after, with other work held back | 0, 0 |

So these runs do not show a gain, and the change rests on the trace. The run with 10 also had 35 refusals, on several gateways at once, while
I ran other clusters beside it. The trial's forwarder takes 50 to 100% of a core even when it is left alone, so it probably fell behind; that
was not measured in that run. One user's first frame, from 80 ms away, was late in two runs. Allowing for the slowest windows would leave such a frame
a third of its limit to be drawn in, so that is left.

A gateway that had sent nothing yet took every client for 100 Mbit/s, and refused a 4096² frame that it could deliver in 0.7 s. A client under
1 ms away is now taken for 1 Gbit/s. That is wrong for a tunnel that ends on the gateway's machine, but so are the timed writes.

## What the libraries do not promise

Found by reading our use of Asio and Beast against their headers:

| | before | after |
|---|---|---|
| Asio cannot cancel a name look-up. `dlvr render` with a limit of 0.5 s and a silent name server ended after | 10.3 s | 0.73 s |
| Beast asks its buffer for the whole rest of a message before each read, and a string zeroes it. The gateway's CPU for 4 MB in pieces of 500 bytes | 0.54 s | 0.39 s |

Besides, the write of `100 Continue` had no time limit, and clients named an IP address as a TLS server name.

## Order without a queue

A request for a cold timestep waits for the catalog, and the next may not. Taking requests one at a time would keep their
order, but it would stamp the later ones' arrival too late, and delay their refusals. So each is resolved as it comes, and
one that is overtaken is answered `superseded`.
