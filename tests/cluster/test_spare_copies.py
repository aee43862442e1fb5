"""A copy that is not on record serves reads, reductions and frames when those on record cannot."""

from __future__ import annotations

import shutil

import pytest

import dlvr
from harness import StartCluster, wait_for
from uploads import Noise, block_bytes_on


@pytest.fixture(scope="module")
def noise(start_module_cluster: StartCluster) -> Noise:
    """Its homes are down. Most holders run on, so that the gateway keeps its lease without the catalog."""
    cluster = start_module_cluster("--set", "region_copies=0,0,0", holders=9)
    noise = Noise(cluster, side=1).put_all()
    noise.assert_reads_back()
    homes = noise.holders(0)
    spare = next(holder for holder in cluster.holders if holder not in homes)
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
    return noise


def test_a_block_is_read_from_its_spare_copy_without_repair(noise: Noise) -> None:
    assert noise.get(0).body == noise.cut(0)
    assert noise.cluster.call("GET", "/v1/datasets/noise/timesteps/0/voxels").body.endswith(noise.cut(0))


def test_a_block_is_reduced_from_its_spare_copy_without_repair(noise: Noise) -> None:
    assert dlvr.Client.local(noise.cluster.dir).statistics("noise", timestep=0).count == noise.block**3


def test_a_block_is_drawn_from_its_spare_copy_without_repair(noise: Noise) -> None:
    assert noise.draws_whole()
