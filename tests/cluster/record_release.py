#!/usr/bin/python3
"""Has a released build store some data, and keeps the bytes for test_upgrade.py.

DLVR=RELEASED_PROGRAM tests/cluster/record_release.py tests/cluster/releases/VERSION.tar.xz
"""

from __future__ import annotations

import sys
import tarfile
import tempfile
from pathlib import Path

import numpy as np

from harness import Cluster, temporary_cluster, wait_for
from leaves import Leaves, towards_the_corner
from uploads import MARGIN, block_bytes_on

BLOCK = 16
GRID = (2, 3, 9)  # z, y, x. Long enough for all three sets of regions.
DRAINED, DRAINING = "h5", "h4"  # In the archives from 0.3.0 on.


def mesh_of(cluster: Cluster, name: str = "mesh") -> Leaves:
    return Leaves(cluster, towards_the_corner(2), name, shape=(18, 2, 2))


def fill(cluster: Cluster, kept: Path) -> None:
    coarse = np.random.default_rng(1).integers(0, 16, [2 * side for side in GRID]).astype(np.float32) / 16
    values = np.kron(coarse, np.ones((BLOCK // 2,) * 3, np.float32))
    np.save(kept / "values.npy", values)
    cluster.run("ingest", "--dataset", "deleted", "--block", BLOCK, kept / "values.npy")
    assert cluster.call("DELETE", "/v1/datasets/deleted").status < 300
    wait_for(lambda: not any(map(block_bytes_on, cluster.holders)), "the deleted blocks to go")
    cluster.run("ingest", "--dataset", "whole", "--block", BLOCK, kept / "values.npy")

    # A block that is uploaded alone has a pack of its own kind. The second timestep stays empty.
    description = {"shape": [BLOCK] * 3, "block": BLOCK, "timesteps": 2}
    assert cluster.call("PUT", "/v1/datasets/partial", description).status < 300
    voxels = values[:BLOCK, :BLOCK, :BLOCK].tobytes()
    assert cluster.call("PUT", "/v1/datasets/partial/timesteps/0/blocks/0", voxels).status < 300

    # One voxel of the first block's margin is one step of float32 off. The archives have this from 0.5.0 on.
    assert cluster.call("PUT", "/v1/datasets/rounded", {**description, "shape": [2 * BLOCK, 1, 1]}).status < 300
    for block, line in enumerate(np.ones((2, BLOCK + MARGIN), np.float32)):
        line.view(np.uint32)[BLOCK] += block == 0
        assert cluster.call("PUT", f"/v1/datasets/rounded/timesteps/0/blocks/{block}", line.tobytes()).status < 300

    # The archives have these from 0.6.0 on.
    mesh_of(cluster).create(periodic="xz", times=[0.5], units="g").put_all()
    cluster.run("dataset copy", "mesh", "mesh-copy", "--beside", "mesh")
    cluster.run("derive", "--dataset", "mesh-twice", "2 * mesh")
    (kept / "datasets.json").write_bytes(cluster.call("GET", "/v1/datasets").body)

    for user in "kept", "revoked":
        (kept / f"{user}.token").write_text(cluster.run("token create", user).stdout.strip())
    cluster.run("token revoke", "revoked")
    cluster.run("drain", DRAINED)
    cluster.run("drain", "--no-wait", DRAINING)
    wait_for(lambda: block_bytes_on(cluster.node(DRAINING)) == 0, "the copies to move")
    cluster.back_up(kept / "catalog.db")


def without_owner(entry: tarfile.TarInfo) -> tarfile.TarInfo:
    entry.uid, entry.gid, entry.uname, entry.gname = 0, 0, "", ""
    return entry


def main() -> None:
    with temporary_cluster() as cluster, tempfile.TemporaryDirectory() as kept:
        fill(cluster, Path(kept))
        cluster.down()
        with tarfile.open(sys.argv[1], "w:xz") as archive:
            for path in [*Path(kept).iterdir(), *(holder.dir for holder in cluster.holders)]:
                archive.add(path, path.name, filter=without_owner)


if __name__ == "__main__":
    main()
