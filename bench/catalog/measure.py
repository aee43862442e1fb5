#!/usr/bin/python3
"""Measures the catalog's size, and a gateway's memory and cold start, at 120 timesteps of 32,768 blocks.

Build `dlvr` and `catalog_filler` first. The catalog has one member here, which keeps the run to about 2 GB of disk.
"""

from __future__ import annotations

import argparse
import socket
import subprocess
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).parents[2] / "tests/cluster"))
from harness import DLVR, Cluster, Node, temporary_cluster, wait_for


def memory_mb(pid: int, field: str = "VmRSS") -> int:
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith(field)) // 1024


def found_lone_member(cluster: Cluster) -> Node:
    for node in cluster.nodes:
        node.wipe()
    member = cluster.catalog[0]
    member.keep_first("peers")
    for node in member, cluster.gateways[0]:
        node.keep_first("endpoints")
    member.restart()
    return member


def draws(cluster: Cluster, timestep: int) -> bool:
    request = {
        "dataset": "huge",
        "timestep": timestep,
        "limit_ms": 2000,
        "width": 64,
        "height": 64,
        "camera": {"position": [20000, 9000, 12000], "target": [4096] * 3, "up": [0, 0, 1], "fov_deg": 30},
        "transfer": {"scale": "linear", "unit_length": 4096, "points": [[0, 1, 1, 1, 1]]},
    }
    return cluster.call("POST", "/v1/frames", request).status == 200


def measure_cold_start(cluster: Cluster, timesteps: int) -> None:
    gateway = cluster.gateways[0]
    gateway.restart()
    began = time.monotonic()
    wait_for(lambda: draws(cluster, timesteps - 1), "a frame")
    first_frame_s = time.monotonic() - began
    wait_for(lambda: len(cluster.call("GET", "/v1/datasets/huge").json().get("ready", [])) == timesteps, "the homes")
    homes_s = time.monotonic() - began
    wait_for(lambda: gateway.metrics()["dlvr_timesteps_in_memory"] == timesteps, "the summaries", timeout_s=600)
    print(
        f"cold gateway: first frame {first_frame_s:.2f} s, all homes {homes_s:.1f} s, "
        f"all summaries {time.monotonic() - began:.0f} s, {memory_mb(gateway.pid)} MB"
    )


def measure(cluster: Cluster, timesteps: int, refusing_address: str) -> None:
    member = found_lone_member(cluster)
    began = time.monotonic()
    filler = [DLVR.parent / "catalog_filler", cluster.gateways[0].config_file, refusing_address]
    subprocess.run([*map(str, filler), f"--timesteps={timesteps}"], check=True)
    print(f"recorded {timesteps * 32768 / (time.monotonic() - began):.0f} blocks/s")
    size_mb = next(member.dir.rglob("db")).stat().st_size >> 20
    print(f"catalog: {size_mb} MB on disk, {memory_mb(member.pid, 'RssAnon')} MB of memory besides the file's")
    for _ in range(3):
        measure_cold_start(cluster, timesteps)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--timesteps", type=int, default=120)
    timesteps = parser.parse_args().timesteps
    with socket.socket() as refusing:
        refusing.bind(("127.0.0.1", 0))
        with temporary_cluster("--holders", 3, "--set", "repair_grace_s=3600") as cluster:
            measure(cluster, timesteps, f"127.0.0.1:{refusing.getsockname()[1]}")


if __name__ == "__main__":
    main()
