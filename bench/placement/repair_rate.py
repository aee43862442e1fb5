#!/usr/bin/python3
"""Measures how fast a wiped holder's copies are made again, against what one link could carry."""

from __future__ import annotations

import argparse
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).parents[2] / "tests/cluster"))
from harness import Cluster, Node, temporary_cluster, wait_for
from uploads import block_bytes_on, status_of

LINK_MBIT = 100
POLL_S = 0.005


def measure(cluster: Cluster, holder: Node) -> None:
    gateway = cluster.gateways[0]
    lost_bytes = block_bytes_on(holder)
    time.sleep(1)
    holder.wipe()
    wait_for(lambda: status_of(cluster)["repair"]["blocks_short"], "the holder to be missed")
    holder.restart()
    started = time.monotonic()
    wait_for(lambda: gateway.metrics()["dlvr_lost_copies"], "the loss to be found", pause_s=POLL_S)
    found = time.monotonic()
    wait_for(lambda: not gateway.metrics()["dlvr_lost_copies"], "the copies", pause_s=POLL_S)
    done = time.monotonic()
    wait_for(lambda: status_of(cluster)["repair"]["blocks_short"] == 0, "the status to agree")
    one_link_s = lost_bytes * 8 / (LINK_MBIT * 1e6)
    print(
        f"{holder.id}: {lost_bytes / 1e6:.0f} MB, found in {found - started:.2f} s, copied in {done - found:.2f} s: "
        f"{one_link_s / (done - found):.1f} times one link, or {one_link_s / (done - started):.1f} with the finding"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--holders", type=int, default=60)
    parser.add_argument("--timesteps", type=int, default=1, help="of 512^3 voxels, each 2.3 GB of disk")
    options = parser.parse_args()
    settings = "--set", "repair_grace_s=600", "--set", "region_copies=0,0,0"
    injected = "--link-mbit", LINK_MBIT, "--rtt-ms", 40, "--slowdown", "2:20", "--seed", 1
    with temporary_cluster("--holders", options.holders, "--groups", 6, *settings, *injected) as cluster:
        cluster.run("synth", "--dataset", "nova", "--shape", 512, "--block", 32, "--timesteps", options.timesteps)
        by_size = sorted(cluster.holders, key=block_bytes_on)
        middle = len(by_size) // 2
        for holder in *by_size[middle - 2 : middle + 2], *by_size[-2:]:
            measure(cluster, holder)


if __name__ == "__main__":
    main()
