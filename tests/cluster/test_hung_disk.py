"""A holder whose disk takes no writes holds up no upload or gateway for long."""

from __future__ import annotations

import time
from pathlib import Path

from harness import DLVR, StartCluster
from uploads import Noise, meanwhile

HANG_SYNCS = DLVR.parents[1] / "tests/libhang_syncs.so"


def test_a_put_passes_over_a_holder_that_only_reads(start_cluster: StartCluster, tmp_path: Path) -> None:
    assert HANG_SYNCS.exists(), "run scripts/build all"
    cluster, hang = start_cluster(holders=4, groups=4), tmp_path / "hang"
    preload = {"LD_PRELOAD": str(HANG_SYNCS), "ASAN_OPTIONS": "verify_asan_link_order=0"}
    cluster.holders[0].restart(preload | {"DLVR_HANG_FILE": str(hang)})
    cluster.wait_until_serving()
    old, new = Noise(cluster, name="old").put_all(), Noise(cluster, side=2, name="new")
    hang.touch()
    with meanwhile(lambda turn: old.get(turn % len(old.blocks))):
        began = time.monotonic()
        new.put_all()
        assert time.monotonic() - began < 20  # The holder gives its disk up after 30 s.
    hang.unlink()
    new.assert_reads_back()
