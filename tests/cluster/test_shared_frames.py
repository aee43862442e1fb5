"""Equal requests share their pictures, and every promise still holds for each."""

from __future__ import annotations

import contextlib
import random
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Cluster, StartCluster, afresh, wait_for
from promises import broken_promises, check_manifests, check_pictures
from recording import Record
from traffic import trouble

VOLUME = "--shape", 64, "--block", 16
TRUTH = "--synth", "nova", *VOLUME
VIEW = {"dataset": "nova", "timestep": 0, "limit_ms": 60_000, "width": 256, "height": 256, "full_detail": True}


def start(start_cluster: StartCluster, *options: object) -> Record:
    cluster = start_cluster("--set", "log_level=debug", *options)
    cluster.run("synth", "--dataset", "nova", *VOLUME)
    return Record(cluster)


def effort(cluster: Cluster) -> float:
    return cluster.gateways[0].metrics()["dlvr_effort_ordered"]


def token_for(cluster: Cluster, name: str) -> str:
    return cluster.call("POST", "/v1/tokens", {"name": name, "rights": "read"}).json()["token"]


@pytest.mark.timed
def test_thirty_users_of_one_view_cost_what_one_does_and_later_ones_nothing(start_cluster: StartCluster) -> None:
    record = start(start_cluster, "--slowdown", "4:4")
    cluster = record.cluster
    record.post(VIEW | {"background": [1, 1, 1]})
    one = effort(cluster)
    with contextlib.ExitStack() as stack:
        for user in [stack.enter_context(record.user(token=token_for(cluster, f"u{n}"))) for n in range(30)]:
            user.send(VIEW)
    thirty = effort(cluster) - one
    record.post(VIEW | {"limit_ms": 30_000})
    assert 0 < thirty < 2 * one
    assert effort(cluster) - one == thirty
    assert all(set(each.ending.fields["blocks"]["level"]) == {0} for each in record.exchanges)
    assert broken_promises(record, *TRUTH) == []


def test_the_faintest_change_of_a_view_is_drawn_afresh(start_cluster: StartCluster) -> None:
    """The fault tests rely on this to reach the holders."""
    record = start(start_cluster)
    for _ in range(3):
        before = effort(record.cluster)
        assert record.post(afresh(VIEW)).frames and effort(record.cluster) > before


def test_a_dataset_that_is_made_again_gets_no_old_picture(start_cluster: StartCluster) -> None:
    old = start(start_cluster)
    cluster = old.cluster
    request = old.post(VIEW).ending.fields["request"]
    assert cluster.call("DELETE", "/v1/datasets/nova").status < 300
    assert cluster.call("POST", "/v1/frames", request).status == 404
    cluster.run("synth", "--dataset", "nova", "--seed", 2, *VOLUME)
    new = Record(cluster)
    assert new.post(request).frames
    assert [*check_manifests(new), *check_pictures(new, *TRUTH, "--synth-seed", 2, pixels=500)] == []
    assert list(check_pictures(old, *TRUTH, "--synth-seed", 2, pixels=500))


def test_a_revoked_token_loses_its_own_frame_and_nobody_elses(start_cluster: StartCluster) -> None:
    record = start(start_cluster, "--slowdown", "4:4")
    cluster, token = record.cluster, token_for(record.cluster, "ada")
    large = VIEW | {"width": 1024, "height": 1024, "limit_ms": 600_000}

    def wait_for_frames(count: int) -> None:
        wait_for(lambda: cluster.gateways[0].metrics()["dlvr_frames_under_way"] == count and effort(cluster), "frames")

    with record.user(token=token) as first, record.user() as second:
        for holder in cluster.holders:
            cluster.fault("slow", holder, 100)
        revoked = first.send(large)
        wait_for_frames(1)
        kept = second.send(large)
        wait_for_frames(3)  # With the one that draws for both.
        assert cluster.call("DELETE", "/v1/tokens/ada").status < 300
        first.wait_for_endings()
        for holder in cluster.holders:
            cluster.fault("slow", holder, 1)
    assert revoked.ending.status == "refused"
    assert set(kept.ending.fields["blocks"]["level"]) == {0}
    assert cluster.gateways[0].metrics()["dlvr_frames_shared"] == 1
    assert cluster.call("POST", "/v1/frames", large, token=token).status == 401


@pytest.mark.timed
def test_shared_frames_keep_their_promises_while_users_come_and_go_and_holders_fail(
    start_cluster: StartCluster,
) -> None:
    record = start(start_cluster, "--slowdown", "8:40", "--rtt-ms", 20, "--set", "region_copies=0,0,0")
    began, end = time.time(), time.time() + 12

    def follow_the_talk(seed: int) -> None:
        dice = random.Random(seed)
        with record.user() as user:
            while time.time() < end:
                camera = {"azimuth_deg": 40 * int((time.time() - began) / 1.5) + dice.choice([0, 0, 0, 5])}
                view = VIEW | {"full_detail": False, "limit_ms": dice.choice([1000, 2000, 2000]), "camera": camera}
                (user.send if seed % 4 else record.post)(view)
                time.sleep(dice.choice([0.05, 0.4, 1, 2.2]))

    with ThreadPoolExecutor(9) as threads:
        faults = threads.submit(trouble, record, ["pause", "kill", "cut", "slow"], 4, random.Random(1), end)
        list(threads.map(follow_the_talk, range(8)))
        faults.result()
    assert broken_promises(record, *TRUTH) == []
    assert record.cluster.gateways[0].metrics()["dlvr_frames_shared"] > 0
