# What `from_yt` does when it is told nothing

## The problem

Runs of Athena++, Castro, FLASH and RAMSES, tried as a new user would, gave wrong numbers in silence.

| input | what was saved | cause |
|---|---|---|
| Any refined mesh | A peak of 1000 became 16.6. | The default level was 0. |
| A unit of length of 10,000 km | A mass 1e27 times too small | Values were in cgs, and lengths in `code_length`. |
| A cosmological series | It ran backwards. | Its unit of time grows, so the code's numbers fall. |
| `("gas", "mass")` | Eight times a coarse cell's mass | Every field was repeated or averaged. |
| Refining by 2, then by 4 | Refused for gaps, and 7% short with `allow_gaps` | yt's `ires` counts halvings, and was taken for a level. |
| FLASH's uniform grid from eight ranks | Refused for gaps | yt 4.1 doubles `domain_dimensions`. |
| An outflow in a periodic box about 0 | An infall | yt subtracts the domain's corner from an offset, and never adds it back. |

## The reader

It has three parts now, so that a dataset with true refinement can use the first two as they are. `yt_mesh.py` describes the mesh and reads no field. `yt_field.py` gives a field's values in one grid, or in an octree's leaves.
`pasting.py` knows nothing of yt, and pastes either into a box. Before, each piece asked yt for a region's cells as a list, and worked out their places from their centres.

Grids are placed by their own edges, and the domain's size in cells is checked against them. That ended both false gaps. Up to 1 GiB of grids' values is kept, for all fields together, so a grid is read once though every piece is read twice.

Seconds of one core for those two readings, one run each on a busy machine:

| mesh | before | now |
|---|---|---|
| 256³ cells in 64 grids | 14.5 | 1.3 |
| Three levels of 64 grids, as 256³ voxels | 4.2 | 1.5 |
| The same at level 0 | 0.4 | 0.4 |

## The choices

**The level** is the finest that meets the box. Always taking it would start a load of days for ten levels, which is within the limit on blocks. So the default stops at 1024³ voxels, or at eight a cell for a mesh that is itself larger.
A level that the user names is bound only by the limit on blocks, which is now checked before anything is read.

**Units** come from one system. Converting Athena++'s runs to cgs would have been simpler, but yt only assumes that their unit is a centimetre, and figures would have said so.
Bare corners stay in `code_length`. Reading them in the new default would have turned an existing script's box into one voxel, in silence.

**Cosmological lengths** had three options. Proper ones keep an integral right, but no two outputs share a grid. Comoving ones load a series, but a single output's mass is wrong by a³. A dataset with a spacing for each timestep would be right, but touches every
reduction and frame. So one output is proper.
At first a series became comoving by itself, with a warning, and kept its proper values. At a = 0.1 its integral was 1,000 times the mass, and only whoever loaded it saw the warning. Printing each integral's units did not make that number right.
Comoving densities by default would have made it a mass, but then one output and a series would have different values, and a temperature's projection would still be over another length. So nothing becomes comoving unasked now: the series is refused, and the message spells out the two units for that field.
Naming only the comoving length led to the same wrong mass, and so is refused too for any field with a negative power of length. The tests take the cure from the message's text, and compare the integrals with yt's.
The fault case `growth/report_ramses_series_runs_backwards` is now out of date, since it expects a series with stated times to load in the default units. `test_an_expanding_series_is_refused_with_a_cure_that_keeps_its_integrals` holds the order of its outputs.

**Extensive fields.** Units alone do not tell: `kT` is an energy and the Jeans mass a mass, and neither grows with a cell. Inputs alone do not either, since a mass over a volume uses the volume.
Both together are taken as proof, and one alone as a question. Doubling the volume in yt's field detector was not built: a field with a threshold is all zeros on its made-up data.

**Offsets from the centre** are worked out by yt's own functions, on a view of the dataset whose domain begins at 0, and are put where its other fields find them. Patching yt's module would have changed the user's other results.
Refusing would have been simpler, but the radial velocity is what these runs are loaded for.

**Periodic axes** are yt's, except for the codes whose boundaries it never reads. Trusting it for Athena++ would have wrapped a blast's spheres across open faces. For RAMSES they come from the file's count of coarse cells, which is above 1 along an axis with boundaries.

## Wrong guesses

- I took yt's list of a field's inputs to be whole. Below a field that needs neighbours it goes to another detector, so the gradient of the radial velocity was still wrong.
- I took all offsets from the centre to come from yt's radii and angles. Its angular momentum subtracts the centre by itself and never wraps, so a halo on a periodic face had lever arms as long as the box.
- The test of octrees had one cell. With yt 4.1, `load_octree` ignored its refinement. The tests now write a RAMSES output.
- The test of field parameters compared with yt's own values in a periodic box about 0, and so held the wrong sign in place. It now compares in a box that begins at 0, and a new test compares with the formula.
