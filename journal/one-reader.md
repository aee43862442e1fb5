# One place for the conventions of files

In 0.3.0 both `dlvr ingest` and the Python package interpreted HDF5's axes, coordinates, times and fills. [The earlier choice](importers.md) was
that C++ knows the plain case and refuses the rest. But to know that a case is not plain takes nearly all of the conventions, so every fix was
made twice, and both loaders transposed Cholla's files in silence.

## Options

| option | gain | cost |
|---|---|---|
| All in C++, with a binding for Python | The program needs no Python. | The wheel needs a compiler, and arrays of xarray or Zarr have no file for C++ to open. Not built. |
| `dlvr ingest` runs `python3 -m dlvr ingest` | The least code. | Twice the time (below), since blocks pass through gateways, and no `--part`. |
| Python describes, and C++ reads with libhdf5 | Chunks are read as before. | Two HDF5 libraries, whose filters and links can differ. Not built. |
| Python serves every box over a socket (`1ff577f`) | One path for all formats. | One process is a ceiling: see below. |
| The same, but plain bytes are read by C++ (chosen) | Contiguous arrays are read on all threads, as before. | 45 lines more. |

BOV moved to Python too, which took times, fields and places out of the C++ series: 170 lines fewer. `.npy` and raw files say nothing, so they stay in
C++ and need no Python. What remains twice is what they need: the order of file names, and the checks for float32.

The package is zipped into the program, and Python runs it from a memory file. A path beside the program would break when the program is
copied, and an installed package could be of another release. The copy's `__init__.py` is empty, so it needs only NumPy and the format's library.
Zarr stays with the Python command, whose checksums notice a store that changes during the load.

## Times

Seconds for `dlvr ingest --wait 0`, three alternating runs each, with three holders on the same four cores of a busy machine. Rows were run at different times.

| file | 0.3.0 | chosen |
|---|---|---|
| HDF5, 32³ | 0.17, 0.12, 0.12 | 0.44, 0.43, 0.40 |
| HDF5, 384³, float32 | 1.91, 1.99, 2.14 | 2.14, 2.32, 2.21 (the Python command: 4.12, 4.38, 4.34) |
| the same, float64 | 2.49, 1.44, 1.35 | 1.72, 1.52, 1.52 |
| the same, float32 with gzip | 1.46, 1.31, 1.35 | 1.62, 1.59, 1.52 |
| HDF5, 8192×144×80 | 2.20, 2.03, 2.55 | 2.19, 13.60, 2.39 |
| the same again, when the machine was busier | 7.74, 4.37, 4.73 | 5.32, 4.73, 4.59 |
| 60 files of 16³, with 18 fields each | 1.31, 1.60, 1.92 | 2.22, 3.02, 2.88 |
| `.npy`, 384³ | 2.56, 2.10, 2.16 | 2.73, 2.07, 2.22 |

The run of 13.6 s took no more CPU time than the others. I did not find what it waited for.

## A wrong guess

On four cores, serving every box was as fast as the chosen design, so I nearly stopped there. Timed by itself in boxes of 80³, the one process gave
441 MB/s of float32, 190 MB/s with gzip, and only 59 MB/s from rows of 8,192 voxels. A core packs about 50 MB/s, so a large file on a large
machine would have waited for it.

Two passes are still on one core: decompressing chunks, as before, and checking a float64 file's range, which was parallel and now goes at about 2 GB/s.
