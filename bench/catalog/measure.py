#!/usr/bin/python3
"""Measures the catalog's size, and a gateway's memory and cold start, with fields of 120 timesteps of 32,768 blocks.

Build `dlvr` and `catalog_filler` first. The catalog has one member here. A run takes 0.7 GB of disk for each field,
and up to 3 GB more.
"""

from __future__ import annotations

import argparse
import functools
import socket
import statistics
import subprocess
import sys
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.append(str(Path(__file__).parents[2] / "tests/cluster"))
from harness import DLVR, Answer, Cluster, Node, etcdctl, temporary_cluster, wait_for

FOG = {"scale": "linear", "unit_length": 4096, "points": [[0, 1, 1, 1, 1]]}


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


def frame(cluster: Cluster, timestep: int) -> Answer:
    request = {"dataset": "huge", "timestep": timestep, "limit_ms": 2000, "width": 64, "height": 64, "transfer": FOG}
    return cluster.call("POST", "/v1/frames", request)


def time_summaries(cluster: Cluster, timesteps: Iterable[int]) -> str:
    """Resolving a request with its own transfer function waits for the summaries, and does next to nothing else."""
    times_ms = []
    for timestep in timesteps:
        began = time.monotonic()
        answer = cluster.call("POST", "/v1/resolve", {"dataset": "huge", "timestep": timestep, "transfer": FOG})
        assert answer.status == 200, answer
        times_ms.append(1000 * (time.monotonic() - began))
    return f"median {statistics.median(times_ms):.0f} ms, slowest {max(times_ms):.0f} ms"


def measure_start(cluster: Cluster, fields: int, timesteps: int) -> None:
    def lists_all() -> bool:
        answer = cluster.call("GET", "/v1/datasets")
        return answer.status == 200 and sum(len(each["ready"]) for each in answer.json()) == fields * timesteps

    def seconds_until(goal: str) -> str:
        wait_for(goals[goal], goal, timeout_s=300)
        return f"{goal} {time.monotonic() - began:.1f} s"

    goals: dict[str, Callable[[], object]] = {
        "the list of datasets": lists_all,
        "a frame with a limit of 2 s": lambda: frame(cluster, timesteps - 1).status == 200,
        "all homes": lambda: cluster.call("GET", "/v1/status").json().get("blocks_counted"),
    }
    cluster.gateways[0].restart()
    began = time.monotonic()
    with ThreadPoolExecutor() as pool:
        print("from a gateway's start:", ", ".join(pool.map(seconds_until, goals)), flush=True)


def measure_summaries(cluster: Cluster, timesteps: int) -> None:
    gateway = cluster.gateways[0]
    gateway.wipe()
    gateway.restart()
    wait_for(lambda: cluster.call("GET", "/v1/status").json().get("blocks_counted"), "all homes", timeout_s=300)
    print("summaries from the catalog:", time_summaries(cluster, range(timesteps - 1, timesteps // 2, -6)))
    time_summaries(cluster, range(timesteps))
    print("summaries from the gateway's disk:", time_summaries(cluster, range(timesteps)))
    with ThreadPoolExecutor(3) as pool:
        drawn = sum(answer.status == 200 for answer in pool.map(functools.partial(frame, cluster), range(timesteps)))
    print(f"after frames of {drawn} timesteps, the gateway has had {memory_mb(gateway.pid, 'VmHWM')} MB at most")


def measure(cluster: Cluster, options: argparse.Namespace, refusing_address: str) -> None:
    member = found_lone_member(cluster)
    began = time.monotonic()
    filler = [DLVR.parent / "catalog_filler", cluster.gateways[0].config_file, refusing_address]
    sizes = [f"--fields={options.fields}", f"--timesteps={options.timesteps}", f"--noise={options.noise}"]
    subprocess.run([*map(str, filler), *sizes], check=True)
    print(f"recorded {options.fields * options.timesteps * 32768 / (time.monotonic() - began):.0f} blocks/s")
    size_mb = next(member.dir.rglob("db")).stat().st_size >> 20
    print(f"catalog: {size_mb} MB on disk, {memory_mb(member.pid, 'RssAnon')} MB of memory besides the file's")
    member.restart()
    began = time.monotonic()
    wait_for(lambda: etcdctl(member, "get", "nothing").returncode == 0, "the member", timeout_s=600)
    print(f"the member starts again in {time.monotonic() - began:.0f} s", flush=True)
    for _ in range(3):
        measure_start(cluster, options.fields, options.timesteps)
    measure_summaries(cluster, options.timesteps)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--fields", type=int, default=1)
    parser.add_argument("--timesteps", type=int, default=120)
    parser.add_argument("--noise", action="store_true", help="summaries that cannot be packed")
    options = parser.parse_args()
    settings = "--set", "repair_grace_s=3600", "--set", "gateway.summaries_disk_mb=2000"
    with socket.socket() as refusing:
        refusing.bind(("127.0.0.1", 0))
        with temporary_cluster("--holders", 3, *settings) as cluster:
            measure(cluster, options, f"127.0.0.1:{refusing.getsockname()[1]}")


if __name__ == "__main__":
    main()
