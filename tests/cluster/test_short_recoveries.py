"""Recoveries that end without two of a block's three holders."""

from __future__ import annotations

from harness import StartCluster, wait_for
from test_forgetful_catalog import SERIES, only_these_run, restore
from test_recovery import await_recovery
from test_unheard_holders import NO_REPAIR
from uploads import Noise, drain_as_far_as_it_goes


def test_a_drain_does_not_stand_in_for_accepting_a_loss(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR, holders=9)
    saved, other = Noise(cluster, side=1, seed=1), Noise(cluster, side=1, seed=2)
    cluster.back_up(cluster.dir / "old.db")
    emptied, *absent = saved.put_all().holders(0)
    cluster.gateways[0].kill()
    emptied.kill()
    emptied.wipe()
    restore(cluster, [holder for holder in cluster.holders if holder not in absent])
    assert cluster.run("recover", check=False).returncode == 3
    drain_as_far_as_it_goes(cluster, emptied)
    cluster.run("recover", "--write-off", ",".join(holder.id for holder in absent), check=False)
    assert other.put(0) in (409, 503)
    only_these_run(cluster, cluster.holders)
    await_recovery(cluster)
    saved.assert_reads_back()


def test_a_new_dataset_is_confirmed_only_once_a_recovery_would_find_it(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    cluster.back_up(cluster.dir / "old.db")
    only_these_run(cluster, [])
    assert cluster.call("PUT", "/v1/datasets/run", SERIES).json().get("reason") == "too_few_holders"
    only_these_run(cluster, cluster.holders[:1])
    wait_for(lambda: cluster.call("PUT", "/v1/datasets/run", SERIES).status == 200, "the holder's note")
    restore(cluster, cluster.holders)
    await_recovery(cluster)
    assert cluster.call("GET", "/v1/datasets/run").status == 200
