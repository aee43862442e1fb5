# Holders that can only dial out

## The problem

Gateways, loaders and other holders all dialled a holder. Behind a firewall, or after its address had changed, it joined, did nothing, and reported good health.
A holder whose link healed was blamed until TCP or the gateway tried again.

All figures are from four cores of a virtual machine whose load average was about 70, so times vary by a factor of two between runs.

## Who dials

| option | verdict |
|---|---|
| Only holders dial | Not built, so not measured. Its appeal was to delete the gateway's dialling. But somebody must still find out who can be dialled, to choose relays. A starting gateway could no longer pace its handshakes. And 0.3.0 lets a holder reach just one gateway. |
| A setting for such holders | An owner does not know what the campus does, and an address changes without warning. |
| Both dial, and the gateway prefers its own | Chosen. All holders run the same code, and the holder's call replaces the greeting, which had cost a handshake already. |

Once a connection is up, its direction makes no difference. Twelve holders, 40 ms between groups, 40 small frames, in three alternating rounds:

| | median frame, ms | gateway's processor for a result, µs | loading 192³, s |
|---|---|---|---|
| all dialled | 50, 50, 47 | 120, 108, 93 | 0.6, 0.7, 0.5 |
| all calling, so the gateway relays the load | 49, 48, 47 | 103, 119, 94 | 0.8, 0.8, 0.7 |

A holder learns that its connection leads nowhere from `tcp_info`: it sends heartbeats anyway, so 2 s of retransmissions are enough. With all its packets dropped for a while, it was blamed afterwards for:

| cut, s | 7.5 | 9 | 14 | 26.5 |
|---|---|---|---|---|
| before, s | 5.88 | 4.31 | 0.03 | 0.04 |
| after, s | 0.18 | 0.20 | 0.22 | 0.20 |

The old times depend on where the cut ends in TCP's back-off, so two cuts probably ended just before a retry. What is left is the pause between calls. No gateway can know of a healed link sooner than a packet tells it.

## Between two such holders

| option | verdict |
|---|---|
| The gateway reads and puts the block | Simplest. But a quarter of 600 holders send 15 Gbit/s, and the director has 1, which frames need. |
| Messages forwarded over the gateway's connections | The same limit, and a second way to prove who calls. |
| Punching holes | Fails behind many routers, so it needs a relay beside it. |
| A call back, or else a pipe through a third holder | Chosen. The two ends' TLS is untouched, so no rule about rights had to change. |

A relay has a link like any holder, and takes on up to four others. What that costs its own frames was not measured.

## Handshakes under starvation

A gateway spends 3 to 5 ms on meeting a holder. It began 256 dials every second, whether or not the earlier ones had ended, and gave each 5 s.
Below 256 handshakes a second the queue grows until all time out, and their work is lost. Now a dial that TCP has answered keeps its place for up to 10 s, and has 20 s.

3,000 stand-in holders, in single runs. Before, they shared one thread. Afterwards they have two, and call too.

| | before | after |
|---|---|---|
| undisturbed: all met after, s | 11.7 | 7.1 |
| the gateway's processor for that, s | 13.8 | 9.1 |
| all 3,000 can only call: met after, s | never | 10.5, and none was blamed |
| eight busy loops on the gateway's two cores: met after 70 s | 1,230 | 2,924 |
| the same, and a quarter can only call | | 2,198 |
| the stand-ins share those cores too: ready after 60 s | 145 | 577, with the first version |

The last row is the collapse that had been seen. It has a second cause, which is the bench's: one starved thread cannot send 3,000 holders' heartbeats, so they are truly silent.

## Wrong guesses

- I expected calls to be free. The first version doubled a start, to 30 s: nearly every holder called while it waited to be dialled. Callers now wait in the kernel's queue while dials are queued, and hang up when they are dialled.
- With 3,000 callers, new handshakes pushed out those under way, at the limit of 1,024, and 2,048 holders were ready after 60 s. The gateway now accepts only as fast as its threads answer.
- A fixed half second for first dials to settle blamed 2,990 callers that were only queueing. It now grows with the number of holders that are missing.
- I suspected connections of the poor frames just after a whole cluster's restart. On 30 holders, every gateway had all of them before it served, and no holder had to dial another. Twelve frames
  in the first 3 s had a mean of 47.6 to 48.0 dB, and 47.6 to 47.8 when warm. So that cluster does not show the effect at all, and the question is open for 600 holders.
- That a changed address shows as retransmissions. With the address really taken off its interface, the holder was still down after 45 s: bytes that have no route are never sent,
  and TCP counts probes for them. Two unanswered probes now count too, and the holder is back within 5 s.
