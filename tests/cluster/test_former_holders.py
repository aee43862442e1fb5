"""Holders that were emptied, revoked or drained before the catalog went back."""

from __future__ import annotations

import pytest

from catalog_records import records
from harness import Cluster, Node, StartCluster, wait_for
from node_protocol import field
from test_forgetful_catalog import only_these_run, put_images_back, restore, take_images
from test_recovery import await_recovery, write_off
from test_unheard_holders import NO_REPAIR
from uploads import Noise

NOTE_HEAD_BYTES = 16


def lose(cluster: Cluster, holder: Node, how: str) -> None:
    holder.wipe()
    holder.restart() if how == "emptied" else cluster.run("keys revoke", holder.id)
    cluster.wait_until_serving()
    if how == "emptied":
        wait_for(lambda: not field((holder.dir / "cluster").read_bytes()[NOTE_HEAD_BYTES:], 2), "its gaps to close")


@pytest.mark.parametrize("how", ["emptied", "revoked"])
def test_a_holder_whose_copies_are_not_made_again_counts_as_given_up(start_cluster: StartCluster, how: str) -> None:
    cluster = start_cluster(*NO_REPAIR)
    saved, other = Noise(cluster, side=1, seed=1), Noise(cluster, side=1, seed=2)
    cluster.back_up(cluster.dir / "old.db")
    only_these_run(cluster, cluster.holders[:3])
    saved.put_all()
    only_these_run(cluster, cluster.holders[3:])
    lose(cluster, cluster.holders[2], how)
    running = [holder for holder in cluster.holders if holder.running]
    restore(cluster, running)
    assert "--accept-loss" in write_off(cluster, cluster.holders[:2])
    assert other.put(0) == 503
    only_these_run(cluster, cluster.holders[:2] + running)
    await_recovery(cluster)
    saved.assert_reads_back()


@pytest.mark.parametrize("how", ["emptied", "revoked"])
def test_it_counts_no_longer_once_they_are(start_cluster: StartCluster, how: str) -> None:
    cluster = start_cluster(*NO_REPAIR)
    saved = Noise(cluster, side=1).put_all()
    lost, *away = saved.holders(0)
    lose(cluster, lost, how)
    if how == "emptied":
        wait_for(lambda: not field((lost.dir / "cluster").read_bytes()[NOTE_HEAD_BYTES:], 3), "it to be refilled")
    else:
        key = f"dlvr/1/live/directory/holder/{lost.id}"
        wait_for(lambda: field(records(cluster.catalog[0], key)[key], 31), "it to be replaced")
    cluster.back_up(cluster.dir / "old.db")
    restore(cluster, [holder for holder in cluster.holders if holder.running and holder not in away])
    assert "recovering" not in write_off(cluster, away)


NO_SIGN_OF_A_LOSS = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="it looks like a power cut")


@pytest.mark.parametrize("loss", ["restored", pytest.param("old images", marks=NO_SIGN_OF_A_LOSS)])
def test_no_block_is_saved_on_drained_holders_that_start_first(start_cluster: StartCluster, loss: str) -> None:
    cluster = start_cluster(*NO_REPAIR, holders=7)
    drained, staying = cluster.holders[:4], cluster.holders[4:]
    cluster.back_up(cluster.dir / "old.db") if loss == "restored" else take_images(cluster)
    only_these_run(cluster, staying)
    for options in ["--no-wait"], []:
        for holder in drained:
            cluster.run("drain", *options, holder.id)
    cluster.gateways[0].wipe()
    (restore if loss == "restored" else put_images_back)(cluster, drained)
    cluster.run("recover", check=False)
    noise = Noise(cluster, side=1)
    if noise.put(0) != 503:
        pytest.fail("the drained holders took the block")
    only_these_run(cluster, cluster.holders)
    await_recovery(cluster)
    noise.put_all().assert_reads_back()
