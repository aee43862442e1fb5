"""Restoring another cluster's back-up by mistake can be put right by restoring this one's."""

from __future__ import annotations

from pathlib import Path

import pytest

from harness import Cluster, StartCluster, etcdctl, wait_for
from test_forgetful_catalog import restore
from test_generations import await_memory
from test_recovery import await_recovery, datasets_of
from uploads import Noise


def test_another_clusters_back_up_revokes_no_holder(start_cluster: StartCluster) -> None:
    trial, cluster = start_cluster(holders=4), start_cluster(holders=3)
    trial.run("keys revoke", "h0")
    trial.back_up(cluster.dir / "theirs.db")
    trial.down()
    noise, gateway = Noise(cluster, side=1).put_all(), cluster.gateways[0]
    cluster.back_up(cluster.dir / "old.db")
    await_memory(cluster)

    for node in cluster.nodes:
        node.kill()
    cluster.restore(cluster.dir / "theirs.db")
    for node in cluster.nodes:
        node.restart()
    wait_for(lambda: not gateway.running or cluster.call("GET", "/v1/status").status == 200, "a verdict")
    assert not gateway.running and "another cluster's backup" in gateway.log.read_text()

    restore(cluster, cluster.holders)
    await_recovery(cluster)
    assert cluster.revoked() == []
    noise.assert_reads_back()


def back_up_as_0_4_0(cluster: Cluster, file: Path) -> None:
    """That names no authority."""
    assert etcdctl(cluster.catalog[0], "del", "--prefix", "dlvr/1/live/directory/authority/").returncode == 0
    cluster.back_up(file)


def test_another_clusters_back_up_that_names_no_authority_leaves_no_trace(start_cluster: StartCluster) -> None:
    trial, cluster = start_cluster(holders=4), start_cluster(holders=3)
    trial.run("keys revoke", "h0")
    Noise(trial, side=1, name="theirs")
    noise = Noise(cluster, side=1).put_all()
    cluster.back_up(cluster.dir / "ours.db")
    back_up_as_0_4_0(trial, cluster.dir / "old.db")
    trial.down()

    cluster.gateways[0].wipe()
    restore(cluster, cluster.holders[1:])
    done = cluster.run("recover", check=False)
    assert done.returncode == 3 and "`dlvr recover --adopt`" in done.stdout
    assert cluster.call("GET", "/v1/datasets/theirs").status in (409, 503)

    (cluster.dir / "ours.db").replace(cluster.dir / "old.db")
    restore(cluster, cluster.holders)
    cluster.run("recover")
    assert cluster.revoked() == [] and datasets_of(cluster).keys() == {"noise"}
    noise.assert_reads_back()


@pytest.mark.parametrize("shown_by", ["a dataset", "the operator"])
def test_an_own_back_up_that_names_no_authority_is_taken(start_cluster: StartCluster, shown_by: str) -> None:
    cluster = start_cluster(holders=3)
    if shown_by == "a dataset":
        Noise(cluster, side=1)
    back_up_as_0_4_0(cluster, cluster.dir / "old.db")
    noise = Noise(cluster, side=1).put_all()
    cluster.gateways[0].wipe()
    restore(cluster, cluster.holders)
    if shown_by == "the operator":
        assert cluster.run("recover", check=False).returncode == 3
        cluster.run("recover", "--adopt")
    cluster.run("recover")
    noise.assert_reads_back()
