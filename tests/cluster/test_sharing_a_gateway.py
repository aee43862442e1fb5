"""What one user can take of a gateway's loop, memory and link is bounded."""

from __future__ import annotations

import collections
import contextlib
import http.client
import json
import os
import select
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

import numpy as np
import pytest
import websocket

import dlvr
from harness import Cluster, Node, StartCluster, manifest_of, wait_for
from read_back import noise, read_back
from uploads import Noise, is_saved, meanwhile

BLOCK_BYTES = 4 * 272**3
SMALL = {"dataset": "nova", "width": 64, "limit_ms": 30_000}

pytestmark = pytest.mark.no_sharing


@pytest.fixture(scope="module")
def cluster(start_module_cluster: StartCluster) -> Cluster:
    cluster = start_module_cluster(holders=3)
    cluster.run("synth", "--dataset", "nova", "--shape", 64, "--block", 16)
    cluster.run("synth", "--dataset", "big", "--shape", 256, "--block", 256, "--wait", 0)
    assert cluster.call("PUT", "/v1/datasets/new", {"shape": [768] * 3, "block": 256, "timesteps": 100}).status == 200
    return cluster


def new_token(cluster: Cluster, name: str, rights: str = "read") -> str:
    return str(cluster.call("POST", "/v1/tokens", {"name": name, "rights": rights}).json()["token"])


def connect(cluster: Cluster) -> http.client.HTTPConnection:
    return http.client.HTTPConnection(urlsplit(cluster.gateways[0].url).netloc, timeout=120)


def processor_seconds(node: Node) -> tuple[float, float]:
    """Of its loop, and of all its threads."""

    def read(path: str) -> float:
        fields = Path(path).read_text().rpartition(")")[2].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    return read(f"/proc/{node.pid}/task/{node.pid}/stat"), read(f"/proc/{node.pid}/stat")


def bytes_held(cluster: Cluster) -> float:
    return cluster.gateways[0].metrics()["dlvr_block_bytes_held"]


def test_a_flood_of_large_requests_is_bounded_and_parsed_off_the_loop(cluster: Cluster) -> None:
    points = [[n / 341, n / 1031, n / 1033, n / 1039, n / 1049] for n in range(1024)]
    body = json.dumps(SMALL | {"transfer": {"scale": "linear", "unit_length": 8, "points": points}}).encode()
    headers, end = {"Authorization": f"Bearer {new_token(cluster, 'flood')}"}, time.monotonic() + 4

    def send(_: int) -> list[int]:
        statuses = []
        with contextlib.closing(connect(cluster)) as line:
            while time.monotonic() < end:
                line.request("POST", "/v1/resolve", body, headers)
                response = line.getresponse()
                response.read()
                statuses.append(response.status)
        return statuses

    began = time.monotonic()
    with ThreadPoolExecutor(32) as pool:
        answers = pool.map(send, range(32))
        assert cluster.call("POST", "/v1/frames", SMALL, token=new_token(cluster, "modest")).status == 200
        statuses = collections.Counter(status for some in answers for status in some)
    assert set(statuses) <= {200, 429}
    assert statuses.total() * len(body) < (time.monotonic() - began + 2) * 8 * 2**20

    before = processor_seconds(cluster.gateways[0])
    assert all(cluster.call("POST", "/v1/resolve", body).status == 200 for _ in range(200))
    loop_s, all_s = (now - then for now, then in zip(processor_seconds(cluster.gateways[0]), before, strict=True))
    assert loop_s < all_s / 2


def test_oversized_stream_messages_are_refused_by_seq_at_a_bounded_rate(cluster: Cluster) -> None:
    keys = ",".join(f'"{n:x}":0' for n in range(380_000))
    url, headers = cluster.gateways[0].url.replace("http", "ws"), [f"Authorization: Bearer {new_token(cluster, 'big')}"]
    began = time.monotonic()
    with contextlib.closing(
        websocket.create_connection(url + "/v1/stream", header=headers, suppress_origin=True)
    ) as ws:
        for seq in range(8):
            ws.send(f'{{{keys},"seq":{seq}}}')
            notice = json.loads(ws.recv())
            assert (notice["seq"], notice["reason"]) == (seq, "too_large")
    assert 6 * len(keys) < (time.monotonic() - began + 1.25) * 8 * 2**20


def test_readers_of_one_user_hold_bounded_bytes_and_all_get_their_block(cluster: Cluster) -> None:
    path, token = "/v1/datasets/big/timesteps/0/blocks/0", new_token(cluster, "reader")
    go_on = threading.Event()

    def read(_: int) -> tuple[int, int]:
        with contextlib.closing(connect(cluster)) as line:
            line.request("GET", path, None, {"Authorization": f"Bearer {token}"})
            response, size = line.getresponse(), 0
            while part := response.read(1 << 20):
                size += len(part)
                go_on.wait(2)
            return response.status, size

    with ThreadPoolExecutor(20) as pool:
        answers = pool.map(read, range(20))
        wait_for(lambda: bytes_held(cluster) > 400e6, "the readers to fill their share")
        assert cluster.call("GET", path, token=new_token(cluster, "other")).status == 200
        wait_for(lambda: bytes_held(cluster) <= 2**29, "the other user's room to come free")
        go_on.set()
        assert list(answers) == [(200, 4 * 256**3)] * 20
    wait_for(lambda: bytes_held(cluster) == 0, "all room to come free")


