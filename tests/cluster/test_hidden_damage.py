"""Damage that nobody has read is found in time, is repaired whatever its disk refuses, and never costs a good copy."""

from __future__ import annotations

import re
import shutil
import time
from pathlib import Path

import pytest

from harness import DLVR, Node, StartCluster, wait_for
from test_disks import BLOCK_PATH, BLOCKS, expect_blocks, flip_bits, incompressible_volume, ingest
from test_failing_disks import NO_REGIONS, packs
from test_saving import all_block_bytes_on
from uploads import Noise, block_bytes_on, copies_on

READ_ONLY = DLVR.parents[1] / "tests/libread_only.so"
FOR_EVER_S = 10**8


def configure(node: Node, key: str, value: int) -> None:
    """Changes a key that its config file has, from its next start."""
    config, changes = re.subn(rf"^{key} = .*", f"{key} = {value}", node.config_file.read_text(), flags=re.M)
    assert changes == 1
    node.config_file.write_text(config)


def read_only_while(mark: Path) -> dict[str, str]:
    assert READ_ONLY.exists(), "run scripts/build all"
    preload = {"LD_PRELOAD": str(READ_ONLY), "ASAN_OPTIONS": "verify_asan_link_order=0"}
    return preload | {"DLVR_READ_ONLY_FILE": str(mark)}


def damage_first_copy_in(paths: list[Path]) -> None:
    """In level 0, past a table of up to 64 items."""
    flip_bits(paths, start=4000, step=1 << 30)


@pytest.mark.parametrize("damaged", [2, 3])
def test_a_returning_copy_is_not_dropped_for_damaged_ones(start_cluster: StartCluster, damaged: int) -> None:
    cluster = start_cluster("--set", "repair_grace_s=1", "--set", f"scrub_period_s={FOR_EVER_S}", *NO_REGIONS)
    noise, gateway = Noise(cluster, side=1).put_all(), cluster.gateways[0]
    away = noise.holders(0)[0]
    away.kill()
    noise.wait_until_whole()
    configure(gateway, "repair_grace_s", FOR_EVER_S)  # So that no move between holders reads the block.
    gateway.restart()
    cluster.wait_until_serving()
    noise.wait_until_whole()
    homes = noise.holders(0)
    for home in homes[:damaged]:
        damage_first_copy_in(packs(home))

    away.restart()
    wait_for(lambda: not packs(away) or away in noise.holders(0), "its copy to be dropped or used")
    for home in homes[damaged:]:
        home.wipe()
    wait_for(lambda: noise.get(0).status == 200, "a good copy", timeout_s=30)
    noise.assert_reads_back()


@pytest.mark.parametrize("old_packs", ["as left", "put back"])
def test_a_restart_keeps_the_repaired_copies(start_cluster: StartCluster, tmp_path: Path, old_packs: str) -> None:
    """The disk is read-only while the damage is found. Old packs that are put back leave every damaged twin there."""
    cluster = start_cluster("--set", "scrub_period_s=3", "--set", "cluster_edge=1", *NO_REGIONS, holders=3)
    values, mark, (sick, *others) = incompressible_volume(1), tmp_path / "read-only", cluster.holders
    ingest(cluster, values)  # Its packs have many blocks, and those of single uploads have one.
    noise = Noise(cluster).put_all()
    sick.restart(read_only_while(mark))
    cluster.wait_until_serving()
    whole_bytes, spoiled = all_block_bytes_on(sick), packs(sick)
    sick.pause()
    mark.touch()
    damage_first_copy_in(spoiled)
    kept = [shutil.copy(pack, tmp_path) for pack in spoiled]
    sick.resume()
    wait_for(lambda: sick.metrics()["dlvr_damaged_copies"] >= len(spoiled), "the scrub to find the damage")
    mark.unlink()
    wait_for(lambda: all_block_bytes_on(sick) == whole_bytes, "the repair")

    for other in others:
        other.wipe()
    sick.kill()
    for pack in kept if old_packs == "put back" else []:
        shutil.copy(pack, sick.dir)
    configure(sick, "scrub_period_s", FOR_EVER_S)
    sick.restart()
    paths = [*map(noise.path, noise.blocks), *map(BLOCK_PATH.format, range(len(BLOCKS)))]
    wait_for(lambda: all(cluster.call("GET", path).status == 200 for path in paths), "a good copy of every block")
    noise.assert_reads_back()
    expect_blocks(cluster, values)


def test_copies_damaged_on_a_read_only_disk_are_made_elsewhere(start_cluster: StartCluster, tmp_path: Path) -> None:
    """The holder still has the rest of each cube, so it is the first choice."""
    cluster = start_cluster("--set", "scrub_period_s=4", "--set", "cluster_edge=2", *NO_REGIONS)
    noise, mark = Noise(cluster, side=4).put_all(), tmp_path / "read-only"
    sick = max(cluster.holders, key=block_bytes_on)
    sick.restart(read_only_while(mark))
    cluster.wait_until_serving()
    before, spoiled = copies_on(cluster, sick), packs(sick)[:5]
    sick.pause()
    mark.touch()
    damage_first_copy_in(spoiled)
    sick.resume()
    wait_for(lambda: copies_on(cluster, sick) <= before - len(spoiled), "other holders to take the copies", 60)
    noise.wait_until_whole()
    for holder in cluster.holders:
        if holder.group != sick.group:
            holder.kill()
    noise.assert_reads_back()
    assert all(pack.exists() for pack in spoiled), "the disk was read-only"


@pytest.mark.parametrize("restarts", [0, 4])
def test_the_scrub_finds_all_damage_within_one_period(start_cluster: StartCluster, restarts: int) -> None:
    """The damage comes in the middle of a pass. Nothing else runs that could read or repair."""
    period_s = 40
    cluster = start_cluster("--set", f"scrub_period_s={period_s}", *NO_REGIONS, holders=3)
    noise, holder = Noise(cluster, side=4).put_all(), cluster.holders[0]
    for node in cluster.nodes:
        node.kill()
    holder.restart()
    time.sleep(0.6 * period_s)
    holder.pause()
    assert len(packs(holder)) == len(noise.blocks)
    damage_first_copy_in(packs(holder))
    holder.resume()
    due = time.monotonic() + 1.15 * period_s + 2
    for _ in range(restarts):
        time.sleep(period_s / 5)
        holder.restart()

    def is_all_found() -> bool:
        return all(Path(f"{pack}.0.damaged").exists() for pack in packs(holder))

    wait_for(is_all_found, "the scrub to find every damaged copy", due - time.monotonic())
