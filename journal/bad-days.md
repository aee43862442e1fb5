# Restarts and repair beside frames

## The problem

A rolling restart of a busy fleet had taken the median frame from 48 dB to 27–35, and repair of a lost site had cost up to 10 dB. The goal was 3 dB, with no late frame or hole.

The script that had found the first could not show it on eight free cores: its frames took 0.1 s, and the median stayed at 48 dB in every phase. Its earlier runs had shared three cores.
So `bench/placement/restarts.py` has a fleet that is itself busy: 18 holders slowed 6 to 64 times, on links of 20 Mbit/s, three gateways, and three settled frames a second. Holders use about 72% of their processors, and all with four movies.
It draws the same requests with and without the trouble. All rows below are **single runs** of that scene, two or three at a time on eight cores, with 27 to 77 frames each. Quality is from 160 or 200 pixels, and a refusal counts as 0 dB.

## Restarts

We had expected the loss to come from what a node forgets: caches, measured speeds, the effort of transfer functions. **That was a wrong guess.** A holder is back in 0.2 s, and the loss ended 2 to 6 s after the last restart.
It came from the work that died with the node. SIGTERM ended a process on the spot, so a pass lost its pieces when there was only time left for coarser ones, and a gateway's users began again elsewhere with part of their limit.

Now a holder tells the gateways that it is leaving, and they plan around it as they do around a starved one. It stops once it has sent what frames due within 5 s wait for. A gateway hangs up on new requests, and answers those that it has.

| restarted in turn | movies | before: mean / median / worst, dB | refused | after | refused | the same frames, calm |
|---|---|---|---|---|---|---|
| holders | no | 43.8 / 44.5 / 35.5 | 0 | 46.5 / 48 / 39.1 | 0 | 46.8 / 48 / 41.3 |
| gateways | no | 43.0 / 43.4 / 27.7 | 0 | 46.0 / 47.3 / 37.2 | 0 | the same |
| groups, with their gateways | no | 37.2 / 38.1 / 0 | 1 | 45.7 / 47.3 / 34.7 | 0 | the same |
| holders | four | 40.7 / 40.9 / 23.4 | 0 | 45.5 / 47.9 / 32.7 | 0 | 46.2 / 47.5 / 38.6 |
| gateways | four | 40.8 / 41.3 / 15.6 | 0 | 45.8 / 48 / 33.2 | 0 | 46.3 / 48 / 34.6 |
| groups | four | 30.1 / 34.2 / 0 | 3 | 45.1 / 47.1 / 33.2 | 0 | 46.4 / 48 / 37.4 |

The holders' rows show the holder's change by itself, and the gateways' rows the gateway's. The median now loses under 1 dB, where it lost 3.5 to 14. No frame was late, and `dlvr bench` found no broken promise.

A stop now takes 0.1 to 0.8 s for a holder, and up to the limit of 3 s for a gateway with a movie. So a whole roll took 13 to 22 s, not 9 to 13, and a little of the gain may be that restarts are further apart.
Nothing is kept across a restart for the sake of frames, since there was no loss left to win back. That may differ with cold disks, which were not tried. A killed node costs what it did.

## Repair

The same fleet lost three holders with 246 MB. With no frames, its repair took 17 s and 7.5 s of processor, or 30 ms a megabyte. That is 36% of what these holders have, and over 70% on the slowest two.
The kernel had 39% of it, and hashing and handshakes 27%.

Other work was meant to keep to a tenth of a core beside frames, and did not, for two reasons. A batch of 8 MB, or a block of 64 MB, was decoded, checked and hashed with no pause. And no pause lasted over 250 ms, however long the piece had been.

| variant, seed 1 | repair, s | mean / median / worst, dB |
|---|---|---|
| no repair | | 46.7 / 48 / 39.9 |
| before | 19.0 | 43.0 / 44.6 / 15.2 |
| A pause after each block | 21.6 | 43.8 / 46.9 / 28.8 |
| … which may last up to 3 s | 21.9 | 44.9 / 47.8 / 30.0 |
| Instead, all processor time outside drawing is charged, and may be 35% | 22.4 | 44.1 / 47.1 / 29.4 |
| … and the pauses go on for 2 s after the last frame's work | 35.3 | 44.0 / 47.3 / 29.4 |

The last two rows were a few lines behind environment variables, and gained nothing. What was kept is the third, with a pause after each millisecond or so of work, so that it suits large blocks too, and of at most a second.

| seed | before: repair, s; dB lost in the mean / median; the worst frame | after |
|---|---|---|
| 2 | 20.7; 3.8 / 3.4; 16.5 | 21.1; 1.8 / 0.8; 28.1 |
| 3 | 21.4; 3.2 / 2.4; 30.5 | 22.6; 3.1 / 2.9; 31.3 |

**So the goal is met by the median, but narrowly in one seed, where nothing was gained.** What is left is capacity: at this pace the repair needs over a quarter of the fleet's processors, which is all that frames leave.
Most of that is the loop's, for sockets, TLS and handshakes, and is not paced. Holding it back further made the repair 60% longer for no gain, as the last variant shows.
Nothing about what is checked or synced has changed. Blocks of 256³ were not timed.
