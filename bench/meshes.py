"""Times the loading of refined meshes beside yt's reading of them, and compares the answers.

PYTHONPATH=python:python/tests:tests/cluster /usr/bin/python3 bench/meshes.py [--picture] [--array NAME… FILE…]

Without files it writes two runs: a blast in Athena++'s format, and a core of ten levels in AMReX's. Both yt and the
loader start as new processes, with the files in the page cache. yt uses one core, and the loader shares all with the
cluster.
"""

from __future__ import annotations

import argparse
import itertools
import resource
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

import numpy as np
import yt
from plotfiles import Blocks, athdf, plotfile

import dlvr
from harness import DLVR, Cluster, temporary_cluster

ROUNDS, COPIES, SIDE = 3, 3, 1024
SHELLS, CUTS = 16, 8
DENSITY = "gas", "density"

READ_WITH_YT = """
import sys, yt
yt.set_log_level("error")
for path in sys.argv[2:]:
    yt.load(path).all_data().get_data([("gas", name) for name in sys.argv[1].split(",")])
"""
DRAW_WITH_YT = f"""
import sys, yt
yt.set_log_level("error")
scene = yt.create_scene(yt.load(sys.argv[2]), ("gas", sys.argv[1]))
scene.camera.resolution = {SIDE}, {SIDE}
scene.render()
"""


def blast(folder: Path) -> list[Path]:
    """Eight outputs of five levels, refined along a shock that grows. They have 4 million cells on average."""

    def write(number: int) -> Path:
        shock = 0.17 + 0.01 * number

        def meets_shock(level: int, low: Any, high: Any) -> bool:
            nearest, farthest = np.linalg.norm([np.clip(0, low, high), np.maximum(-low, high)], axis=1)
            return bool(nearest <= shock <= farthest)

        def jump(x: Any, y: Any, z: Any) -> Any:
            radius = np.sqrt(x**2 + y**2 + z**2) / shock
            return np.where(radius < 1, radius**6 * (1 + 0.1 * np.sin(90 * x) * np.sin(70 * y + 50 * z)), 0)

        fields = {"rho": lambda *at: 1 + 3 * jump(*at), "press": lambda *at: 0.1 + 10 * jump(*at)}
        fields |= {f"vel{n + 1}": lambda *at, n=n: at[n] * jump(*at) for n in range(3)}  # type: ignore[misc]
        blocks = Blocks((32, 32, 32), [2] * 4, meets_shock, low=-0.5, step=1 / 32)
        return Path(athdf(folder / f"blast.{number:05}.athdf", blocks, fields, number / 10))

    return [write(number) for number in range(8)]


def core(folder: Path) -> list[Path]:
    """Ten nested levels of 32³ cells."""
    blocks = Blocks((32,) * 3, [2] * 9, lambda level, *ends: np.abs(ends).max() <= 0.5**level, low=-2.0)
    return [plotfile(folder / "plt00000", blocks, {"density": lambda x, y, z: (1e-6 + x**2 + y**2 + z**2) ** -1.5})]


def seconds_of(*command: object) -> tuple[float, float]:
    """By the clock, and of processor time."""
    before, started = resource.getrusage(resource.RUSAGE_CHILDREN), time.monotonic()
    subprocess.run(list(map(str, command)), check=True, stderr=subprocess.DEVNULL)
    after = resource.getrusage(resource.RUSAGE_CHILDREN)
    return time.monotonic() - started, after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime


def stored_bytes(cluster: Cluster) -> int:
    return sum(file.stat().st_size for node in cluster.holders for file in node.dir.rglob("*") if file.is_file())


def load(cluster: Cluster, name: str, files: list[Path], arrays: list[str]) -> tuple[float, float]:
    options = [word for array in arrays for word in ("--array", array)]
    return seconds_of(DLVR, "ingest", "--dir", cluster.dir, "--dataset", name, *options, *files)


