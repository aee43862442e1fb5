# Reductions on the holders

## The problem

The question after a picture, such as the mass inside the shock, meant downloading 2.2 TB for each timestep. The answer has to be exact, and the same
whichever holders give it, although they differ tenfold in speed, in their vectors' width and in whether they are up.

All times are from four cores of a shared AMD EPYC whose load average was 50 to 200, with three holders and a gateway on those cores. They are good to about 30%.

## The same bits from any holder

Adding the blocks' results in order of id was the plan. It needs each block's result by itself, and a gateway that keeps all that have overtaken a straggler:
32,768 results of up to 1 MB for a phase plot. So only the order *within* a block is fixed (16 partial sums, whatever the vectors, and no fused multiply and add), and blocks
are added with `ReproducibleSum`, whose digits lie at fixed binary places. A holder then sends one result for a batch, and the gateway keeps one set of bins.
A wholly exact accumulator would take 272 bytes for each sum, where this takes 32. Neither of the two others was built.

The price is that a batch's result cannot be taken apart. When two holders race for a block, the first answer spoils the other's whole batch. Batches last half a second, so little is lost.

## Who does which block

A holder pulls: it gets half of its share of what waits, works for a stated time, and says how far it got. So no speed has to be right.

| case | time over the least possible |
|---|---|
| model, 600 equal holders and 32,768 blocks, a round trip of 50 ms (`dealer_test.cpp`) | 1.18 |
| the same, with speeds that differ by 50 times | 1.15 |
| a real gateway, 600 stand-ins at 0.1 to 10 s a block (`bench/gateway/loop_steps.py`) | 66.0 s, where the slowest triple of holders needs 65.5 s |

That last run, with one field of two timesteps, had no step of the loop over 2 ms. A weighted phase plot of 256² took 68.1 s and 13 MB more, and a projection at level 3 had a step of 5.9 ms and took 51 MB more.
The stand-ins have no disks and no slow links. Their 200 fixed triples are the bound: with work spread freely, 14 s would do.

Two guesses about second fields were wrong. With three of nine holders slowed 300 times, a weighted profile and a phase plot of 1 M voxels took:

| change, each on top of the last | profile | phase plot |
|---|---|---|
| Only a holder that has the most fields takes a block, and others only once it is overdue there. | 34 s | 17 s |
| An idle holder takes such blocks too. They had waited for the slow one, a few at a time. | 0.3 to 0.4 s | 4 to 12 s |
| A peer that was slow to lend is asked last for 10 s. Each batch had waited 0.1 s for it, and so looked slow and shrank. | 0.13 s | 0.37 s |

Blocks are fetched whole under a grant, as in repair. Borrowing's tickets are narrower, but its tiles pass through the lender's cache, and a scan would empty that.

## The kernel

A block is read into memory that is used again, and each tile is decoded and summed within the first-level cache. Tiles that cannot count, by their place or their range, are not read.
That also makes the pass that finds a histogram's range nearly free on smooth data: 127 ms with it, and 126 ms without.

The roofline is reading, checking and decoding the coded block, which any exact answer must do. By `perf`, that is about 60% of the 0.84 ns that statistics take for a voxel, and the sums are 15%.

| 512³, holders' processor time for a voxel | ns | over the roofline of 0.5 ns a field |
|---|---|---|
| statistics | 0.84 | 1.7 |
| projection along z; along x | 1.0; 1.6 | 2; 3 |
| radial profile of the inscribed sphere, which has 52% of the voxels | 1.3 | 5 |
| histogram of noise, 256 bins | 2.3 | 4.6 |
| weighted phase plot | 3.7 | 3.7 |

| tried | result |
|---|---|
| Calculating a value's bin, and searching only near an edge, in place of two gathers | That step fell from 1.2 to 0.7 ns. |
| Scattering eight at a time, with a spare bin in place of a branch | That step fell from 1.9 to 0.7 ns. |
| Prefetching the next tile's sections | About 3%, within the noise. The decoder is bound by its arithmetic. Not kept. |

## Frames beside a reduction

A first `bench/reductions.py` drew 30 frames alone, and 30 beside an endless profile, three times each. At 256³ every frame kept level 0, and their median time rose:

| reducing threads | by |
|---|---|
| at niceness 19, which still outweighs drawing on idle cores five times | 9, 45 and 32% |
| on idle cores too (kept) | 27, 8 and 5% |
| and resting 25 ms after each frame | 12, 23 and 16% |

At 512³ it was worse. Processor time by process showed why: one holder drew nearly all of each frame, and the other two never heard of it. They
reduced at full speed, and Linux shares cores equally among sessions whatever their threads' priority. So no rule about a holder's *own* frames could work.

