"""`dlvr recover` reports only what it has seen."""

from __future__ import annotations

import shutil

import pytest

from catalog_records import lose_catalog
from harness import StartCluster, wait_for
from test_forgetful_catalog import only_these_run, restore
from test_hidden_damage import read_only_while
from test_hidden_datasets import delete_without, hidden_names
from test_unheard_holders import NO_REPAIR
from uploads import Noise, is_saved, status_of

SUCCESS = "and has recovered"


def test_one_empty_holder_does_not_pass_for_a_new_cluster(start_cluster: StartCluster) -> None:
    cluster = start_cluster()
    noise = Noise(cluster, side=2).put_all()
    cluster.down()
    replaced = [*cluster.catalog, *cluster.gateways, cluster.holders[0]]
    for node in replaced:
        node.wipe()
        node.restart()
    wait_for(lambda: "holders   1 up" in cluster.run("status", check=False).stdout, "the new holder")
    done = cluster.run("recover", check=False)
    assert done.returncode == 3 and "no answer from: h1, h2, h3, h4, h5" in done.stdout and SUCCESS not in done.stdout
    assert status_of(cluster)["recovering"]
    for holder in cluster.holders[1:]:
        holder.restart()
    wait_for(lambda: SUCCESS in cluster.run("recover", check=False).stdout, "the recovery")
    noise.assert_reads_back()


def test_a_listed_holder_that_a_sound_catalog_never_knew_is_named(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    Noise(cluster, side=1).put_all()
    done = cluster.run("recover", "--also", "lab3", check=False)
    assert done.returncode == 3 and "no answer from: lab3" in done.stdout and SUCCESS not in done.stdout
    assert "sealed" not in done.stdout and SUCCESS in cluster.run("recover").stdout


def test_a_holder_that_was_refused_as_foreign_is_named_for_adoption(start_cluster: StartCluster) -> None:
    other, cluster = start_cluster(holders=3), start_cluster(holders=3)
    Noise(other, side=1).put_all()
    other.down()
    Noise(cluster, side=1).put_all()
    holder = cluster.holders[2]
    holder.wipe()
    shutil.copytree(other.holders[2].dir, holder.dir, dirs_exist_ok=True)
    lose_catalog(cluster)
    holder.restart()
    wait_for(lambda: not holder.running, "its refusal")
    wait_for(lambda: "`dlvr recover --adopt h2`" in cluster.run("recover", check=False).stdout, "the advice")


@pytest.mark.parametrize("is_kept_first", [False, True])
def test_a_hidden_dataset_is_not_called_deleted_and_its_lost_blocks_hold_up_no_drain(
    start_cluster: StartCluster, is_kept_first: bool
) -> None:
    cluster = start_cluster(*NO_REPAIR, holders=4)
    noise = Noise(cluster, side=2)
    only_these_run(cluster, cluster.holders[1:])
    assert is_saved(noise.put(0))
    only_these_run(cluster, cluster.holders[:3])
    assert is_saved(noise.put(7))
    cluster.back_up(cluster.dir / "old.db")
    delete_without(cluster, cluster.holders[3:])
    restore(cluster, cluster.holders)
    assert "deleted again" not in cluster.run("recover").stdout and hidden_names(cluster) == ["noise"]
    if is_kept_first:
        cluster.run("hidden keep", "noise")
    assert cluster.call("PUT", "/v1/holders/h0/drain").status == 200
    wait_for(lambda: cluster.call("POST", "/v1/holders/h0/drain/check").json().get("done"), "the drain")
    if not is_kept_first:
        cluster.run("hidden keep", "noise")
    noise.assert_reads_back([0])


def test_a_restore_leaves_a_name_with_the_dataset_that_took_it_from_a_kept_one(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR, holders=4, groups=4)
    old = Noise(cluster, side=1).put_all()
    cluster.back_up(cluster.dir / "old.db")
    delete_without(cluster, old.holders(0)[:1])
    new = Noise(cluster, side=1, seed=2).put_all()
    for is_hidden in True, False:
        restore(cluster, cluster.holders)
        wait_for(lambda: SUCCESS in cluster.run("recover", check=False).stdout, "the recovery")
        new.assert_reads_back()
        if is_hidden:
            cluster.run("hidden keep", "noise")
    assert len(status_of(cluster)["datasets_by_name"]) == 2


def test_an_unsettled_change_asks_to_start_no_holder_that_runs(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR, holders=3)
    cluster.run("token create", "eve")
    for holder in cluster.holders[1:]:
        holder.restart(read_only_while(cluster.dir / "read-only"))
    cluster.wait_until_serving()
    (cluster.dir / "read-only").touch()
    said = cluster.run("token revoke", "eve", check=False).stderr
    assert "Start these" not in said and "which are up" in said and "h1, h2" in said
