# Checking the upgrade to 0.4.0

`test_upgrade.py` opens archives of old disks, but its catalog comes from a back-up, and no old node runs. So it cannot show that the changelog's steps work.

## A running cluster of 0.3.0

0.3.0 was built from `0255c1a`, with little optimisation to save time. Each run had eight holders in four groups, two gateways, 884 blocks in four datasets and eleven timesteps,
a half-loaded and a deleted dataset, three tokens, a revoked one, and a drained holder. Two clients read blocks, drew frames and tried the revoked token throughout.

| way | kills | runs | longest time without a good read |
|---|---|---|---|
| `dlvr down`, `dlvr up` | A node of each role, after the start | 1 | not kept |
| The same | Every process, 0.02 to 1.5 s into the first start | 5 | 2.2 to 3.6 s |
| `keys renew`, and `install` on eight machines in a random order, 3 s apart | Two machines' nodes, just after their install | 2 | 10 and 12 s |
| A new site, likewise | The same | 1 | 22 s |

The machines were network namespaces, each with its own Debian and the real packages. A script stood in for systemd, so the unit's sandbox was not tried.

No answer was wrong. Afterwards every block was the same bit for bit, as were the descriptions and the tokens, the drain had become final, and a full-detail frame of 0.3.0 came out with the same pixels.
Levels 1 to 3, reductions, figures, `derive` and appends worked on the old data. A site has an outage, since the releases share no protocol. The changelog had not said so.

On a minimal Debian 12, the package ran a cluster as an ordinary user, and the wheel and an install from a git URL loaded and drew on it. Their dependencies came from Debian, not from pip.

## Programs of 0.3.0

No command, option, endpoint, config key or Python name is gone. For behaviour, 0.3.0's own tests of loading, Python, the command and the API ran against 0.4.0: 482 passed and 89 failed.
Judged by their messages, those had expected a refusal or a bug that is gone, used internals or a message's words, or met a change that the changelog lists. One kind was silent and not listed:
after xarray's `astype` or `where`, the unwritten integers of a NetCDF file load as values. 0.3.0 found their file through the coordinates.

| cure | verdict |
|---|---|
| Mask the number as 0.3.0 did, once the file's values and packing confirm it | That is the mechanism that [was deleted](refusing-what-is-ambiguous.md). Without the confirmation, a join would lose true values. |
| Refuse any computed array that holds -32767 or another default fill | A large ordinary field holds one by chance, as the first 384³ of noise that I tried did. Packed fills are still missed. |
| Say so, and point to `open_volume` | Tried first, but the answer stays wrong. |
| **Refuse on a sign, and name the number and both cures** | Chosen. A wrong sign costs an option, and never a value. |

`default_fill.py` knows three signs, in an array that has lost its encoding:

- Its coordinates name a file, and it holds what that variable's default fill unpacks to. Only attributes are read. A variable of floats, or with its own `_FillValue`, clears the array.
- Its least or greatest value is a default fill. A field that holds one by chance goes beyond it. The greatest number of an array's own unsigned type is taken for saturation.
- A field with no background ends in planes of one number other than 0. This needs no file, and survives arithmetic.

Other unwritten cells leave no sign if they went through arithmetic, or were packed in a file that no coordinate names. 0.3.0 saved those as values too.

The check is one more pass. Checking 384³ of Dask before an upload took 1.53, 1.55 and 1.53 s, against 1.65, 1.20 and 1.35 s, in alternating runs on a busy machine.
HDF5 is read through a stream, since a second handle by path can crash NetCDF 4.10. With 4.10.1, 40 checks of an open file with strings, half of them with an external link, did not crash.

## The size of access, recovery and the loaders

The aim was 1,500 lines fewer than in 0.3.0. It is missed. These are lines by `wc -l`, without tests.
Python's loading is `metadata/`, `readers/`, `encoding`, `grid`, `quantities`, `series`, `serving`, `upload` and `volume`.

| | 0.3.0 | 0.4.0 |
|---|---|---|
| `gateway/access` | 3,301 | 2,191 |
| `gateway/recovery` | 1,482 | 1,539 |
| `tools/formats` | 1,583 | 506 |
| Python's loading | 3,535 | 4,670 |
| Their parts in other folders: `token_hash`, `catalog_terms`, `recovering` | 0 | 195 |
| all | 9,901 | 9,101 |

Of Python's growth, 585 lines are new features: joined parts and spherical grids. Refusing unwritten integers took 103.
A second reading of both loaders, in search of 400 lines, found 37 of repeated logic, no dead code, and these candidates:

| candidate | lines, about | why it stays |
|---|---|---|
| Send `.npy` and raw files through Python too. The checks of files' names exist in both languages. | 200 | They load with no Python today, and are checked on all cores. |
| Let netCDF4 notice a classic file that is cut short, by opening it as an image in memory | 50 | It refused all 54 cut files, but also 24 of the 54 whole ones. |
| Have Python serve contiguous arrays too | 45 | [One process is a ceiling](one-reader.md#a-wrong-guess). |
| Guess no description for blocks of 0.2.0 | 25 | It is the only way back for them after a lost catalog. |
| Drop the roll call of gateways' sessions | 170 | A dead gateway would block revocations once its witnesses had left. |
