"""Holders that leave at night are waited for, and keep their copies. See also src/tools/days/days_test.cpp."""

from __future__ import annotations

import re
import time

from harness import Cluster, Json, Node, StartCluster, wait_for
from uploads import Noise, copies_on, status_of

GRACE = "--set", "repair_grace_s=1"
EQUAL_SPEEDS = "--slowdown", "4:4"  # Shares follow measured speeds.
NIGHT_S = 3  # Over twice that.


def declare(cluster: Cluster, holders: list[Node], part_time: bool = True, unseen: bool = False) -> None:
    """A restart can outlast a short grace period, and so cost a holder its copies, unless no gateway sees it."""
    if unseen:
        cluster.gateways[0].kill()
    for holder in holders:
        config = re.sub(r"part_time = \w+\n", "", holder.config_file.read_text())
        holder.config_file.write_text(config.replace("[holder]\n", f"[holder]\npart_time = {str(part_time).lower()}\n"))
        holder.restart()
    if unseen:
        wait_for(lambda: all(holder.metrics() for holder in holders), "their start")
        cluster.gateways[0].restart()
    wait_for(lambda: all(entry["part_time"] == part_time for entry in entries(cluster, holders)), "the owners' word")
    cluster.wait_until_serving()


def entries(cluster: Cluster, holders: list[Node]) -> list[Json]:
    return [entry for entry in status_of(cluster)["holders"] if entry["name"] in {holder.id for holder in holders}]


def copies_of(cluster: Cluster, holders: list[Node]) -> int:
    return sum(entry["copies"] for entry in entries(cluster, holders))


def settled(cluster: Cluster) -> Json:
    def report() -> Json | None:
        repair: Json = status_of(cluster)["repair"]
        return repair if repair["current"] and repair["copies_to_make"] == 0 else None

    return wait_for(report, "repair to end")


def wait_for_steady_copies(cluster: Cluster) -> None:
    wait_for(lambda: settled(cluster)["blocks_without_steady_copy"] == 0, "steady copies")


def leave(cluster: Cluster, holders: list[Node]) -> None:
    for holder in holders:
        holder.kill()
    cluster.wait_until_serving()
    time.sleep(NIGHT_S)


def come_back(cluster: Cluster, holders: list[Node]) -> None:
    for holder in holders:
        holder.restart()
    cluster.wait_until_serving()


def test_uploads_get_a_steady_copy_though_their_layout_names_none(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*EQUAL_SPEEDS, "--set", "cluster_edge=1")
    steady, *sleepers = cluster.holders
    declare(cluster, sleepers)
    steady.kill()
    wait_for(lambda: entries(cluster, [steady])[0]["state"] != "up", "its absence")
    noise = Noise(cluster, side=4)
    assert noise.put(0) == 200  # This fixes the timestep's layout.
    steady.restart()
    cluster.wait_until_serving()
    for block in noise.blocks[1:]:
        assert noise.put(block) == 200
        assert steady in noise.holders(block)


def test_an_owners_word_keeps_blocks_readable_at_night_and_safe_from_two_losses(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*GRACE, *EQUAL_SPEEDS)
    noise = Noise(cluster, side=4).put_all()
    leavers = noise.holders(0)
    declare(cluster, leavers, unseen=True)
    wait_for_steady_copies(cluster)
    later = Noise(cluster, name="later").put_all()
    assert all(set(later.holders(block)) != set(leavers) for block in later.blocks)

    leave(cluster, leavers)
    repair = settled(cluster)
    assert repair["blocks_short"] == repair["blocks_short_for_now"]
    assert repair["blocks_short"] > len(noise.blocks) / 2, "their copies were made again"
    assert "3 are part-time, and 3 of those down" in cluster.run("status").stdout
    noise.assert_reads_back()
    assert noise.draws_whole()

    lost = [holder for holder in cluster.holders if holder not in leavers][:2]
    for holder in lost:
        holder.wipe()
    come_back(cluster, leavers + lost)
    noise.wait_until_whole()
    later.wait_until_whole()


