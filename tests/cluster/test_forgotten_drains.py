"""A catalog that has forgotten a drain can give the holder new blocks. It is shut out once they are handed on."""

from __future__ import annotations

import time

import pytest

from harness import Cluster, Node, StartCluster, wait_for
from test_forgetful_catalog import only_these_run, restore
from test_recovery import write_off
from test_unheard_holders import NO_REPAIR
from uploads import Noise, status_of

LEAVERS = ["h0", "h1", "h2"]


def save_on_drained_holders(start_cluster: StartCluster, *, others_run_on: bool = False) -> tuple[Cluster, Noise]:
    cluster = start_cluster(*NO_REPAIR, holders=7)
    leavers, others = cluster.holders[:3], cluster.holders[3:]
    only_these_run(cluster, others)
    Noise(cluster, side=1, name="old").put_all()
    cluster.back_up(cluster.dir / "old.db")
    for command in ("--no-wait",), ():
        for name in LEAVERS:
            cluster.run("drain", *command, name)
    cluster.gateways[0].wipe()
    for holder in others:
        holder.pause() if others_run_on else holder.kill()
    cluster.restore(cluster.dir / "old.db")
    for node in cluster.catalog + cluster.gateways + leavers:
        node.restart()
    cluster.list_holders()
    wait_for(lambda: write_off(cluster, others) and not status_of(cluster)["recovering"], "the recovery")
    new = Noise(cluster, side=2, name="new").put_all()
    assert set(new.holders(0)) == set(leavers)
    return cluster, new


def await_hand_over(cluster: Cluster, new: Noise) -> None:
    def have_left() -> bool:
        holders = [entry for entry in status_of(cluster)["holders"] if entry.get("revoked")]
        assert not any(entry["copies"] for entry in holders)
        return len(holders) == len(LEAVERS)

    wait_for(have_left, "the drained holders to be shut out")
    for name in LEAVERS:
        cluster.node(name).wipe()
    new.wait_until_whole()


def is_draining(cluster: Cluster, holder: Node) -> bool:
    return next(entry["draining"] for entry in status_of(cluster)["holders"] if entry["name"] == holder.id)


@pytest.mark.parametrize("others_run_on", [False, True])
def test_blocks_on_drained_holders_are_handed_on(start_cluster: StartCluster, others_run_on: bool) -> None:
    cluster, new = save_on_drained_holders(start_cluster, others_run_on=others_run_on)
    for holder in cluster.holders[3:]:
        holder.resume() if others_run_on else holder.restart()
    await_hand_over(cluster, new)


def test_drained_holders_that_are_down_with_such_blocks_are_awaited_across_a_restore(
    start_cluster: StartCluster,
) -> None:
    cluster, new = save_on_drained_holders(start_cluster)
    cluster.back_up(cluster.dir / "old.db")
    restore(cluster, cluster.holders[3:])
    wait_for(lambda: not status_of(cluster)["recovering"], "the recovery")
    assert all(is_draining(cluster, holder) for holder in cluster.holders[:3]) and cluster.revoked() == []
    assert "final" in cluster.run("drain", "--cancel", "h0", check=False).stderr
    only_these_run(cluster, cluster.holders)
    await_hand_over(cluster, new)


@pytest.mark.parametrize("is_half_forgotten_first", [False, True])
def test_a_drained_holder_that_was_then_distrusted_is_shut_out_at_once(
    start_cluster: StartCluster, is_half_forgotten_first: bool
) -> None:
    cluster = start_cluster(*NO_REPAIR, holders=4)
    noise = Noise(cluster, side=1).put_all()
    stolen = next(holder for holder in noise.holders(0) if holder.group == cluster.holders[0].group)
    cluster.back_up(cluster.dir / "first.db")
    cluster.run("drain", stolen.id)
    cluster.back_up(cluster.dir / "old.db")
    cluster.run("keys revoke", stolen.id)
    if is_half_forgotten_first:
        restore(cluster, cluster.holders)
        cluster.run("recover")
        cluster.run("drain", stolen.id)  # It ends once the holders have their notes.
    (cluster.dir / "first.db").replace(cluster.dir / "old.db")
    cluster.gateways[0].wipe()
    restore(cluster, cluster.holders)
    wait_for(lambda: is_draining(cluster, stolen), "the note of its revocation", pause_s=0.001)
    assert cluster.revoked() == [stolen.id]


def test_such_blocks_outlast_a_second_loss_while_the_drained_holders_are_down(start_cluster: StartCluster) -> None:
    cluster, new = save_on_drained_holders(start_cluster)
    restore(cluster, cluster.holders[3:])
    wait_for(lambda: (status := status_of(cluster))["repair"]["current"] and not status["recovering"], "the recovery")
    time.sleep(8)  # The director looks at such drains every second or two.
    assert cluster.revoked() == []
    only_these_run(cluster, cluster.holders)
    await_hand_over(cluster, new)


@pytest.mark.parametrize("word", ["list", "drain"])
def test_a_drained_holder_that_is_gone_is_shut_out_on_the_operators_word(
    start_cluster: StartCluster, word: str
) -> None:
    cluster = start_cluster(*NO_REPAIR, holders=4)
    noise, (gone, *others) = Noise(cluster, side=2).put_all(), cluster.holders
    cluster.back_up(cluster.dir / "old.db")
    cluster.run("drain", gone.id)
    gone.wipe()
    if word == "list":
        cluster.nodes.remove(gone)
    restore(cluster, others)
    if word == "drain":
        assert "h0" not in cluster.run("recover").stdout
        cluster.run("drain", gone.id)
    wait_for(lambda: cluster.revoked() == [gone.id], "it to be shut out")
    noise.wait_until_whole()
