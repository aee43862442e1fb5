"""A catalog that reaches its quota, which a wrapper around etcd lowers to 8 MB."""

from __future__ import annotations

import itertools
import os
import shutil
import time
from pathlib import Path

import pytest

from catalog_records import leads
from harness import Cluster, StartCluster, etcdctl, wait_for
from member_proxy import proxies_for
from uploads import status_of

SMALL = {"shape": [16, 16, 16], "block": 16, "timesteps": 2}
LONG = SMALL | {"timesteps": 20_000, "times": list(range(20_000))}
BLOCK, VOXELS = "/v1/datasets/kept/timesteps/{}/blocks/0", bytes(range(64)) * 256


@pytest.fixture
def cluster(start_cluster: StartCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Cluster:
    (tmp_path / "etcd").write_text(f'#!/bin/sh\nexec {shutil.which("etcd")} "$@" --quota-backend-bytes=8000000\n')
    (tmp_path / "etcd").chmod(0o700)
    monkeypatch.setenv("PATH", f"{tmp_path}:{os.environ['PATH']}")
    cluster = start_cluster("--set", "repair_grace_s=1")
    assert cluster.call("PUT", "/v1/datasets/kept", SMALL).status == 200
    assert cluster.call("PUT", BLOCK.format(0), VOXELS).status == 200
    wait_for(lambda: status_of(cluster)["catalog_room"]["limit_bytes"] == 6_000_000, "the gateway to learn the quota")
    return cluster


def fill(cluster: Cluster) -> None:
    numbers = itertools.count()

    def is_refused() -> bool:
        answer = cluster.call("PUT", f"/v1/datasets/long{next(numbers)}", LONG)
        room = status_of(cluster)["catalog_room"]
        return answer.status != 200 and room["full"] and room["limit_bytes"] <= room["used_bytes"]

    wait_for(is_refused, "a full catalog")


def compact(cluster: Cluster) -> None:
    """As etcd does within two minutes."""
    revision = etcdctl(cluster.catalog[0], "get", "x", "--write-out=fields").stdout.partition('"Revision" : ')[2]
    etcdctl(cluster.catalog[0], "compact", "--physical", revision.split()[0])


def test_a_full_catalog_refuses_uploads_and_does_all_else(cluster: Cluster) -> None:
    token = cluster.call("POST", "/v1/tokens", {"name": "ada", "rights": "read"}).json()["token"]
    fill(cluster)
    assert "FULL" in cluster.run("status").stdout
    for refused in cluster.call("PUT", "/v1/datasets/new", SMALL), cluster.call("PUT", BLOCK.format(1), VOXELS):
        assert (refused.status, refused.json()["reason"]) == (503, "catalog_full")

    assert cluster.call("DELETE", "/v1/tokens/ada").status == 200
    assert cluster.call("GET", "/v1/user", token=token).status == 401

    def holders() -> set[str]:
        return {entry["holder"] for entry in cluster.call("GET", BLOCK.format(0) + "/holders").json()}

    lost = holders().pop()
    cluster.node(lost).kill()
    wait_for(lambda: len(holders() - {lost}) == 3, "repair")

    for dataset in cluster.call("GET", "/v1/datasets").json()[1:12]:
        assert cluster.call("DELETE", f"/v1/datasets/{dataset['name']}").status == 200
    compact(cluster)
    wait_for(lambda: cluster.call("PUT", BLOCK.format(1), VOXELS).status == 200, "room")


def test_room_comes_back_though_nothing_is_written(cluster: Cluster) -> None:
    wait_for(lambda: status_of(cluster)["repair"]["director"], "a director")
    fill(cluster)
    for dataset in cluster.call("GET", "/v1/datasets").json()[1:12]:
        assert cluster.call("DELETE", f"/v1/datasets/{dataset['name']}").status == 200
    time.sleep(5)  # For the writes that follow a deletion.
    compact(cluster)
    wait_for(lambda: cluster.call("PUT", BLOCK.format(1), VOXELS).status == 200, "room", timeout_s=30)


def overflow_with_the_gateway_paused(cluster: Cluster) -> None:
    def overflows() -> bool:
        return "space exceeded" in etcdctl(cluster.catalog[0], "put", "test/history", "x" * 120_000).stderr

    cluster.gateways[0].pause()
    wait_for(overflows, "etcd's alarm", pause_s=0)


def test_a_member_that_is_catching_up_is_not_defragmented(cluster: Cluster) -> None:
    with proxies_for(cluster, cluster.gateways[0], cluster.catalog) as proxies:
        overflow_with_the_gateway_paused(cluster)
        proxies[4].is_behind = True
        cluster.gateways[0].resume()
        wait_for(lambda: any("/v3/maintenance/alarm" in proxy.paths for proxy in proxies), "the end of the clearing")
    assert any("/v3/maintenance/defragment" in proxy.paths for proxy in proxies)
    assert "/v3/maintenance/defragment" not in proxies[4].paths


@pytest.mark.parametrize("lost", ["last", "leader"])
def test_a_catalog_that_history_has_filled_clears_itself(cluster: Cluster, lost: str) -> None:
    overflow_with_the_gateway_paused(cluster)
    leader = wait_for(lambda: next(filter(leads, cluster.catalog), None), "a leader") if lost == "leader" else None
    (leader or cluster.catalog[4]).kill()
    cluster.gateways[0].resume()
    wait_for(lambda: cluster.call("PUT", BLOCK.format(1), VOXELS).status == 200, "room")
    assert cluster.call("GET", BLOCK.format(0)).body == VOXELS
