"""Work on blocks of 256 keeps to the least memory that an owner can give, and unread answers do not pile up."""

from __future__ import annotations

import contextlib
import re
import struct
import time
from concurrent.futures import ThreadPoolExecutor, wait
from functools import partial
from pathlib import Path

import numpy as np
import pytest
import xxhash

import dlvr
from harness import afresh, manifest_of, wait_for
from node_protocol import CALL, call, connect, field
from test_reduction_memory import NO_REGIONS, peak_mb
from uploads import in_parallel, meanwhile, status_of

BLOCK_MB = 66
DIGESTS, LISTED = 7, 8  # Fields of wire::Inventory.


def load_apart(cluster, arrays, block):
    """The first array on the first three holders, and the others on the rest."""
    client = dlvr.Client.local(cluster.dir)
    first, *others = arrays
    for names, away in ([first], cluster.holders[3:]), (others, cluster.holders[:3]):
        for holder in away:
            holder.kill()
        wait_for(lambda: [entry["state"] for entry in status_of(cluster)["holders"]].count("up") == 3, "their absence")
        for name in names:
            client.upload(name, arrays[name], block=block)
        for holder in away:
            holder.restart()
        cluster.wait_until_serving()
    return client


@contextlib.contextmanager
def growth_below(most_mb, holders):
    for holder in holders:
        Path(f"/proc/{holder.pid}/clear_refs").write_text("5")  # Resets the peak.
    before = [peak_mb(holder) for holder in holders]
    yield
    assert max(peak_mb(holder) - start for holder, start in zip(holders, before, strict=True)) < most_mb


def reserved_mb(holder):
    """Its largest private mapping, which a message of many megabytes gets as soon as it begins to arrive."""
    ranges = re.findall(r"(?m)^(\w+)-(\w+) rw-p 0+ 00:00 0 *$", Path(f"/proc/{holder.pid}/maps").read_text())
    return max(int(end, 16) - int(start, 16) for start, end in ranges) / 2**20


def brings_bulk(connection, received):
    received += connection.recv(1 << 14)
    return len(received) > 100_000


@pytest.fixture(scope="module")
def arrays():
    return {name: np.random.default_rng(seed).random((256,) * 3, "f4") for seed, name in enumerate("abc")}


@pytest.fixture(scope="module")
def cluster(start_module_cluster, arrays):
    cluster = start_module_cluster(*NO_REGIONS)
    for holder in cluster.holders:
        holder.kill()
        holder.config_file.with_suffix(".limits").write_text('memory = "500MB"')
        holder.restart()
    cluster.wait_until_serving()
    load_apart(cluster, arrays, 256)
    return cluster


def test_a_reduction_fetches_in_slabs(cluster, arrays):
    with growth_below(BLOCK_MB, cluster.holders):
        found = dlvr.Client.local(cluster.dir).statistics("a * b * c")
    expected = arrays["a"].astype("f8") * arrays["b"] * arrays["c"]
    assert (found.count, found.mean) == (expected.size, pytest.approx(expected.mean(), rel=1e-6))


def test_a_derivation_fetches_in_slabs(cluster, arrays):
    with growth_below(3 * BLOCK_MB, cluster.holders):
        dlvr.Client.local(cluster.dir).derive("product", "a * b * c")
    made = np.frombuffer(cluster.call("GET", "/v1/datasets/product/timesteps/0/blocks/0").body, "f4")
    assert np.allclose(made, (arrays["a"] * arrays["b"] * arrays["c"]).ravel(), rtol=1e-6, atol=0)


def test_colours_from_other_holders_count_against_the_room(cluster):
    view = {"dataset": "a", "colour_by": "b", "width": 128, "height": 128, "limit_ms": 50_000, "full_detail": True}
    for other in cluster.holders[1:3]:
        other.pause()
    try:
        with growth_below(6 * BLOCK_MB, cluster.holders[:1]):
            answers = in_parallel(lambda _: cluster.call("POST", "/v1/frames", afresh(view)), range(3))
    finally:
        for other in cluster.holders[1:3]:
            other.resume()
        cluster.wait_until_serving()
    assert [manifest_of(answer.body)["blocks"]["level"] for answer in answers] == [[0]] * 3


