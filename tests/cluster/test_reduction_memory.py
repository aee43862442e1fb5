"""A reduction keeps to the memory that a holder has for work."""

import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

import dlvr

ROOM_MB = 80
NO_REGIONS = "--set", "region_copies=0,0,0"  # With them, an idle holder too may take as much as a block.


def peak_mb(holder):
    return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{holder.pid}/status").read_text())[1]) / 1024


@pytest.mark.parametrize(("fields", "blocks"), [("a", 2), ("abc", 1)])
def test_blocks_of_256_stay_within_the_room(start_cluster, fields, blocks):
    cluster = start_cluster(*NO_REGIONS, "--set", f"holder.drawing_mb={ROOM_MB}", holders=3)
    client, holder = dlvr.Client.local(cluster.dir), cluster.holders[0]
    for name in fields:
        client.upload(name, np.random.default_rng(0).random((256, 256, 256 * blocks), "f4"), block=256)
    for other in cluster.holders[1:]:
        other.kill()
    holder.restart()
    client.statistics("a", level=3)
    before = peak_mb(holder)
    with ThreadPoolExecutor(4) as threads:
        list(threads.map(client.statistics, ["*".join(fields)] * 4))
    assert peak_mb(holder) - before < ROOM_MB


def test_blocks_that_are_read_in_slabs_give_the_same_bits(start_cluster):
    answers = []
    for room_mb in 0, 8:
        client = dlvr.Client.local(start_cluster(*NO_REGIONS, "--set", f"holder.drawing_mb={room_mb}", holders=3).dir)
        for seed, name in enumerate("ab"):
            client.upload(name, np.random.default_rng(seed).random((128, 100, 140), "f4"), block=128)
        found = client.statistics("a * b", where={"b": (0.5, None)})
        pictures = (client.project("a", axis, kind="mean", weight="b").values.tobytes() for axis in ("z", (1, 2, 3)))
        answers.append([found.count, found.mean, found.std, *pictures])
    assert answers[0] == answers[1]
