"""A reduction keeps to the memory that a holder has for work."""

import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

import dlvr

ROOM_MB = 80
NO_REGIONS = "--set", "region_copies=0,0,0"  # With them, an idle holder too may take as much as a block.
WHOLE_BLOCKS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a block of each field is read whole")


def peak_mb(holder):
    return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{holder.pid}/status").read_text())[1]) / 1024


@pytest.mark.parametrize(("fields", "blocks"), [("a", 2), pytest.param("abc", 1, marks=WHOLE_BLOCKS)])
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
