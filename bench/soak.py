#!/usr/bin/python3
"""Runs frames, uploads, deletions, churn and repair on a small cluster, and prints whether its nodes grow.

PYTHONPATH=tests/cluster bench/soak.py FOLDER MINUTES
"""

from __future__ import annotations

import json
import random
import re
import statistics
import subprocess
import sys
import time
from pathlib import Path

from harness import Cluster, Json, Node, http_call
from uploads import Noise, in_parallel, meanwhile

CLUSTER = "--holders 12 --gateways 2 --groups 4 --faults --slowdown 4:16 --link-mbit 100 --rtt-ms 40 --seed 11"
SETTINGS = "--set repair_grace_s=5 --set holder.cache_mb=32 --set orphan_age_s=60"
TRAFFIC = "--dataset nova --synth nova --users 10 --rate 3 --drags 0.2 --size 384 --seconds 120 --pixels 64"
CHECKS = "--check-pixels 32 --rtt-ms 40 --json"
GAUGES = "dlvr_frames_under_way", "dlvr_holder_backlog_seconds", "dlvr_blocks_short"
STEADY_HOLDERS = 4  # These are never restarted, so a leak would add up in them.


def sample(node: Node) -> dict[str, float]:
    process = Path(f"/proc/{node.pid}")
    status = dict(re.findall(r"(\w+):\s+(\d+)", (process / "status").read_text()))
    figures = {
        "memory MB": int(status["RssAnon"]) / 1024,
        "threads": int(status["Threads"]),
        "descriptors": len(list((process / "fd").iterdir())),
        "disk MB": int(subprocess.run(["du", "-sm", node.dir], capture_output=True, check=False).stdout.split()[0]),
    }
    metrics = node.metrics() if node.status_url else {}
    if metrics:
        figures["allocated MB"] = int(http_call(node.status_url, "GET", "/heap").body) / 2**20
    return figures | {name: metrics[name] for name in GAUGES if name in metrics}


def soak(cluster: Cluster, minutes: float) -> None:
    watched = [*cluster.gateways, *cluster.holders[:STEADY_HOLDERS], cluster.catalog[0]]
    samples: dict[tuple[str, str], list[float]] = {}
    dice = random.Random(1)

    def watch(_: int) -> None:
        for node in watched:
            for name, value in sample(node).items():
                samples.setdefault((node.id, name), []).append(value)
        time.sleep(5)

    def upload(turn: int) -> None:
        noise = Noise(cluster, side=4, name=f"scratch{turn % 3}", seed=turn)
        in_parallel(lambda block: noise.put(block, block % 2), noise.blocks)
        time.sleep(5)
        cluster.call("DELETE", f"/v1/datasets/{noise.name}")

    def churn(turn: int) -> None:
        holder = dice.choice(cluster.holders[STEADY_HOLDERS:])
        [holder.kill, holder.pause, holder.kill, holder.wipe][turn % 4]()
        time.sleep(dice.uniform(2, 9))
        holder.restart() if not holder.running else holder.resume()
        time.sleep(6)

    end = time.monotonic() + 60 * minutes
    with meanwhile(watch), meanwhile(upload), meanwhile(churn):
        while time.monotonic() < end:
            done = cluster.run(
                "bench",
                *f"{TRAFFIC} {CHECKS}".split(),
                "--holders-may-fail",
                "--seed",
                dice.randrange(10**6),
                check=False,
            )
            result: Json = json.loads(done.stdout)
            print({key: result[key] for key in ("settled", "headline_db", "refused_share", "violations")}, flush=True)

    print("medians, by sixths of the run")
    for (node_id, name), values in samples.items():
        sixths = (values[n * len(values) // 6 : (n + 1) * len(values) // 6] for n in range(6))
        print(f"{node_id:6}{name:30}", *(f"{statistics.median(part):8.1f}" for part in sixths))


def main() -> None:
    cluster = Cluster(Path(sys.argv[1]))
    cluster.up(*f"{CLUSTER} {SETTINGS}".split())
    try:
        cluster.run("synth", "--dataset", "nova", "--shape", 192, "--block", 32, "--timesteps", 2)
        soak(cluster, float(sys.argv[2]))
    finally:
        cluster.down()


if __name__ == "__main__":
    main()
