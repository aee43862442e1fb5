# Words with two meanings were taken in the wrong one

**Found by** models testing the commands and the clients, as leads. A model that develops the readers reproduced them.

| how it showed | cause | fix |
|---|---|---|
| A density at redshift 3 was saved at a quarter of its value. | Its `scale_factor` was taken for CF's packing. | One that equals 1 / (1 + `redshift`) is left alone. |
| An equatorial disc filled the whole sphere. | A single θ meant symmetry. | With several cells in φ, it needs its two edges. |
| `mpc` and `myr` were converted as thousandths. | Astronomers write them for Mpc and Myr. | They have no known factor. |
| A year of the calendar `noleap` became 365.25 days. | The calendar was not looked at. | It has no known factor. |
| A bare array of one voxel got the origin -0.5. | Thin axes are centred beside the others' coordinates, and it has none. | It states no place. |

`python3 -m dlvr slice` also ended in a traceback for `--range 1`, or `--up` without a direction. It now names the option.

**No fix.** With no redshift beside it, nothing tells a cosmological `scale_factor` from a packing.

**Cost.** Such discs and units need the user's numbers.

**Test.** `test_doubtful_facts.py`.
