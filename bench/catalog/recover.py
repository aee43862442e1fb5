#!/usr/bin/python3
"""Wipes all five catalog members, times `dlvr recover`, and checks that the same data comes back.

Arguments that it does not know go to `dlvr synth`, such as `--shape 128 --block 16 --timesteps 120`.
"""

from __future__ import annotations

import argparse
import math
import subprocess
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).parents[2] / "tests/cluster"))
from catalog_records import SUMMARIES, lose_catalog, records
from harness import Cluster, temporary_cluster
from uploads import block_bytes_on, in_parallel

PYTHON_PACKAGE = Path(__file__).parents[2] / "python"
MADE_UP = "made-up"
MADE_UP_SAMPLE = 500e6  # Bytes.


def contents(cluster: Cluster) -> dict[str, object]:
    """The descriptions, every summary, every block of the files, and an even sample of the made-up blocks."""
    datasets = cluster.call("GET", "/v1/datasets").json()
    paths = []
    for dataset in datasets:
        blocks = math.prod(-(-side // dataset["block"]) for side in dataset["shape"])
        base = f"/v1/datasets/{dataset['name']}/timesteps"
        own = [f"{base}/{timestep}/blocks/{block}" for timestep in dataset["ready"] for block in range(blocks)]
        most = min(3001, max(1, int(MADE_UP_SAMPLE / (4 * dataset["block"] ** 3))))
        paths += own[:: max(1, len(own) // most)] if dataset["name"] == MADE_UP else own
    answers = in_parallel(lambda n: cluster.call("GET", paths[n]), range(len(paths)))
    assert all(answer.status == 200 for answer in answers)
    voxels = {path: answer.body for path, answer in zip(paths, answers, strict=True)}
    return {"datasets": datasets, "summaries": records(cluster.catalog[0], SUMMARIES), **voxels}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--holders", type=int, default=12)
    parser.add_argument("--file", type=Path, action="append", default=[], help="a volume to load too")
    options, synth_arguments = parser.parse_known_args()
    with temporary_cluster("--holders", options.holders, "--gateways", 1, "--groups", 3) as cluster:
        cluster.run("synth", "--dataset", MADE_UP, *synth_arguments)
        for number, file in enumerate(options.file):
            load = f"--dir={cluster.dir}", f"--dataset=file{number}", "--block=16", file.absolute()
            subprocess.run([sys.executable, "-m", "dlvr", "ingest", *load], cwd=PYTHON_PACKAGE, check=True)
        before = contents(cluster)
        print(f"{sum(map(block_bytes_on, cluster.holders)) / 1e9:.2f} GB of blocks on {options.holders} holders")
        began = time.monotonic()
        lose_catalog(cluster)
        print(f"a new catalog and its gateway serve after {time.monotonic() - began:.1f} s")
        print(cluster.run("recover").stdout, end="")
        assert contents(cluster) == before
        print(f"descriptions, summaries and {len(before) - 2} blocks read back as before")


if __name__ == "__main__":
    main()