def test_callers_that_stall_neither_fill_a_holder_nor_keep_others_out(cluster):
    holder, gateway = cluster.holders[3], cluster.gateways[0]

    def nested(message):
        return bytes([10, len(message)]) + message

    timestep = field(field(call(holder, gateway, "TakeInventory"), DIGESTS), 1)
    read = nested(field(call(holder, gateway, "TakeInventory", nested(timestep)), LISTED))
    packet = struct.pack("<5I", CALL, xxhash.xxh3_64_intdigest(b"dlvr.wire.ReadBlocks") & 0xFFFFFFFF, 1, len(read), 0)
    with growth_below(2 * BLOCK_MB, [holder]), contextlib.ExitStack() as stalled:
        for _ in range(3):
            connection = stalled.enter_context(connect(holder, gateway))
            connection.sendall(struct.pack("<I", len(packet + read)) + packet + read)
            wait_for(partial(brings_bulk, connection, bytearray()), "its answer to begin", pause_s=0)


def test_a_derivation_takes_whole_blocks_of_256_from_other_holders(start_cluster):
    cluster = start_cluster(*NO_REGIONS)
    ramp = np.broadcast_to(np.arange(264, dtype="f4"), (256, 256, 264))
    load_apart(cluster, {"a": ramp + 1, "b": ramp + 2}, 256).derive("total", "a + b")
    made = cluster.call("GET", "/v1/datasets/total/timesteps/0/blocks/0").body
    assert np.array_equal(np.frombuffer(made, "f4"), (2 * ramp[..., :256] + 3).ravel())


def test_fetched_slabs_give_the_same_bits_while_peers_fail(start_cluster):
    arrays = {name: np.random.default_rng(seed).random((128, 100, 140), "f4") for seed, name in enumerate("ab")}
    answers = []
    for room_mb in 0, 8:
        cluster = start_cluster(*NO_REGIONS, "--set", f"holder.drawing_mb={room_mb}")
        client = load_apart(cluster, arrays, 128)
        cluster.holders[3].pause()
        cluster.holders[4].kill()
        found = client.statistics("a * b", where={"b": (0.5, None)})
        picture = client.project("a", (1, 2, 3), kind="mean", weight="b")
        answers.append([found.count, found.mean, found.std, picture.values.tobytes()])
    assert answers[0] == answers[1]


def test_a_reduction_does_not_wait_for_a_derivations_fetches(start_cluster):
    cluster = start_cluster(*NO_REGIONS, "--set", "holder.drawing_mb=8")
    arrays = {name: np.random.default_rng(seed).random((128,) * 3, "f4") for seed, name in enumerate("ab")}
    load_apart(cluster, arrays, 128)
    cluster.down()
    cluster.up("--link-mbit", 6)  # Each fetch takes over 11 s.
    client, longest_s = dlvr.Client(cluster.gateways[0].url, cluster.run("token create", "ada").stdout.strip()), 0
    with ThreadPoolExecutor() as pool:
        deriving = pool.submit(dlvr.Client.local(cluster.dir).derive, "total", "a + b")
        wait_for(lambda: cluster.call("GET", "/v1/datasets/total").status == 200, "its first pass, a reduction, to end")
        while not deriving.done():
            began = time.monotonic()
            assert client.statistics("a").count == 128**3
            longest_s = max(longest_s, time.monotonic() - began)
            time.sleep(0.5)
    assert deriving.result()["ready"] == [0] and longest_s < 10


def test_a_reduction_does_not_wait_for_anothers_fetches(start_cluster):
    cluster = start_cluster(*NO_REGIONS, "--set", "holder.drawing_mb=8")
    arrays = {name: np.random.default_rng(seed).random((128,) * 3, "f4") for seed, name in enumerate("ab")}
    load_apart(cluster, arrays, 128)
    cluster.down()
    cluster.up("--link-mbit", 8)  # Each holder's two fetches take over 14 s.
    client = dlvr.Client(cluster.gateways[0].url, cluster.run("token create", "ada").stdout.strip())
    with ThreadPoolExecutor() as pool:
        large = [pool.submit(dlvr.Client.local(cluster.dir).statistics, formula) for formula in ("a + b", "a * b")]
        wait_for(lambda: all(node.metrics()["dlvr_holder_reductions"] == 2 for node in cluster.holders[:3]), "both")
        for _ in range(2):
            assert client.statistics("a").count == 128**3
            assert client.statistics("a - b", low=(0, 0, 0), high=(8, 8, 8)).count == 8**3
        assert not any(call.done() for call in large)
    assert [call.result().count for call in large] == [128**3] * 2


