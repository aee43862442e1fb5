# One file for any Linux

The program needed glibc 2.35 and a dozen of Debian 12's shared libraries. So it started neither on older systems nor on Debian 13, and people who lend machines cannot choose theirs.

| option | result |
|---|---|
| A second build with conda-forge's compiler, against glibc 2.28 | Not built. Its Highway is a shared library too (1.1, 1.2 and 1.4 were unpacked), so the result would be a folder and not a file. Another compiler and Highway would also make "the same bits" a thing to test. |
| A second build, static, with fmt and spdlog as headers | Not built. It compiles everything again, about 4,000 core-seconds, so CI would either pay that or not test it. |
| **A second link of the same objects, static** | Chosen. It takes seconds, so every run of the tests checks it. The file has 30 MB. |

The first guess was that `-static` would do. But Debian has no static Highway, fmt, spdlog or toml++, and its static xxHash lacks the choice of vector code.
`src/tools/portable` supplies those. The last three are compiled once from their own headers. Of Highway the program calls two functions, and of xxHash's dispatcher two.
So the portable file hashes with AVX2 where the ordinary one would use AVX-512. [No cost of that shows](#as-fast-and-the-same-bits).

A static glibc still loads the machine's plug-ins for name look-ups, which would bring in a second glibc. The program restricts itself to the two that are built in.

Three holders of this build ran as user 1234, in roots of Debian 11.11 and 13.8 and in an empty one, on one kernel. They joined a cluster of the ordinary build, took 8 blocks,
and drew a frame that passed `dlvr verify`.

One link line named `pugixml`, which CMake took for its target of that name, and so linked the shared library into a "static" file. `test_it_loads_no_library` caught it.

## As fast, and the same bits

Each build ran a whole cluster of three holders on eight cores of an EPYC with AVX-512, with its data in memory. It loaded 512³ voxels in blocks of 128³, restarted the holders, and drew frames of 1024² in full detail.
The builds took turns, the ordinary one first. These are the holders' processor seconds in each of three runs, with the wall time in brackets.

| | ordinary | portable |
|---|---|---|
| Loading | 10.1, 8.6, 8.9 (4.2, 3.5, 3.7) | 9.9, 9.1, 9.3 (4.4, 3.6, 3.9) |
| The first frame after a restart | 2.7, 2.4, 1.6 (0.55, 0.47, 0.35) | 3.0, 2.6, 1.8 (0.60, 0.52, 0.41) |
| Eight further frames | 12.4, 11.5, 11.0 (2.6, 2.4, 2.2) | 11.6, 11.5, 12.1 (2.3, 2.3, 2.4) |
| Reading every block | 1.0, 1.1, 0.9 (3.7, 3.7, 3.4) | 0.9, 1.2, 0.9 (3.4, 3.5, 3.5) |

In all six runs one holder's 64 packs, the nine frames' pixels and the blocks that were read were the same, bit for bit. The packs were compared without their first 24 bytes, which depend on the dataset's id.

The portable file's first frame was a tenth slower in all three pairs, so that was measured again: twelve times each, with the portable file first, on two cores of a busy machine.
It took 1.74 processor seconds on average (1.2 to 2.6), against 1.72 (1.0 to 2.6). Its loads took about 3% more processor time in both series, which is less than the runs differ.

## Lending without root

| option | verdict |
|---|---|
| Let `install` copy the program and keys into the user's home | Machines share homes, and one folder of keys is simpler to renew and to delete. Not built. |
| Keep the data beside the keys by default | That is often a network disk, which several holders of different groups might share. So `--data` is required, once. |
| Write `data_dir` into `node.toml` | A renewal would put the old one back, and the holder would start empty. It lies with the owner's limits instead. |
| Drain a batch job at its end | A drain is final, needs the admin, and takes hours where a job gets seconds. A job's end is an ordinary absence. |
| **`dlvr join`: the user's systemd if it may linger, and otherwise cron** | Chosen. Without lingering, a user's unit ends at logout and does not start at boot. |

The regular tests have stand-ins for systemd and cron. The real ones were tried once, in an emulated machine with Debian 11's kernel 5.10 and a processor without AVX. One user got systemd, and one who was denied lingering got cron.
Both holders outlived their logins and a hard reset, and the first also a kill. `dlvr leave` left only the user's own line in the crontab.

That machine showed a bug. A holder follows `dlvr lend` by executing itself again, and closed its files with a flag of Linux 5.11. On 5.10 it found its own port taken, and exited. It now marks each file itself.

A second trial followed the manual in an emulated Debian 12, with two users who logged in by ssh. It found another bug. Root had let one of them linger, but without polkit `loginctl enable-linger` refuses a user even then, so that user got cron.
`dlvr join` now asks whether lingering is on before it gives up. With that, one user got systemd and the other cron. Both holders took blocks, and came back after a hard reset and after a kill.
Both also followed `lend`, `pause`, `resume`, a replaced program, a move of their data, a drain and `leave`. That left no unit, and only the user's own line in the crontab.

Holders joined as user 1234 in roots of Debian 11.11 and 13.8, and in an empty one. Each, with the other two stopped, drew a frame that passed `dlvr verify`.

## Debian 13

It has Boost 1.83, as Ubuntu 24.04 does, so the list of packages gives both. Ubuntu's archive could not be reached, so nothing was built there and no name was checked against it. g++ 14 needed one more `#include`.
Its Python libraries showed two bugs in the client, and three in the tests:

- HDF5 1.14 gives any number as a chunk's size if the array has no chunk at all. The refusal of such a file lost its reason to a `MemoryError`.
- Loading a dask array of a NetCDF file with unwritten chunks hung. One thread held HDF5's lock and wanted Python's, and another the reverse. A lock around each read was not enough, since dask's threads run on after one has found a gap. That check now runs on one thread, unless all its sources are Zarr. It may be slower for that, which was not measured.
- zarr 3.0 ignores the setting by which the tests had it write empty chunks.
- After a refusal, a file stays open until Python collects its garbage, and three tests wrote it again.
- NumPy 2 lets a difference of bytes wrap, which spoiled a comparison of colours.

Those came from a part of the tests, at `0d235dfb`. **At `c918c189` every test ran once,** on a fresh clone in a new root of 13.8, as the user root and on the host's kernel.
It had Python 3.13, NumPy 2.2, yt 4.4, zarr 3.0, Chromium 156 and etcd 3.5.16. The project's scripts installed the packages and built every target. `scripts/demo` drew a frame that passed `dlvr verify`.
The parts of `scripts/test` were started by hand, on eight cores of a busy machine, with more workers than it would use there.

| part | workers | passed | expected failures | failed | skipped or not run |
|---|---|---|---|---|---|
| ctest | 3 | 161 | 0 | 0 | 0 |
| pytest, untimed | 8 | 2,792 | 8 | 10 | 0 |
| pytest, on disk | 2 | 18 | 0 | 0 | 0 |
| pytest, timed | 4 | 154 | 5 | 0 | 0 |

The ten failures had four causes. Each failed in a second run too, so none came from the busy machine.

| failures | cause | mend |
|---|---|---|
| 2 in `test_movies.py` | A bug in the client. ffmpeg 7.1 ignores the output options for primaries and the transfer curve, so an MP4 left them for the player to guess. | A filter sets them on the frames. On Debian 12 a sample MP4 is the same as before, byte for byte. |
| 6 in `test_presets.py` | VTK 9.3.0 draws a steep curve for a sharpness of 1. Its own manual, VTK 9.1 and dlvr make that a step. | The test gives such a VTK each step as two points. A ParaView with that VTK probably shows softer steps than dlvr does. |
| 1 in `test_certificates.py` | OpenSSL 3.5 signs no certificate that ends before it begins. | The certificate lasts no time, and the test waits a second. |
| 1 in `test_reductions.py` | It expected a message's old words, on any system. | `c7a65257` |

The tests of the first three rows then passed ten times on Debian 12. On 13, at `8443626c`, `scripts/test` itself passed with all of ctest, and with pytest narrowed to 46 tests that included the ten.
The sanitizers and linters have not been run there. CMake warns that its module for Boost is removed, and g++ 14 warns in `assign.cpp`, `drain.cpp` and `copying_test.cpp`. Those warnings remain.

A package that was built on Debian 12 and unpacked, and `pip install` from a local git URL, each drew a frame outside the checkout. pip 23.0 wants that URL as `git+file://localhost/PATH`.

## The package, really installed

`apt-get install` put the package into a minimal root of Debian 12, which had neither the checkout nor a compiler. An ordinary user started a cluster there, loaded a `.npy` and an HDF5 file, and drew frames with the command and with the package's Python client.
The same worked with a client that pip had installed from a local git URL, with its dependencies from Debian. The frames passed `dlvr verify`.

## Systems that were not tried

Nothing has run on Ubuntu, RHEL, Rocky, SUSE or Alpine, or under a real batch system. **Whether Ubuntu 24.04 has every package of `scripts/packages.txt` is still unknown,** since its archive was out of reach and a search of public pages did not settle it.
`scripts/packages-test.txt` probably cannot be installed there. It names Debian's `chromium`, and [a report from 20.04](https://github.com/Salamek/chromium-kiosk/issues/29) shows that Ubuntu has no package of that name.
