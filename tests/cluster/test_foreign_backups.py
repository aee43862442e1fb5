"""Restoring another cluster's back-up by mistake can be put right by restoring this one's."""

from __future__ import annotations

from harness import StartCluster, wait_for
from test_forgetful_catalog import restore
from test_generations import await_memory
from test_recovery import await_recovery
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
