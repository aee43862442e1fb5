# Delivery: a PNG of unknown size, over a link of unknown width

0.2.0 allowed 1.5 bytes a pixel, and timed its writes to the socket. With users on 5 Mbit/s behind a relay (60 holders, 16 users, 1024² in 2 s) it had 16 late
answers and refused 72% of settled requests. Noise, at 3 bytes a pixel, was 450 ms late on 110 Mbit/s. All figures here are single runs on a busy machine.

## How large a PNG is

kB at 1024², for 120 views of the supernova:

| transfer function | floor | final | final over floor |
|---|---|---|---|
| opaque | 120–690 | 260–1,240 | 1.5–2.1 |
| fog | 320–520 | 380–670 | 1.1–1.3 |
| layers | 370–740 | 540–1,060 | 1.1–1.6 |
| thin shells | 510–1,100 | 850–1,930 | 1.6–2.0 |

5 Mbit/s carries about 1,050 kB in such a frame's spare time. So nearly every floor fits and a third of the finals do not, and no constant is right: noise
has a floor of 0.86 bytes a pixel and a final of 3. The floor predicts the final only to a factor of two, and for noise not even that.

| option | why not, or what it gave |
|---|---|
| Size the PNG from the stream's last one | Not built. A stream's first frame has none, and the next view can be 15 times larger. |
| Always keep the time for 3 bytes a pixel | Kept for wide links, where it costs 25 ms. On 5 Mbit/s it refuses everything. |
| Predict the final from the floor | Not built alone: wrong by 3.5 times for noise. |
| Choose pixel values that compress better, within the margin of 1 | Not built. The ray caster and the partial images already spend that margin. |
| **Make drafts, and fall back on the last that fits** | Needs no prediction of the final picture at all. Costs a few more composes on narrow links. |

Admission still has to guess the floor within 200 ms. One guess for each look was the wrong idea, since a look's floors vary by 5.6 times with the zoom. A guess
that errs high refuses needlessly: a stream whose floors were 750 kB was refused at 2 s, because from a new place they might have been 1,050.

| users on 5 Mbit/s, 60 ms | late | settled requests refused | blocks missing | median, dB |
|---|---|---|---|---|
| 0.2.0's rules | 16 | 72% | 0 | 0 |
| measured links and drafts | 1 | 8% | 4.1% | 35.8 |
| and a draft of a floor that still has holes | 0 | 8% | 0.4% | 34.8 |
| the same with the new scheduler | 0 | 12% | 0.2% | 48 |

The second row's holes were floors that missed a deadline which had been set for the feared size, as early as 60 ms. An empty draft costs nothing to send, so
with one in hand the frame can wait and see. Its late frame was a refinement that had no floor to fall back on. That came back twice more: a frame that
skipped its floor, and one whose level 0 was whole before its floor was. `needs_floor` closes both.

## Measuring a stream

Behind a tunnel the kernel sees loopback, and the tunnel swallows a small frame whole. Only the client knows when bytes arrive, and the one thing that every
WebSocket client does unasked is to answer pings. So two pings time each frame, and padding between two times a new stream.

- **The padding was unasked pongs at first**, which cost the client nothing. The standard allows them, but a hand-written client took them for messages and died.
  It is pings now. Their answers load the way up, and a client in Python handles about 100 Mbit/s of them, so a probe only ever raises the estimate.
- **A relay delivers 16 kB at a time**, the first ping with it. That flattered a 64 kB probe by a third, so 16 kB are not counted.
- **Slow start looks like a slow link.** 96 kB from 80 ms away took as long as on 3 Mbit/s, and `dlvr render` was refused on 100. A sample now counts only if it took
  longer than slow start would. Presuming 20 Mbit/s meanwhile made a slow stream's first frame 1.6 s late, because its preview went out. So only admission presumes it.
- The first train of packets shows the link without slow start, but TLS hands over only whole records. Not built.

### A probe that made answers late

The first probe was 516 pings in one piece, doubling up to 5,500 in all while they came back fast. A Python thread answers 516 in 11 ms, but
threads in one process fight over the interpreter at each of a ping's five system calls, and the stream's first answer waited behind them.

| option | verdict |
|---|---|
| One large piece that clients ignore | There is none. Control frames hold 125 bytes, any message reaches the program, and `websocket-client` reads the handshake a byte at a time. |
| The kernel's figures | They end at the nearest tunnel. |
| No probe, and care until the first picture | Not built. A 1024² picture in under 2 s would be refused on any link, and a refusal measures nothing. |
| **Rounds no larger than the client has just taken in 20 ms** | Built, with another probe when a request needs more than has been shown. |

Each stream below sends a malformed request as it opens, and later one for 1024² in a look that the gateway has not seen. Single runs on six busy cores:

| clients in one process | slowest first answer, ms: one piece / rounds | refused: one piece / rounds |
|---|---|---|
| 6 threads, limit 500 ms | 182 / 25 | 6 / 0 |
| 24 threads, 500 ms | 1,082 / 91 | 23 / 7 |
| 40 asyncio streams, 500 ms | 6 / 8 | 0 / 0 |
| 40 asyncio streams, 100 ms | 46 / 10 | 1 / 21 |

The last row is the price. It needs about 70 Mbit/s, which is all that such a client can answer in pings. With rounds of 8 kB alone all 40 were refused, so a
probe for a waiting request has rounds of 32 kB. A sample now runs from the sending of a round, less the least round trip, and not from the first pong. A client that
had been busy found its pings waiting, and so seemed to have a wide link.

**Rounds sized by their pace never opened TCP's window.** Loopback and relays could not show that, but a delay between two ends of a TUN device did. From 80 ms away BBR spread each round
over most of a round trip, which looked like a slow link, and a stream on 100 Mbit/s was refused 1024² in 1.5 s. Rounds now double while the kernel's round trip explains their time, and that
request and one of 700 ms are admitted. From 200 ms away such a round could itself make a refusal late, so there they stay small, and a first request of 1.5 s is refused where it
used to be served. On 10 Mbit/s the probe shows about 6, so the same request is admitted in some runs only.

## A gateway on 100 Mbit/s refused a tenth

An admitted frame was promised a deadline, and later frames were refused if they moved it. But drafts move it too, and then every newcomer took the blame.
Now only the time that later slots take is counted.

## Memory

Sixteen frames of 4096² from one user took 4 GB, and now peak at 1.5 GB.

## Timeouts that ended early

The audit found `timeout`s that ended seconds before the limit. In `audit.py 935 huge`, two frames of 2,000 ms had them at 47 and 231 ms. Both were drafts of an
unfinished floor. In one the whole floor then proved too large for the link, and the draft left in its place at once. The code also let an outdated view send
such a draft as soon as it was made.

| option | verdict |
|---|---|
| Write the planned end into the draft's manifest | Its size, and so its last moment, is not known before it is made. |
| Make such drafts more often | At 4096² each takes 0.1 s or more, and none is made once the floor is whole. |
| Hold the draft until its last moment, and write that time into its manifest as it leaves | Chosen. Until then a whole picture may still fit, and by then the time has really run out. |

A late floor also ended its frame the moment that it was whole, by a guess at its size. Drawing now goes on until its draft has shown the size.

A blended frame kept 1.6 times an estimate of the seal that began at 250 ms, fell by 5% a seal, and rose with every band that was taken over. Its `timeout`s
ended 454 and 626 ms before the limit. It now keeps twice the median of the last seven. A first guess of 120 ms failed two of three tests on a busy machine, since
bands were taken over too soon and too late to arrive. So the first seal still gets 400 ms.
