"""Holders that lose every write that they had not synced, all at once, still have every acknowledged block."""

from __future__ import annotations

import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import DLVR, Node, StartCluster, pause_together, wait_for
from uploads import Noise, in_parallel, is_saved

REMEMBER_SYNCS = DLVR.parents[1] / "tests/libremember_syncs.so"


def synced_copy(holder: Node) -> Path:
    return holder.dir.with_suffix(".synced")


def lose_unsynced_writes(holder: Node) -> None:
    synced = synced_copy(holder)
    holder.wipe()
    for line in (synced / "names").read_text().splitlines():
        inode, name = line.split()
        (holder.dir / name).write_bytes((synced / inode).read_bytes() if (synced / inode).exists() else b"")
    shutil.rmtree(synced)


@pytest.mark.parametrize("cut_after", [1, 40])
@pytest.mark.on_disk
def test_a_power_cut_of_all_holders_loses_no_acknowledged_block(start_cluster: StartCluster, cut_after: int) -> None:
    assert REMEMBER_SYNCS.exists(), "run scripts/build all"
    cluster = start_cluster(holders=3)
    for holder in cluster.holders:
        holder.wipe()
        synced_copy(holder).mkdir()
        holder.restart({"LD_PRELOAD": str(REMEMBER_SYNCS), "ASAN_OPTIONS": "verify_asan_link_order=0"})
    cluster.wait_until_serving()
    noise = Noise(cluster, side=6)
    saved: list[int] = []

    def put(block: int) -> None:
        if len(saved) < cut_after and is_saved(noise.put(block)):
            saved.append(block)

    with ThreadPoolExecutor(1) as pool:
        uploads = pool.submit(in_parallel, put, noise.blocks)
        wait_for(lambda: len(saved) >= cut_after, "the uploads", pause_s=0.001)
        pause_together(cluster.holders)
        for holder in cluster.holders:
            lose_unsynced_writes(holder)
        uploads.result()

    # One at a time, so that each must have its own copy, and none can be repaired from another.
    for holder in cluster.holders:
        holder.restart()
        cluster.wait_until_serving()
        noise.assert_reads_back(saved)
        assert holder.metrics()["dlvr_damaged_copies"] == 0
        holder.kill()
