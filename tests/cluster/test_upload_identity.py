"""An upload belongs to one dataset and one token, and the same bytes again restore what was lost."""

from __future__ import annotations

import contextlib
import http.client
import json
import signal
import struct
import subprocess
from collections.abc import Iterator
from pathlib import Path
from urllib.parse import urlsplit

import numpy as np
import pytest
import websocket

import dlvr
from catalog_records import flip
from harness import DLVR, Answer, Cluster, StartCluster, wait_for
from node_protocol import CallFault, call, field
from read_back import noise, read_back, saved_blocks
from uploads import MARGIN, Noise, is_saved


@pytest.fixture(scope="module")
def cluster(start_module_cluster: StartCluster) -> Cluster:
    return start_module_cluster(holders=3, gateways=2)


def new_token(cluster: Cluster, name: str, rights: str) -> str:
    return str(cluster.call("POST", "/v1/tokens", {"name": name, "rights": rights}).json()["token"])


def make_again(cluster: Cluster, name: str) -> None:
    description = cluster.call("GET", f"/v1/datasets/{name}").json()
    assert cluster.call("DELETE", f"/v1/datasets/{name}", gateway=1).status == 200
    assert cluster.call("PUT", f"/v1/datasets/{name}", description, gateway=1).json()["id"] != description["id"]


@contextlib.contextmanager
def begun(cluster: Cluster, method: str, path: str, body: bytes, token: str) -> Iterator[list[Answer]]:
    """The gateway has accepted the header on entry. The body follows on exit, and the answer is put in the list."""
    with contextlib.closing(http.client.HTTPConnection(urlsplit(cluster.gateways[0].url).netloc, timeout=60)) as line:
        headers = {"Authorization": f"Bearer {token}", "Content-Length": str(len(body)), "Expect": "100-continue"}
        line.request(method, path, None, headers)
        assert line.sock.recv(100).startswith(b"HTTP/1.1 100")
        answers: list[Answer] = []
        yield answers
        line.send(body)
        response = line.getresponse()
        answers.append(Answer(response.status, response.read()))


@pytest.mark.parametrize("loader", ["put", "ingest", "python"])
def test_the_same_bytes_restore_blocks_that_lost_every_copy(
    start_cluster: StartCluster, tmp_path: Path, loader: str
) -> None:
    cluster = start_cluster("--set", "repair_grace_s=600")
    volume = Noise(cluster).put_all()
    values = read_back(cluster, "noise", 0)
    wiped, gone = volume.holders(13)[:2], volume.holders(13)[2]
    for holder in [*wiped, gone]:
        holder.wipe()
    for holder in wiped:
        holder.restart()
    cluster.wait_until_serving()
    assert volume.get(13).status == 503
    assert Noise(cluster, seed=2).put(13) == 409

    if loader == "put":
        volume.put_all()
    elif loader == "ingest":
        np.save(tmp_path / "noise.npy", values)
        cluster.run("ingest", "--dataset", "noise", "--block", 16, "--wait", 0, tmp_path / "noise.npy")
    else:
        with dlvr.Client.local(cluster.dir) as client:
            client.upload("noise", values, block=16, progress=False)
    volume.assert_reads_back()
    assert all(len({holder.group for holder in volume.holders(block)}) == 3 for block in volume.blocks)


