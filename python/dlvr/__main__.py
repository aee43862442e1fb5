"""`python3 -m dlvr`: the commands that need Python's libraries, to read a file or to draw a figure."""

from __future__ import annotations

import argparse
import atexit
import gc
import json
import math
import re
import sys
import warnings
from pathlib import Path
from typing import Any

from .client import Client
from .errors import DlvrError, Refused
from .frame import Frame
from .grid import ORDERS
from .movies import keyframed, save_movie
from .readers.assembled import open_files
from .readers.edges import EDGES
from .readers.outputs import are_meshes, is_pattern
from .readers.yt_opening import GEOMETRIES

_EXAMPLES = """examples:
  python3 -m dlvr ingest --dir cluster --dataset cube cube.fits
  python3 -m dlvr ingest --dir cluster --dataset run7 --array rho out.*.vtk
  python3 -m dlvr ingest --dir cluster --dataset run7 --array rho --append --time 0.25 out.0042.vtk
  python3 -m dlvr ingest --dir cluster --dataset sn --array density --array temperature --follow 'plt*'
  python3 -m dlvr ingest --url https://gateway:7443 --token-file token --dataset big --array gas/rho big.zarr
A negative --spacing turns an axis round.
An upload that was interrupted carries on when the same command is run again."""

_SLICE_EXAMPLE = """example:
  python3 -m dlvr slice --dir cluster --dataset nova --axis y --at 128 --colormap cividis -o slice.pdf"""

_DESCRIPTION_KEYS = (
    "block",
    "origin",
    "spacing",
    "field",
    "units",
    "length_units",
    "time_units",
    "times",
    "timesteps",
    "beside",
    "periodic",
)
_SETS_OF_AXES = "x", "y", "z", "xy", "xz", "yz", "xyz", "none"
_MOVIE_EXAMPLE = """example:
  python3 -m dlvr movie --dir cluster --frames 96 -o tour.mp4 far.png near.png inside.png"""

_READING_KEYS = (
    *("first_axis_is_time", "axes", "scale", "offset", "origin", "spacing", "sparse", "ignore_checksum"),
    *("join", "part_count", "ranks", "offsets", "ghost_cells", "spherical", "side", "low", "high", "edges"),
    "max_tier",
)
_MESH_KEYS = "follow", "part", "extensive", "allow_gaps", "code_units", "gamma", "mu", "geometry"


def numbers(text: str) -> list[float]:
    return [float(word) for word in text.split(",")]


def names(text: str) -> list[str]:
    return text.split(",")


def counts(text: str) -> list[int]:
    return [int(word) for word in text.split(",")]


def share(text: str) -> tuple[int, int]:
    index, count = map(int, text.split("/"))
    return index, count


def direction(text: str) -> str | list[float]:
    return numbers(text) if "," in text else text


def place(text: str) -> float | list[float]:
    return numbers(text) if "," in text else finite(text)


def finite(text: str) -> float:
    if not math.isfinite(number := float(text)):
        raise ValueError(text)
    return number


def nonzero(text: str) -> float:
    if not (number := finite(text)):
        raise ValueError(text)
    return number


def _with_negative_values_attached(words: list[str]) -> list[str]:
    """argparse takes -1,-1,-1 and -1e30 for options, unless they are written as --origin=-1,-1,-1."""
    attached: list[str] = []
    for word in words:
        if attached and re.fullmatch(r"--[a-z-]+", attached[-1]) and re.match(r"-(\.?\d|inf)", word):
            attached[-1] += f"={word}"
        else:
            attached.append(word)
    return attached


def _add_command(commands: Any, name: str, purpose: str, examples: str) -> Any:
    """Gives the function that adds its own options."""
    style = argparse.RawDescriptionHelpFormatter
    add = commands.add_parser(name, help=purpose, epilog=examples, formatter_class=style).add_argument
    add("--dir", type=Path, help="the folder of a cluster that `dlvr up` started")
    add("--url", action="append", help="a gateway of a remote cluster (or set DLVR_URL)")
    add("--token-file", type=Path, help="a file that holds your token (or set DLVR_TOKEN)")
    add("--ca-file", type=Path, help="the authority that signed the gateways' certificates")
    if name != "movie":
        add("--dataset", required=True, help="the dataset's name")
    return add


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python3 -m dlvr")
    commands = parser.add_subparsers(required=True, dest="command")
    _add_ingest(commands)
    _add_slice(commands)
    _add_movie(commands)
    return parser


def _add_movie(commands: Any) -> None:
    add = _add_command(commands, "movie", "draw a movie that passes through saved frames", _MOVIE_EXAMPLE)
    add("keyframes", nargs="+", type=Path, metavar="FRAME", help="as saved by dlvr render or the viewer")
    add("--frames", type=int, default=48, help="from one to the next (48)")
    add("--steady", action="store_true", help="move at steady rates, not smoothly from rest to rest")
    add("--width", type=int, help="in pixels (the first frame's)")
    add("--height", type=int, help="in pixels (the first frame's)")
    add("--fps", type=nonzero, default=24, help="frames a second (24)")
    add("--labels", action="store_true", help="add a colour bar, the time and a scale bar")
    add("-o", "--output", type=Path, default="movie.mp4", help="an .mp4, .gif, .webp or a folder (movie.mp4)")


