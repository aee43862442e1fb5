"""A lent machine's owner comes first."""

from __future__ import annotations

import contextlib
import os
import re
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import Cluster, Json, Node, StartCluster, afresh, dlvr, manifest_of, wait_for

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
    answer = cluster.call("POST", "/v1/frames", afresh(view))
    assert answer.status == 200, answer.body
    return set(manifest_of(answer.body)["blocks"]["level"])


def is_starved(holder: Node) -> bool:
    metrics = holder.metrics()
    return metrics["dlvr_holder_starved_seconds"] > 0 or metrics["dlvr_holder_cores"] < 0.1


@pytest.mark.timed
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


def as_owner(holder: Node, *command: object, check: bool = True) -> subprocess.CompletedProcess[str]:
    return dlvr(*command, "--config", holder.config_file, check=check)


def wait_until_ready(cluster: Cluster, holders: int) -> None:
    wait_for(lambda: cluster.gateways[0].metrics()["dlvr_holders_ready"] == holders, f"{holders} holders")


def test_a_paused_holder_is_off_until_it_is_resumed_or_its_time_has_come(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    cluster.run("synth", "--dataset", "nova", "--shape", 32, "--block", 16)
    holder = cluster.holders[0]
    assert "h0 is paused until `dlvr resume`" in as_owner(holder, "pause").stdout
    wait_until_ready(cluster, 2)
    wait_for(lambda: "paused until" in holder.log.read_text(), "it to say why it rests")
    holder.restart()
    wait_for(lambda: holder.log.read_text().count("paused until") == 2, "the pause to outlast a restart")
    assert not any(file.is_socket() for file in Path(f"/proc/{holder.pid}/fd").iterdir())
    assert levels(cluster) == {0}
    assert "h0 is lent" in as_owner(holder, "resume").stdout
    wait_until_ready(cluster, 3)

    in_two_days = time.strftime("%a", time.localtime(time.time() + 2 * 86400))
    assert f"outside its hours until {in_two_days}" in as_owner(holder, "lend", "--hours", in_two_days).stdout
    wait_until_ready(cluster, 2)
    as_owner(holder, "pause", "--for", "3s")
    as_owner(holder, "lend", "--hours", "all")
    wait_until_ready(cluster, 3)
    assert holder.running
    for other in cluster.holders[1:]:
        other.kill()
    assert levels(cluster) == {0}


def test_a_running_holder_follows_its_limits_down_and_up(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    holder = cluster.holders[0]

    def cores() -> set[int]:
        return set().union(*(os.sched_getaffinity(int(task)) for task in os.listdir(f"/proc/{holder.pid}/task")))

    def link_mbit() -> float:
        return holder.metrics()["dlvr_holder_link_bytes_per_second"] / 125e3

    def status() -> Json:
        return next(one for one in cluster.call("GET", "/v1/status").json()["holders"] if one["name"] == holder.id)

    as_owner(holder, "lend", "--cores", 1, "--bandwidth", "4Mbit", "--disk", "3MB", "--part-time")
    wait_for(lambda: len(cores()) == 1 and 3 < link_mbit() < 5, "the limits to hold")
    wait_for(lambda: status()["part_time"] and 0 < status()["free_bytes"] <= 3e6, "the cluster to know")
    assert "4Mbit" in as_owner(holder, "lend").stdout
    as_owner(holder, "lend", "--cores", "all", "--bandwidth", "all", "--disk", "all")
    wait_for(lambda: cores() == os.sched_getaffinity(0) and link_mbit() > 10, "the limits to be lifted")
    wait_for(lambda: status()["free_bytes"] > 3e6, "the cluster to know")


def test_bad_limits_change_nothing(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    holder = cluster.holders[0]
    before = as_owner(holder, "lend").stdout
    for bad, hint in (("--memory", 8), "8GB"), (("--hours", "19-7"), "19:00-07:00"), (("--disk", ""), "all"):
        done = as_owner(holder, "lend", "--cores", 1, *bad, check=False)
        assert done.returncode == 2
        assert hint in done.stderr
    assert as_owner(holder, "lend").stdout == before
    assert "must be holder" in as_owner(cluster.gateways[0], "pause", check=False).stderr
    holder.config_file.with_suffix(".limits").write_text("core = '2'")
    wait_for(lambda: "keeping its old limits" in holder.log.read_text(), "a complaint")
    assert holder.metrics()
    assert "h0.limits: core is no limit" in as_owner(holder, "lend", check=False).stderr


@pytest.mark.skipif(not Path("/proc/self/autogroup").exists(), reason="this kernel does not group sessions")
def test_a_holder_of_a_remote_cluster_yields_to_other_sessions_too(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    own, lent, _ = cluster.holders
    # This address is not the loopback's, though it leads there.
    lent.config_file.write_text(
        re.sub(r"(gateways = \[\s*.)127\.0\.0\.1", r"\g<1>0.0.0.0", lent.config_file.read_text())
    )
    lent.restart()
    wait_for(lambda: Path(f"/proc/{lent.pid}/autogroup").read_text().split()[-1] == "19", "its session to yield")
    assert Path(f"/proc/{own.pid}/autogroup").read_text().split()[-1] == "0"