@pytest.mark.parametrize("loader", ["ingest", "python"])
def test_loading_again_replaces_copies_whose_damage_nobody_has_noticed(
    start_cluster: StartCluster, tmp_path: Path, loader: str
) -> None:
    cluster = start_cluster("--set", "region_copies=0,0,0", holders=3)
    values = noise(64, 64, 160)
    np.save(tmp_path / "values.npy", values)
    load = "ingest", "--dataset", "latent", "--block", 16, "--wait", 0, tmp_path / "values.npy"
    cluster.run(*load)
    for pack in cluster.dir.glob("data/*/*.blocks"):
        flip(pack, pack.stat().st_size // 2, 0)

    if loader == "ingest":
        cluster.run(*load)
    else:
        with dlvr.Client.local(cluster.dir) as client:
            client.upload("latent", values, block=16, progress=False, compare_all=False)
    assert cluster.call("GET", "/v1/datasets/latent/timesteps/0?check_copies").json()["lacking_copies"] == []
    assert (read_back(cluster, "latent", 0) == values).all()


def test_a_put_stays_with_the_dataset_that_its_header_met(cluster: Cluster) -> None:
    old = Noise(cluster, name="put")
    with begun(cluster, "PUT", old.path(0), old.cut(0, MARGIN), cluster.token) as answers:
        make_again(cluster, "put")
    assert (answers[0].status, answers[0].json()["reason"]) == (409, "dataset_replaced")
    assert is_saved(Noise(cluster, name="put", seed=2).put(0))


@pytest.mark.parametrize("saved_by_then", [64, 128])
def test_python_fails_when_its_dataset_is_made_again(cluster: Cluster, saved_by_then: int) -> None:
    name, values = f"python{saved_by_then}", noise(64, 64, 64)

    def progress(saved: int, _total: int) -> None:
        if saved == saved_by_then:
            make_again(cluster, name)

    with dlvr.Client.local(cluster.dir) as client, pytest.raises(dlvr.Refused, match="deleted and made again"):
        client.upload(name, values, values, block=16, progress=progress)
    assert saved_blocks(cluster, name, 0) == saved_blocks(cluster, name, 1) == []


def test_ingest_fails_when_its_dataset_is_made_again(cluster: Cluster, tmp_path: Path) -> None:
    np.save(tmp_path / "t.npy", noise(32, 32, 32))
    files = [tmp_path / "t.npy"] * 200
    command = [DLVR, "ingest", "--dir", cluster.dir, "--dataset", "ingest", "--block", "16", "--wait", "0", *files]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as loader:
        assert loader.stderr
        loader.stderr.readline()
        loader.send_signal(signal.SIGSTOP)
        make_again(cluster, "ingest")
        loader.send_signal(signal.SIGCONT)
        assert "has been deleted" in loader.stderr.read()
    assert loader.returncode != 0
    assert cluster.call("GET", "/v1/datasets/ingest").json()["ready"] == []


def test_a_thin_volume_of_many_blocks_loads(cluster: Cluster, tmp_path: Path) -> None:
    values = noise(1, 2048, 2048)
    np.save(tmp_path / "thin.npy", values)
    cluster.run("ingest", "--dataset", "thin", "--block", 16, "--wait", 0, tmp_path / "thin.npy")
    assert len(saved_blocks(cluster, "thin", 0)) == 128 * 128
    last = cluster.call("GET", f"/v1/datasets/thin/timesteps/0/blocks/{128 * 128 - 1}")
    assert last.body == values[:, -16:, -16:].tobytes()


def test_revoking_a_token_ends_the_calls_that_it_had_begun(cluster: Cluster) -> None:
    volume, token = Noise(cluster, name="late"), new_token(cluster, "leaver", "admin")
    heir = json.dumps({"name": "heir", "rights": "admin"}).encode()
    with (
        begun(cluster, "POST", "/v1/tokens", heir, token) as created,
        begun(cluster, "PUT", volume.path(0), volume.cut(0, MARGIN), token) as uploaded,
        begun(cluster, "DELETE", "/v1/datasets/late", b" ", token) as deleted,
    ):
        assert cluster.call("DELETE", "/v1/tokens/leaver", gateway=1).status == 200
    assert [answers[0].status for answers in (created, uploaded, deleted)] == [401] * 3
    assert "heir" not in [user["name"] for user in cluster.call("GET", "/v1/tokens").json()]
    assert saved_blocks(cluster, "late", 0) == []


def test_revoking_a_token_ends_a_frame_that_is_being_drawn(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    cluster.run("synth", "--dataset", "nova", "--shape", 128, "--block", 32)
    headers = [f"Authorization: Bearer {new_token(cluster, 'viewer', 'read')}"]
    for holder in cluster.holders:
        cluster.fault("slow", holder, 300)
    url = cluster.gateways[0].url.replace("http", "ws") + "/v1/stream"
    with contextlib.closing(websocket.create_connection(url, header=headers, suppress_origin=True, timeout=60)) as line:
        line.send(json.dumps({"seq": 1, "dataset": "nova", "width": 2048, "limit_ms": 600_000}))
        wait_for(lambda: cluster.gateways[0].metrics()["dlvr_frames_under_way"], "the frame to start")
        assert cluster.call("DELETE", "/v1/tokens/viewer").status == 200
        while isinstance(message := line.recv(), bytes):
            pass  # Previews.
        assert (json.loads(message)["seq"], json.loads(message)["reason"]) == (1, "bad_token")
        wait_for(lambda: cluster.gateways[0].metrics()["dlvr_frames_under_way"] == 0, "the work to be cancelled")


def test_holders_refuse_the_grant_of_a_revoked_token_even_after_a_restart(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3, gateways=2)
    Noise(cluster)
    dataset = struct.pack("<Q", int(cluster.call("GET", "/v1/datasets/noise").json()["id"], 16))

    def put_with_grant_of(name: str) -> bytes:
        token = new_token(cluster, name, "write")
        plan = cluster.call("POST", "/v1/ingest/plan", b"\x0a\x05noise\x29" + dataset, token=token)
        grant = field(plan.body, 4)
        return b"\x0a\x09\x09" + dataset + bytes([0x22, len(grant) & 0x7F | 0x80, len(grant) >> 7]) + grant

    def reason(put: bytes) -> str:
        with pytest.raises(CallFault) as fault:  # A put with no geometry fails, but only after its grant has passed.
            call(cluster.holders[0], None, "PutBlocks", put)
        return str(fault.value)

    leaving, staying = put_with_grant_of("leaver"), put_with_grant_of("stayer")
    malformed = reason(leaving)
    assert "grant" not in malformed
    assert cluster.call("DELETE", "/v1/tokens/leaver", gateway=1).status == 200
    assert (reason(leaving), reason(staying)) == ("bad_grant", malformed)
    cluster.holders[0].restart()
    assert (wait_for(lambda: reason(leaving), "the holder"), reason(staying)) == ("bad_grant", malformed)


def test_the_loader_of_release_0_2_0_is_told_to_upgrade(cluster: Cluster) -> None:
    Noise(cluster, name="older")
    answer = cluster.call("POST", "/v1/ingest/plan", b"\x0a\x05older")
    assert (answer.status, "Upgrade" in answer.json()["message"]) == (400, True)
