"""What a recovery has yet to bring back is not passed off as all that there is."""

from __future__ import annotations

import urllib.request

from harness import Cluster, StartCluster, dlvr
from test_forgetful_catalog import only_these_run, put_images_back, take_images
from test_recovery import await_recovery
from test_unheard_holders import NO_REPAIR
from uploads import Noise

PATHS = "/v1/datasets", "/v1/datasets/noise", "/v1/datasets/noise/timesteps/0"


def marks_on_lists(cluster: Cluster) -> list[bool]:
    marks = ["recovering" in cluster.call("GET", path).json() for path in PATHS[1:]]
    for path in PATHS:
        request = urllib.request.Request(cluster.gateways[0].url + path)
        request.add_header("Authorization", f"Bearer {cluster.token}")
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as answer:
            marks.append("Dlvr-Recovering" in answer.headers)
    return [*marks, "being recovered" in cluster.run("dataset list").stdout]


def test_lists_say_that_they_may_be_short_and_no_backup_replaces_a_whole_one(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR)
    noise, backup = Noise(cluster, side=1), cluster.dir / "old.db"
    cluster.back_up(backup)
    take_images(cluster)
    Noise(cluster, side=1, name="sign")
    only_these_run(cluster, cluster.holders[:3])
    noise.put_all()
    put_images_back(cluster, cluster.holders[3:])
    assert cluster.run("recover", check=False).returncode == 3
    assert all(marks_on_lists(cluster))
    before = backup.read_bytes()
    refused = dlvr("backup", "--config", cluster.gateways[0].config_file, backup, check=False)
    assert "recovering" in refused.stderr and backup.read_bytes() == before
    cluster.back_up(cluster.dir / "another.db")

    only_these_run(cluster, cluster.holders)
    await_recovery(cluster)
    assert not any(marks_on_lists(cluster))
    assert cluster.call("GET", PATHS[1]).json()["ready"] == [0]


def test_a_move_neither_revives_a_dataset_nor_changes_its_successor(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    for name in "ab":
        Noise(cluster, side=1, name=name)
    described = cluster.call("GET", "/v1/datasets/b").json()
    move = "PUT", f"/v1/datasets/b?dataset_id={described['id']}", described | {"beside": "a"}
    cluster.run("dataset delete", "b")
    assert cluster.call(*move).status == 404
    Noise(cluster, side=1, name="b")
    assert cluster.call(*move).json()["reason"] == "dataset_replaced"