def _add_slice(commands: Any) -> None:
    add = _add_command(commands, "slice", "draw a slice with its coordinates and a colour bar", _SLICE_EXAMPLE)
    add("--axis", type=direction, default="z", help="what it cuts across: x, y, z or any direction X,Y,Z (z)")
    add("--at", type=place, help="its coordinate along that axis, or for a direction a point X,Y,Z (the middle)")
    add("--up", type=direction, help="for a direction, what points up in the picture (z)")
    add("--min", type=numbers, metavar="X,Y,Z", help="the low corner of the part to draw")
    add("--max", type=numbers, metavar="X,Y,Z", help="its high corner")
    add("--timestep", type=int, help="by default, the first that is ready")
    add("--level", type=int, choices=range(4), help="by default, the finest with at most 2048 x 2048 voxels")
    add("--tier", type=int, help="of a refined dataset: by default, likewise")
    add("--colormap", help="any of Matplotlib's")
    add("--scale", choices=["linear", "log", "symlog"])
    add("--range", type=numbers, metavar="LOW,HIGH", help="the values at the colormap's ends")
    add("-o", "--output", type=Path, default="slice.png", help="a .png, .pdf or .svg (slice.png)")


def _add_ingest(commands: Any) -> None:
    add = _add_command(commands, "ingest", "load Zarr, FITS, NetCDF, NRRD, VTK, HDF5, BOV, .npy or meshes", _EXAMPLES)
    add("files", nargs="+", type=Path, metavar="FILE", help="one file a timestep, in order")
    add("--array", action="append", help="which of the file's arrays to load; of a mesh, several give NAME_ARRAY")
    add("--first-axis-is-time", action="store_true", help="the array is (t, z, y, x)")
    add("--axes", choices=ORDERS, help="the array's axes in order (default: as they are named, or zyx)")
    add("--fill", type=float, action="append", default=[], help="a stored value that means no data")
    add("--sparse", action="store_true", help="absent chunks and holes in the file are meant, and no damage")
    add("--ignore-checksum", action="store_true", help="load FITS whose DATASUM is out of date")
    add("--scale", type=nonzero, help="multiply the values by this, to bring them into float32's range")
    add("--offset", type=finite, help="then add this, to take away a background that hides small changes")
    add("--beside", help="keep it on this dataset's holders, and take that one's grid and times by default")
    add("--join", action="store_true", help="files of one time are parts of one volume, placed by their coordinates")
    add("--part-count", type=int, metavar="N", help="join so many parts for each moment")
    add("--ranks", type=counts, metavar="X,Y,Z", help="join so many parts along each axis, as listed with x fastest")
    add("--offsets", metavar="NAME", help="join by this attribute, which has each part's first cell: x, y, z")
    add("--ghost-cells", type=int, help="join after cutting so many cells off each side of each part")
    add("--spherical", type=names, metavar="R,THETA,PHI", help="resample a spherical grid, whose coordinates these are")
    add("--side", type=int, help="spherical: voxels along the box's longest side (two a shell, 64 to 1024)")
    add("--min", dest="low", type=numbers, metavar="X,Y,Z", help="spherical: the box's low corner (the sphere's)")
    add("--max", dest="high", type=numbers, metavar="X,Y,Z", help="spherical: its high corner")
    add("--edges", choices=EDGES, help="spherical: voxels at the grid's edge keep a density's mass, or the values")
    add("--refined", action="store_true", help="read the files with yt, or keep all cells of a --spherical grid")
    add("--max-tier", type=int, help="refined: halve the voxels at most so often, and average finer cells")
    add("--follow", action="store_true", help="meshes: append further outputs as the simulation finishes them")
    add("--stop-after", type=nonzero, metavar="SECONDS", help="stop following once nothing has come for so long")
    add("--part", type=share, metavar="I/N", help="meshes: load every Nth timestep from I on, on one of N machines")
    add("--threads", type=int, help="meshes: use only so many cores")
    add("--extensive", action=argparse.BooleanOptionalAction, help="meshes: the field grows with a cell's volume")
    add("--allow-gaps", action="store_true", help="meshes: the cells are not meant to fill the domain")
    add("--code-units", metavar="UNITS", help="meshes: the code's length, mass and time, such as pc,Msun,Myr")
    add("--gamma", type=finite, help="meshes: the adiabatic index, if the file does not state it")
    add("--mu", type=finite, help="meshes: the mean molecular weight, likewise")
    add("--geometry", choices=GEOMETRIES, help="meshes: the geometry, likewise")
    for of_the_program in "--memory-mb", "--link-mbit", "--wait":  # `dlvr ingest` hands its whole command line over.
        add(of_the_program, help=argparse.SUPPRESS)
    add("--block", type=int, choices=[16, 32, 64, 128, 256], help="block edge in voxels")
    add("--origin", type=numbers, metavar="X,Y,Z", help="the volume's low corner (default: the file's, or 0,0,0)")
    add("--spacing", type=numbers, metavar="X,Y,Z", help="a voxel's size (default: the file's, or 1,1,1)")
    add("--periodic", choices=_SETS_OF_AXES, help="the axes along which the volume repeats, so that spheres wrap")
    add("--field", help="what the values measure, such as density")
    add("--units", help="the values' units, such as g/cm^3; for several arrays, with commas between them")
    add("--length-units", help="those of the origin and the spacing, such as km")
    add("--time-units", help="those of the times, such as ms (default: the file's)")
    add("--times", "--time", type=numbers, metavar="T0,T1,...", help="every timestep's simulation time")
    add("--append", action="store_true", help="add to the dataset's end; --times are then those of the new files")
    add("--timesteps", type=int, help="how many the dataset has in all, if more will follow")
    add("--first-timestep", type=int, help="the number of the first one to load")
    add(
        "--compare-all",
        action=argparse.BooleanOptionalAction,
        default=True,
        help="on resuming, compare every saved block, not a sample",
    )
    add("--json", action="store_true", help="print the dataset's description")


