"""Calls that are carried out after their caller has moved on."""

from __future__ import annotations

import base64
import contextlib
import http.server
import socket
import threading
import time
from pathlib import Path

import numpy as np
import pytest

from harness import Cluster, StartCluster, dlvr, etcdctl
from member_proxy import proxies_for
from uploads import MARGIN, Noise, status_of


@pytest.fixture(scope="module")
def cluster(start_module_cluster: StartCluster) -> Cluster:
    return start_module_cluster(holders=4, gateways=2, groups=4)


@contextlib.contextmanager
def recording(cluster: Cluster, calls: list, repeats=False, before=lambda path: None, cut=lambda answer: None):
    """A proxy's URL. With `repeats` each call is carried out twice, as after an answer that was lost.

    `cut` may give the lines of an answer after which its connection breaks.
    """

    class Recorder(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def relay(self) -> None:
            call = self.command, self.path, self.rfile.read(int(self.headers.get("Content-Length", 0)))
            calls.append(call)
            before(self.path)
            answer = [cluster.call(*call) for _ in range(1 + repeats)][-1]
            self.send_response_only(answer.status)
            if (lines := cut(answer.body)) is None:
                body = b"[]" if self.path == "/v1/gateways" else answer.body
                self.send_header("Content-Length", str(len(body)))
            else:
                body, self.close_connection = b"%x\r\n%s\r\n" % (len(lines), lines), True
                self.send_header("Transfer-Encoding", "chunked")
            if b'"status":"running"' in answer.body:
                self.send_header("Content-Type", "application/x-ndjson")
            self.end_headers()
            self.wfile.write(body)

        do_GET = do_PUT = do_POST = do_DELETE = relay

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Recorder) as server:
        threading.Thread(target=server.serve_forever, args=[0.05]).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


def run_and_record(cluster: Cluster, *command: str, repeats: bool = False) -> list[tuple[str, str, bytes]]:
    """Gives the command's calls."""
    calls = []
    (cluster.dir / "token").write_text(cluster.token)
    with recording(cluster, calls, repeats) as url:
        dlvr(*command, "--url", url, "--token-file", cluster.dir / "token")
    return calls


def replay(cluster: Cluster, calls: list[tuple[str, str, bytes]]) -> None:
    for call in calls:
        assert cluster.call(*call).status < 500


def test_a_late_copy_of_a_deletion_spares_a_new_dataset(cluster: Cluster) -> None:
    Noise(cluster, side=1, seed=1).put_all()
    calls = run_and_record(cluster, "dataset", "delete", "noise")
    new = Noise(cluster, side=1, seed=2).put_all()
    replay(cluster, calls)
    new.assert_reads_back()


def test_late_copies_neither_end_a_new_token_nor_make_one(cluster: Cluster) -> None:
    creation = run_and_record(cluster, "token", "create", "ada")
    revocation = run_and_record(cluster, "token", "revoke", "ada")
    replay(cluster, creation)
    token = cluster.run("token create", "ada").stdout.strip()
    replay(cluster, revocation)
    assert cluster.call("GET", "/v1/user", token=token).status == 200


def test_a_late_copy_of_a_retirement_spares_a_gateway_that_is_back(cluster: Cluster) -> None:
    calls = run_and_record(cluster, "retire", "gw1")
    cluster.gateways[1].restart()
    cluster.wait_until_serving()
    replay(cluster, calls)
    assert cluster.call("GET", "/v1/datasets", gateway=1).status == 200


def test_a_late_cancellation_spares_a_new_drain(cluster: Cluster) -> None:
    cluster.run("drain", "h3", "--no-wait")
    calls = run_and_record(cluster, "drain", "h3", "--cancel")
    cluster.run("drain", "h3", "--no-wait")
    replay(cluster, calls)
    assert [holder["name"] for holder in status_of(cluster)["holders"] if holder["draining"]] == ["h3"]


def test_a_deletion_whose_answer_was_lost_succeeds(cluster: Cluster) -> None:
    Noise(cluster, side=1, name="twice")
    run_and_record(cluster, "dataset", "delete", "twice", repeats=True)
    assert cluster.run("dataset delete", "twice", check=False).returncode == 1


def test_a_deletion_keeps_to_its_dataset_id(cluster: Cluster) -> None:
    Noise(cluster, side=1, name="named")
    path = "/v1/datasets/named?dataset_id=" + cluster.call("GET", "/v1/datasets/named").json()["id"]
    assert cluster.call("DELETE", path).status == 200
    Noise(cluster, side=1, name="named")
    assert cluster.call("DELETE", path).json()["reason"] == "dataset_replaced"


