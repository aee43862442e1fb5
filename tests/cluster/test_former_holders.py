"""Holders that were emptied, revoked or drained before the catalog went back."""

from __future__ import annotations

import time

import pytest

from catalog_records import lose_catalog, put, records
from harness import Cluster, Node, StartCluster, etcdctl, wait_for
from node_protocol import field
from test_forgetful_catalog import only_these_run, put_images_back, restore, take_images
from test_generations import await_memory, memory_of
from test_recovery import await_recovery, write_off
from test_unheard_holders import NO_REPAIR
from uploads import Noise

NOTE_HEAD_BYTES, CHECKSUM_BYTES = 16, 13
NOTICED_WITHIN_S = 6  # That a holder has no copies on record.
REPLACED = b"\xf8\x01\x01"  # Field 31 of a holder's record.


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
    take_images(cluster)
    only_these_run(cluster, cluster.holders[:3])
    saved.put_all()
    only_these_run(cluster, cluster.holders[3:])
    lose(cluster, cluster.holders[2], how)
    running = [holder for holder in cluster.holders if holder.running]
    put_images_back(cluster, running)
    assert "--power-cut" in write_off(cluster, cluster.holders[:2])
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
    take_images(cluster)
    put_images_back(cluster, [holder for holder in cluster.holders if holder.running and holder not in away])
    assert "recovering" not in write_off(cluster, away)


@pytest.mark.parametrize("how", ["emptied", "revoked"])
def test_it_still_counts_after_a_recovery_has_left_its_places_vacant(start_cluster: StartCluster, how: str) -> None:
    cluster = start_cluster(*NO_REPAIR)
    saved, other = Noise(cluster, side=1, seed=1), Noise(cluster, side=1, seed=2)
    cluster.back_up(cluster.dir / "old.db")
    (*kept, lost), mate = cluster.holders[:3], cluster.holders[5]
    only_these_run(cluster, [*kept, lost])
    saved.put_all()
    lost.wipe()
    restore(cluster, [holder for holder in cluster.holders if holder not in (lost, mate)])
    write_off(cluster, [lost, mate])
    await_recovery(cluster)
    only_these_run(cluster, cluster.holders[3:])  # Repair has no copy to make another from.
    if how == "revoked":  # Its mate counts towards a majority only once it has been listed again.
        wait_for(lambda: cluster.call("PUT", f"/v1/holders/{lost.id}/revoked").status == 200, "the revocation")
    lose(cluster, lost, how)
    time.sleep(NOTICED_WITHIN_S)
    take_images(cluster)
    put_images_back(cluster, [holder for holder in cluster.holders if holder.running])
    assert "--power-cut" in write_off(cluster, kept)
    assert other.put(0) in (409, 503)


@pytest.mark.parametrize("how", ["it joins first", "its file `cluster` is deleted"])
def test_a_block_of_an_emptied_and_two_written_off_holders_is_not_replaced(
    start_cluster: StartCluster, how: str
) -> None:
    cluster = start_cluster(*NO_REPAIR, holders=9)
    saved, other = Noise(cluster, side=1, seed=1), Noise(cluster, side=1, seed=2)
    emptied, *away = saved.put_all().holders(0)
    rest = [holder for holder in cluster.holders if holder not in away]
    if how == "it joins first":
        for node in cluster.nodes:
            node.kill()
        for node in emptied, *cluster.gateways, *cluster.catalog:
            node.wipe()
        for node in emptied, *cluster.gateways, *cluster.catalog:
            node.restart()
        wait_for(lambda: cluster.call("GET", "/v1/status").json().get("holders"), "it to join")
        time.sleep(NOTICED_WITHIN_S)
    else:
        only_these_run(cluster, rest)
        lose(cluster, emptied, "emptied")
        emptied.kill()
        (emptied.dir / "cluster").unlink()
        lose_catalog(cluster)
    only_these_run(cluster, rest)
    write_off(cluster, away, "--adopt", emptied.id)
    assert other.put(0) == 409
    only_these_run(cluster, cluster.holders)
    wait_for(lambda: saved.get(0).body == saved.cut(0), "the block to come back")


