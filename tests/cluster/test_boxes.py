"""Uploads of several blocks at a time, and what `check_copies` says of them."""

from __future__ import annotations

import os

import numpy as np
import pytest

from harness import StartCluster
from test_failing_disks import NO_REGIONS, packs
from uploads import Noise, in_parallel


@pytest.mark.parametrize(("shape", "last"), [((64, 64, 64), 63), ((2048, 16, 320), 19 * 128)])
def test_of_two_racing_boxes_one_wins_whole(start_cluster: StartCluster, shape: tuple[int, ...], last: int) -> None:
    """They begin alike. The second box is a column through 20 of the catalog's pages."""
    cluster = start_cluster("--set", "cluster_edge=1", *NO_REGIONS, gateways=2)
    blocks = range(64) if last == 63 else range(0, last + 1, 128)
    rivals = np.zeros((2, shape[2], shape[1], 64 if last == 63 else 24), np.float32)
    rivals[0, 28:], rivals[1, 28:] = 1, 2

    def race(dataset: str) -> None:
        assert cluster.call("PUT", dataset, {"shape": shape, "block": 16, "timesteps": 1}).status < 300
        path = f"{dataset}/timesteps/0/blocks"

        def put(n: int) -> int:
            return cluster.call("PUT", f"{path}/0/to/{last}", rivals[n].tobytes(), gateway=n).status

        statuses = in_parallel(put, range(2))
        assert sorted(statuses) == [200, 409]
        saved = {np.frombuffer(cluster.call("GET", f"{path}/{block}").body, np.float32).max() for block in blocks}
        assert saved == {0, 1 + statuses.index(200)}

    for turn in range(8):
        race(f"/v1/datasets/race{turn}")


def test_copies_that_were_not_read_in_time_are_not_called_lacking(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REGIONS, holders=3)
    Noise(cluster, side=1).put_all()

    def check() -> tuple[list[int], list[int]]:
        answer = cluster.call("GET", "/v1/datasets/noise/timesteps/0?check_copies").json()
        return answer["lacking_copies"], answer.get("unchecked", [])

    assert check() == ([], [])
    (pack,) = packs(cluster.holders[0])
    os.mkfifo(hanging := pack.with_name("pipe"))
    hanging.rename(pack)
    assert check() == ([], [0])
    cluster.holders[0].kill()
    assert check() == ([0], [])
