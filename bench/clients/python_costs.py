"""What the clients cost: upload speed and memory, and the time that each adds to a frame.

PYTHONPATH=python /usr/bin/python3 bench/clients/python_costs.py {upload,frames} [options] [-- OPTIONS OF dlvr up]
"""

from __future__ import annotations

import argparse
import contextlib
import http.client
import json
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import h5py
import numpy as np

import dlvr

DLVR = str(Path(__file__).parents[2] / "build/bin/dlvr")
UPLOADERS = {"dlvr ingest": [DLVR, "ingest", "--wait", "0"], "python": [sys.executable, "-m", "dlvr", "ingest"]}


@contextlib.contextmanager
def cluster(options: list[str]) -> Iterator[str]:
    with tempfile.TemporaryDirectory() as folder:
        up = options or ["--holders", "6", "--gateways", "2", "--groups", "3"]
        try:
            subprocess.run([DLVR, "up", "--dir", folder, *up], check=True, stdout=subprocess.DEVNULL)
            yield folder
        finally:
            subprocess.run([DLVR, "down", "--dir", folder], check=True, stdout=subprocess.DEVNULL)


def seconds_and_peak_mb(command: list[str]) -> tuple[float, float]:
    started, peak_kb = time.monotonic(), 0
    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as process:
        while process.poll() is None:
            lines = Path(f"/proc/{process.pid}/status").read_text().splitlines()
            peak_kb = max([peak_kb, *(int(line.split()[1]) for line in lines if line.startswith("VmHWM"))])
            time.sleep(0.01)
    assert process.returncode == 0, command
    return time.monotonic() - started, peak_kb / 1024


def write_volume(path: Path, shape: list[int]) -> None:
    nx, ny, nz = shape
    with h5py.File(path, "w") as file:
        array = file.create_dataset("noise", (nz, ny, nx), "f4")
        for z in range(nz):
            array[z] = np.random.default_rng(z).random((ny, nx), "f4")


def time_uploads(args: argparse.Namespace) -> None:
    with tempfile.TemporaryDirectory() as folder:
        path = Path(folder) / "volume.h5"
        write_volume(path, [int(side) for side in args.shape.split(",")])
        for _ in range(args.repeats):
            for name, command in UPLOADERS.items():
                with cluster(args.up) as running:
                    where = ["--dir", running, "--dataset", "d", "--block", args.block, str(path)]
                    seconds, peak_mb = seconds_and_peak_mb([*command, *where])
                print(f"{name:12} {seconds:6.2f} s {path.stat().st_size / seconds / 1e6:6.0f} MB/s {peak_mb:6.0f} MB")


def time_frames(args: argparse.Namespace) -> None:
    with cluster(args.up) as folder, dlvr.Client.local(folder) as client, client.stream() as stream:
        synth = [DLVR, "synth", "--dir", folder, "--dataset", "d", "--shape", args.shape, "--block", args.block]
        subprocess.run(synth, check=True)
        access = json.loads((Path(folder) / "cluster.json").read_text())
        bare = http.client.HTTPConnection(access["gateways"][0].removeprefix("http://"))

        def post() -> bytes:
            bare.request("POST", "/v1/frames", '{"dataset": "d"}', {"Authorization": f"Bearer {access['token']}"})
            return bare.getresponse().read()

        command = [DLVR, "render", "--dir", folder, "--dataset", "d", "-o", f"{folder}/frame.png"]
        ways: dict[str, Callable[[], object]] = {
            "bare POST": post,
            "render": lambda: client.render("d"),
            "render().image": lambda: client.render("d").image,
            "stream": lambda: list(stream.render("d")),
            "dlvr render": lambda: subprocess.run(command, check=True, capture_output=True),
        }
        times_ms: dict[str, list[float]] = {name: [] for name in ways}
        for _ in range(10 * args.repeats):
            for name, way in ways.items():
                started = time.monotonic()
                way()
                times_ms[name].append(1000 * (time.monotonic() - started))
        for name, times in times_ms.items():
            print(f"{name:15} median {statistics.median(times):6.1f} ms, worst {max(times):6.1f} ms")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("what", choices=["upload", "frames"])
    parser.add_argument("--shape", default="384,384,384")
    parser.add_argument("--block", default="32")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("up", nargs="*", help="options of `dlvr up` (default: six holders and two gateways)")
    args = parser.parse_intermixed_args()
    (time_uploads if args.what == "upload" else time_frames)(args)


if __name__ == "__main__":
    main()
