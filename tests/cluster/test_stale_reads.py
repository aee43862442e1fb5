"""A leader of etcd 3.4.23 that was paused and replaced can answer a read from its old state. Here a proxy does so."""

from __future__ import annotations

import contextlib
import http.client
import http.server
import json
import re
import ssl
import threading
from collections.abc import Iterable, Iterator
from pathlib import Path

import pytest

from harness import Cluster, Node, StartCluster, wait_for
from uploads import Noise, is_saved


class OldLeader(http.server.ThreadingHTTPServer):
    """Passes calls on to a member until it is deposed. Then it repeats old answers to reads, and fails all else."""

    def __init__(self, member: Node) -> None:
        super().__init__(("127.0.0.1", 0), Relay)
        keys = Path(member.config["keys_dir"])
        self.member_address = member.config["listen"]
        self.client_tls = ssl.create_default_context(cafile=keys / "catalog-ca.pem")
        server_tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        for tls in self.client_tls, server_tls:
            tls.load_cert_chain(keys / "catalog.pem", keys / "catalog.key")
        self.socket = server_tls.wrap_socket(self.socket, server_side=True)
        self.first_answers: dict[bytes, bytes] = {}
        self.last_answers: dict[bytes, bytes] = {}
        self.deposed = False
        self.lapses = 0  # So many of the next reads get the first answer that they ever got.


def only_reads(path: str, body: bytes) -> bool:
    """By etcd's own rule, which looks at both branches."""
    txn = json.loads(body)
    return path == "/v3/kv/txn" and all("request_range" in step for step in txn["success"] + txn.get("failure", []))


class Relay(http.server.BaseHTTPRequestHandler):
    server: OldLeader

    def do_POST(self) -> None:
        leader, body = self.server, self.rfile.read(int(self.headers["Content-Length"]))
        is_read = only_reads(self.path, body)
        with contextlib.suppress(OSError, http.client.HTTPException):
            if leader.deposed:
                self.answer(200 if is_read else 503, leader.last_answers.get(body, b""))
            elif leader.lapses and body in leader.first_answers:
                leader.lapses -= 1
                self.answer(200, leader.first_answers[body])
            else:
                self.relay(body, is_read)

    def relay(self, body: bytes, is_read: bool) -> None:
        leader = self.server
        with contextlib.closing(
            http.client.HTTPSConnection(leader.member_address, context=leader.client_tls)
        ) as member:
            member.request("POST", self.path, body)
            response = member.getresponse()
            if self.path == "/v3/watch":
                return self.stream(response)
            answer = response.read()
        if is_read:
            leader.last_answers[body] = answer
            leader.first_answers.setdefault(body, answer)
        self.answer(response.status, answer)

    def stream(self, lines: Iterable[bytes]) -> None:
        self.send_response_only(200)
        self.end_headers()
        for line in lines:
            if self.server.deposed:
                return
            self.wfile.write(line)

    def answer(self, status: int, body: bytes) -> None:
        self.send_response_only(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


@pytest.fixture
def cluster(start_cluster: StartCluster) -> Cluster:
    return start_cluster(gateways=2)


@pytest.fixture
def leader(cluster: Cluster) -> Iterator[OldLeader]:
    """The only member that gateway 1 knows."""
    with OldLeader(cluster.catalog[0]) as leader:
        threading.Thread(target=leader.serve_forever).start()
        try:
            file = cluster.gateways[1].config_file
            own = f'endpoints = ["127.0.0.1:{leader.server_port}"]'
            file.write_text(re.sub(r"endpoints = \[[^\]]*\]", own, file.read_text()))
            cluster.gateways[1].restart()
            cluster.wait_until_serving()
            yield leader
        finally:
            leader.shutdown()


def test_one_stale_read_is_not_taken_for_a_restore(cluster: Cluster, leader: OldLeader) -> None:
    noise = Noise(cluster, side=2)
    assert is_saved(noise.put(0, gateway=1))
    leader.lapses = 1
    wait_for(lambda: leader.lapses == 0, "the stale read")
    assert is_saved(noise.put(1, gateway=1))


def test_a_stale_read_does_not_renew_the_lease(cluster: Cluster, leader: OldLeader) -> None:
    noise = Noise(cluster, side=2).put_all()
    wait_for(lambda: noise.draws_whole(gateway=1), "the other gateway to draw it")
    # This reads the catalog, so the last answer is no older than what the gateway knows.
    assert cluster.call("GET", "/v1/datasets", gateway=1).status == 200
    cluster.gateways[1].pause()
    leader.deposed = True
    assert cluster.call("DELETE", f"/v1/datasets/{noise.name}").status < 300
    for holder in cluster.holders:
        holder.restart()
    cluster.gateways[1].resume()
    with pytest.raises(http.client.RemoteDisconnected):
        noise.frame(gateway=1)
    leader.deposed = False
    cluster.wait_until_serving()
    assert noise.frame(gateway=1).status == 404
