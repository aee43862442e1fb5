"""Holders that are slow to reach each other cost a reduction time, and never a block."""

from __future__ import annotations

import contextlib
import socket
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import dlvr
from harness import Cluster, StartCluster, wait_for
from test_closing_ports import carry, through_proxies
from test_owners_memory import load_apart
from test_reduction_memory import NO_REGIONS

SIDE = 64


@contextlib.contextmanager
def fields_apart(cluster: Cluster, bytes_per_s: float, most_bytes: float = np.inf) -> Iterator[dlvr.Client]:
    """A holder that calls another gets bytes at this rate, and is hung up on after so many."""
    is_slow = threading.Event()
    arrays = {name: np.random.default_rng(seed).random((SIDE,) * 3, "f4") for seed, name in enumerate("ab")}
    client = load_apart(cluster, arrays, SIDE)

    def route(port: int, near: socket.socket) -> None:
        rate, left = (bytes_per_s, most_bytes) if is_slow.is_set() else (np.inf, np.inf)
        with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", port)) as far:
            threading.Thread(target=carry, args=(near, far), daemon=True).start()
            while left > 0 and (data := far.recv(1 << 13)):
                near.sendall(data)
                left -= len(data)
                time.sleep(len(data) / rate)
            near.shutdown(socket.SHUT_RDWR)

    with through_proxies(cluster, cluster.holders, route):
        is_slow.set()
        yield client


def test_a_fetch_may_take_any_time_while_its_bytes_move(start_cluster: StartCluster) -> None:
    with fields_apart(start_cluster(*NO_REGIONS), 20e3) as client:  # A block takes 50 s.
        found = client.statistics("a * b", allow_missing=True, progress=False)
    assert (found.count, found.missing_blocks) == (SIDE**3, [])


def test_a_block_that_cannot_be_fetched_is_not_called_missing(start_cluster: StartCluster) -> None:
    with fields_apart(start_cluster(*NO_REGIONS), np.inf, 500e3) as client, pytest.raises(dlvr.Refused) as refusal:
        client.statistics("a * b", allow_missing=True, progress=False)
    assert (refusal.value.status, refusal.value.reason) == (503, "holder_busy")


class Waits(Exception):
    """One user's small job waits for another's fetches."""


@pytest.mark.xfail(strict=True, raises=Waits, reason="a holder's memory is shared by kind of work, and not by user")
def test_a_derivation_does_not_wait_for_another_users_fetches(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REGIONS, "--set", "holder.drawing_mb=8")
    ada = dlvr.Client(cluster.gateways[0].url, cluster.run("token create", "ada", "--rights", "write").stdout.strip())
    with fields_apart(cluster, 40e3) as client, ThreadPoolExecutor() as pool:  # A block takes 25 s.
        pool.submit(client.derive, "total", "a + b")
        wait_for(lambda: cluster.call("GET", "/v1/datasets/total").status == 200, "its first pass, a reduction, to end")
        time.sleep(2)
        began = time.monotonic()
        assert ada.derive("twice", "2 * a")["ready"] == [0]
        if time.monotonic() - began > 5:
            raise Waits
