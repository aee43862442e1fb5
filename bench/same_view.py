#!/usr/bin/python3
"""What thirty users of one view cost and get, beside one user, with and without sharing."""

from __future__ import annotations

import argparse
import io
import itertools
import statistics
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from PIL import Image

sys.path.insert(0, str(Path(__file__).parents[1] / "tests/cluster"))
from harness import Cluster, Json, temporary_cluster

SITE = "--groups 6 --link-mbit 100 --rtt-ms 40"


def psnr_db(png: bytes, truth: bytes) -> float:
    ours, theirs = (np.asarray(Image.open(io.BytesIO(each)), float) for each in (png, truth))
    return min(48, 10 * float(np.log10(255**2 / (np.mean((ours - theirs)[theirs.any(axis=2)] ** 2) + 1e-9))))


def measure(cluster: Cluster, view: Json, users: int, spread_s: float) -> str:
    def effort() -> float:
        return sum(holder.metrics()["dlvr_holder_effort_answered"] for holder in cluster.holders)

    def ask(user: int) -> tuple[bytes | None, float]:
        time.sleep(spread_s * user / users)
        began, answer = time.monotonic(), cluster.call("POST", "/v1/frames", view)
        return answer.body if answer.status == 200 else None, time.monotonic() - began

    time.sleep(3)
    before = effort()
    with ThreadPoolExecutor(users) as threads:
        pngs, times = zip(*threads.map(ask, range(users)), strict=True)
    work = effort() - before
    truth = cluster.call("POST", "/v1/frames", view | {"full_detail": True, "limit_ms": 100_000}).body
    db = [psnr_db(png, truth) if png else 0 for png in pngs]
    quality = f"{min(db):9.1f}{statistics.median(db):10.1f}{pngs.count(None):8}"
    return f"{users:5}{spread_s:9}{work / 1e6:9.0f}{quality}{statistics.median(times):9.2f}{max(times):7.2f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--recent-mb", type=int, default=128, help="0 turns sharing off")
    parser.add_argument("--holders", type=int, default=30)
    parser.add_argument("--slowdown", default="6:60", help="with 40:400, full detail is far out of reach")
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    options = "--holders", arguments.holders, "--set", f"gateway.recent_frames_mb={arguments.recent_mb}"
    with temporary_cluster(
        *SITE.split(), *options, "--slowdown", arguments.slowdown, "--seed", arguments.seed
    ) as cluster:
        cluster.run("synth", "--dataset", "nova", "--shape", 384, "--block", 32)
        base = {"dataset": "nova", "width": 768, "height": 768, "limit_ms": 2000, "transfer": {"layers": 6}}
        views = (base | {"camera": {"azimuth_deg": 30 + n / 100}} for n in itertools.count())
        measure(cluster, next(views), 1, 0)
        print("users spread_s effort_M worst_db median_db refused median_s most_s")
        for users, spread_s in (1, 0), (30, 0), (30, 2), (30, 10):
            print(measure(cluster, next(views), users, spread_s), flush=True)


if __name__ == "__main__":
    main()
