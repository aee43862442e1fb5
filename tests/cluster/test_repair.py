"""Lost copies are made again, whatever dies meanwhile, and no needed copy is ever dropped."""

from __future__ import annotations

import re
import time

import pytest

from harness import Cluster, Node, StartCluster, wait_for
from uploads import Noise, block_bytes_on, copies_on, director_of, is_saved, meanwhile, status_of


def busiest(cluster: Cluster) -> Node:
    return max(cluster.holders, key=block_bytes_on)


def wait_until_unused(cluster: Cluster, holder: Node, gateway: int = 0) -> None:
    wait_for(lambda: copies_on(cluster, holder, gateway) == 0, f"{holder}'s copies to move")


def test_waits_for_an_absent_holder_but_not_for_a_wiped_one(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "repair_grace_s=600")
    noise = Noise(cluster).put_all()
    holder = busiest(cluster)
    copies = copies_on(cluster, holder)
    holder.kill()
    wait_for(lambda: status_of(cluster)["repair"]["blocks_short"] == copies, "the status to show it")
    assert status_of(cluster)["repair"]["copies_to_make"] == 0
    assert "1 down" in cluster.run("status").stdout

    holder.restart()
    wait_for(lambda: status_of(cluster)["repair"]["blocks_short"] == 0, "its copies to count again")
    assert cluster.gateways[0].metrics()["dlvr_repair_bytes_total"] == 0

    holder.wipe()
    holder.restart()
    noise.wait_until_whole()


