"""A writer sends a large block to one holder, and the other two take it from there. See also service_test.cpp."""

from __future__ import annotations

import json
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from harness import DLVR, Cluster, Node, StartCluster, wait_for
from read_back import noise, read_back
from test_dialling_out import close_ports
from test_unheard_holders import NO_REPAIR
from uploads import Noise

BLOCK = 64


def taken_by(holders: list[Node]) -> float:
    return sum(holder.metrics()["dlvr_taken_blocks"] for holder in holders)


def start_loader(cluster: Cluster, file: Path, *options: object) -> subprocess.Popen[bytes]:
    command = [DLVR, "ingest", "--dir", cluster.dir, "--dataset", "d", "--block", BLOCK, "--wait", 0, "--json"]
    return subprocess.Popen([*map(str, (*command, *options, file))], stdout=subprocess.PIPE)


def strike_one_of_each_group(cluster: Cluster) -> tuple[Node, Node, Node]:
    """Once blocks are on their way from holder to holder."""
    killed, paused, cut = {holder.group: holder for holder in cluster.holders}.values()
    wait_for(lambda: taken_by(cluster.holders), "a block to be passed on")
    killed.kill()
    paused.pause()
    cluster.fault("cut", cut)
    return killed, paused, cut


def keep_only_one_group(cluster: Cluster, struck: tuple[Node, Node, Node]) -> None:
    """Each block must then have a copy there."""
    killed = struck[0]
    killed.restart()
    for holder in cluster.holders:
        if holder.group != killed.group:
            holder.kill()
    cluster.wait_until_serving()


def test_a_loader_sends_once_even_to_holders_without_a_port(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(*NO_REPAIR, holders=3)
    giver, *callers = cluster.holders
    close_ports(cluster, callers)
    values = noise(128, 192, 256)
    np.save(tmp_path / "a.npy", values)
    summary = json.loads(start_loader(cluster, tmp_path / "a.npy").communicate()[0])
    assert summary["blocks_saved"] == 24
    assert summary["bytes_passed_on"] > summary["bytes_sent"]
    assert all(taken_by([holder]) for holder in callers)
    giver.kill()
    callers[0].kill()
    np.testing.assert_array_equal(read_back(cluster, "d"), values)


def test_a_gateway_sends_once_too_when_it_has_much_to_send(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR, "--set", "cluster_edge=1", holders=3)
    assert Noise(cluster, side=1, block=BLOCK, name="lone").put(0) == 200
    assert taken_by(cluster.holders) == 0
    blocks = Noise(cluster, side=2, block=BLOCK)
    assert cluster.call("PUT", blocks.path(0) + "/to/7", blocks.cut(0, margin=BLOCK)).status == 200
    assert taken_by(cluster.holders) > 0
    for holder in cluster.holders[1:]:
        holder.kill()
    blocks.assert_reads_back()


def test_a_load_outlasts_holders_that_fail_in_mid_chain(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(*NO_REPAIR, "--link-mbit", 100, holders=9)
    values = noise(192, 256, 256)
    np.save(tmp_path / "a.npy", values)
    with start_loader(cluster, tmp_path / "a.npy", "--link-mbit", 100) as loader:
        struck = strike_one_of_each_group(cluster)
        assert json.loads(loader.communicate()[0])["blocks_saved"] == 48
    keep_only_one_group(cluster, struck)
    np.testing.assert_array_equal(read_back(cluster, "d"), values)


def test_puts_outlast_them_too(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR, "--link-mbit", 100, "--gateway-mbit", 100, holders=9)
    blocks = Noise(cluster, side=3, block=BLOCK)
    with ThreadPoolExecutor() as threads:
        done = threads.submit(blocks.put_all)
        struck = strike_one_of_each_group(cluster)
    done.result()
    keep_only_one_group(cluster, struck)
    blocks.assert_reads_back()
