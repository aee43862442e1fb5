"""What holders keep, and what the status says of it, beside owners' limits, nights and deletions."""

from __future__ import annotations

from harness import StartCluster, dlvr, wait_for
from test_disks import flip_bits
from test_failing_disks import NO_REGIONS, packs
from uploads import Noise, block_bytes_on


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