def _client(args: argparse.Namespace) -> Client:
    token = args.token_file and args.token_file.read_text(encoding="utf-8-sig")
    return Client.local(args.dir) if args.dir else Client(args.url, token, ca_file=args.ca_file)


def _slice(args: argparse.Namespace) -> None:
    if args.range and len(args.range) != 2:
        raise ValueError("--range is two numbers: LOW,HIGH")
    if args.up and isinstance(args.axis, str):
        raise ValueError("--up needs a direction for --axis, such as 0,0,1")
    with _client(args) as client:
        which = {"timestep": args.timestep, "level": args.level, "tier": args.tier}
        which |= {"up": args.up} if args.up else {}
        plane = client.slice(args.dataset, args.axis, args.at, low=args.min, high=args.max, **which)
    plane.figure(colormap=args.colormap, scale=args.scale, range=args.range).savefig(args.output)


def _movie(args: argparse.Namespace) -> None:
    keyframes = {n * args.frames: Frame.load(path) for n, path in enumerate(args.keyframes)}
    size = {key: side for key in ("width", "height") if (side := getattr(args, key)) is not None}
    with _client(args) as client:
        labels = client.dataset(keyframes[0].request["dataset"]) if args.labels else None
        frames = keyframed(client, keyframes[0], keyframes, smooth=not args.steady, **size)
        save_movie(frames, args.output, args.fps, labels=labels)


def _given(args: argparse.Namespace, *keys: str) -> dict[str, Any]:
    return {key: value for key in keys if (value := getattr(args, key)) is not None and value is not False}


def _ingest_meshes(client: Client, args: argparse.Namespace) -> Any:
    options = _given(args, *_DESCRIPTION_KEYS, *_READING_KEYS, *_MESH_KEYS, "first_timestep", "append", "threads")
    options |= {"extensive": args.extensive, "fill_values": args.fill, "compare_all": args.compare_all}
    if args.units and len(args.array or ()) > 1:
        options["units"] = args.units.split(",")
    atexit.register(gc.freeze)  # Or Python would take a second to free yt's index, object by object.
    datasets = client.ingest(args.dataset, args.files, args.array or "", **options)
    return datasets[0] if len(datasets) == 1 else datasets


def _ingest_arrays(client: Client, args: argparse.Namespace) -> Any:
    array, *others = args.array or [None]
    if strays := [*_given(args, *_MESH_KEYS), *["array more than once"] * bool(others)]:
        raise ValueError(f"only the outputs of simulation codes take --{strays[0].replace('_', '-')}")
    reading = {key: getattr(args, key) for key in _READING_KEYS} | _given(args, "refined")
    return (client.append if args.append else client.upload)(
        args.dataset,
        *open_files(args.files, array, fill_values=args.fill, **reading),
        compare_all=args.compare_all,
        **_given(args, *_DESCRIPTION_KEYS, "first_timestep"),
    )


def _ingest(args: argparse.Namespace) -> None:
    args.periodic = "" if args.periodic == "none" else args.periodic
    args.follow = args.stop_after or args.follow
    is_awaited = args.follow and all(is_pattern(str(path)) for path in args.files)
    is_mesh = not args.spherical and (args.refined or is_awaited or are_meshes(args.files))
    with _client(args) as client:
        described = (_ingest_meshes if is_mesh else _ingest_arrays)(client, args)
    if args.json:
        print(json.dumps(described))


def main() -> int:
    """Exits with 0 once every block or the figure is saved, 2 for bad input, and otherwise 1."""
    warnings.formatwarning = lambda message, *_: f"dlvr: warning: {message}\n"
    try:
        args = _parser().parse_args(_with_negative_values_attached(sys.argv[1:]))
        {"ingest": _ingest, "movie": _movie, "slice": _slice}[args.command](args)
    except (DlvrError, OSError, ValueError) as error:
        print(f"dlvr: {error}", file=sys.stderr)
        is_bad_input = error.status == 400 if isinstance(error, Refused) else isinstance(error, OSError | ValueError)
        return 2 if is_bad_input else 1
    except KeyboardInterrupt:
        return 130
    return 0


if __name__ == "__main__":
    sys.exit(main())
