"""After a plain restore, nothing is answered from what the back-up alone says."""

from __future__ import annotations

import re

import pytest

from catalog_records import lose_catalog
from harness import Answer, Cluster, StartCluster, wait_for
from test_forgetful_catalog import SERIES, append_and_save, only_these_run, put_images_back, restore, take_images
from test_generations import await_memory
from test_recovery import await_recovery
from test_unheard_holders import NO_REPAIR, put
from uploads import Noise, block_bytes_on, is_saved

HISTOGRAM = "/v1/datasets/noise/timesteps/0/histogram"


def reload_and_begin_a_restore(cluster: Cluster) -> tuple[Answer, str]:
    """Gives the successor's histogram and id."""
    Noise(cluster, side=1, seed=1).put_all()
    cluster.back_up(cluster.dir / "old.db")
    cluster.run("dataset delete", "noise")
    Noise(cluster, side=1, seed=2).put_all()
    successor = cluster.call("GET", HISTOGRAM), cluster.call("GET", "/v1/datasets/noise").json()["id"]
    cluster.gateways[0].kill()
    cluster.restore(cluster.dir / "old.db")
    for node in cluster.catalog + cluster.gateways:
        node.restart()
    cluster.list_holders()
    return successor


def is_put_off(answer: Answer) -> bool:
    return answer.status == 503 or (answer.status == 409 and answer.json()["reason"] == "not_recovered")


def test_no_answer_is_about_a_deleted_dataset_and_none_denies_its_successor(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    histogram, dataset_id = reload_and_begin_a_restore(cluster)
    frame = {"dataset": "noise", "width": 8, "height": 8, "limit_ms": 10_000}
    wait_for(lambda: not is_put_off(cluster.call("POST", "/v1/frames", frame)), "a frame")
    assert cluster.call("GET", HISTOGRAM) == histogram
    pinned = {"kind": "statistics", "dataset": "noise", "timestep": 0, "dataset_id": dataset_id}
    assert cluster.call("POST", "/v1/reductions", pinned).status == 200


def test_a_pinned_dataset_is_not_called_deleted(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR, holders=7)
    Noise(cluster, side=1, name="older")
    cluster.back_up(cluster.dir / "old.db")
    only_these_run(cluster, cluster.holders[:3])
    volume = Noise(cluster, side=1).put_all()
    dataset_id = cluster.call("GET", "/v1/datasets/noise").json()["id"]
    restore(cluster, cluster.holders[3:6])
    pinned = {"kind": "statistics", "dataset": "noise", "timestep": 0, "dataset_id": dataset_id}
    assert cluster.call("POST", "/v1/reductions", pinned).json()["reason"] == "not_recovered"
    assert cluster.call("GET", "/v1/datasets").status == 409
    assert volume.put(0) == 503


def test_a_deletion_does_not_hit_the_predecessor(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    reload_and_begin_a_restore(cluster)
    wait_for(lambda: cluster.call("DELETE", "/v1/datasets/noise").status in (200, 404), "the deletion")
    cluster.run("recover")
    assert cluster.call("GET", "/v1/datasets").json() == []


def test_all_timesteps_are_all_or_none(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR, holders=7)
    assert cluster.call("PUT", "/v1/datasets/run", {**SERIES, "timesteps": 2, "times": [10, 20]}).status < 300
    only_these_run(cluster, cluster.holders[3:])
    assert is_saved(put(cluster, 1, 20).status)
    take_images(cluster)
    only_these_run(cluster, cluster.holders[:3])
    assert is_saved(put(cluster, 0, 10).status)
    only_these_run(cluster, cluster.holders[3:])
    Noise(cluster, side=1, name="sign")
    put_images_back(cluster, cluster.holders[3:])
    cluster.run("recover", check=False)

    def statistics(**more: object) -> Answer:
        return cluster.call("POST", "/v1/reductions", {"kind": "statistics", "dataset": "run", **more})

    def derive(name: str, expression: str) -> int:
        return cluster.run("derive", "--dataset", name, expression, check=False).returncode

    assert [statistics(timesteps="all").status, statistics().status, statistics(timestep=1).status] == [409, 409, 200]
    assert derive("short", "run * 2") != 0
    fresh = Noise(cluster, side=1, name="fresh")
    assert fresh.put(0) == 503  # Only the absent three might know that the others were drained.
    only_these_run(cluster, cluster.holders[2:])
    assert cluster.run("recover", check=False).returncode == 3
    fresh.put_all()
    assert derive("twice", "fresh * 2") == 0
    only_these_run(cluster, cluster.holders)
    await_recovery(cluster)
    assert len(statistics(timesteps="all").body.splitlines()) == 2


@pytest.mark.parametrize("loss", ["restored", "emptied"])
def test_a_series_is_whole_or_put_off_throughout_a_recovery(start_cluster: StartCluster, loss: str) -> None:
    cluster = start_cluster(holders=3)
    dataset_id = cluster.call("PUT", "/v1/datasets/run", SERIES).json()["id"]
    assert is_saved(put(cluster, 0, 0).status)
    cluster.back_up(cluster.dir / "old.db")
    for time in range(1, 30):
        append_and_save(cluster, time)
    restore(cluster, cluster.holders) if loss == "restored" else lose_catalog(cluster)
    series = {"kind": "statistics", "dataset": "run", "timesteps": "all", "dataset_id": dataset_id}

    def ask() -> Answer | None:
        answer = cluster.call("POST", "/v1/reductions", series)
        return None if is_put_off(answer) else answer

    first = wait_for(ask, "an answer", pause_s=0.001)
    assert (first.status, len(first.body.splitlines())) == (200, 30), first


@pytest.mark.parametrize("gateway_is", ["intact", "wiped"])
def test_a_holder_stays_revoked_though_a_gateway_is_shut_out_with_the_restore(
    start_cluster: StartCluster, gateway_is: str
) -> None:
    """The gateway that starts last is the one whose signature the holders keep."""
    cluster = start_cluster(holders=4, gateways=2)
    stolen, (staying, signer) = cluster.holders[3], cluster.gateways
    cluster.back_up(cluster.dir / "old.db")
    cluster.run("keys revoke", stolen.id)
    stolen.kill()
    signer.restart()
    cluster.wait_until_serving()
    Noise(cluster, side=1, name="older").put_all(gateway=1)
    await_memory(cluster)

    signer.kill()
    staying.kill() if gateway_is == "intact" else staying.wipe()
    settings = re.sub(r"(?m)^revoked = .*$", "", staying.config_file.read_text())
    staying.config_file.write_text(f'revoked = ["{signer.id}"]\n{settings}')
    cluster.restore(cluster.dir / "old.db")
    for node in *cluster.catalog, staying, stolen:
        node.restart()
    # With the gateway's disk gone too, nothing proves the revocation, and only the list keeps the holder out.
    listed = {"holders": [holder.id for holder in cluster.holders if gateway_is == "intact" or holder != stolen]}
    wait_for(lambda: cluster.call("POST", "/v1/recovery/holders", listed).status == 200, "the list")
    await_recovery(cluster)
    Noise(cluster).put_all()
    assert gateway_is == "wiped" or cluster.revoked() == [stolen.id]
    assert not stolen.running or block_bytes_on(stolen) == 0
