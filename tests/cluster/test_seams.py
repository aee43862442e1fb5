"""Blocks of two volumes in one timestep, as racing uploads leave them."""

from pathlib import Path

import numpy as np
import pytest

from catalog_records import HOMES, lose_catalog, put, records
from harness import Answer, Cluster, StartCluster, wait_for
from node_protocol import field
from test_cuts_and_surfaces import violations
from test_incomplete_backups import checksum
from uploads import Noise, is_saved

SEAMS = 4  # A field of record::ReplicasPage.


class Seam(Exception):
    """A timestep whose margins disagree is drawn."""


def frame_of(noise: Noise, gateway: int = 0, **changes: object) -> Answer:
    transfer = {"scale": "linear", "unit_length": 1, "points": [[0, 1, 0, 0, 1], [1, 0, 0, 1, 1]]}
    view = noise.request() | {"transfer": transfer, "full_detail": True, "limit_ms": 50_000} | changes

    def answered() -> list[Answer]:
        answer = noise.cluster.call("POST", "/v1/frames", view, gateway=gateway)
        return [] if answer.status == 503 else [answer]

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
    for key, page in records(cluster.catalog[0], HOMES).items():
        sums = field(page, SEAMS)
        bare = page[: -len(checksum(b""))].removesuffix(bytes([SEAMS << 3 | 2, len(sums)]) + sums)
        put(cluster.catalog[0], key, bare + checksum(key.encode(), bare))
    assert not any(field(page, SEAMS) for page in records(cluster.catalog[0], HOMES).values())


def test_the_margins_of_an_older_releases_timesteps_are_compared(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "region_copies=0,0,0", holders=3)
    old, new = Noise(cluster, seed=1), Noise(cluster, seed=2)
    pure = Noise(cluster, side=6, name="pure").put_all()
    assert is_saved(old.put(0))
    forget_sums(cluster)
    cluster.holders[0].kill()
    cluster.gateways[0].restart()
    wait_for(lambda: "timestep 0 of pure" in cluster.gateways[0].log.read_text(), "the sums, from the other two")
    cluster.holders[0].restart()
    cluster.wait_until_serving()
    assert all(is_saved(new.put(block)) for block in new.blocks[1:])

    wait_for(lambda: frame_of(new).status != 200, "the mixture to be noticed")
    assert_refused(frame_of(new))
    assert pages_are_summed(cluster)
    assert_right(cluster, frame_of(pure))
    old.assert_reads_back([0])


@pytest.mark.xfail(strict=True, raises=Seam, reason="it is drawn unchecked until each of its blocks has been read")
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
    if frame_of(rivals[0]).status == 200:
        raise Seam
