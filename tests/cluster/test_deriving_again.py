"""A derivation beside lost and damaged copies, a deletion, reads, and a caller that hangs up."""

import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import dlvr
from harness import pause_together, wait_for

VALUES = np.random.default_rng(1).random((48, 48, 48), "f4")


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(holders=3)


@pytest.fixture
def client(cluster):
    client = dlvr.Client.local(cluster.dir)
    client.upload("rho", VALUES, block=16)
    return client


def test_a_repeat_restores_blocks_that_have_lost_all_their_copies(cluster, client):
    client.derive("twice", "2 * rho")
    for holder in cluster.holders:
        holder.wipe()
    for holder in cluster.holders:
        holder.restart()
    cluster.wait_until_serving()
    with pytest.raises(dlvr.Refused, match="could not be made"):
        client.derive("twice", "2 * rho")
    client.upload("rho", VALUES, block=16)
    client.derive("twice", "2 * rho")
    np.testing.assert_array_equal(client.voxels("twice"), 2 * VALUES)


def test_a_repeat_does_not_outlive_a_deletion(cluster, client):
    client.derive("twice", "2 * rho")
    client.append("rho", VALUES, first_timestep=1)
    pause_together(cluster.holders)
    deletions = []

    def progress(_):
        if not deletions:
            deletions.append(threads.submit(cluster.run, "dataset delete", "twice"))
            wait_for(lambda: b'"twice"' not in cluster.call("GET", "/v1/datasets").body, "the deletion")
            for holder in cluster.holders:
                holder.resume()

    with ThreadPoolExecutor() as threads, pytest.raises(dlvr.Refused, match="twice"):
        client.derive("twice", "2 * rho", progress=progress)
    deletions[0].result()
    assert cluster.call("GET", "/v1/datasets/twice").status == 404


def test_a_holder_with_damaged_inputs_takes_them_from_its_peers(cluster, client):
    for pack in cluster.holders[0].dir.rglob("*.blocks"):
        data = np.memmap(pack, np.uint8, "r+")
        data[len(data) // 8 : -len(data) // 8 : 1000] ^= 1
        data.flush()
    client.derive("twice", "2 * rho")
    np.testing.assert_array_equal(client.voxels("twice"), 2 * VALUES)


@pytest.fixture
def slow_cluster(start_cluster):
    """Its fields lie apart, so that deriving from them takes minutes of cuts for peers."""
    cluster = start_cluster(holders=9)
    client = dlvr.Client.local(cluster.dir)
    for name in "abc":
        client.upload(name, np.random.default_rng(2).random((128, 256, 256), "f4"), block=64)
    for holder in cluster.holders:
        cluster.fault("slow", holder, 100)
    return cluster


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
        assert time.monotonic() - began < 15

    with pytest.raises(InterruptedError):
        dlvr.Client.local(slow_cluster.dir).derive("product", "a * b * c", progress=once_holders_derive(read))


def test_hanging_up_ends_the_holders_work(slow_cluster):
    client = dlvr.Client.local(slow_cluster.dir)
    with pytest.raises(InterruptedError):
        client.derive("product", "a * b * c", progress=once_holders_derive(lambda: None))
    client.statistics("a")
    for holder in slow_cluster.holders:
        slow_cluster.fault("slow", holder, 1)
    client.derive("sum", "a + b + c")
    assert len(slow_cluster.call("GET", "/v1/datasets/product/timesteps/0/blocks").json()["saved"]) < 16
