"""Any `policy.cluster_edge` can be derived."""

import numpy as np

import dlvr


def test_a_large_cube_is_derived_in_parts_that_stay_together(start_cluster):
    cluster = start_cluster("--set", "policy.cluster_edge=10")
    client, values = dlvr.Client.local(cluster.dir), np.random.default_rng(0).random((8, 8, 700), "f4")
    client.upload("a", values, block=64)
    client.derive("twice", "a * 2")
    path = "/v1/datasets/twice/timesteps/0"
    assert cluster.call("GET", f"{path}/voxels").body.endswith((2 * values).tobytes())
    homes = (cluster.call("GET", f"{path}/blocks/{block}/holders").json() for block in range(10))
    assert len({frozenset(entry["holder"] for entry in three) for three in homes}) == 1