def test_learns_from_two_nights_and_keeps_the_copies_that_come_back(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*GRACE, *EQUAL_SPEEDS, holders=9)
    noise = Noise(cluster, side=6).put_all()
    leavers = noise.holders(0)
    held = copies_of(cluster, leavers)
    leave(cluster, leavers)
    wait_for(lambda: copies_of(cluster, leavers) == 3 * settled(cluster)["blocks_unreadable"], "their replacement")
    assert noise.get(0).status == 503

    stranded = settled(cluster)["blocks_unreadable"]
    copied = cluster.gateways[0].metrics()["dlvr_repair_bytes_total"]
    come_back(cluster, leavers)
    wait_for(lambda: copies_of(cluster, leavers) > held / 2, "their copies to go on record again")
    # Only the blocks that were unreadable may be copied, from the first holder to return in place of the other two.
    most_bytes = 2 * stranded * copied / (held - 3 * stranded)
    assert cluster.gateways[0].metrics()["dlvr_repair_bytes_total"] - copied <= most_bytes + 1
    wait_for(lambda: all(entry["grace_s"] > NIGHT_S for entry in entries(cluster, leavers)), "a longer grace period")
    assert not any(entry["part_time"] for entry in status_of(cluster)["holders"])

    leave(cluster, leavers)
    come_back(cluster, leavers)
    wait_for(lambda: all(entry["part_time"] for entry in entries(cluster, leavers)), "the pattern to be known")
    wait_for_steady_copies(cluster)

    cluster.gateways[0].restart()
    leave(cluster, leavers)
    assert {entry["name"] for entry in status_of(cluster)["holders"] if entry["part_time"]} == {h.id for h in leavers}
    noise.assert_reads_back()


def test_a_part_time_holder_is_not_waited_for_for_ever(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*GRACE, "--set", "part_time_grace_s=4")
    noise = Noise(cluster).put_all()
    holder = noise.holders(0)[0]
    declare(cluster, [holder], unseen=True)
    assert copies_on(cluster, holder) > 0
    left = time.monotonic()
    holder.kill()
    wait_for(lambda: copies_on(cluster, holder) == 0, "its copies to be made again")
    assert time.monotonic() - left > 4
    noise.wait_until_whole()


def test_a_running_gateway_acts_on_an_owners_word(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "repair_grace_s=600", *EQUAL_SPEEDS)
    noise = Noise(cluster).put_all()
    leavers = noise.holders(0)
    declare(cluster, leavers)
    wait_for(lambda: all(set(noise.holders(block)) - set(leavers) for block in noise.blocks), "steady copies")
    later = Noise(cluster, name="later").put_all()
    assert all(set(later.holders(block)) != set(leavers) for block in later.blocks)
    leave(cluster, leavers)
    noise.assert_reads_back()
    later.assert_reads_back()


def test_a_short_return_starts_the_grace_period_again(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "repair_grace_s=6")
    holder = Noise(cluster).put_all().holders(0)[0]
    leave(cluster, [holder])
    come_back(cluster, [holder])
    left = time.monotonic()
    holder.kill()
    wait_for(lambda: copies_on(cluster, holder) == 0, "its copies to be made again")
    assert time.monotonic() - left > 6


def test_an_owner_can_take_the_word_back(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    Noise(cluster, side=2).put_all()
    declare(cluster, cluster.holders)
    advice = "8 are on part-time holders only: add a steady holder"
    wait_for(lambda: advice in cluster.run("status").stdout, "the director's report from after their restarts")
    declare(cluster, cluster.holders[:1], part_time=False)
    assert settled(cluster)["blocks_without_steady_copy"] == 0


def test_a_cluster_that_was_switched_off_holds_it_against_nobody(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "repair_grace_s=5", holders=4)
    noise = Noise(cluster, side=1).put_all()
    noise.holders(0)[0].kill()
    wait_for(lambda: settled(cluster)["blocks_short"], "the director to notice")
    cluster.down()
    time.sleep(10)
    cluster.up()
    settled(cluster)
    assert {entry["grace_s"] for entry in status_of(cluster)["holders"]} == {5}
