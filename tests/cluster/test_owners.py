"""A lent machine's owner comes first."""

from __future__ import annotations

import contextlib
import os
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

from harness import Cluster, Node, StartCluster, manifest_of, wait_for

VIEW = {"dataset": "nova", "limit_ms": 60_000, "full_detail": True, "width": 256, "height": 256}


@contextlib.contextmanager
def running(*command: object) -> Iterator[int]:
    """In this session, and on one core."""
    core = str(min(os.sched_getaffinity(0)))
    with subprocess.Popen(["taskset", "-c", core, *map(str, command)]) as process:
        try:
            yield process.pid
        finally:
            process.kill()


def cpu_ticks(pid: int) -> int:
    return sum(map(int, Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]))


def levels(cluster: Cluster, view: dict[str, object] = VIEW) -> set[int]:
    answer = cluster.call("POST", "/v1/frames", view)
    assert answer.status == 200, answer.body
    return set(manifest_of(answer.body)["blocks"]["level"])


def is_starved(holder: Node) -> bool:
    metrics = holder.metrics()
    return metrics["dlvr_holder_starved_seconds"] > 0 or metrics["dlvr_holder_cores"] < 0.1


def test_a_holder_leaves_its_core_to_the_owner_says_so_and_comes_back(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    cluster.run("synth", "--dataset", "nova", "--shape", 64, "--block", 16)
    holder = cluster.holders[0]
    holder.kill()
    with running(*holder.command) as pid:
        wait_for(lambda: cluster.gateways[0].metrics()["dlvr_holders_ready"] == 3 and holder.metrics(), "its return")
        with running(sys.executable, "-c", "while True: pass") as owner:
            wait_for(lambda: is_starved(holder), "an idle holder to notice its owner")
            holder_before, owner_before = cpu_ticks(pid), cpu_ticks(owner)
            while cpu_ticks(owner) < owner_before + 200:
                assert levels(cluster) == {0}
            assert cpu_ticks(pid) - holder_before < 0.15 * (cpu_ticks(owner) - owner_before)
        wait_for(lambda: not is_starved(holder), "the holder to notice that its owner has gone")
        for other in cluster.holders[1:]:
            other.kill()
        assert levels(cluster) == {0}
