"""A derivation uses a copy of its input that repair has yet to record."""

import shutil

from harness import StartCluster, wait_for
from uploads import Noise, block_bytes_on, status_of


def test_a_block_is_derived_from_its_spare_copy(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "region_copies=0,0,0", holders=9, gateways=2)
    noise = Noise(cluster, side=1).put_all()
    homes = noise.holders(0)
    spare = next(holder for holder in cluster.holders if holder not in homes)
    director = cluster.node(wait_for(lambda: status_of(cluster)["repair"]["director"], "a director"))
    other = 1 - cluster.gateways.index(director)
    for node in director, *homes, spare:  # Nothing records the spare until the director's lease has ended.
        node.kill()
    for pack in homes[0].dir.rglob("*.blocks"):
        shutil.copy(pack, spare.dir / pack.relative_to(homes[0].dir))
    spare.restart()
    wait_for(lambda: block_bytes_on(spare) > 0, "the spare copy")

    made = cluster.call("POST", "/v1/datasets/copy/derive", {"expression": "noise"}, gateway=other)
    assert made.status == 200, made
    assert cluster.call("GET", "/v1/datasets/copy/timesteps/0/blocks/0", gateway=other).body == noise.cut(0)
