# Loaders go by structure, not by values

## The problem

Each round had added a rule to tell a half-written array from a sound one by its values: planes of zeros at its end, boxes of zeros on an even division of ranks,
a field that does or does not thin out towards an absent chunk, a number that looks like NetCDF's fill after arithmetic. They came to 1,170 lines in twelve files of two languages, and they erred both ways.
A review had a file that lacked two of eight ranks saved, and 31 of 40 sound fields that fade to zero refused. The suite held 15 expected failures for loaders' wrong answers, most with a reason such as
"a sound field can have the same bytes". That reason is the finding: no rule can separate two files that are the same.

## The options

| option | result |
|---|---|
| Tune the guesses again. | Each threshold trades a wrong answer for a needless refusal. Twins stay. |
| Refuse every array with a block of zeros. | Nothing is missed, but most fields with a background need `--sparse`. Users would give it always, and so switch off the checks that are certain. |
| Use only structure and the user's word, and print the share of zeros. | Chosen. It is exact where evidence exists, and says plainly where none does. |

The change took 1,731 lines out of the product and put 963 in, new features included.

## What counts as structure

- **An absent chunk, always.** zarr 3 leaves out uniform chunks by default, so many sound stores now need `--sparse`. That is the price: a mask's chunks and lost ones are both just absent.
  Nested shards hide their index, so such an array is read under two fill values, and what differs is absent.
- **A hole in the array's own bytes.** The old check excused a hole if the stored blocks had many zeros, and skipped file systems with large blocks, since ZFS makes holes of zeros.
  But those include the parallel file systems on which ranks write. With no guess behind it, skipping would save half a file in silence, so a hole is refused everywhere.
- **In legacy VTK, only a hole under the array's own heading.** Its library does not say where an array lies, so any hole counted against any array with a zero. That refused two fields of a real Athena++ dump, which had been copied sparsely.
  The check was first dropped, but then a file that ranks write through MPI loaded half empty. An array is now taken to reach from its heading to the next one.
- **The count of a join's parts.** File names, neighbours in the folder and coordinates that "begin a part short" are no longer consulted. A part that states only its own size, as VTK's writers do in `WholeExtent`, says nothing of the whole.
- **A FITS unit is its own field, and a title is free text.** Three patterns had tried to tell a time of day from a simulation's time. Now only Athena's titles give a time.
- **A clock that a dataset does not record.** 0.4.0 ignored `TIMEOFFS`, and a dataset does not say which release made it. So any such append needs `--times`, unless it repeats a saved timestep, whose values then prove the clock.

## Arrays of xarray and Dask

To check a lazy array, one must learn which parts of its files it reads. The old way changed the class of the library's own objects while it computed.
Checking the whole source instead would refuse the written timesteps of a run that is still going, and reading Dask's graph breaks with every release.
Now the array is copied through `pickle`, with everything but xarray's and Dask's own objects passed by reference and each source replaced by a guard. The copy is computed only if a source has a gap somewhere,
or is NetCDF whose default fill xarray would compute with. The same tests pass with xarray and Dask of 2022 and of 2026, and with zarr 2.13 and 3.1.

An array in memory is its values. That gives up refusals that were often right, as of -65534 in a doubled array of shorts.

## A refused append

A dataset never shrinks, so times that were added before the comparison stayed for good. A dry run in the gateway was one way, but the call that exists is enough:
asked for only the timesteps that the dataset has, it checks the description and adds nothing. Both clients do that, compare, and then ask for all. No block is compared twice.

## What still looks at names or numbers

These were kept on purpose. None judges a field's values, and all but the last three can only refuse.

- An attribute such as `dx`, or an array as long as an axis, makes the loader ask for `--spacing`. Without that, Cholla's files load transposed and a spherical grid as a brick.
  The lists of names are now closed. Before, any three positive numbers counted, such as a run's `B0`, and so did any text under `order`.
- Files named `s10` before `s2`, or like ranks, are refused as a series.
- `rho_0001` and `rho_0002` are one field, as the manual has always promised.
- Zeros after rising times in an array of times count as no time. As times they would sort the last records first.
- A `scale_factor` that agrees with a stated redshift is no packing.

## Wrong guesses

- I expected chunks that HDF5 allocates early to be holes until they are written. It writes zeros into them, unless the fill time is "never". Only that form can be seen.
- A gap of two planes in contiguous HDF5 left no hole, since the library writes through a buffer of 64 KiB.
- With `--times`, FITS files of different dates were still refused, because their own times were out of order. The advised option led nowhere until those times were dropped.

## Reproductions that only a guess from values can pass

Of the reproductions of earlier loader bugs, one is retired.

| case | why | the test that holds the right result now |
|---|---|---|
| `loads/half_written_hdf5`, its file `early.h5` | HDF5 has written zeros into the chunks that the writer never reached. I wrote the twin, a whole field that is zero in its upper half, and the two files are equal byte for byte. The load prints 50% zeros. | In `python/tests/test_unwritten.py`, the `early_hdf5` cases of `test_what_was_never_written_needs_the_users_word` and `test_zeros_that_a_file_stores_are_values` |

Its second file, a virtual array that its sources do not cover, is still refused (`test_virtual_sources_must_cover_their_array_and_be_written`).

A model other than the author read the deleted and replaced tests. All but two checked a guess from values or names, or have a successor. The two, holes in legacy VTK and in one record of NetCDF, are tested again.
