"""Python's calls besides render() move on from a stalled gateway too."""

from __future__ import annotations

import time

import dlvr
from dlvr.gateways import USUAL_TIMEOUT_S
from harness import StartCluster


def test_figures_and_movies_do_not_wait_out_a_paused_gateway(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3, gateways=2)
    cluster.run("synth", "--dataset", "nova", "--shape", 32)
    cluster.gateways[0].pause()
    options = {"width": 64, "limit_ms": 10_000}
    calls = {
        "figure": lambda client: client.figure("nova", **options),
        "orbit": lambda client: next(dlvr.orbit(client, "nova", 2, **options)),
        "time_sweep": lambda client: next(dlvr.time_sweep(client, "nova", **options)),
    }
    for name, call in calls.items():
        with dlvr.Client([gateway.url for gateway in cluster.gateways], cluster.token) as client:
            began = time.monotonic()
            assert call(client) is not None
            assert time.monotonic() - began < USUAL_TIMEOUT_S, name
