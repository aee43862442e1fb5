"""A gateway confirms nothing before its own disk has what would show a later loss of the catalog."""

from __future__ import annotations

from catalog_records import lose_catalog
from harness import StartCluster, wait_for
from test_forgetful_catalog import only_these_run
from test_generations import memory_of
from test_recovery import await_recovery
from test_recovery_quorums import begin_with
from test_unheard_holders import NO_REPAIR
from uploads import Noise, is_saved


def test_a_recovery_awaits_holders_that_joined_just_before_the_loss(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR, holders=3)
    emptied, *others = cluster.holders
    begin_with(cluster, [emptied])
    saved = Noise(cluster, side=1)
    for holder in others:
        holder.restart()
    wait_for(lambda: is_saved(saved.put(0)), "the upload", pause_s=0)
    cluster.gateways[0].kill()
    for holder in others:
        holder.kill()
    emptied.wipe()
    emptied.restart()
    lose_catalog(cluster)
    assert cluster.run("recover", check=False).returncode == 3
    assert saved.get(0).status in (409, 503)
    only_these_run(cluster, cluster.holders)
    await_recovery(cluster)
    saved.assert_reads_back()


def test_deletions_and_revocations_are_on_its_disk_once_confirmed(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    for turn in range(5):
        Noise(cluster, side=1)
        dataset = int(cluster.call("GET", "/v1/datasets/noise").json()["id"], 16)
        assert cluster.call("DELETE", "/v1/datasets/noise").status == 200
        assert dataset.to_bytes(8, "little") in memory_of(cluster)
        assert cluster.call("PUT", f"/v1/holders/stolen{turn}/revoked").status == 200
        assert f"stolen{turn}".encode() in memory_of(cluster)
