#!/usr/bin/python3
"""Times dlvr against OSPRay 3.2, which it installs from conda-forge with micromamba."""

from __future__ import annotations

import argparse
import json
import os
import statistics
import subprocess
import tempfile
from pathlib import Path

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


def frame_ms(cluster: Path, request: str) -> float:
    """From asking to having the PNG. It fails unless every block is drawn at level 0, and drawn right."""
    request_file, frame_file = cluster.with_name("request.json"), cluster.with_name("frame.png")
    request_file.write_text(request)
    report = run(DLVR, "render", "--dir", cluster, request_file, "--full-detail", "--json", "-o", frame_file)
    run(DLVR, "verify", "--dir", cluster, "--synth", "nova", "--pixels", 300, frame_file)
    return float(json.loads(report)["took_ms"])


def compare_cluster(runs: int, side: int, block: int, holders: int) -> None:
    """Both sides get every core, in turn. The cluster's first frame of each view only warms its caches."""
    with tempfile.TemporaryDirectory() as folder:
        cluster, requests = Path(folder, "cluster"), Path(folder, "requests")
        options = [f"--side={side}", f"--threads={os.cpu_count()}", f"--runs={runs}", f"--requests={requests}"]
        header, *rows = run(OSPRAY_BENCH, *options).splitlines()
        try:
            run(DLVR, "up", "--dir", cluster, "--holders", holders)
            run(DLVR, "synth", "--dir", cluster, "--dataset", "nova", "--shape", side, "--block", block)
            print(header, "cluster_ms  ratio  worst")
            for row, request in zip(rows, requests.read_text().splitlines(), strict=True):
                times = [frame_ms(cluster, request) for _ in range(runs + 1)][1:]
                median, ospray_ms = statistics.median(times), float(row.split()[3])
                print(row, f"{median:10.0f} {ospray_ms / median:6.1f} {ospray_ms / max(times):6.1f}", flush=True)
        finally:
            run(DLVR, "down", "--dir", cluster)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("what", choices=["cores", "cluster"])
    parser.add_argument("--ospray", type=Path, default=ROOT / "build/ospray", help="where it is, or is to be installed")
    parser.add_argument("--runs", type=int, default=5)
    parser.add_argument("--side", type=int, default=1024, help="of the cluster's volume; 1024 takes 18 GB in TMPDIR")
    parser.add_argument("--block", type=int, default=64)
    parser.add_argument("--holders", type=int, default=6)
    arguments = parser.parse_args()
    build(arguments.ospray.absolute())
    if arguments.what == "cores":
        compare_cores(arguments.runs)
    else:
        compare_cluster(arguments.runs, arguments.side, arguments.block, arguments.holders)


if __name__ == "__main__":
    main()
