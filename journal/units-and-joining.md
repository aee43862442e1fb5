# Units, pieces and unfinished files each have one rule

Each reader and each route had its own copy of these rules, so a new kind of file broke them again.

## Units

A volume knows which unit each of its numbers is in. Options, a description and attributes that are set later all pass through `Volume._state`.
A conversion of values is recorded as the dataset's scale, so a dataset that 0.4.0 had relabelled refuses converted timesteps, and never holds both kinds.

| option | outcome |
|---|---|
| Refuse whenever two labels differ. | It refuses `g/cm^3` for `g cm-3`, and the manual promises to convert quantities. |
| astropy for everything | It knows neither "kilometers" nor "metre", and cm beside km would newly need it. |
| pint or cf-units | Not tried. Either is a new dependency for every user of the readers. |
| A table of lengths and times, and astropy for the rest | Chosen. Lengths and times are converted as decimals, so 0.07 s are exactly 70 ms, and an append finds its time again. |

A stated scale is the user's word, even if it is 1. So a default of 1 must differ from a given 1, and in Python it is a `float` of its own class.

## Holes

To refuse every hole would refuse a ball whose writer skipped its background. To judge only by values would pass half a ball.
So a hole is a background only if no stored block is all zeros, and over a tenth of the stored values are. A writer that stores its zeros, or has none, did not leave a hole on purpose.
The rule is written in both languages, since `.npy` and raw files load without Python. One test holds both to the same files.

NetCDF's own fill at an array's end still loads as no data: its writers mask values with the same number.

## The round trip

`test_round_trip.py` writes one random field in eleven formats, with random units, orders, directions, pieces and times. The only refusal that it allows is that of Zarr by `dlvr ingest`.
`ROUND_TRIPS` sets the number of seeds.

It caught two mistakes of the new code. The Python command's default `--scale` counted as stated, so nothing was converted. And a converted time counted as the user's, so files listed newest first stayed so.
