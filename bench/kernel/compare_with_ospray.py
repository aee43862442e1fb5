#!/usr/bin/python3
"""Times dlvr against OSPRay 3.2, which it installs from conda-forge with micromamba."""

from __future__ import annotations

import argparse
import itertools
import json
import os
import statistics
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import numpy as np
from PIL import Image

ROOT = Path(__file__).parents[2]
DLVR, OSPRAY_BENCH = ROOT / "build/bin/dlvr", ROOT / "build/bin/ospray_bench"


def run(*command: object) -> str:
    return subprocess.run(
        [str(word) for word in command], cwd=ROOT, check=True, stdout=subprocess.PIPE, text=True
    ).stdout


def build(ospray: Path) -> None:
    if not ospray.exists():
        run("micromamba", "create", "--yes", "--prefix", ospray, "--channel", "conda-forge", "ospray=3.2")
    run("scripts/build")
    run("cmake", "-B", "build", f"-DOSPRAY_PREFIX={ospray}")
    run("scripts/build", "ospray_bench")


def compare_cores(runs: int) -> None:
    """One block of 64 MB."""
    for options in ("--image=512", "--image=512 --avx2", "--image=512 --volume=web"):
        print(options, flush=True)
        print(run(OSPRAY_BENCH, f"--runs={runs}", *options.split()))


class Pair(NamedTuple):
    name: str
    ospray_ms: float
    cluster_ms: float
    psnr_db: float


def frame_ms(cluster: Path, request: object, frame: Path) -> float:
    """From asking to having the PNG. It fails unless every block is drawn at level 0, and drawn right."""
    request_file = cluster.with_name("request.json")
    request_file.write_text(json.dumps(request))
    report = run(DLVR, "render", "--dir", cluster, request_file, "--full-detail", "--json", "-o", frame)
    run(DLVR, "verify", "--dir", cluster, "--volume", cluster.with_name("volume.npy"), "--pixels", 100, frame)
    return float(json.loads(report)["took_ms"])


def psnr_db(frame: Path) -> float:
    ours = np.asarray(Image.open(frame)) / 255
    theirs = np.load(frame.with_name("ospray.npy"))[..., :3]
    return float(-10 * np.log10(np.mean((ours - theirs) ** 2)))


def draw_in_turn(cluster: Path, runs: int, side: int, block: int) -> Iterator[Pair]:
    """Both sides get every core that this process may use. The camera moves by a voxel from one pair to the next."""
    volume, frame = cluster.with_name("volume.npy"), cluster.with_name("frame.png")
    command = [str(OSPRAY_BENCH), f"--side={side}", f"--threads={len(os.sched_getaffinity(0))}", f"--runs={runs}"]
    command += [f"--take-turns={cluster.parent}", "--transfers", "fog", "layers", "shells", "opaque"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as ospray:
        assert ospray.stdout
        for number, turn in enumerate(map(json.loads, ospray.stdout)):
            if number == 0:
                run(DLVR, "ingest", "--dir", cluster, "--dataset", "nova", "--block", block, volume)
            yield Pair(turn["name"], turn["ms"], frame_ms(cluster, turn["request"], frame), psnr_db(frame))
            print(file=ospray.stdin, flush=True)
    if ospray.returncode:
        raise subprocess.CalledProcessError(ospray.returncode, command)


def compare_cluster(runs: int, side: int, block: int, holders: int) -> None:
    """Each view's first pair only warms the holders' caches. OSPRay draws each picture twice, and the second counts."""
    with tempfile.TemporaryDirectory() as folder:
        cluster, ratios = Path(folder, "cluster"), []
        try:
            run(DLVR, "up", "--dir", cluster, "--holders", holders)
            print("view              ospray_ms cluster_ms  ratio  worst psnr_db first_ms")
            for name, group in itertools.groupby(draw_in_turn(cluster, runs + 1, side, block), lambda pair: pair.name):
                first, *pairs = group
                theirs = statistics.median(pair.ospray_ms for pair in pairs)
                ours = statistics.median(pair.cluster_ms for pair in pairs)
                worst = min(pair.ospray_ms / pair.cluster_ms for pair in pairs)
                ratios.append(theirs / ours)
                figures = f"{theirs:9.0f}{ours:11.0f}{ratios[-1]:7.1f}{worst:7.1f}{first.psnr_db:8.1f}"
                print(f"{name:18}{figures}{first.cluster_ms:9.0f}", flush=True)
            print(f"ratio: geometric mean {statistics.geometric_mean(ratios):.1f}, least {min(ratios):.1f}")
        finally:
            run(DLVR, "down", "--dir", cluster)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("what", choices=["cores", "cluster"])
    parser.add_argument("--ospray", type=Path, default=ROOT / "build/ospray", help="where it is, or is to be installed")
    parser.add_argument("--runs", type=int, default=5)
    parser.add_argument("--side", type=int, default=1024, help="of the cluster's volume; 1024 takes 22 GB in TMPDIR")
    parser.add_argument("--block", type=int, default=128)
    parser.add_argument("--holders", type=int, default=12)
    arguments = parser.parse_args()
    build(arguments.ospray.absolute())
    if arguments.what == "cores":
        compare_cores(arguments.runs)
    else:
        compare_cluster(arguments.runs, arguments.side, arguments.block, arguments.holders)


if __name__ == "__main__":
    main()