| 512³, 32 frames each way in each run, taken in turn | median time rose by |
|---|---|
| as above, nine runs | 10 to 62%, median 46% |
| resting for 250 ms after its own frames, to a tenth of a core (not committed) | 39, 39 and 29% |
| the same, to a thirtieth | 32, 38 and 35% |
| all holders of the machine rest, to a thirtieth of it, for 250 ms after any draws (kept), nine runs | −14 to 13%, median 1% |

They tell each other through a page of shared memory. A mapped file could stall the loop behind the disk, and a flag from the gateway would come half a second late.
**The price:** beside frames that never pause, a profile of 512³ takes 2.1 to 2.4 s, where it took 0.2. Alone it takes 0.1 as before.
Holders with machines of their own are not affected, and were not measured.

## Against yt

yt has its floats in memory and uses one core. `dlvr`'s times include Python, HTTP and decoding. Each is the median of three, taken alternately, and the results agree.

| ms, ours / yt | 64³ | 128³ | 256³ | 512³ |
|---|---|---|---|---|
| statistics | 1.7 / 2 | 6.2 / 9 | 7.8 / 58 | 47 / 629 |
| radial profile | 3.5 / 32 | 8.1 / 198 | 19.7 / 1538 | 121 / 22481 |
| histogram | 3.2 / 25 | 5.4 / 82 | 18.5 / 537 | 110 / 6038 |
| projection | 5.1 / 22 | 8.8 / 109 | 22.1 / 776 | 106 / 10501 |
| phase plot | 4.2 / 18 | 8.7 / 87 | 30.0 / 596 | 183 / 6539 |

A call takes 1.5 ms however little it reads, so on small volumes ten times is out of reach: yt finds the statistics of 64³ in 2 ms.
Half of that call's processor time is the system's, mostly in waking threads. Summing small pictures on the gateway's loop, to spare three such trips, gained nothing that could be measured
(4.8 to 8.6 ms before, and 5.4 to 8.4 after), and was not kept. On a busier day, statistics of 512³ took 146 ms against yt's 889, so ten times is not assured there either.

## A second round against yt

Three cores were kept for this, but the machine's others were busy, and times swung by up to twice. The ways are taken in turn, so each call starts with cold caches: a small one takes 2.5 ms, and 1.3 in a loop.

| times as fast as yt: Python (HTTP; command) | 64³ | 128³ | 256³ | 512³ |
|---|---|---|---|---|
| statistics | 1.3 to 1.4 (2.4; 0.2) | 1.9 to 2.7 (4.1; 0.6) | 5.8 to 11 (11; 3.9) | 18 (19; 13) |
| radial profile | 8.3 to 13 (18; 2.2) | 17 to 28 (33; 9.2) | 100 to 118 (128; 69) | 238 (240; 193) |
| histogram | 5.9 to 7.9 (11; 1.4) | 15 to 21 (19; 5.4) | 31 to 33 (38; 20) | 36 (38; 33) |
| phase plot | 3.1 to 3.9 (6.7; 1.0) | 7.3 to 9.8 (12; 4.1) | 22 to 27 (26; 16) | 38 (37; 35) |
| projection | 7.5 to 9.9 (15; 1.8) | 19 to 25 (28; 6.5) | 48 to 64 (68; 34) | 106 (129; 104) |
| oblique projection | 4.4 to 5.8 (7.3; 1.0) | 4.4 to 5.4 (6.9; 2.1) | 9.8 to 10 (11; 6.3) | 13 (13; 10) |
| `a * b**2 / 2` | 1.3 to 1.4 (2.1; 0.2) | 1.5 to 1.9 (2.1; 0.6) | 3.0 to 4.2 (3.7; 2.2) | 5.4 (6.3; 6.0) |
| `log10(b / a**(5/3))` | 1.2 to 1.3 (1.9; 0.2) | 2.0 to 2.7 (2.7; 1.1) | 2.5 to 2.7 (3.0; 2.3) | 11 (11; 9.0) |

Up to 256³ these are three runs at `056a22da`, with the median in brackets. 512³ is one run at `5b6f2533`, in which yt's statistics took 0.8 to 1.9 s.

| change | by itself |
|---|---|
| A projection's answer has the dataset's description. Python had asked for it afterwards, and that call waits for the catalog. | Most of the fall at 64³, from 5.8 to 6.8 ms to 2.8 to 3.2. |
| Its parts come as bytes, and not in base64. | Python's processor time for an oblique 512³ fell from 27 to 36 ms to 7. |
| Pixels' sums use no 128-bit numbers and no `ldexp`. | The gateway's processor time for an oblique 256³ fell from about 30 ms to 17, with the first change's 2 ms. |
| The decoder fetches a tile's *own* layers while it unpacks the top, and looks up widths. | 0.49 to 0.33 ns a voxel from memory, and 0.29 to 0.25 from the cache. It is lost in the noise of a whole call. |
| A polynomial for the logarithm of a bin, in a loop of its own. | A histogram of 256³ fell from 21 to 28 ms to 19 to 21, with the decoder's gain. |
| Estrin's scheme in expressions; then shorter loops. | The second expression's arithmetic fell from 3.9 to 3.3 ns a voxel; then to 2.8. No whole call could be shown to gain. |
| Python keeps a thread for its calls, and does not start one (not kept). | 2.95 to 2.65 ms, where bare HTTP took 2.12. It would bring no further row safely over ten. |

