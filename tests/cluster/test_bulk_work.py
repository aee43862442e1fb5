"""Loading that takes long, by its size or its link, holds up no frame and is not done twice."""

from __future__ import annotations

import struct
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

import dlvr
from harness import StartCluster, wait_for
from test_saving import all_block_bytes_on
from uploads import is_saved


@pytest.mark.timed
def test_a_frame_does_not_queue_behind_plans_for_loading(start_cluster: StartCluster) -> None:
    """Its automatic range needs a histogram, and each plan a layout of 262,144 blocks."""
    cluster, timesteps = start_cluster(), 24
    assert cluster.call("PUT", "/v1/datasets/small", {"shape": [16] * 3, "block": 16, "timesteps": 2}).status == 200
    for timestep in range(2):
        voxels = np.arange(timestep, timestep + 16**3, dtype=np.float32).tobytes()
        assert is_saved(cluster.call("PUT", f"/v1/datasets/small/timesteps/{timestep}/blocks/0", voxels).status)
    request = {"dataset": "small", "width": 64, "limit_ms": 500}
    wait_for(lambda: cluster.call("POST", "/v1/frames", request).status == 200, "a frame of the first timestep")
    large = {"shape": [1024] * 3, "block": 16, "timesteps": timesteps}
    assert cluster.call("PUT", "/v1/datasets/large", large).status == 200
    dataset = struct.pack("<Q", int(cluster.call("GET", "/v1/datasets/large").json().get("id", "0"), 16))
    bodies = [b"\x0a\x05large\x10%c\x1a\x01\x00\x29%b" % (timestep, dataset) for timestep in range(timesteps)]
    with ThreadPoolExecutor(timesteps) as pool:
        plans = [pool.submit(cluster.call, "POST", "/v1/ingest/plan", body) for body in bodies]
        time.sleep(0.3)  # Nothing shows that they have queued. A frame that came before them would only pass.
        began = time.monotonic()
        answer = cluster.call("POST", "/v1/frames", request | {"timestep": 1})
        took_s = time.monotonic() - began
    plans_took_s = time.monotonic() - began
    assert answer.status == 200 or answer.json()["reason"] == "no_time"
    assert took_s < max(0.7, plans_took_s / 4)  # A busy machine delays both.
    assert 200 in (plan.result().status for plan in plans)


def test_an_upload_through_a_narrow_gateway_makes_three_copies(start_cluster: StartCluster, tmp_path: Path) -> None:
    no_filling = "--set", "repair_grace_s=600"  # As on a site. A cube that has moved has a fourth copy for a while.
    cluster = start_cluster("--gateway-mbit", 20, "--set", "region_copies=0,0,0", *no_filling, holders=12, groups=4)
    np.save(tmp_path / "a.npy", values := np.random.default_rng(1).random((128, 128, 256), np.float32))
    cluster.run("ingest", "--dataset", "direct", "--block", 32, "--wait", 0, tmp_path / "a.npy")
    three_copies = sum(map(all_block_bytes_on, cluster.holders))
    with dlvr.Client.local(cluster.dir) as client:
        client.upload("narrow", values, block=32, progress=False)
    assert sum(map(all_block_bytes_on, cluster.holders)) - three_copies < 3.5 / 3 * three_copies
