# Overload, and a gateway on a narrow link

## The problem

At five times the load the first version answered late. With gateways on 100 Mbit/s it refused 8% and left holes. The
simulator showed little of either, since it models neither the gateway's processor nor bytes that wait in sockets. Each row
below is one real run of `collaboratory`'s first 25 or 40 s, on a machine that had other work.

## Five times the load

| rules | late answers | served a second | tasks handed back | blocks missing |
|---|---|---|---|---|
| `a2c48bc` | 36 | 24 | | 16% |
| backups limited in a crowd (`2e968a7`), on a busier machine | 774 | 23 | 1,330,000 | 74% |
| retries bounded, and requests shed when the loop lags (`fbd7c1d`) | 1 | 39 | 163,000 | 12% |
| floors alone once refinement is handed back (`138ddfc`) | 0 | 49 | 36,000 | 0 |

Three loops fed themselves, and each needed its own bound.

1. **Backups.** New floors displace refinement. It falls back as urgent work, which displaces more. In a crowd a frame's
   backups now stop at 8% of its effort, and it keeps its floor.
2. **Retries.** A floor task that was handed back went to other holders in several parts, each of which could do the same,
   up to 300 times. The messages alone used up holders and gateways. A frame may now send twice the tasks that it planned.
3. **Refinement that never runs.** The urgent backlog stayed under its threshold, because holders hand work back and so keep
   it short. Frames had 2 of their 419 million units of refinement drawn. The share handed back is now a signal too.

Two of those bounds were first too tight. Giving up the finer pass whenever the link was full for a moment left a frame at
its floor on a half-idle fleet. Counting all timeouts against level-3 pieces left holes in 4% of frames on slow cores. The
simulator found both.

### A plan that stopped the gateway

A whole run at `2c909fb` had 23 late answers, all from one gateway. Its manifests showed floors of up to 2,300 tasks, and then 2.7 s in which its loop
did nothing. The cause was found by reading, not by a profile: a late piece was split until it fitted, and on a swamped fleet none does. With 110 copies of
level 3, each of up to 30,000 blocks then had over a hundred holders to weigh. A plan now splits at most 32 late pieces of level 3 (`b0b8ec2`), and one run
since had none late. The simulator could not have shown it, since planning takes no time there.

## The way out

The first version took every nearby frame's PNG off every frame's time, and then counted them all again to admit one. With
eight frames under way on 100 Mbit/s it had 0.9 s left, and refused. Now each frame has a slot on the link, as late as the
later frames' slots allow, and PNGs leave one at a time by deadline.

| simulated, 100 Mbit/s | served of 300 | headline |
|---|---|---|
| every nearby PNG taken off | 295 | 6 |
| slots (`03683a9`, with a fairer model of the link) | 300 | 13 |
| and the last of the link priced dearly | 300 | 19 |

Those were at 0.8 bytes a pixel. Real partial images take 0.3 to 2.5, by transfer function, and at 1.05 the last row is 13 to 16.

## The way in

Connections share a link evenly, so a later frame's bytes delay an earlier one's. Cancelled answers that are already in a
socket cannot be recalled.

| change | blocks missing | refused | median, dB |
|---|---|---|---|
| before these | 34% | 2.1% | 16.7 |
| no twins behind a full link (`9ec412a`), and the thrifty code | 10% | 0.8% | 22.2 |
| bytes learnt for each transfer function; frames take turns (`1c4325a`) | 5.6% | 1.3% | 24.0 |
| answers to ended frames counted as traffic (`a8ccd68`) | 2.0% | 0.5% | 24.4 |
| a first probe that flattered the link is ignored (`b0d2051`) | 0.2% | 0.8% | 24.1 |

In the first two runs the holders' speeds did not match their shares of the blocks. The fourth change was of a plain bug. A link that was full of stale answers looked idle, so every task seemed to straggle, and the twins
kept it full for 15 s.

A run between the last two had two frames 0.5 and 0.6 s late. The gateways had just restarted, and took 7 s to read the summaries
over their narrow links. Such a frame is now refused. The last run began 4 s later, so it does not show that fix: a test does.

Letting a frame that could buy little ask again 150 ms later (`1c4325a`, removed in `2e968a7`) gave 15.2 dB against 15.1.

Not built: the whole level-3 volume as one region, drawn by stripes. It would cut a floor's bytes to a third, but only the
few holders with room for it could draw floors, and the finer passes are most of the bytes. Blending on other nodes would
remove the limit, and needs every holder to reach every blender.
