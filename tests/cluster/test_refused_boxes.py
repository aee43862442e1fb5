"""A box that has lost a race leaves copies of its other blocks on three holders. No recovery may save those."""

from __future__ import annotations

import numpy as np

from harness import StartCluster
from uploads import in_parallel

TIMESTEPS = 16


def test_a_recovery_saves_no_part_of_a_box_that_got_a_409(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3, gateways=2)
    described = {"shape": [32, 16, 16], "block": 16, "timesteps": TIMESTEPS}
    assert cluster.call("PUT", "/v1/datasets/run", described).status < 300

    def put(timestep: int, blocks: str, width: int, gateway: int) -> int:
        voxels = np.full((16, 16, width), width, np.float32).tobytes()
        path = f"/v1/datasets/run/timesteps/{timestep}/blocks/{blocks}"
        return cluster.call("PUT", path, voxels, gateway=gateway).status

    def box_loses(timestep: int) -> bool:
        racers = [("0", 24, timestep % 2), ("0/to/1", 32, 1 - timestep % 2)]
        return list(in_parallel(lambda racer: put(timestep, *racer), racers)) == [200, 409]

    lost = list(filter(box_loses, range(TIMESTEPS)))
    cluster.run("recover", check=False)
    assert {put(timestep, "1", 24, 0) for timestep in lost} == {200}
