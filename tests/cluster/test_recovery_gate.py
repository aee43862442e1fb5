"""After a plain restore, nothing is answered from what the back-up alone says."""

from __future__ import annotations

from harness import Answer, Cluster, StartCluster, wait_for
from test_forgetful_catalog import SERIES, only_these_run, put_images_back, restore, take_images
from test_recovery import await_recovery
from test_unheard_holders import NO_REPAIR, put
from uploads import Noise, is_saved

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
