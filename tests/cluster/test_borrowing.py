"""Idle holders help with a close view whose own holders are slow, and nothing that goes wrong spoils a picture."""

from __future__ import annotations

from pathlib import Path

import pytest

from harness import Cluster, Node, StartCluster, dlvr, manifest_of, wait_for
from node_protocol import CallFault, call
from uploads import status_of

REQUEST = {"dataset": "hot", "width": 768, "limit_ms": 60_000, "transfer": {"layers": 3}}

pytestmark = pytest.mark.timed


def load_on_slow_holders(cluster: Cluster, seed: int) -> list[Node]:
    """Makes a dataset of one block, and gives its three holders."""
    for holder in cluster.holders:
        cluster.fault("slow", holder, 1)
    cluster.run("synth", "--dataset", "hot", "--shape", 64, "--block", 64, "--seed", seed, "--wait", 0)
    entries = cluster.call("GET", "/v1/datasets/hot/timesteps/0/blocks/0/holders").json()
    homes = [cluster.node(entry["holder"]) for entry in entries]
    for home in homes:
        cluster.fault("slow", home, 100)

    def gateway_knows() -> bool:
        speeds = {holder["name"]: holder["speed"] for holder in status_of(cluster)["holders"]}
        slow = [speeds.pop(home.id) for home in homes]
        return bool(max(slow) < sorted(speeds.values())[-2] / 20)

    wait_for(gateway_knows, "the gateway to learn of the slowdown")
    return homes


def draw_and_verify(cluster: Cluster, file: Path, seed: int, azimuth: int = 0) -> None:
    answer = cluster.call("POST", "/v1/frames", {**REQUEST, "camera": {"azimuth_deg": azimuth, "zoom": 2}})
    assert answer.status == 200
    assert manifest_of(answer.body)["blocks"]["level"] == [0]
    file.write_bytes(answer.body)
    dlvr("verify", file, "--dir", cluster.dir, "--synth", "nova", "--synth-seed", seed, "--pixels", 4000)


def borrowers_of(cluster: Cluster) -> list[Node]:
    return [node for node in cluster.holders if node.running and node.metrics()["dlvr_holder_borrowed_bytes"] > 0]


@pytest.fixture
def cluster(start_cluster: StartCluster) -> Cluster:
    return start_cluster("--set", "repair_grace_s=600", "--set", "region_copies=0,0,0", holders=7)


def test_borrowers_draw_the_right_picture_and_never_a_deleted_datasets(cluster: Cluster, tmp_path: Path) -> None:
    homes = load_on_slow_holders(cluster, seed=1)
    draw_and_verify(cluster, tmp_path / "first.png", seed=1)
    borrowers = borrowers_of(cluster)
    assert borrowers
    assert not set(borrowers) & set(homes)
    assert sum(node.metrics()["dlvr_holder_effort_answered"] for node in borrowers) > 0
    assert len(cluster.call("GET", "/v1/datasets/hot/timesteps/0/blocks/0/holders").json()) == 3

    with pytest.raises(CallFault, match="bad_ticket"):
        call(homes[0], borrowers[0], "Borrow")
    with pytest.raises(CallFault, match="wrong_role"):
        call(homes[0], None, "Borrow")

    assert cluster.call("DELETE", "/v1/datasets/hot").status < 300
    load_on_slow_holders(cluster, seed=2)
    draw_and_verify(cluster, tmp_path / "second.png", seed=2)


def test_borrowers_round_as_the_frame_says(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster("--set", "schedule=bits:3", "--set", "region_copies=0,0,0", holders=7)
    load_on_slow_holders(cluster, seed=1)
    draw_and_verify(cluster, file := tmp_path / "rounded.png", seed=1)
    assert manifest_of(file.read_bytes())["bits"] == 3
    assert borrowers_of(cluster)


def test_stalled_and_dead_lenders_and_borrowers_cost_only_time(cluster: Cluster, tmp_path: Path) -> None:
    homes = load_on_slow_holders(cluster, seed=1)
    homes[0].pause()
    homes[1].kill()
    draw_and_verify(cluster, tmp_path / "one lender.png", seed=1)
    homes[0].resume()
    stalled, *others = borrowers_of(cluster)
    stalled.pause()
    for borrower in others:
        borrower.kill()
    draw_and_verify(cluster, tmp_path / "no copies.png", seed=1, azimuth=40)