def test_a_deletion_that_was_given_up_on_is_dropped(cluster: Cluster) -> None:
    noise, gateway = Noise(cluster, side=1, name="plain").put_all(), cluster.gateways[0]
    path = "/v1/datasets/plain?dataset_id=" + cluster.call("GET", "/v1/datasets/plain").json()["id"]
    gateway.pause()
    with socket.create_connection(("127.0.0.1", int(gateway.url.rpartition(":")[2]))) as line:
        line.sendall(f"DELETE {path} HTTP/1.1\r\nAuthorization: Bearer {cluster.token}\r\n\r\n".encode())
        line.shutdown(socket.SHUT_WR)
        gateway.resume()
        with contextlib.suppress(ConnectionError):
            line.recv(1000)
    cluster.wait_until_serving()
    noise.assert_reads_back()


def test_a_late_copy_of_an_append_spares_a_new_dataset(cluster: Cluster, tmp_path: Path) -> None:
    series = {"shape": [16, 16, 16], "block": 16, "timesteps": 1, "times": [0]}
    assert cluster.call("PUT", "/v1/datasets/series", series).status < 300
    np.save(tmp_path / "t.npy", np.ones((16, 16, 16), np.float32))
    append = "ingest", "--dataset", "series", "--wait=0", "--append", "--time=5", "--fill=nan", str(tmp_path / "t.npy")
    calls = [call for call in run_and_record(cluster, *append) if "/timesteps" in call[1] and call[0] == "POST"]
    assert calls and cluster.call("DELETE", "/v1/datasets/series").status == 200
    assert cluster.call("PUT", "/v1/datasets/series", series).status < 300
    replay(cluster, calls)
    assert cluster.call("GET", "/v1/datasets/series").json()["times"] == [0]


def test_a_plain_upload_that_was_given_up_on_stays_out_of_a_new_dataset(cluster: Cluster) -> None:
    """It reaches the gateway only now, with the end of its connection, as when a cut link heals."""
    old, gateway = Noise(cluster, side=1, name="again", seed=1), cluster.gateways[0]
    body = old.cut(0, MARGIN)
    head = f"PUT {old.path(0)} HTTP/1.1\r\nAuthorization: Bearer {cluster.token}\r\nContent-Length: {len(body)}"
    cluster.run("dataset delete", "again")
    new = Noise(cluster, side=1, name="again", seed=2)
    with socket.create_connection(("127.0.0.1", int(gateway.url.rpartition(":")[2]))) as line:
        gateway.pause()
        line.sendall(f"{head}\r\n\r\n".encode() + body)
        line.shutdown(socket.SHUT_WR)
        gateway.resume()
        with contextlib.suppress(ConnectionError):
            line.recv(1000)
    cluster.wait_until_serving()
    new.put_all().assert_reads_back()


@pytest.mark.parametrize("election_ms", [1000, 5000])
def test_a_deletion_that_was_refused_does_not_happen_later(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch, election_ms: int
) -> None:
    """With slow elections, etcd grants longer leases than it is asked for."""
    monkeypatch.setenv("ETCD_ELECTION_TIMEOUT", str(election_ms))
    cluster = start_cluster(holders=3)
    noise = Noise(cluster, side=1)
    with proxies_for(cluster, cluster.gateways[0], cluster.catalog[:1]) as (proxy,):
        proxy.holds = base64.b64encode(b"dlvr/1/live/directory/deleted/")
        refused = cluster.call("DELETE", "/v1/datasets/noise")
        assert (refused.status, refused.json()["reason"]) == (503, "catalog_busy")
        noise.put_all()
        assert proxy.held
        proxy.deliver_held()
        assert cluster.call("GET", "/v1/datasets/noise/timesteps/0").status == 200
        noise.put_all().assert_reads_back()


def test_a_write_off_that_was_refused_does_not_happen_later(start_cluster: StartCluster) -> None:
    cluster, key = start_cluster(holders=3), "dlvr/1/live/directory/write-offs"
    cluster.holders[0].kill()
    with proxies_for(cluster, cluster.gateways[0], cluster.catalog[:1]) as (proxy,):
        proxy.holds = base64.b64encode(key.encode())[:-4]
        refused = cluster.call("POST", "/v1/recovery/write-offs", {"holders": ["h0"], "accept_loss": True})
        assert refused.status == 503 and proxy.held
        if refused.json()["reason"] == "outcome_unknown":  # A busy gateway has answered before its last lease ended.
            time.sleep(10)
        proxy.deliver_held()
        found = etcdctl(cluster.catalog[0], "get", "--keys-only", key)
        assert found.returncode == 0 and not found.stdout.strip()