What bounds the misses:

- **Small volumes.** A call is four messages between three processes, and about ten wake-ups of threads. Over bare HTTP that takes 0.9 ms with warm caches. Ten times yt's statistics of 64³ would be 0.3 ms.
- **The command** takes 12 to 14 ms more, to start and to connect. A fifth of its processor time is Highway's library measuring its timer, and a quarter is the dynamic loader.
- **Statistics and plain expressions.** yt runs NumPy over floats in memory, at 5 ns a voxel. Holders copy from the page cache, check and decode, at about 1 ns for each voxel and field in blocks of 64³.
  With two fields and three cores, that alone allows 7 times. More holders lift this bound, and yt has no such way.

Keeping decoded floats or each block's sums would make a *repeated* call quick, and do nothing for the first, so neither was built. Sums stored at upload would help plain statistics, but need a new format.

## A third round against yt

The same script, on four cores of a machine whose load average was 30 to 140. One run each at `fa333029` and `07188c02`. Only the last two rows' code changed, so the others show the noise.

| times as fast as yt from Python: before, after | 64³ | 128³ | 256³ |
|---|---|---|---|
| statistics | 1.0, 1.3 | 3.5, 2.4 | 7.6, 15 |
| radial profile | 10, 11 | 33, 29 | 131, 115 |
| histogram | 6.3, 6.1 | 13, 13 | 35, 35 |
| phase plot | 3.7, 3.5 | 10, 8.4 | 27, 28 |
| projection | 6.6, 7.9 | 34, 20 | 61, 57 |
| oblique projection | 4.9, 5.1 | 6.1, 5.9 | 13, 12 |
| `a * b**2 / 2` | 1.0, 1.5 | 3.0, 2.4 | 5.3, 4.9 |
| `log10(b / a**(5/3))` | 1.1, 1.4 | 3.0, 2.9 | 4.4, 6.5 |

**Expressions.** By `perf`, arithmetic took 22% of the cluster's time for the first at 256³, and 50% for the second. Each step was a pass over 256 doubles in memory.
Now the top of the stack stays in eight vectors, polynomials take Horner's steps across those, and ordinary numbers skip the special cases of `log`, `exp` and `**`.
The parser divides constants, and makes a division by a power of two a product.

| ns a voxel in the evaluator alone: AVX-512 (AVX2) | before | in registers | and with the parser's part |
|---|---|---|---|
| `a * b**2 / 2` | 1.22 (1.9) | 0.77 (1.6) | 0.69 (1.3) |
| `log10(b / a**(5/3))` | 4.7 (7.6) | 4.1 (7.3) | 3.8 (6.9) |
| `sqrt(a**2 + b**2)` | 1.59 (2.6) | 0.88 (1.8) | |
| `a * (x*x + y*y)` | 2.6 (3.5) | 2.2 (3.4) | |

The last first got slower, at 2.8, until places were filled in whole vectors and without a division for each row.
On 6,000 random formulas, every target gave the same bits. Of 6.5 million values, 101 differed from before: four in their last bits, and 97 in one formula, whose negative base had a huge power from `exp`.

| whole calls at 256³, in turn, median ms | before | after |
|---|---|---|
| `a * b**2 / 2` | 42.3, 37.8, 38.6, 41.0 | 38.5, 37.2, 38.1, 39.1 |
| `log10(b / a**(5/3))` | 73.0, 65.6, 66.2, 55.4 | 61.3, 60.2, 61.7, 59.4 |
| plain statistics, unchanged | 18.8, 16.1, 17.4, 15.7 | 17.6, 18.6, 16.5, 17.1 |

That is 4 and 7%, which is no more than the noise, and no row reached ten times by it. The guess had been that logarithms would take half the time. They seem bound by their count of operations, and not by waiting.
Fused multiply and add would cut that, but a holder without it would have to emulate it for the same bits. It was not tried.
Even free arithmetic would leave two fields to copy, check and decode, at about 30 ms where yt takes 150 to 330.

**A small call.** Statistics of 64³ took 4.2 ms with cold caches: 0.9 until Python had sent the request (0.4 of it to start its thread), 2.5 in the cluster, and 0.8 to read the answer.
Python's part alone is three times what ten times yt allows. In the cluster, 28% of the time goes to switching and waking threads, and no other function has 4%. Nothing was changed there.
