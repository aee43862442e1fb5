"""Long descriptions count against a user's memory while they wait to be written out."""

from __future__ import annotations

import contextlib
import http.client
import re
from pathlib import Path

from harness import StartCluster, wait_for
from test_unread_answers import narrow_socket, token_for


def test_unread_lists_of_long_series_are_bounded(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    cluster.gateways[0].restart({"MALLOC_ARENA_MAX": "1"})  # Or the peak would add up several threads' heaps.
    cluster.wait_until_serving()
    series = {"shape": [16] * 3, "block": 16, "timesteps": 100_000, "times": list(range(100_000))}
    for number in range(16):
        wait_for(lambda n=number: cluster.call("PUT", f"/v1/datasets/d{n}", series).status == 200, "a long series")
    headers = {"Authorization": f"Bearer {token_for(cluster, 'ada')}"}

    def peak_mb() -> int:
        return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{cluster.gateways[0].pid}/status").read_text())[1]) >> 10

    before = peak_mb()
    with contextlib.ExitStack() as stack:
        readers = [stack.enter_context(contextlib.closing(http.client.HTTPConnection("127.0.0.1"))) for _ in range(120)]
        for reader in readers:
            reader.sock = narrow_socket(cluster)
        cluster.gateways[0].pause()  # So that all arrive before the first answer has used up her rate.
        for reader in readers:
            reader.request("GET", "/v1/datasets", headers=headers)
        cluster.gateways[0].resume()
        for reader in readers:
            reader.sock.recv(1)
        assert peak_mb() - before < 1024
