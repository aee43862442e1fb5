"""Frames at a gateway that does not reach the catalog, of data that has changed since."""

from __future__ import annotations

import numpy as np

import dlvr
from catalog_link import catalog_link
from harness import StartCluster, manifest_of, wait_for

CUT = 1  # The gateway whose link stalls.


def test_a_frame_from_remembered_places_blames_no_healthy_holder(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "region_copies=0,0,0", holders=12, gateways=2, groups=4)
    with catalog_link(cluster, cluster.gateways[CUT]) as link:
        for name in "density", "pressure", "heat":
            cluster.run("synth", "--dataset", name, "--shape", 96, "--block", 16, "--wait", 0)
        fog = {"scale": "linear", "unit_length": 96, "points": [[0, 1, 1, 1, 0.5]]}
        plain = {"dataset": "pressure", "timestep": 0, "transfer": fog, "limit_ms": 10_000}
        coloured = plain | {"dataset": "heat", "colour_by": {"dataset": "pressure"}}
        wait_for(
            lambda: cluster.call("POST", "/v1/frames", coloured | {"width": 64}, gateway=CUT).status == 200, "a frame"
        )
        link.clear()
        cluster.run("dataset move", "pressure", "--beside", "density")

        def has_left_its_places(block: int) -> bool:
            answer = cluster.call("GET", f"/v1/datasets/pressure/timesteps/0/blocks/{block}/holders", gateway=CUT)
            return answer.json() == [] if answer.status == 200 else answer.json()["reason"] == "from_memory"

        wait_for(lambda: any(map(has_left_its_places, range(6**3))), "old copies to go", 180, pause_s=1)

        def outcome(request: dict) -> str:
            answer = cluster.call("POST", "/v1/frames", request | {"width": 96}, gateway=CUT)
            if answer.status == 503:
                return answer.json()["reason"]
            manifest = manifest_of(answer.body)
            assert -1 not in manifest["blocks"]["level"]
            assert all(event["kind"] != "failure" for event in manifest["events"])
            return "whole"

        wait_for(lambda: outcome(plain) == "from_memory", "a refusal that names the cause")
        # The colours may have moved to the very holders that draw.
        wait_for(lambda: {outcome(coloured)} & {"from_memory", "whole"}, "the same for colours")
        with dlvr.Client([cluster.gateways[CUT].url, cluster.gateways[0].url], cluster.token) as client:
            assert -1 not in list(client.progressive(plain | {"width": 96}))[-1].manifest["blocks"]["level"]


def test_a_first_ready_timestep_from_memory_says_so(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3, gateways=2)

    def save(timestep: int) -> None:
        voxels = np.arange(16**3, dtype=np.float32).tobytes()
        assert cluster.call("PUT", f"/v1/datasets/run/timesteps/{timestep}/blocks/0", voxels).status == 200

    def drawn(**more: int) -> int | str:
        request = {"dataset": "run", "width": 32, "limit_ms": 20_000} | more
        answer = cluster.call("POST", "/v1/frames", request, gateway=CUT)
        if answer.status != 200:
            return answer.json()["reason"]
        manifest = manifest_of(answer.body)
        timestep = manifest["request"]["timestep"]
        return f"{timestep}, from memory" if manifest.get("timestep_from_memory") else timestep

    with catalog_link(cluster, cluster.gateways[CUT]) as link:
        assert cluster.call("PUT", "/v1/datasets/run", {"shape": [16] * 3, "block": 16, "timesteps": 2}).status == 200
        save(1)
        wait_for(lambda: drawn() == 1, "the only timestep")
        link.clear()
        save(0)
        wait_for(lambda: drawn(timestep=1) == 1, "the timestep that is named")
        assert wait_for(lambda: {drawn()} - {"no_time"}, "an answer") == {"1, from memory"}
        with dlvr.Client([cluster.gateways[CUT].url, cluster.gateways[0].url], cluster.token) as client:
            assert client.resolve("run", limit_ms=60_000)["timestep"] == 0
        link.set()
        wait_for(lambda: drawn() == 0, "the first timestep")
