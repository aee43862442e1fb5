"""A derivation on slow holders lets reads pass, and ends with its call."""

import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import dlvr


@pytest.fixture
def slow_cluster(start_cluster):
    """Its fields lie apart, so that deriving from them takes many cuts for peers."""
    cluster = start_cluster(holders=9)
    client = dlvr.Client.local(cluster.dir)
    for name in "abc":
        client.upload(name, np.random.default_rng(2).random((128, 192, 192), "f4"), block=64)
    slow_down(cluster, 40)
    return cluster


def slow_down(cluster, factor):
    with ThreadPoolExecutor(len(cluster.holders)) as threads:
        list(threads.map(lambda holder: cluster.fault("slow", holder, factor), cluster.holders))


def once_holders_derive(action):
    """A progress function that lets a few reports pass after the values have been checked."""
    shares = []

    def progress(done):
        shares.append(done)
        if sum(share >= 0.05 for share in shares) == 4:
            action()
            raise InterruptedError

    return progress


@pytest.mark.timed
def test_a_read_does_not_wait_behind_a_derivation(slow_cluster):
    def read():
        began = time.monotonic()
        dlvr.Client.local(slow_cluster.dir).voxels("a", high=(256, 256, 1))
        assert time.monotonic() - began < 10

    with pytest.raises(InterruptedError):
        dlvr.Client.local(slow_cluster.dir).derive("product", "a * b * c", progress=once_holders_derive(read))


def test_hanging_up_ends_the_holders_work(slow_cluster):
    client = dlvr.Client.local(slow_cluster.dir)
    with pytest.raises(InterruptedError):
        client.derive("product", "a * b * c", progress=once_holders_derive(lambda: None))
    slow_down(slow_cluster, 1)
    client.derive("sum", "a + b + c")
    assert len(slow_cluster.call("GET", "/v1/datasets/product/timesteps/0").json()["saved"]) < 9
