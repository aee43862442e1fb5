"""Blocks of two volumes in one timestep, as racing uploads leave them."""

import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

import dlvr
from catalog_records import DATASETS, HOMES, lose_catalog, records, rewrite
from harness import Answer, Cluster, StartCluster, manifest_of, pause_together, wait_for
from node_protocol import field, without
from promises import REFUSAL_S
from test_cuts_and_surfaces import violations
from uploads import MARGIN, Noise, is_saved

SEAMS = 4  # A field of record::ReplicasPage.
ROUNDED_TIMESTEPS = 31  # Of record::Dataset.


def is_unchecked(answer: Answer) -> bool:
    return answer.status == 409 and answer.json()["reason"] == "margins_unchecked"


def frame_of(noise: Noise, gateway: int = 0, *, awaits_check: bool = True, **changes: object) -> Answer:
    transfer = {"scale": "linear", "unit_length": 1, "points": [[0, 1, 0, 0, 1], [1, 0, 0, 1, 1]]}
    view = noise.request() | {"transfer": transfer, "full_detail": True, "limit_ms": 50_000} | changes

    def answered() -> list[Answer]:
        answer = noise.cluster.call("POST", "/v1/frames", view, gateway=gateway)
        return [] if answer.status == 503 or (awaits_check and is_unchecked(answer)) else [answer]

    return wait_for(answered, "a frame")[0]


def assert_refused(answer: Answer) -> None:
    assert answer.status == 409 and answer.json()["reason"] == "margins_differ"


def assert_right(cluster: Cluster, answer: Answer) -> None:
    assert answer.status == 200, answer
    assert violations(cluster, answer.body) == []


@pytest.mark.parametrize("then", ["nothing", "a recovery"])
def test_a_timestep_of_two_uploads_is_drawn_as_it_is_read_or_not_at_all(start_cluster: StartCluster, then: str) -> None:
    cluster = start_cluster("--set", "region_copies=0,0,0", holders=3, gateways=2)
    rivals, pure = (Noise(cluster, seed=1), Noise(cluster, seed=2)), Noise(cluster, name="pure").put_all()
    assert all(is_saved(rivals[block % 2].put(block, block % 2)) for block in pure.blocks)
    if then == "a recovery":
        lose_catalog(cluster, restart_holders=True)
        cluster.run("recover")

    for gateway in 0, 1:
        assert_refused(frame_of(rivals[0], gateway))
    assert_refused(frame_of(pure, colour_by="noise"))
    assert_right(cluster, frame_of(pure))

    cluster.run("derive", "--dataset", "mended", "noise")
    assert_right(cluster, frame_of(pure, dataset="mended"))
    for block in pure.blocks:
        rivals[block % 2].assert_reads_back([block])
        mended = cluster.call("GET", f"/v1/datasets/mended/timesteps/0/blocks/{block}")
        assert mended.body == rivals[block % 2].cut(block)


