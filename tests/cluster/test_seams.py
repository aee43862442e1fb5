"""Blocks of two volumes in one timestep, as racing uploads leave them."""

import pytest

from harness import StartCluster, wait_for
from test_cuts_and_surfaces import violations
from uploads import Noise, is_saved


class Seam(Exception):
    """A frame differs from the reference for the voxels that were saved."""


@pytest.mark.xfail(strict=True, raises=Seam, reason="a block's margin is not compared with its saved neighbours")
def test_a_timestep_of_two_uploads_is_drawn_as_it_is_read_or_not_at_all(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "region_copies=0,0,0", holders=3)
    rivals = Noise(cluster, seed=1), Noise(cluster, seed=2)
    if all(is_saved(rivals[block % 2].put(block)) for block in rivals[0].blocks):
        transfer = {"scale": "linear", "unit_length": 1, "points": [[0, 1, 0, 0, 1], [1, 0, 0, 1, 1]]}
        view = rivals[0].request() | {"transfer": transfer, "full_detail": True, "limit_ms": 50_000}
        png = wait_for(
            lambda: (answer := cluster.call("POST", "/v1/frames", view)).status == 200 and answer.body, "a frame"
        )
        if "picture.pixels" in violations(cluster, png):
            raise Seam
