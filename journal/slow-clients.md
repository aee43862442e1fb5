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

## Order without a queue

A request for a cold timestep waits for the catalog, and the next may not. Taking requests one at a time would keep their
order, but it would stamp the later ones' arrival too late, and delay their refusals. So each is resolved as it comes, and
one that is overtaken is answered `superseded`.
