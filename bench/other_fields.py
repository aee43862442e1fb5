"""Measures the pictures of fields that the scheduler was not tuned to, with `dlvr bench` on a new local cluster.

    PYTHONPATH=tests/cluster /usr/bin/python3 bench/other_fields.py FOLDER FLEET FIELD... [-- OPTIONS OF `dlvr bench`]

Each fleet is a scale model for a volume of 512³, and needs about four cores. FOLDER keeps the volumes, 512 MB each.
"""

from __future__ import annotations

import argparse
import json
import sys
from collections.abc import Callable
from pathlib import Path

import numpy as np
import numpy.typing as npt

from harness import temporary_cluster

Volume = npt.NDArray[np.float32]

SIDE = 512
NETWORK = "--groups 6 --link-mbit 100 --gateway-mbit 1000 --rtt-ms 40 --faults"
# The options of `dlvr up`, the block's edge, and the options of `dlvr bench`.
FLEETS = {
    # An eighth of the main job: of its holders, and of each picture's work.
    "small": ("--holders 75 --gateways 2 --slowdown 12:120", 32, "--rate 10 --stragglers 4"),
    "large": ("--holders 48 --gateways 2 --slowdown 12:120", 128, "--rate 6 --stragglers 2"),
}
TRAFFIC = "--size 512 --close-views 0.3 --seconds 30 --pixels 1500 --check-pixels 30"


def noise(seed: int, longest: float, shortest: float) -> Volume:
    """Has Kolmogorov's spectrum between two wavelengths, in voxels, and a deviation of 1."""
    along, half = np.fft.fftfreq(SIDE).astype(np.float32), np.fft.rfftfreq(SIDE).astype(np.float32)
    squares = along[:, None, None] ** 2 + along[:, None] ** 2 + half**2
    amplitudes = (squares + longest**-2) ** (-11 / 12) * np.exp(-squares * shortest**2)
    phases = np.random.default_rng(seed).standard_normal((*squares.shape, 2), np.float32).view(np.complex64)[..., 0]
    values = np.fft.irfftn(amplitudes * phases).astype(np.float32)
    return (values - values.mean()) / values.std()


def radius() -> Volume:
    """It is 1 at the middle of each face."""
    squares = np.linspace(-1, 1, SIDE, dtype=np.float32) ** 2
    return np.sqrt(squares[:, None, None] + squares[:, None] + squares)


def bump(distance: Volume) -> Volume:
    return np.exp(-np.minimum(distance**2, 60))


def filaments() -> Volume:
    """Three wrinkled shocks, each about two voxels thick, and threads where two random surfaces cross."""
    first, second, eddies = noise(1, 128, 40), noise(2, 128, 40), noise(3, 64, 6)
    wrinkled = radius() * (1 + 0.04 * first + 0.004 * eddies)
    shocks = sum(peak * bump((wrinkled - at) * SIDE / 3) for at, peak in ((0.3, 8), (0.55, 1.5), (0.8, 0.2)))
    threads = 20 * bump(first / 0.07) * bump(second / 0.07) * bump(wrinkled**3 / 0.3)
    return (shocks + threads) * np.exp(0.6 * eddies) + 0.002 / (wrinkled**2 + 0.1)


def turbulence() -> Volume:
    """A log-normal density that fills the box."""
    return np.exp(1.2 * noise(4, 256, 4))


def narrow() -> Volume:
    """An electron fraction."""
    return 0.47 + 0.024 * np.tanh(3 * (radius() - 0.6) + 0.5 * noise(5, 128, 6))


def signed() -> Volume:
    """One component of a turbulent velocity, in a ball."""
    return 1e8 * noise(6, 256, 6) * bump(radius() ** 2 / 0.5)


def holes() -> Volume:
    """No data in a cut-out core, outside a ball, in a slab, and in a sixteenth of the rest."""
    distance, values = radius(), np.exp(noise(7, 128, 6) - 5 * radius())
    values[(distance < 0.1) | (distance > 1) | (noise(8, 64, 24) > 1.5)] = np.nan
    values[300:310] = np.inf
    return values


# How each is made, and its further options of `dlvr bench`. `dlvr synth` makes the supernova.
FIELDS: dict[str, tuple[Callable[[], Volume] | None, str]] = {
    "nova": (None, ""),
    "thin": (None, "--shell-width 0.006"),
    **{make.__name__: (make, "") for make in (filaments, turbulence, narrow, signed, holes)},
}


def volume_file(folder: Path, make: Callable[[], Volume]) -> Path:
    path = folder / f"{make.__name__}.npy"
    if not path.exists():
        folder.mkdir(parents=True, exist_ok=True)
        np.save(folder / "partial.npy", make().astype(np.float32))
        (folder / "partial.npy").rename(path)
    return path


def measure(folder: Path, fleet: str, field: str, more: list[str]) -> None:
    (up, block, traffic), (make, options) = FLEETS[fleet], FIELDS[field]
    volume = volume_file(folder, make) if make else None
    with temporary_cluster(*f"{up} {NETWORK}".split()) as cluster:
        dataset = "--dataset", field
        if volume:
            cluster.run("ingest", *dataset, "--block", block, volume)
        else:
            cluster.run("synth", *dataset, "--block", block, "--shape", SIDE)
        truth = ("--volume", volume) if volume else ("--synth", "nova")
        words = f"{TRAFFIC} {traffic} {options} --json".split()
        done = cluster.run("bench", *dataset, *truth, *words, *more, check=False)
    if not done.stdout:
        sys.exit(done.stderr)
    figures = json.loads(done.stdout)
    print(
        f"{fleet} {field:10} headline {figures['headline_db']:.1f} dB, median {figures['quality_db']['p50']:.1f},",
        f"{figures['poor_share']:.1%} under 30 dB{', and a promise was broken' if done.returncode else ''}",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("fleet", choices=FLEETS)
    parser.add_argument("fields", nargs="+", choices=FIELDS)
    end = sys.argv.index("--") if "--" in sys.argv else len(sys.argv)
    options = parser.parse_args(sys.argv[1:end])
    for field in options.fields:
        measure(options.folder, options.fleet, field, sys.argv[end + 1 :])


if __name__ == "__main__":
    main()
