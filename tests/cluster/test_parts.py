"""The cache of parts spreads a close view over more holders, and no frame depends on it."""

from __future__ import annotations

from pathlib import Path

import pytest

from harness import Cluster, Node, StartCluster, afresh, dlvr, manifest_of, wait_for
from test_disks import files, flip_bits, stored, total

REQUEST = {"dataset": "hot", "width": 256, "limit_ms": 60_000, "transfer": {"layers": 3}, "camera": {"zoom": 2}}
COPIES = 2 * 8


@pytest.fixture
def cluster(start_cluster: StartCluster) -> Cluster:
    """One block, with every part on two holders."""
    cluster = start_cluster("--set", "repair_grace_s=2", "--set", "schedule=bits:4+level:0+borrow:1e9", holders=8)
    cluster.run("synth", "--dataset", "hot", "--shape", 128, "--block", 128, "--seed", 1)
    assert len(files(cluster.holders, ".parts")) >= COPIES, "loading waits for them"
    return cluster


def homes_of(cluster: Cluster) -> list[Node]:
    entries = cluster.call("GET", "/v1/datasets/hot/timesteps/0/blocks/0/holders").json()
    return [cluster.node(entry["holder"]) for entry in entries]


def draw_and_verify(cluster: Cluster, **more: bool) -> int | None:
    """Gives the frame's bits."""
    answer = cluster.call("POST", "/v1/frames", afresh(REQUEST | more))
    assert answer.status == 200, answer.body
    manifest, file = manifest_of(answer.body), Path(cluster.dir / "frame.png")
    assert sorted(manifest["blocks"]["part"]) == list(range(8))
    assert manifest["blocks"]["level"] == [0] * 8
    file.write_bytes(answer.body)
    dlvr("verify", file, "--dir", cluster.dir, "--synth", "nova", "--synth-seed", 1, "--pixels", 2000)
    return manifest.get("bits")


def test_others_draw_rounded_frames_from_parts_but_never_exact_ones(cluster: Cluster) -> None:
    wait_for(lambda: len(files(cluster.holders, ".parts")) == COPIES, "no copy to be on the move")
    assert 0 < stored(cluster, "parts") <= stored(cluster, "blocks") / 5
    homes = homes_of(cluster)
    others = [holder for holder in cluster.holders if holder not in homes]

    def work_of_others() -> float:
        return sum(holder.metrics()["dlvr_holder_effort_answered"] for holder in others)

    assert draw_and_verify(cluster, every_bit=True) is None
    assert work_of_others() == 0

    for home in homes:
        cluster.fault("slow", home, 30)
    wait_for(lambda: draw_and_verify(cluster) == 4 and work_of_others() > 0, "the gateway to turn to the others")


def test_damaged_parts_spoil_no_frame_and_are_made_again(cluster: Cluster) -> None:
    damaged = files(cluster.holders, ".parts")
    flip_bits(damaged, start=200, step=100)
    for home in homes_of(cluster):
        cluster.fault("slow", home, 30)
    wait_for(lambda: draw_and_verify(cluster) and total(cluster, "dlvr_damaged_copies"), "a frame to meet the damage")
    wait_for(lambda: set(files(cluster.holders, ".parts")) - set(damaged), "new parts")


def test_a_lost_holders_parts_are_made_again_and_all_go_with_their_dataset(cluster: Cluster) -> None:
    lost = max(cluster.holders, key=lambda holder: len(files([holder], ".parts")))
    rest = [holder for holder in cluster.holders if holder is not lost]
    lost.kill()
    assert draw_and_verify(cluster) == 4
    wait_for(lambda: len(files(rest, ".parts")) == COPIES, "the lost parts to be made again")

    assert cluster.call("DELETE", "/v1/datasets/hot").status < 300
    wait_for(lambda: not files(rest, ".parts"), "the parts to go with their dataset")
