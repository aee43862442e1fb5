"""`python3 -m dlvr ingest`: loads the files that are best read by their Python libraries."""

from __future__ import annotations

import argparse
import dataclasses
import json
import sys
from pathlib import Path

from . import Client, DlvrError, Refused, Volume, open_volume

_EXAMPLES = """examples:
  python3 -m dlvr ingest --dir cluster --dataset cube cube.fits
  python3 -m dlvr ingest --dir cluster --dataset run7 --array rho out.*.vtk
  python3 -m dlvr ingest --url https://gateway:7443 --token-file token --dataset big --array gas/rho big.zarr
An upload that was interrupted carries on when the same command is run again."""

_DESCRIPTION_KEYS = "block", "origin", "spacing", "field", "units", "times", "timesteps"


def numbers(text: str) -> list[float]:
    return [float(word) for word in text.split(",")]


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python3 -m dlvr")
    add = parser.add_subparsers(required=True, dest="command").add_parser(
        "ingest",
        help="load Zarr, FITS, NetCDF, NRRD, VTK, HDF5 or .npy files",
        epilog=_EXAMPLES,
        formatter_class=argparse.RawDescriptionHelpFormatter,
    ).add_argument  # fmt: skip
    add("files", nargs="+", type=Path, metavar="FILE", help="one file a timestep, in order")
    add("--dir", type=Path, help="the folder of a cluster that `dlvr up` started")
    add("--url", action="append", help="a gateway of a remote cluster (or set DLVR_URL)")
    add("--token-file", type=Path, help="a file that holds your token (or set DLVR_TOKEN)")
    add("--ca-file", type=Path, help="the authority that signed the gateways' certificates")
    add("--dataset", required=True, help="the dataset's name")
    add("--array", help="which of the file's arrays to load")
    add("--first-axis-is-time", action="store_true", help="the array is (t, z, y, x)")
    add("--axes", choices=["zyx", "xyz"], help="the array's axes in order (default: zyx, or as they are named)")
    add("--fill", type=float, action="append", default=[], help="a stored value that means no data")
    add("--scale", type=float, default=1.0, help="multiply the values by this, to bring them into float32's range")
    add("--block", type=int, choices=[16, 32, 64, 128, 256], help="block edge in voxels")
    add("--origin", type=numbers, metavar="X,Y,Z", help="the volume's low corner (default: the file's, or 0,0,0)")
    add("--spacing", type=numbers, metavar="X,Y,Z", help="a voxel's size (default: the file's, or 1,1,1)")
    add("--field", help="what the values measure, such as density")
    add("--units", help="the values' units, such as g/cm^3")
    add("--times", type=numbers, metavar="T0,T1,...", help="every timestep's simulation time")
    add("--timesteps", type=int, help="how many the dataset has in all, if more will follow")
    add("--first-timestep", type=int, default=0, help="the number of the first one to load")
    add("--compare-all", action="store_true", help="on resuming, compare every saved block, not a sample")
    add("--json", action="store_true", help="print the dataset's description")
    return parser


def _volumes_in(path: Path, args: argparse.Namespace) -> list[Volume]:
    first = open_volume(path, args.array, at=0 if args.first_axis_is_time else None)
    adjusted = dataclasses.replace(
        first,
        axes=args.axes,
        fill_values=[*first.fill_values, *args.fill],
        scale=first.scale * args.scale,
        offset=first.offset * args.scale,
        units=first.units if args.scale == 1 else "",
    )
    if not args.first_axis_is_time:
        return [adjusted]
    return [dataclasses.replace(adjusted, at=timestep) for timestep in range(first.array.shape[0])]


def _ingest(args: argparse.Namespace) -> None:
    token = args.token_file and args.token_file.read_text(encoding="utf-8-sig")
    with Client.local(args.dir) if args.dir else Client(args.url, token, ca_file=args.ca_file) as client:
        dataset = client.upload(
            args.dataset,
            *(volume for path in args.files for volume in _volumes_in(path, args)),
            first_timestep=args.first_timestep,
            compare_all=args.compare_all,
            **{key: getattr(args, key) for key in _DESCRIPTION_KEYS if getattr(args, key) is not None},
        )
    if args.json:
        print(json.dumps(dataset))


def main() -> int:
    """Exits with 0 once every block is saved, 2 for bad input, and otherwise 1."""
    try:
        _ingest(_parser().parse_args())
    except (DlvrError, OSError, ValueError) as error:
        print(f"dlvr: {error}", file=sys.stderr)
        is_bad_input = error.status == 400 if isinstance(error, Refused) else isinstance(error, OSError | ValueError)
        return 2 if is_bad_input else 1
    return 0


if __name__ == "__main__":
    sys.exit(main())
