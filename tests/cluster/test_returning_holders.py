"""No gateway goes on blaming a holder that is back. See also src/common/net/fleet_test.cpp."""

from __future__ import annotations

import contextlib
import socket

import pytest

from harness import StartCluster


@pytest.mark.timed
def test_every_gateway_dials_a_holder_as_soon_as_it_starts(start_cluster: StartCluster) -> None:
    """Their last dials get no answer, as from a machine that is off, and have yet to be given up."""
    cluster = start_cluster(holders=3, gateways=3)
    holder = cluster.holders[0]
    holder.kill()
    with contextlib.ExitStack() as stack:
        with socket.create_server(("127.0.0.1", int(holder.config["listen"].rpartition(":")[2]))) as silent:
            stuck = [stack.enter_context(silent.accept()[0]) for _ in cluster.gateways]
        holder.restart()
        cluster.wait_until_serving()
        assert all(map(is_open, stuck))


def is_open(line: socket.socket) -> bool:
    try:
        while line.recv(1 << 16, socket.MSG_DONTWAIT):
            pass
    except BlockingIOError:
        return True
    return False
