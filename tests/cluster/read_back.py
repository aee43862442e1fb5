"""Reads saved voxels back through the public API."""

from __future__ import annotations

from typing import Any

import numpy as np

from dlvr.pieces import boxes
from harness import Cluster


def read_back(cluster: Cluster, name: str, timestep: int = 0, gateway: int = 0) -> Any:
    """A whole timestep, of shape (nz, ny, nx)."""
    dataset = cluster.call("GET", f"/v1/datasets/{name}", gateway=gateway).json()
    assert timestep in dataset["ready"]
    values = np.empty(dataset["shape"][::-1], "<f4")
    for block, box in enumerate(boxes(values.shape, [dataset["block"]] * 3)):
        answer = cluster.call("GET", f"/v1/datasets/{name}/timesteps/{timestep}/blocks/{block}", gateway=gateway)
        assert answer.status == 200, answer.body
        values[box] = np.frombuffer(answer.body, "<f4").reshape(values[box].shape)
    return values


def saved_blocks(cluster: Cluster, name: str, timestep: int = 0) -> list[int]:
    return list(cluster.call("GET", f"/v1/datasets/{name}/timesteps/{timestep}").json().get("saved", []))


def noise(*shape: int, seed: int = 1) -> Any:
    return np.random.default_rng(seed).random(shape, dtype="f4")
