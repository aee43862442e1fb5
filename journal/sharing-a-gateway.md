# Sharing a gateway: uploads, reads and floods

Figures are single runs on a 32-core machine that was building and running other clusters (load 20 to 30), so they steer
and do not judge. `tests/cluster/test_sharing_a_gateway.py` and `test_upload_identity.py` hold the cases.

## The loop

In 0.2.0 one read token could delay everybody's frames to 10 s, within every stated limit. A 4 MB stream message was
parsed on the loop before its size was looked at, and a valid request of 1,024 points cost the loop milliseconds, at up to
1,000 a second.

| option | why, or why not |
|---|---|
| Time each of a user's handlers, with an executor that wraps the loop | It covers everything, but a limit in milliseconds cannot be stated to users, and on a busy machine it refuses the innocent. Not built. |
| Parse on the existing workers | Cutting an 80 MB block takes those for a third of a second, and a frame would wait behind it. |
| Threads of their own, one job at a time for each user, and a rate of bytes (chosen) | What is left on the loop grows with calls and bytes, and both now have a rate. |

Refusals cost the loop too, so refused calls count, and a user who is a second past a rate is not read from. The price is
that a flood which never pauses is refused nearly always (21 of 813 calls passed), not trimmed to the rate.

| one user sends | loop's share of a core | another user's frames, median and slowest |
|---|---|---|
| 4 MB messages on 16 streams | 4% | 37 and 71 ms |
| 1,024-point requests on 128 connections | 7% | 42 and 92 ms |

## Memory for blocks

Uploads had one pool of 1 GiB, first come first served, so thirteen that dripped kept everybody out. Reads had none, and
128 of them held 8.8 GB. A fixed part for each user either wastes the pool or lets a few users fill it. The rule is the
dynamic threshold of switch buffers: a user may grow only while leaving as much free as it then holds. One user gets half,
the next a quarter, and anybody's first block fits until the pool is full. Thirteen *users* could still fill it, so a
block that moves at under 64 kB/s loses its room, but only while another user waits. The 128 slow readers now peak at
1.1 GB, and an upload beside the drippers takes 2.3 s, as it does alone.

## The link

TCP shares a link by connection, and an upload has many: 24 coming in, and one to each holder going out. It made 6 of 24
frames late, or got 13 of 16 refused. While frames are under way, blocks now come in at 15% of the measured link and go
out at three times that, and they pause while a picture leaves. With no frames they are not slowed.

| 16 holders, gateway on 300 Mbit/s, limit 2 s | late or refused, of 8 | frames took |
|---|---|---|
| alone | 0 | 0.8 to 1.5 s |
| beside a Python upload | 0 | 1.0 to 1.4 s |
| beside eight readers | 0 | 0.9 to 1.6 s |

Pacing had two side effects. A put that waits behind frames looked like a slow holder and drew substitutes, which sent
more bytes still; a put now dawdles only if its connection does not move. And Python's 24 calls at once would all have
timed out together, so it starts with four and adds more only while they return within 8 s.

A holder's answer to a read cannot be slowed once it has begun. It is paid for before it is asked for, and few are in
flight. The gateway still encrypts blocks on its loop, in pieces of 16 KB; the ceiling of 40 MB/s bounds that.

## A revoked writer's grant

Holders check grants by signature, and knew nothing of tokens. A list of revoked tokens would need a disk, or a restart
would forget it. Grants of a few seconds would need the loader to reach a gateway all the time, and still leave a gap.
Instead gateways send holders the list of tokens that *may* write, on connecting and after each change, with the catalog's
edition. A grant is void if a list at least as new as itself lacks its token. Nothing is stored, and a restarted holder waits for
its first list.

## The same bytes again

A `PUT` of a saved block used to return at once. Asking the holders first would miss damage that they have not noticed, so
it now puts the block again: a holder reads back a copy that it has before it promises it anew. Loaders resume terabytes,
so they have the holders [read their copies back](bugs/loading-again-trusts-damaged-copies.md), and send only what fails.
