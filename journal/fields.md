# Several fields

## The problem

Each dataset had a layout of its own. On 600 holders, two fields' copies of a block share a holder 1.5% of the time. So a weighted profile moved
one field whole across the holders' links, and no frame could have afforded a second field.

## Following a lead

| option | outcome |
|---|---|
| Fields as channels of one block, with one record | Not built. It changes the packs, the fingerprints and recovery, and a field could not be added or deleted later. |
| Only copying the layout | Not enough: each repair parts the fields. |
| Copying the layout, repairing to the same target, and moving whatever is apart to a lead's holders | Kept. Blocks' records and files are unchanged, and a saved dataset can join later. |

Being together is thus no invariant, and every reader must cope without it. Reductions did already. In a frame, any holder of the first field may draw a block,
and borrows the colours that it lacks. Drawing only on holders with both would have been simpler, but the loss of two nodes could then leave a hole during a move.
A region is only a cache, so it is drawn where both are.

Only the lead moves for balance, and its moves count for the whole family. Following runs beside rebalancing, and not as a kind of repair, which would have stopped
the filling of new holders after each batch. `together_test.cpp` has three fields on 24 holders, and jobs that begin and end at random. One loss, a drain and six newcomers
cost no extra copy, and six losses at once at most 5% more. Families were not simulated at 3,000 holders.

## Expressions

The gateway parses one into at most 256 steps on a stack. Holders run each step over [eight vectors](reductions.md#a-third-round-against-yt) of a decoded tile, in double precision.

- The C library's `log` and `exp`, and Highway's, use a fused multiply and add where there is one. Three holders must agree on a derived block's fingerprint,
  so both are written out in plain arithmetic. A test holds them to the C library, and to the same bits on every target.
- In cgs units `density**2` is often 1e-60, which float32 makes 0. So holders report the largest magnitude before rounding, and such a call is refused.
- A tile's range says nothing about an expression's, so its tiles cannot be skipped by value. Interval arithmetic was not tried.

## Derived datasets

A frame ranks blocks by their summaries, and draws means of the values, which an expression of means is not. So a derived field is saved first.
Each of a cube's three holders computes its own copy. That takes three times the processor, but substitutes, confirmation and recording are an upload's own code.
Only the margin crosses a link: by arithmetic, 20% of a block of 256³ for each input and copy, and 95% for a cube of 64³.

## Times

`bench/fields.py` (its expressions are now in `bench/reductions.py`), with nine holders and a gateway on four cores of a shared AMD EPYC that was also compiling. Each cell has three runs, taken in turn, in ms.

| | 256³, loopback | 128³, links of 100 Mbit/s, a round trip of 20 ms |
|---|---|---|
| weighted profile, beside | 30, 28, 27 | 33, 30, 25 |
| … apart | 49, 40, 43 | 158, 104, 114 |
| 8 frames of 256² in full detail, plain | 179, 143, 115 | 425, 321, 328 |
| … coloured by a field beside | 329, 278, 241 | 364, 353, 345 |
| … by one apart, whose tiles are kept after the first run | 450, 309, 300 | 620, 359, 392 |
| deriving from two fields, beside | 1321, 995, 1026 | 1137, 992, 980 |
| … apart | 1012, 1059, 1029 | 1254, 1197, 1187 |
| … by reading them into NumPy, and uploading | 812, 1103, 1118 | 6819, 6421, 6552 |
| statistics of `a * b**2 / 2` | 19, 21, 19 | 28, 24, 28 |
| … yt's sum, on one core, from local memory | 209, 249, 96 | 26, 25, 26 |
| statistics of `log10(b / a**(5/3))` | 38, 37, 36 | 30, 150, 31 |
| … yt's sum | 138, 136, 237 | 160, 30, 23 |

With nine holders, 70% of the blocks share a holder by chance, so "apart" is far better here than it would be on a fleet.
Deriving on the holders gains nothing on loopback, where only the processor counts. Expressions are 4 to 11 times as fast as yt at 256³, not the ten that was the aim.

## What is left

- The planner and reading ahead count only the first field's disk time, and nothing for borrowed colours.
- Colours are read exactly, and under all the rays, though only the tiles in which the first field has an opacity can show.
- The first field's layout leaves no room for those that will follow. Where a holder fills up, they stay apart.
