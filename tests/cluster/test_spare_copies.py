"""A copy that is not on record serves reads when those on record cannot."""

from __future__ import annotations

import shutil

from harness import StartCluster, wait_for
from uploads import Noise, block_bytes_on


def test_a_block_is_read_from_its_spare_copy_without_repair(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=4)
    noise = Noise(cluster, side=1).put_all()
    noise.assert_reads_back()
    homes = noise.holders(0)
    [spare] = set(cluster.holders) - set(homes)
    for node in *cluster.catalog, *homes, spare:  # So nothing can record the spare copy, or drop it.
        node.kill()
    for pack in homes[0].dir.rglob("*.blocks"):
        copy = spare.dir / pack.relative_to(homes[0].dir)
        copy.parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(pack, copy)
    assert noise.get(0).status == 503

    spare.restart()
    wait_for(lambda: block_bytes_on(spare) > 0, "the spare copy")
    wait_for(lambda: noise.get(0).body == noise.cut(0), "the block", 30)
    assert cluster.call("GET", "/v1/datasets/noise/timesteps/0/voxels").body.endswith(noise.cut(0))
