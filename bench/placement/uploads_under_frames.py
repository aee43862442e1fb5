#!/usr/bin/python3
"""Measures uploads to three holders that are idle, and to the same holders while frames keep them busy."""

from __future__ import annotations

import contextlib
import sys
import time
from collections.abc import Callable
from pathlib import Path

sys.path.append(str(Path(__file__).parents[2] / "tests/cluster"))
from harness import Cluster, temporary_cluster
from uploads import Noise, meanwhile

USERS = 6


def effort_drawn(cluster: Cluster) -> float:
    return sum(holder.metrics()["dlvr_holder_effort_answered"] for holder in cluster.holders)


def timed(cluster: Cluster, what: str, work: Callable[[], object]) -> None:
    began, effort = time.monotonic(), effort_drawn(cluster)
    work()
    seconds = time.monotonic() - began
    drawn = (effort_drawn(cluster) - effort) / seconds
    print(f"  {what}: {seconds:.1f} s, while frames got {drawn / 1e6:.0f}M of effort a second")


def upload(cluster: Cluster, name: str) -> None:
    large = "--dataset", f"{name}-large", "--shape", "512,256,256", "--block", 256, "--wait", 0
    timed(cluster, "2 blocks of 256^3", lambda: cluster.run("synth", *large))
    timed(cluster, "216 PUTs of 16^3", lambda: Noise(cluster, side=6, name=f"{name}-small").put_all())


def main() -> None:
    injected = "--link-mbit", 100, "--slowdown", "4:4"
    with temporary_cluster("--holders", 3, "--groups", 3, "--set", "region_copies=0,0,0", *injected) as cluster:
        cluster.run("synth", "--dataset", "nova", "--shape", 256, "--block", 64)
        print("idle")
        upload(cluster, "idle")
        request = {"dataset": "nova", "limit_ms": 5000}
        with contextlib.ExitStack() as users:
            for _ in range(USERS):
                users.enter_context(meanwhile(lambda _: cluster.call("POST", "/v1/frames", request)))
            print("busy")
            time.sleep(3)
            timed(cluster, "no upload", lambda: time.sleep(8))
            upload(cluster, "busy")


if __name__ == "__main__":
    main()