def test_a_small_derivation_does_not_wait_for_a_large_copy(start_cluster):
    cluster = start_cluster(*NO_REGIONS, holders=3)
    small, client = cluster.holders[0], dlvr.Client.local(cluster.dir)
    client.upload("a", np.ones((32,) * 3, "f4"), block=32)
    kept = set(small.dir.rglob("*.blocks"))
    client.upload("lost", np.random.default_rng(1).standard_normal((256,) * 3, "f4"), block=256)
    small.kill()
    for pack in set(small.dir.rglob("*.blocks")) - kept:
        pack.unlink()
    small.config_file.with_suffix(".limits").write_text('memory = "500MB"\nbandwidth = "2Mbit"')  # It takes 5 minutes.
    small.restart()
    cluster.wait_until_serving()
    wait_for(lambda: reserved_mb(small) > BLOCK_MB / 2, "the copy to begin")
    assert client.derive("twice", "2 * a")["ready"] == [0]
    assert len(set(small.dir.rglob("*.blocks")) - kept) == 1


class Waits(Exception):
    """A derivation waits for a copy in which it has no part."""


SHARES_ROOM = pytest.mark.xfail(strict=True, raises=Waits, reason="under 1 GB, new blocks take turns with answers")


@pytest.mark.parametrize(("memory", "patience_s"), [("1GB", 120), pytest.param("500MB", 10, marks=SHARES_ROOM)])
def test_a_derivation_does_not_wait_for_a_copy_that_is_sent(start_cluster, memory, patience_s):
    cluster = start_cluster(*NO_REGIONS, holders=3)
    slow, client = cluster.holders[0], dlvr.Client.local(cluster.dir)
    client.upload("a", np.ones((256,) * 3, "f4"), block=256)
    kept = set(slow.dir.rglob("*.blocks"))
    client.upload("lost", np.random.default_rng(1).standard_normal((256,) * 3, "f4"), block=256)
    slow.kill()
    for pack in set(slow.dir.rglob("*.blocks")) - kept:
        pack.unlink()
    for source in cluster.holders[1:]:
        source.config_file.with_suffix(".limits").write_text(f'memory = "{memory}"')
        source.restart()
    slow.config_file.with_suffix(".limits").write_text('memory = "1GB"\nbandwidth = "2Mbit"')  # It takes 5 minutes.
    slow.restart()
    cluster.wait_until_serving()
    wait_for(lambda: reserved_mb(slow) > BLOCK_MB / 2, "the copy to begin")
    with ThreadPoolExecutor() as pool:
        call = pool.submit(cluster.call, "POST", "/v1/datasets/twice/derive", {"expression": "2 * a"})
        if not wait([call], timeout=patience_s).done:
            cluster.gateways[0].kill()
            raise Waits
    assert call.result().status == 200
    assert cluster.call("GET", "/v1/datasets/twice").json()["ready"] == [0]


def test_a_task_that_can_never_fit_is_not_read(start_cluster):
    cluster = start_cluster(*NO_REGIONS, "--set", "holder.drawing_mb=8", "--set", "holder.cache_mb=0", holders=3)
    dlvr.Client.local(cluster.dir).upload("a", np.random.default_rng(1).standard_normal((256,) * 3, "f4"), block=256)
    view = {"dataset": "a", "width": 128, "height": 128, "limit_ms": 5_000, "full_detail": True}
    with growth_below(BLOCK_MB / 2, cluster.holders):
        assert cluster.call("POST", "/v1/frames", view).status == 200


def test_all_kinds_of_work_at_once_keep_to_the_least_memory(start_cluster):
    cluster = start_cluster(*NO_REGIONS, holders=3)
    small, client = cluster.holders[0], dlvr.Client.local(cluster.dir)
    values = np.random.default_rng(1).standard_normal((256, 256, 768), "f4")
    client.upload("a", values, block=256)
    kept = set(small.dir.rglob("*.blocks"))
    client.upload("lost", values, block=256)
    small.kill()
    for pack in set(small.dir.rglob("*.blocks")) - kept:
        pack.unlink()
    small.config_file.with_suffix(".limits").write_text('memory = "500MB"\nbandwidth = "150Mbit"')
    small.restart()
    cluster.wait_until_serving()
    view = {"dataset": "a", "width": 128, "height": 128, "limit_ms": 50_000, "full_detail": True}

    def read(turn):
        assert cluster.call("GET", f"/v1/datasets/a/timesteps/0/blocks/{turn % 3}").status == 200

    with (
        meanwhile(lambda _: cluster.call("POST", "/v1/frames", afresh(view))),
        meanwhile(lambda _: client.statistics("a")),
        meanwhile(read),
    ):
        client.derive("twice", "2 * a")
        wait_for(lambda: len(list(small.dir.rglob("*.blocks"))) == 9, "the repair")
    assert peak_mb(small) + BLOCK_MB < 500e6 / 2**20  # A frame may also have a block of colours.
