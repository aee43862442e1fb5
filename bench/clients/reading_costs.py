"""How long values, boxes, slices, appends, figures and movies take through each interface.

PYTHONPATH=python /usr/bin/python3 bench/clients/reading_costs.py --side 640 --block 128 [-- OPTIONS OF dlvr up]
"""

from __future__ import annotations

import argparse
import io
import itertools
import json
import statistics
import subprocess
import sys
import threading
import time
import urllib.request
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from python_costs import DLVR, cluster

import dlvr


def report(what: str, **ways: Callable[[], object]) -> None:
    def median_ms(way: Callable[[], object]) -> float:
        times = []
        for _ in range(3):
            started = time.monotonic()
            way()
            times.append(1000 * (time.monotonic() - started))
        return statistics.median(times)

    print(f"{what:<36}", "  ".join(f"{name} {median_ms(way):.0f} ms" for name, way in ways.items()), flush=True)


def report_frames_beside_reads(client: dlvr.Client) -> None:
    wanted, done = client.slice("nova").values, threading.Event()

    def read() -> int:
        reads = 0
        while not done.is_set():
            assert np.array_equal(client.slice("nova").values, wanted)
            reads += 1
        return reads

    for readers in 0, 8:
        done.clear()
        with ThreadPoolExecutor(8) as pool:
            counts = [pool.submit(read) for _ in range(readers)]
            times = []
            try:
                for step in range(20):
                    started = time.monotonic()
                    client.render("nova", width=256, limit_ms=500, camera={"azimuth_deg": 17 * step})
                    times.append(1000 * (time.monotonic() - started))
            finally:
                done.set()
        slices = sum(count.result() for count in counts)
        print(f"20 frames beside {slices} slices: median {statistics.median(times):.0f} ms, worst {max(times):.0f} ms")


def measure(folder: Path, side: int, block: int, seed: int) -> None:
    def command(*words: object, program: tuple[str, ...] = (DLVR,), dataset: str = "nova") -> None:
        line = [*program, *map(str, words), "--dir", str(folder), "--dataset", dataset]
        subprocess.run(line, check=True, capture_output=True, cwd=folder)

    def http(call: str) -> bytes:
        url = f"{access['gateways'][0]}/v1/datasets/nova/timesteps/0/{call}"
        request = urllib.request.Request(url, headers={"Authorization": f"Bearer {access['token']}"})
        with urllib.request.urlopen(request) as answer:
            return bytes(answer.read())

    command("synth", "--shape", side, "--block", block, "--seed", seed)
    access, client = json.loads((folder / "cluster.json").read_text()), dlvr.Client.local(folder)
    at, edge = side // 2, min(side, 256)
    report(
        "a value",
        http=lambda: http(f"value?at={at},{at},{at}"),
        python=lambda: client.value("nova", (at, at, at)),
        command=lambda: command("value", "--at", f"{at},{at},{at}"),
    )
    report(
        f"a box of {edge}^3",
        http=lambda: http(f"voxels?max={edge},{edge},{edge}"),
        python=lambda: client.voxels("nova", high=(edge,) * 3),
        command=lambda: command("read", "--max", f"{edge},{edge},{edge}"),
    )
    report(
        "all of level 2",
        http=lambda: http("voxels?level=2"),
        python=lambda: client.voxels("nova", level=2),
        command=lambda: command("read", "--level", 2),
    )
    report(
        f"a slice of {side}^2",
        http=lambda: http(f"voxels?min={at},0,0&max={at + 1},{side},{side}"),
        python=lambda: client.slice("nova", "x", at),
        command=lambda: command("read", "--at-x", at),
    )
    plane, box = client.slice("nova", "x", at), client.voxels("nova", high=(edge,) * 3)
    assert plane.values.tobytes() == http(f"voxels?min={at},0,0&max={at + 1},{side},{side}")
    assert np.array_equal(plane.values, np.load(folder / "voxels.npy"))
    report(
        "its figure, as a PNG",
        python=lambda: client.slice("nova", "x", at).figure().savefig(io.BytesIO()),
        command=lambda: command("slice", "--axis", "x", program=(sys.executable, "-m", "dlvr")),
    )

    report_frames_beside_reads(client)
    np.save(folder / "step.npy", box.values)
    times = itertools.count()
    report(
        f"appending {edge}^3",
        python=lambda: client.append("run", box.values, time=next(times), progress=False),
        command=lambda: command("ingest", "step.npy", "--append", "--time", next(times), "--wait", 0, dataset="run"),
    )

    frames, dataset = list(dlvr.orbit(client, "nova", 8, width=min(side * 4, 1024))), client.dataset("nova")
    report("a frame's figure, as a PDF", python=lambda: dlvr.figure(frames[0], dataset).savefig(folder / "a.pdf"))
    for name in "a.mp4", "frames":
        report(
            f"24 frames into {name}",
            plain=lambda name=name: dlvr.save_movie(frames * 3, folder / name),
            labelled=lambda name=name: dlvr.save_movie(frames * 3, folder / name, labels=dataset),
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--side", type=int, default=64)
    parser.add_argument("--block", type=int, default=32)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("up", nargs="*")
    args = parser.parse_args()
    with cluster(args.up) as folder:
        measure(Path(folder), args.side, args.block, args.seed)


if __name__ == "__main__":
    main()