def compare_loading(cluster: Cluster, name: str, files: list[Path], arrays: list[str]) -> None:
    cells = sum(yt.load(path).all_data()[DENSITY].size for path in files)
    print(f"{name}: {len(files)} outputs of {len(arrays)} fields and {cells // len(files):,} cells")
    for number in range(ROUNDS):
        theirs, _ = seconds_of(sys.executable, "-c", READ_WITH_YT, ",".join(arrays), *files)
        before = stored_bytes(cluster)
        ours, processor = load(cluster, f"{name}{number}", files, arrays)
        each = (stored_bytes(cluster) - before) / (cells * len(arrays) * COPIES)
        print(
            f"  yt reads in {theirs:.1f} s, dlvr loads in {ours:.1f} s ({ours / theirs:.2f} times; the loader's "
            f"processor time is {processor:.1f} s), {each:.1f} bytes for each cell and copy"
        )


def masses_of_shells(cells: Any, centre: Any, edges: Any) -> tuple[Any, Any]:
    """By the cells' centres, as yt counts, and nearly exactly: with each cell that an edge may meet cut in CUTS³."""
    places = np.array([cells["index", axis].d for axis in "xyz"]).T - centre
    widths = np.array([cells["index", "d" + axis].d for axis in "xyz"]).T
    mass, radius, reach = cells["gas", "mass"].d, np.linalg.norm(places, axis=1), np.linalg.norm(widths, axis=1) / 2
    is_met = np.searchsorted(edges, radius - reach) != np.searchsorted(edges, radius + reach)
    exact = np.histogram(radius[~is_met], edges, weights=mass[~is_met])[0]
    places, widths, shares = places[is_met], widths[is_met], mass[is_met] / CUTS**3
    for offset in itertools.product((np.arange(CUTS) + 0.5) / CUTS - 0.5, repeat=3):
        shells = np.searchsorted(edges, np.linalg.norm(places + offset * widths, axis=1))
        exact += np.bincount(shells, shares, len(edges) + 1)[1:-1]
    return np.histogram(radius, edges, weights=mass)[0], exact


def compare_shells(client: dlvr.Client, name: str, cells: Any) -> None:
    centre, edges = cells.ds.domain_center.d, np.linspace(0, cells.ds.domain_width.d.min() / 2, SHELLS + 1)
    ours = client.profile(name, centre=centre, edges=edges).integral
    theirs, exact = masses_of_shells(cells, centre, edges)
    pairs = {"dlvr from yt": ours - theirs, "dlvr from the exact": ours - exact, "yt from the exact": theirs - exact}
    shares = (f"{what} {np.abs(gap).max() / exact.max():.0e}" for what, gap in pairs.items())
    print("  shells' masses differ, as shares of the largest:", ", ".join(shares))


def compare_answers(cluster: Cluster, name: str, path: Path, draws: bool) -> None:
    loading, _ = load(cluster, name, [path], ["density"])
    with dlvr.Client.local(cluster.dir) as client:
        if draws:
            started = time.monotonic()
            client.render(name, width=SIDE, height=SIDE, full_detail=True)
            ours = loading + time.monotonic() - started
            theirs, _ = seconds_of(sys.executable, "-c", DRAW_WITH_YT, "density", path)
            print(f"  from the file to a picture: yt {theirs:.1f} s, dlvr {ours:.1f} s ({theirs / ours:.0f} times)")
        found = client.statistics(name)
        compare_shells(client, name, cells := yt.load(path).all_data())
    expected = cells["gas", "mass"].sum(), cells[DENSITY].min(), cells[DENSITY].max()
    pairs = zip(("mass", "least", "greatest"), (found.integral, found.min, found.max), expected, strict=True)
    print("  relative errors:", ", ".join(f"{what} {abs(a / float(b) - 1):.0e}" for what, a, b in pairs))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("files", nargs="*", type=Path)
    parser.add_argument("--array", action="append")
    parser.add_argument("--picture", action="store_true", help="also draw a picture, which takes yt minutes")
    args = parser.parse_args()
    yt.set_log_level("error")
    with tempfile.TemporaryDirectory() as folder, temporary_cluster("--holders", 6, "--gateways", 2) as cluster:
        runs = {"files": (args.files, args.array or ["density"])}
        if not args.files:
            fields = ["density", "pressure", "velocity_x", "velocity_y", "velocity_z"]
            runs = {"blast": (blast(Path(folder)), fields), "core": (core(Path(folder)), ["density"])}
        for name, (files, arrays) in runs.items():
            compare_loading(cluster, name, files, arrays)
            compare_answers(cluster, name, files[-1], args.picture)


if __name__ == "__main__":
    main()
