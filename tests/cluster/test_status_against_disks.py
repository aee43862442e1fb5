"""After seeded random faults, the status counts what is really on the running holders' disks."""

from __future__ import annotations

import random
import struct
from collections import Counter
from pathlib import Path

import pytest

from harness import Node, StartCluster, dlvr, wait_for
from test_failing_disks import NO_REGIONS, packs
from uploads import Noise, status_of


def block_in(pack: Path) -> int | None:
    """Each upload makes a pack of one block. None if that is dropped or marked as damaged."""
    block, flag = struct.unpack_from("<48xI52xB", pack.read_bytes())
    return block if flag == 0 else None


def strike(holder: Node, dice: random.Random, blocks: range) -> str:
    fault = dice.choice(["dies", "loses some", "loses some", "loses some and is full", "is wiped", "recovers"])
    lost = dice.sample(blocks, 9)
    holder.kill()
    if fault == "dies":
        return fault
    if fault == "is wiped":
        holder.wipe()
    for pack in packs(holder):
        if fault.startswith("loses some") and block_in(pack) in lost:
            pack.unlink()
    dlvr("lend", "--config", holder.config_file, "--disk", "2MB" if fault.endswith("full") else "1GB")
    holder.restart()
    return fault


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_the_status_matches_the_disks_after_random_faults(start_cluster: StartCluster, seed: int) -> None:
    cluster, dice = start_cluster(*NO_REGIONS, holders=3), random.Random(seed)
    noise = Noise(cluster, block=32).put_all()

    def is_true() -> bool:
        repair = status_of(cluster)["repair"]
        copies = Counter(block for node in cluster.holders if node.running for block in set(map(block_in, packs(node))))
        on_disks = sum(copies[block] < 3 for block in noise.blocks), sum(copies[block] == 0 for block in noise.blocks)
        return repair["current"] and (repair["blocks_short"], repair["blocks_unreadable"]) == on_disks

    history = []
    for _ in range(8):
        struck = dice.sample(cluster.holders, dice.choice([1, 1, 2]))
        history.append([f"{holder} {strike(holder, dice, noise.blocks)}" for holder in struck])
        cluster.wait_until_serving()
        wait_for(is_true, f"the status to match the disks after {history}")
