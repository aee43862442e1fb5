"""What holders keep, and what the status says of it, beside owners' limits, nights and deletions."""

from __future__ import annotations

import time

from harness import Cluster, Json, Node, StartCluster, dlvr, wait_for
from test_disks import flip_bits
from test_failing_disks import NO_REGIONS, packs
from test_status import shorten_certificate
from uploads import Noise, block_bytes_on, status_of


def entry_of(cluster: Cluster, holder: Node) -> Json:
    return next(entry for entry in status_of(cluster)["holders"] if entry["name"] == holder.id)


def field_beside(first: Noise, name: str) -> Noise:
    assert first.cluster.call("PUT", f"/v1/datasets/{name}", {"beside": first.name, "timesteps": 1}).status < 300
    return Noise(first.cluster, first.side, first.block, name).put_all()


def lie_together(one: Noise, other: Noise) -> bool:
    return all(len(set(one.holders(block)) & set(other.holders(block))) == 3 for block in one.blocks)


def test_the_damaged_copies_of_a_deleted_dataset_go(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "scrub_period_s=2", *NO_REGIONS, holders=3)
    Noise(cluster, side=1, block=128).put_all()
    sick = cluster.holders[0]
    sick.kill()
    dlvr("lend", "--config", sick.config_file, "--disk", "2MB")  # So that no good copy takes its place.
    flip_bits(packs(sick), start=3000, step=1 << 30)
    sick.restart()
    wait_for(lambda: block_bytes_on(sick) == 0, "the scrub")
    assert packs(sick)
    cluster.run("dataset delete", "noise")
    wait_for(lambda: not packs(sick), "the damaged pack to go", timeout_s=30)


def test_blocks_that_have_lost_a_copy_do_not_only_wait_for_a_part_time_holder(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REGIONS, holders=3)
    sleeper, wiped, _ = cluster.holders
    Noise(cluster, side=1, block=128).put_all()
    Noise(cluster, side=2, name="small").put_all()
    dlvr("lend", "--config", sleeper.config_file, "--part-time")
    wait_for(lambda: entry_of(cluster, sleeper)["part_time"], "the owner's word")
    sleeper.kill()
    wiped.wipe()
    dlvr("lend", "--config", wiped.config_file, "--disk", "2MB")  # Only the small blocks fit.
    wiped.restart()

    def figures() -> tuple[float, ...]:
        metrics = cluster.gateways[0].metrics()
        return tuple(metrics[f"dlvr_{name}"] for name in ("copies_stuck", "blocks_short", "blocks_short_for_now"))

    wait_for(lambda: figures() == (1, 9, 8), "the large block alone to raise the alert")


def test_hours_that_are_set_outside_them_reach_the_cluster(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    lent, hour = cluster.holders[0], time.localtime().tm_hour
    cluster.gateways[0].kill()
    dlvr("lend", "--config", lent.config_file, "--hours", f"{(hour + 5) % 24:02}:00-{(hour + 17) % 24:02}:00")
    wait_for(lambda: "starting again" in lent.log.read_text(), "the holder to stop")
    cluster.gateways[0].restart()
    wait_for(lambda: entry_of(cluster, lent)["part_time"], "the owner's word")
    wait_for(lambda: entry_of(cluster, lent)["state"] == "down", "the holder to count as off")


def test_a_field_leaves_a_holder_that_has_no_room_for_those_beside_it(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REGIONS)
    density = Noise(cluster, side=1, block=128, name="density").put_all()
    small = density.holders(0)[0]
    dlvr("lend", "--config", small.config_file, "--disk", "12MB")
    wait_for(lambda: 0 < entry_of(cluster, small)["free_bytes"] < 12e6, "the limit")
    speed = field_beside(density, "speed")
    wait_for(lambda: lie_together(density, speed) and block_bytes_on(small) == 0, "the first field to move")
    density.assert_reads_back()


def test_a_dead_holder_is_drained_while_another_sleeps(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REGIONS)
    homes = Noise(cluster, side=1).put_all().holders(0)
    dead = next(holder for holder in cluster.holders if holder not in homes and holder.group != homes[0].group)
    dlvr("lend", "--config", homes[0].config_file, "--part-time")
    wait_for(lambda: entry_of(cluster, homes[0])["part_time"], "the owner's word")
    for holder in homes[0], dead:
        holder.kill()
    dlvr("drain", "--dir", cluster.dir, dead.id, timeout_s=90)
    assert cluster.revoked() == [dead.id]


def test_the_certificate_of_a_holder_that_is_off_still_counts(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    holder, gateway = cluster.holders[0], cluster.gateways[0]
    wait_for(lambda: "joined through" in holder.log.read_text(), "its first join")
    holder.kill()
    joins = holder.log.read_text().count("joined through")
    shorten_certificate(cluster, holder, 5)
    holder.restart()
    wait_for(lambda: holder.log.read_text().count("joined through") > joins, "it to join again")
    holder.kill()
    gateway.restart()
    wait_for(lambda: gateway.metrics()["dlvr_certificate_seconds_left"] <= 5 * 24 * 3600, "the alert")


def test_fields_stay_together_when_the_one_between_them_is_deleted(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "cluster_edge=1", *NO_REGIONS)
    density = Noise(cluster, name="density").put_all()
    Noise(cluster, name="heat")
    assert cluster.call("PUT", "/v1/datasets/speed", {"beside": "heat", "timesteps": 1}).status < 300
    cluster.run("dataset move", "heat", "--beside", "density")
    cluster.run("dataset delete", "heat")
    speed = Noise(cluster, name="speed").put_all()
    wait_for(lambda: lie_together(density, speed), "the fields to lie together", pause_s=0.5)
