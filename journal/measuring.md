# How a holder measures itself

All figures are from one busy 32-core virtual machine, and were taken for steering. Each is one run.

## Speed

### The problem

Speed was counted effort over wall time. Whatever the count missed made the holder seem slow, to every user. After one frame of 32,768 single
blocks, 24 holders' speed fell from 1,429 to 11 million units a second, and an idle cluster refused small frames for all the 14 s that I watched. The holder also
took its number of threads from the injector, so a real machine with busy cores overrated itself.

### Options

| option | verdict |
|---|---|
| Count more kinds of effort | Not built. The next costly thing would be missed again. |
| Forget slow samples sooner | Not built. That is also how a straggler is noticed. |
| Speed is a fixed probe times the cores obtained, and a task's effort is its processor time (c77d210) | Chosen. What users ask for cannot reach the speed. |

| 40 holders, slowed 10 to 60 times: speed times slowdown, millions a second | before: least / median | after |
|---|---|---|
| at the start | 333 / 471 | 465 / 690 |
| just after an upload | 8 / 399 | 462 / 592 |
| after one frame | 10 / 531 | 458 / 543 |
| after 20 s of load | 454 / 535 | 435 / 489 |

### Wrong guess: that this was the whole fault

With true speeds the fleet reported 1,330 million, and small frames were admitted and came back black for 9 s. A holder's event loop had used
2.75 s of processor, which its slowdown of nine made a debt of 25 s. Each of a thousand one-task orders cost about six passes over a queue of
a thousand. Orders now share one review, whose pause grows with the queue (8905d4d). The next small frame then came whole in 124 ms. The collapse of the speed had been half
of a true report.

### What is left

Threads shrink to the cores that they get, and do not grow until each gets a whole one. On a fully taken machine more threads would win a larger
share from the kernel. A loaned machine's owner would not thank us, so I did not try.

## The link

### The problem

A fast holder on 5 Mbit/s drew the most work, never handed any back, and could queue 2 GB.

### Options

| option | verdict |
|---|---|
| The gateway times filler from each holder | Not built. Hundreds at once measure the gateway, and each gateway would repeat it. |
| The kernel's delivery rate | Not built. It cannot see an injected cap, so tests would not run the deployed code. |
| Acknowledged bytes over time | Not built. Delayed acknowledgements and the round trip swamp short spells. |
| Bytes that have left the kernel while results wait (c77d210) | Chosen. |

Under a cap of 100 Mbit/s, 40 holders read 98 to 115 when `dlvr up` returned. Caps of 2 to 30 are found within 25% (`test_measuring.py`). It has not
been checked against a real narrow link, where TCP's slow start will make the first probe read low.

With 4 of 40 holders on 5 Mbit/s, and a planner that still ignored links, handing back alone kept all 45 frames at 48 dB. So did switching those holders off. The
median final frame took 786 ms against 367, since the slow holders still got 11% of the work.

A gateway's own probe asks 32 holders for filler at once, which they would take for a narrow link of their own. It moved to the control lane, which is not timed.