def test_a_block_of_a_written_off_and_two_revoked_holders_is_not_replaced(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR, holders=9)
    saved, other = Noise(cluster, side=1, seed=1), Noise(cluster, side=1, seed=2)
    away, *revoked = homes = saved.put_all().holders(0)
    only_these_run(cluster, [holder for holder in cluster.holders if holder not in homes])
    for holder in revoked:
        cluster.run("keys revoke", holder.id)
    lose_catalog(cluster)
    wait_for(lambda: len(cluster.revoked()) == 2, "the revocations")
    write_off(cluster, [away])
    assert other.put(0) == 409
    away.restart()
    wait_for(lambda: saved.get(0).body == saved.cut(0), "the block to come back")


def test_holders_that_an_earlier_release_replaced_prolong_no_cold_start(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR, holders=9)
    noise, member = Noise(cluster, side=1), cluster.catalog[0]
    keys = [f"dlvr/1/live/directory/holder/{holder.id}" for holder in cluster.holders[:2]]
    for holder in cluster.holders[:2]:
        holder.kill()
        cluster.run("keys revoke", holder.id)
    wait_for(lambda: all(field(records(member, key)[key], 31) for key in keys), "them to be replaced")
    cluster.gateways[0].kill()
    assert etcdctl(member, "del", "dlvr/1/live/directory/recall/format").returncode == 0
    for key in keys:
        put(member, key, records(member, key)[key][:-CHECKSUM_BYTES].replace(REPLACED, b""))
    for node in *cluster.catalog, cluster.holders[2]:
        node.kill()
    for node in *cluster.catalog, cluster.gateways[0]:
        node.restart()
    wait_for(lambda: noise.put(0) == 200, "an upload")


def test_holders_revoked_in_a_recovery_still_count_after_a_restart(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR, holders=9)
    saved, other = Noise(cluster, side=1, seed=1), Noise(cluster, side=1, seed=2)
    take_images(cluster)
    away, *revoked = homes = saved.put_all().holders(0)
    rest = [holder for holder in cluster.holders if holder not in homes]
    cluster.gateways[0].wipe()
    put_images_back(cluster, rest)
    for holder in revoked:
        cluster.run("keys revoke", holder.id)
    for step in Node.kill, Node.restart:
        for node in cluster.catalog + cluster.gateways:
            step(node)
    cluster.wait_until_serving()
    with pytest.raises(AssertionError, match="gave up"):
        wait_for(lambda: other.put(0) == 200, "other bytes", timeout_s=15)
    away.restart()
    await_recovery(cluster)
    saved.assert_reads_back()


@pytest.mark.parametrize("then", ["nothing", "a restart"])
def test_revoking_holders_in_a_recovery_frees_no_block(start_cluster: StartCluster, then: str) -> None:
    cluster = start_cluster(*NO_REPAIR, holders=9)
    saved, other = Noise(cluster, side=1, seed=1), Noise(cluster, side=1, seed=2)
    cluster.back_up(cluster.dir / "old.db")
    homes = saved.put_all().holders(0)
    restore(cluster, [holder for holder in cluster.holders if holder not in homes])
    for holder in homes:
        cluster.run("keys revoke", holder.id)
    if then == "a restart":
        for step in Node.kill, Node.restart:
            for node in cluster.catalog + cluster.gateways:
                step(node)
        cluster.wait_until_serving()
    await_recovery(cluster)
    assert other.put(0) == 409


@pytest.mark.parametrize("loss", ["restored", "old images", "the gateway's image too"])
def test_no_block_is_saved_on_drained_holders_that_start_first(start_cluster: StartCluster, loss: str) -> None:
    cluster = start_cluster(*NO_REPAIR, holders=7)
    drained, staying, gateway = cluster.holders[:4], cluster.holders[4:], cluster.gateways[0]
    await_memory(cluster)
    gateway.snapshot()
    cluster.back_up(cluster.dir / "old.db") if loss == "restored" else take_images(cluster)
    only_these_run(cluster, staying)
    for options in ["--no-wait"], []:
        for holder in drained:
            cluster.run("drain", *options, holder.id)
    gateway.wipe()
    (restore if loss == "restored" else put_images_back)(cluster, drained)
    wait_for(lambda: memory_of(cluster), "a note, which must not pass for a memory")
    if loss == "the gateway's image too":
        gateway.roll_back()
    gateway.restart()
    cluster.wait_until_serving()
    cluster.run("recover", check=False)
    created = cluster.call("PUT", "/v1/datasets/noise", {"shape": [16] * 3, "block": 16, "timesteps": 1})
    assert created.status == 503 or Noise(cluster, side=1).put(0) == 503
    only_these_run(cluster, cluster.holders)
    await_recovery(cluster)
    Noise(cluster, side=1).put_all().assert_reads_back()