def test_a_timestep_that_a_loader_finishes_is_drawn(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(holders=3)
    noise = Noise(cluster, side=6, name="shared")
    assert is_saved(noise.put(127))
    np.save(tmp_path / "noise.npy", np.random.default_rng(1).random((96,) * 3, dtype=np.float32))
    cluster.run("ingest", "--dataset", "shared", "--block", 16, tmp_path / "noise.npy")
    assert_right(cluster, frame_of(noise))


def pages_are_summed(cluster: Cluster) -> bool:
    return all(field(page, SEAMS) for page in records(cluster.catalog[0], HOMES).values())


def forget_sums(cluster: Cluster) -> None:
    """Leaves the pages as 0.4.0 writes them, and the gateway down."""
    cluster.gateways[0].kill()
    rewrite(cluster.catalog[0], HOMES, lambda page: without(page, SEAMS))
    assert not any(field(page, SEAMS) for page in records(cluster.catalog[0], HOMES).values())


def test_the_margins_of_an_older_releases_timesteps_are_compared(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "region_copies=0,0,0", holders=3)
    old, new = Noise(cluster, seed=1), Noise(cluster, seed=2)
    pure = Noise(cluster, side=6, name="pure").put_all()
    assert is_saved(old.put(0))
    forget_sums(cluster)
    cluster.holders[0].kill()
    cluster.gateways[0].restart()
    wait_for(
        lambda: sum(field(page, SEAMS) != b"" for page in records(cluster.catalog[0], HOMES).values()) == 2,
        "the sums, from the other two",
    )
    cluster.holders[0].restart()
    cluster.wait_until_serving()
    assert all(is_saved(new.put(block)) for block in new.blocks[1:])

    assert_refused(frame_of(new))
    assert pages_are_summed(cluster)
    assert_right(cluster, frame_of(pure))
    old.assert_reads_back([0])


def test_an_older_releases_mixture_is_refused_from_the_start(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "region_copies=0,0,0", "--set", "cluster_edge=1", holders=9)
    rivals = Noise(cluster, seed=1), Noise(cluster, seed=2)
    assert all(is_saved(rivals[block % 2].put(block)) for block in rivals[0].blocks)
    away = rivals[0].holders(0)
    forget_sums(cluster)
    for holder in away:
        holder.kill()
    cluster.gateways[0].restart()
    wait_for(lambda: rivals[0].get(0).status == 503, "the gateway")
    assert is_unchecked(frame_of(rivals[0], awaits_check=False))
    accepted = frame_of(rivals[0], unchecked_margins=True, full_detail=False)
    assert manifest_of(accepted.body)["request"]["unchecked_margins"]
    away[0].restart()
    wait_for(lambda: rivals[0].get(0).status == 200, "the holder")
    assert_refused(frame_of(rivals[0]))
    assert_refused(frame_of(rivals[0], unchecked_margins=True))


@pytest.mark.timed
def test_a_slow_check_is_refused_in_time_and_clients_with_no_limit_ask_again(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "region_copies=0,0,0", holders=3)
    Noise(cluster).put_all()
    pause_together(cluster.holders)
    rewrite(cluster.catalog[0], HOMES, lambda page: without(page, SEAMS))
    assert cluster.call("GET", "/v1/datasets/noise").status == 200  # So the gateway has caught up.
    sent_at = time.monotonic()
    assert is_unchecked(cluster.call("POST", "/v1/frames", {"dataset": "noise", "width": 32, "limit_ms": 4000}))
    assert time.monotonic() < sent_at + REFUSAL_S

    with ThreadPoolExecutor() as pool, dlvr.Client(cluster.gateways[0].url, cluster.token) as client:
        script = pool.submit(client.render, "noise", width=32, full_detail=True)
        command = pool.submit(cluster.run, "render", "--dataset", "noise", "--full-detail", "-o", cluster.dir / "a.png")
        time.sleep(1)
        for holder in cluster.holders:
            holder.resume()
        script.result(), command.result()


def put_with_a_rounded_margin(noise: Noise, timestep: int) -> None:
    """One voxel of the first block's margin is one step of float32 off."""
    for block in noise.blocks:
        body = np.frombuffer(noise.cut(block, MARGIN), "u4").copy()
        body[noise.block] += block == 0
        path = noise.path(block).replace("timesteps/0", f"timesteps/{timestep}")
        assert is_saved(noise.cluster.call("PUT", path, body.tobytes()).status)


def test_only_an_older_releases_timesteps_may_have_rounded_margins(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "region_copies=0,0,0", holders=3)
    old = Noise(cluster, side=2, name="old")
    put_with_a_rounded_margin(old, 0)
    assert_refused(frame_of(old))

    cluster.gateways[0].kill()
    rewrite(cluster.catalog[0], DATASETS, lambda record: without(record, ROUNDED_TIMESTEPS))
    cluster.gateways[0].restart()
    cluster.wait_until_serving()
    assert_right(cluster, frame_of(old))
    assert cluster.call("POST", "/v1/datasets/old/timesteps", {"first_timestep": 1}).status == 200
    put_with_a_rounded_margin(old, 1)
    cluster.run("dataset copy", "old", "twin")
    lose_catalog(cluster, restart_holders=True)
    cluster.run("recover")
    for name in "old", "twin":
        assert_right(cluster, frame_of(old, dataset=name))
        assert_refused(frame_of(old, dataset=name, timestep=1))


def test_a_timestep_that_an_older_release_left_empty_has_exact_margins(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "region_copies=0,0,0", holders=3)
    old = Noise(cluster, side=2, name="old")
    assert cluster.call("POST", "/v1/datasets/old/timesteps", {"first_timestep": 1}).status == 200
    put_with_a_rounded_margin(old, 1)
    cluster.gateways[0].kill()
    rewrite(cluster.catalog[0], DATASETS, lambda record: without(record, ROUNDED_TIMESTEPS))
    cluster.gateways[0].restart()
    cluster.wait_until_serving()
    cluster.run("dataset copy", "old", "twin")

    put_with_a_rounded_margin(old, 0)
    put_with_a_rounded_margin(old, 1)
    cluster.run("dataset copy", "old", "twin")
    lose_catalog(cluster, restart_holders=True)
    cluster.run("recover")
    for name in "old", "twin":
        assert_refused(frame_of(old, dataset=name))
        assert_right(cluster, frame_of(old, dataset=name, timestep=1))