@pytest.mark.parametrize("users", [1, 13])
def test_dripping_uploads_keep_no_other_user_out(cluster: Cluster, users: int) -> None:
    tokens = [new_token(cluster, f"drip{users}-{n}", "write") for n in range(users)]
    url = urlsplit(cluster.gateways[0].url)
    with contextlib.ExitStack() as stack:
        lines = [stack.enter_context(socket.create_connection((url.hostname, url.port))) for _ in range(13)]
        for n, line in enumerate(lines):
            head = f"PUT /v1/datasets/new/timesteps/{n}/blocks/13 HTTP/1.1\r\nContent-Length: {BLOCK_BYTES}\r\n"
            line.sendall(f"{head}Authorization: Bearer {tokens[n % users]}\r\n\r\n".encode())
        wait_for(lambda: bytes_held(cluster) >= min(13, 6 * users) * BLOCK_BYTES, "the drippers to take their room")
        with meanwhile(lambda _: [line.send(b"\0") for line in lines]):
            path = f"/v1/datasets/new/timesteps/{20 + users}/blocks/13"
            token = new_token(cluster, f"ada{users}", "write")
            assert cluster.call("PUT", path, bytes(BLOCK_BYTES), token=token).status == 200
    wait_for(lambda: bytes_held(cluster) == 0, "all room to come free")


@pytest.mark.timed
def test_blocks_yield_a_narrow_link_to_frames_and_still_arrive(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--gateway-mbit", 200)
    cluster.run("synth", "--dataset", "nova", "--shape", 64, "--block", 16)
    values, request = noise(128, 128, 128), {"dataset": "nova", "width": 512, "limit_ms": 2000}
    wait_for(lambda: cluster.call("POST", "/v1/frames", request).status == 200, "a first frame")

    def draw(_: int) -> None:
        answer = cluster.call("POST", "/v1/frames", request)
        assert answer.status == 200, answer.body
        assert -1 not in manifest_of(answer.body)["blocks"]["level"]

    with meanwhile(draw), dlvr.Client.local(cluster.dir) as client:
        began = time.monotonic()
        client.upload("bulk", values, values, block=64, progress=False)
        assert (read_back(cluster, "bulk", 1) == values).all()
        assert 3 * values.nbytes / (time.monotonic() - began) < 0.2 * 25e6


def test_reads_that_were_hung_up_on_hold_up_nobody(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    cluster.run("synth", "--dataset", "nova", "--shape", 32, "--block", 16)
    cluster.run("synth", "--dataset", "wide", "--shape", "2048,2048,1", "--block", 256, "--wait", 0)
    cluster.down()
    cluster.up("--gateway-mbit", 20)  # Beside frames, each of these reads is worth 45 s of it.
    headers = {"Authorization": f"Bearer {new_token(cluster, 'restless')}"}
    assert cluster.call("POST", "/v1/frames", SMALL).status == 200
    with meanwhile(lambda _: cluster.call("POST", "/v1/frames", SMALL)):
        with contextlib.ExitStack() as lines:
            for _ in range(4):
                line = lines.enter_context(contextlib.closing(connect(cluster)))
                line.request("GET", "/v1/datasets/wide/timesteps/0/voxels", headers=headers)
            wait_for(lambda: bytes_held(cluster) >= 2 * 4 * 2048**2, "the reads to begin")
        began = time.monotonic()
        assert cluster.call("GET", "/v1/datasets/nova/timesteps/0/voxels").status == 200
        assert time.monotonic() - began < 30
        wait_for(lambda: bytes_held(cluster) == 0, "the reads to end", 30)


def test_an_upload_that_waits_holds_up_no_read(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "gateway.link_mbit=8", holders=3)
    old, new = Noise(cluster, side=1, name="old").put_all(), Noise(cluster, side=1, block=128, name="new")
    body = new.cut(0)
    with contextlib.closing(connect(cluster)) as upload, contextlib.ExitStack() as stalls:
        headers = {"Authorization": f"Bearer {new_token(cluster, 'writer', 'write')}", "Content-Length": str(len(body))}
        upload.request("PUT", new.path(0), body[:-1], headers)
        wait_for(lambda: bytes_held(cluster) >= len(body), "the upload to begin")
        for member in cluster.catalog:
            member.pause()
            stalls.callback(member.resume)
        upload.send(body[-1:])
        assert old.get(0).status == old.get(0).status == 200
        assert not select.select([upload.sock], [], [], 0)[0], "the reads waited for the upload to end"


@pytest.mark.timed
def test_a_large_upload_on_a_narrow_link_holds_up_no_read(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--gateway-mbit", 30, holders=3)
    old, new = Noise(cluster, side=1, name="old").put_all(), Noise(cluster, side=1, block=128, name="new")
    with ThreadPoolExecutor(1) as pool:
        upload = pool.submit(new.put, 0)
        while not upload.done():
            began = time.monotonic()
            assert old.get(0).status == 200
            assert time.monotonic() - began < 3
    assert is_saved(upload.result())


def test_a_frame_is_refused_rather_than_wait_long_for_a_histogram(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(holders=3)
    np.save(tmp_path / "a.npy", np.random.default_rng(1).random((2048, 2, 4096), np.float32))
    cluster.run("ingest", "--dataset", "d", "--block", 16, "--wait", 0, tmp_path / "a.npy")
    wait_for(lambda: cluster.gateways[0].metrics()["dlvr_timesteps_in_memory"], "its summaries")
    answer = cluster.call("POST", "/v1/frames", {"dataset": "d", "width": 32, "limit_ms": 100})
    assert answer.status == 503 and answer.json()["reason"] == "no_time"
