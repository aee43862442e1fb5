# Spheres in periodic boxes

## The problem

The mass in a sphere near a corner of a periodic box was a fraction of yt's, and nothing recorded that the box repeats.

## The choice

The description has the periodic axes, as text such as `xz`. A record without them has none, so stored datasets are unchanged. Holders keep the record's bytes, so their copies have the axes too.
They are not part of the geometry: frames and placement do not need them, and fields with equal geometries must stay fit to combine.

A holder already finds a radius as a sum of one square for each axis, which it tabulates for a tile. So wrapping changes one offset, to its remainder by the period, and no vector kernel.
The bounds that skip blocks and tiles needed more care, because along a wrapped axis the offset falls by a period once. A plain loop checks them on 400 seeded reductions.

| other option | why not |
|---|---|
| The gateway reduces up to eight images of a sphere, and adds them | A sphere wider than half the box would count voxels twice, and bins' extremes need merging. |
| A key in each request | The user who forgets it gets the wrong mass, which is the bug. |
| Refuse to combine a periodic field with one that records no axes | Every field loaded by an earlier release would stop combining with new ones. Units follow the same lenient rule. |

Boxes and the coordinates in expressions do not wrap. A box's voxels are returned as one array, and an expression has no centre.
