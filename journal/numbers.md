# Numbers, growing runs and figures

## The problem

A modeller who tried 0.2.0 could fly round a cube, but had to go back to yt for a value, a slice or a figure of two panels. The only way to a
number was to fetch a whole block. A run's length and all its times had to be known before its first upload.

Timings here are from `bench/clients/reading_costs.py` on loopback, while other builds ran. They are for steering.

## Who cuts a box

| option | bytes through the gateway for a slice of 640² in blocks of 128³ |
|---|---|
| The client, from whole blocks | 210 MB, and level 0 only |
| The gateway, from whole levels | 220 MB in, 1.6 MB out |
| The holders (chosen) | 1.6 MB in and out |

These follow from the geometry, so only the last was built. Its price is that the gateway cannot check a cut against the block's fingerprint, as it does
a whole block. The holder checks what it reads, and finds the block by its fingerprint.

A thin box costs the disks far more than the links. So a user's share is counted twice: the answer's bytes as for a block, and the bytes of the
blocks that are cut. Blocks with the same three holders go in one call, which is hedged as a whole. If all three fail, each block is tried alone,
since each holder may lack a different one. Beside eight threads that read slices, the median frame took 45 ms against 41 on the large volume, and
35 against 17 on the small one, where the readers share the client's interpreter.

There is no call for slices: a slice is a box one voxel thick, and clients colour it. A point gives its voxel's value and is not interpolated, so that it
can be compared bit for bit with the simulation's own output. Our first version put 0.3 in the third voxel of 0.1, because 0.3 / 0.1 is under 3. Points
within a millionth of a voxel of a face now lie on it.

## What names an appended timestep

| option | what goes wrong |
|---|---|
| The next free number | A repeated or retried command adds the timestep twice. |
| The first that is not ready | A command with three files that is resumed after the first loads that one again as the second. |
| Its time, or a number that the user gives (chosen) | A dataset without times needs that number. |

Making a description change broke three things that had relied on its never changing:

- Recording a block required the dataset's key to have the same revision, so an append would have failed every upload under way with "no such
  dataset". It now requires the same id.
- A repeated `PUT` must stay harmless, and one with fewer timesteps must stay a conflict. The record counts its appended timesteps, which tells the two apart.
- After a restore of an older catalog, an append could give a new time to a timestep whose blocks the holders still have. The gateway refuses while a
  holder's note has more timesteps than the catalog.

## What identifies the data

A dataset's id would cry wolf after the same files are loaded again, or on another cluster. A manifest has a checksum of the blocks' fingerprints,
the shape, the origin and the spacing instead, which the gateway has in memory. Loading the same voxels in blocks of another size still counts as other data.

## Matplotlib's colormaps

A gateway has six tables. Recolouring its points in the client would keep only 33 knots, and lose the colormap when the frame is drawn again. So a style
may list its colours, and Python sends the fewest of 18, 52, 86 or 256 that are within 1.5/255 of the original. They travel as one string, so that
programs which expect a name still find one.

## Labelled movies

This was the worst gap. A new figure for each frame took 5.0 s for 24 frames of 256², against 0.56 s without labels, and 9.8 s against 2.1 s at 1024².
Frames with one look now share one drawn figure, into which only the pixels and two labels are put: 0.69 s against 0.43, and 2.5 s against 1.0, in a
later and quieter run. A test compares the result with the full figure, pixel for pixel.

That test also showed that a figure was not always pixel for pixel: Matplotlib rounds a picture's size up, so an error in the last digit stretched it by one pixel.

What is left is Matplotlib's own cost: a slice's figure takes 0.4 to 0.7 s where its numbers take 20 to 50 ms.

## What is still called late

A wrong certificate, host name or scheme, or an answer from something that is no gateway, now has its own error at once. A port at which nothing
listens cannot be told from a gateway that has died, for which clients must report `late`. The message says that the connection was refused.

## A compiler's trap

GCC 12 destroyed the body twice in `co_return Answer{200, co_await read(...)}`. The first eight bytes of each answer were a heap pointer. Await into a
named variable first.