def test_refills_a_disk_that_was_rolled_back(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    noise = Noise(cluster)
    assert is_saved(noise.put(0))
    cluster.holders[0].snapshot()
    noise.put_all()
    cluster.holders[0].roll_back()
    cluster.holders[0].restart()
    noise.wait_until_whole()
    for holder in cluster.holders[1:]:
        holder.kill()
    noise.assert_reads_back()


def test_copies_that_an_upload_has_put_back_count_again(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    noise = Noise(cluster, side=1).put_all()
    for holder in cluster.holders:
        holder.wipe()
    for holder in cluster.holders:
        holder.restart()
    wait_for(lambda: cluster.gateways[0].metrics()["dlvr_lost_copies"] == 3, "the loss to be found")
    cluster.wait_until_serving()
    wait_for(lambda: (now := status_of(cluster)["repair"])["current"] and now["blocks_unreadable"], "its report")
    noise.put_all()
    wait_for(lambda: status_of(cluster)["repair"]["blocks_short"] == 0, "the copies to count again")


def test_a_whole_group_goes(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "repair_grace_s=1", holders=8, gateways=2, groups=4)
    noise = Noise(cluster, side=5).put_all()
    group = director_of(cluster).group
    for node in cluster.nodes:
        if node.group == group:
            node.kill()
    survivor = next(index for index, gateway in enumerate(cluster.gateways) if gateway.running)
    noise.assert_reads_back(gateway=survivor)
    noise.wait_until_whole(gateway=survivor)
    wait_for(lambda: noise.draws_whole(survivor), "a whole frame")


def test_keeps_cubes_together(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "repair_grace_s=1", "--set", "cluster_edge=2", holders=12, groups=4)
    noise = Noise(cluster, side=4).put_all()
    cube = [0, 1, 4, 5, 16, 17, 20, 21]
    before = noise.holders(0)
    assert all(noise.holders(block) == before for block in cube)
    before[0].kill()
    noise.wait_until_whole()
    wait_for(lambda: len({tuple(noise.holders(block)) for block in cube}) == 1, "the cube on one triple")


def test_uses_a_copy_that_comes_back_after_it_was_replaced(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "repair_grace_s=1")
    noise = Noise(cluster, side=1).put_all()
    old = noise.holders(0)[0]
    old.kill()
    noise.wait_until_whole()
    homes = noise.holders(0)
    for holder in homes:
        holder.wipe()
    assert noise.get(0).status == 503
    for holder in (old, *homes):
        holder.restart()
    noise.wait_until_whole()


def start_drain_that_cannot_record(cluster: Cluster, leaver: Node, target: Node) -> None:
    """Pauses the catalog after the drain is on record, and before the target can have taken any copy."""
    for holder in leaver, target:
        holder.pause()
    wait_for(lambda: all(node.metrics()['dlvr_holders{state="failed"}'] == 2 for node in cluster.gateways), "2 down")
    cluster.run("drain", leaver.id, "--no-wait")
    leaver.resume()
    wait_for(lambda: status_of(cluster)["repair"]["copies_stuck"], "the director to want the target")
    for member in cluster.catalog:
        member.pause()
    target.resume()


@pytest.mark.parametrize("victim", ["director", "source", "target", "all"])
@pytest.mark.parametrize("stage", ["copying", "copied", "recorded"])
def test_a_kill_during_a_move_loses_nothing(start_cluster: StartCluster, stage: str, victim: str) -> None:
    # Holders 0 and 3 share a group, so one takes over the other's copies, slowly.
    cluster = start_cluster("--link-mbit", 16, "--set", "region_copies=0,0,0", holders=4, gateways=2)
    leaver, source, _, target = cluster.holders
    noise = Noise(cluster, side=3, block=32).put_all()
    director, target_bytes = director_of(cluster), block_bytes_on(target)
    if stage == "copied":
        start_drain_that_cannot_record(cluster, leaver, target)
    else:
        cluster.run("drain", leaver.id, "--no-wait")
    wait_for(lambda: block_bytes_on(target) > target_bytes, "the first copy")
    if stage == "recorded":
        wait_until_unused(cluster, leaver)

    killed = {"director": [director], "source": [leaver, source], "target": [target], "all": cluster.nodes}[victim]
    for node in killed:
        node.kill()
    for node in cluster.nodes:
        if node not in killed:
            node.resume()
        elif victim != "director":
            node.restart()
    cluster.wait_until_serving()

    gateway = next(index for index, node in enumerate(cluster.gateways) if node.running)
    noise.assert_reads_back(gateway=gateway)
    wait_for(lambda: copies_on(cluster, leaver, gateway) == 0 and block_bytes_on(leaver) == 0, "the drain to end")
    leaver.kill()
    noise.wait_until_whole(gateway=gateway)


def test_a_deposed_director_drops_nothing_that_is_needed(start_cluster: StartCluster) -> None:
    """It is about to drop a draining holder's copies, and wakes when they have moved back."""
    cluster = start_cluster(holders=4, gateways=2)
    first, _, _, second = cluster.holders
    noise = Noise(cluster).put_all()
    deposed = director_of(cluster)
    other = 1 - cluster.gateways.index(deposed)
    cluster.run("drain", "--no-wait", first.id)
    wait_for(lambda: copies_on(cluster, first) == 0, "the copies to move", pause_s=0.005)
    deposed.pause()
    assert cluster.call("DELETE", f"/v1/holders/{first.id}/drain", gateway=other).status < 300
    assert cluster.call("PUT", f"/v1/holders/{second.id}/drain", gateway=other).status < 300
    wait_until_unused(cluster, second, other)
    needed_bytes = block_bytes_on(first)
    deposed.resume()
    wait_for(lambda: block_bytes_on(second) == 0, "the spare copies to be dropped")
    assert block_bytes_on(first) == needed_bytes
    noise.wait_until_whole()


def test_a_director_gives_way_to_a_gateway_that_reaches_more_holders(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3, gateways=2)
    noise = Noise(cluster).put_all()
    (cut_off, other), hidden = cluster.gateways, cluster.holders[0]
    other.kill()
    config = re.sub(r"^revoked = .*\n", "", cut_off.config_file.read_text(), flags=re.M)
    cut_off.config_file.write_text(f'revoked = ["{hidden.id}"]\n{config}')
    cut_off.restart()
    wait_for(lambda: f"directed by {cut_off.id}" in cluster.run("status", check=False).stdout, "it to direct")
    hidden.wipe()
    for node in hidden, other:
        node.restart()
    noise.wait_until_whole(gateway=1)


def test_the_grace_period_outlasts_directors(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "repair_grace_s=8")
    noise = Noise(cluster, side=1).put_all()
    absent = noise.holders(0)[0]
    absent.kill()

    def repair_begins() -> bool:
        """Gives one director just long enough to report."""
        cluster.gateways[0].restart()
        wait_for(lambda: cluster.gateways[0].metrics()["dlvr_copies_stuck"] == 0, "a report")
        time.sleep(1)
        return bool(status_of(cluster)["repair"]["copies_to_make"] or copies_on(cluster, absent) == 0)

    wait_for(repair_begins, "the grace period to end")
    noise.wait_until_whole()


def test_a_new_holder_takes_its_share(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "repair_grace_s=1", "--slowdown", "2:2")
    newcomer = cluster.holders[0]
    newcomer.kill()
    noise = Noise(cluster, side=4).put_all()
    assert copies_on(cluster, newcomer) == 0
    newcomer.restart()
    wait_for(lambda: copies_on(cluster, newcomer) >= len(noise.blocks) / 8, "it to fill")
    noise.wait_until_whole()


def test_a_deleted_datasets_room_comes_back_while_copies_keep_moving(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "region_copies=0,0,0", holders=4)
    twins = cluster.holders[0], cluster.holders[3]  # They share a group.
    kept = Noise(cluster, side=1, name="kept").put_all()
    kept_bytes = sum(map(block_bytes_on, twins))
    Noise(cluster, side=2).put_all()

    def move_away(turn: int) -> None:
        cluster.run("drain", twins[turn % 2].id, "--no-wait")
        wait_until_unused(cluster, twins[turn % 2])
        cluster.run("drain", twins[turn % 2].id, "--cancel")

    move_away(0)
    move_away(1)
    with meanwhile(move_away):
        assert cluster.call("DELETE", "/v1/datasets/noise").status == 200
        wait_for(lambda: max(map(block_bytes_on, twins)) <= 2 * kept_bytes, "its blocks to go")
    kept.assert_reads_back()


def test_refuses_to_drain_the_last_holder_of_a_third_group(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    refused = cluster.run("drain", cluster.holders[0].id, check=False)
    assert refused.returncode != 0 and "three groups" in refused.stderr


def test_every_holder_is_replaced_under_load(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "repair_grace_s=1", holders=8, gateways=2, groups=4)
    noise, fresh = Noise(cluster, side=4).put_all(), Noise(cluster, side=12, name="fresh")
    saved: list[int] = []

    def use(turn: int) -> None:
        noise.assert_reads_back([turn % len(noise.blocks)], gateway=turn % 2)
        assert noise.fresh_frame(gateway=turn % 2).status == 200
        if turn in fresh.blocks:
            assert is_saved(fresh.put(turn, gateway=turn % 2))
            saved.append(turn)

    with meanwhile(use):
        for number, holder in enumerate(cluster.holders):
            holder.wipe()
            if number % 2:
                wait_until_unused(cluster, holder)
            holder.restart()
            noise.wait_until_whole()
            fresh.wait_until_whole(saved)
    noise.wait_until_whole()
    fresh.wait_until_whole(saved)
