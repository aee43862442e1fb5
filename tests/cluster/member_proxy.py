"""Stands between a gateway and a catalog member, and makes the mistakes that etcd 3.4.23 can make."""

from __future__ import annotations

import base64
import contextlib
import http.client
import http.server
import json
import re
import ssl
import threading
import time
from collections.abc import Iterable, Iterator
from pathlib import Path

from harness import Cluster, Node


class MemberProxy(http.server.ThreadingHTTPServer):
    """Passes calls on to a member until it is deposed. Then it repeats old answers to reads, and fails all else."""

    request_queue_size = 128  # With the default of 5, a burst of calls waits seconds for TCP to try again.

    def __init__(self, member: Node) -> None:
        super().__init__(("127.0.0.1", 0), Relay)
        keys = Path(member.config["keys_dir"])
        self.member_address = member.config["listen"]
        self.client_tls = ssl.create_default_context(cafile=keys / "catalog-ca.pem")
        server_tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        for tls in self.client_tls, server_tls:
            tls.load_cert_chain(keys / "catalog.pem", keys / "catalog.key")
        # Each handshake is left to its connection's thread, where it holds up no other.
        self.socket = server_tls.wrap_socket(self.socket, server_side=True, do_handshake_on_connect=False)
        self.first_answers: dict[bytes, bytes] = {}
        self.last_answers: dict[bytes, bytes] = {}
        self.deposed = False
        self.is_behind = False  # Fails reads, as while it applies a snapshot.
        self.paths: list[str] = []
        self.delay_s = 0.0  # Before each read.
        self.lapses = 0  # So many of the next reads get the first answer that they ever got.
        self.skips = False  # Leaves out a watch's events, as etcd 3.4.23 can for a slow watcher.
        self.skipped_a_page = False
        self.holds = b""  # Requests that contain this fail, and are kept in `held`.
        self.held: list[bytes] = []
        self.answered: list[bytes] = []

    def deliver_held(self) -> None:
        for body in self.held:
            with contextlib.closing(
                http.client.HTTPSConnection(self.member_address, context=self.client_tls)
            ) as member:
                member.request("POST", "/v3/kv/txn", body)
                member.getresponse().read()

    def handle_error(self, request: object, client_address: object) -> None:
        """A gateway that is killed leaves half a request."""


def only_reads(path: str, body: bytes) -> bool:
    """By etcd's own rule, which looks at both branches."""
    txn = json.loads(body)
    return path == "/v3/kv/txn" and all("request_range" in step for step in txn["success"] + txn.get("failure", []))


class Relay(http.server.BaseHTTPRequestHandler):
    server: MemberProxy

    def do_GET(self) -> None:
        with contextlib.suppress(OSError, http.client.HTTPException):
            if self.server.deposed:
                self.answer(503, b"")
            else:
                self.relay(b"", is_read=False)

    def do_POST(self) -> None:
        leader, body = self.server, self.rfile.read(int(self.headers["Content-Length"]))
        is_read = only_reads(self.path, body)
        leader.paths.append(self.path)
        with contextlib.suppress(OSError, http.client.HTTPException):
            if leader.deposed:
                self.answer(200 if is_read else 503, leader.last_answers.get(body, b""))
            elif leader.is_behind and (is_read or self.path == "/v3/kv/range"):
                self.answer(503, b"")
            elif leader.holds and leader.holds in body:
                leader.held.append(body)
                self.answer(503, b"")
            elif leader.lapses and body in leader.first_answers:
                leader.lapses -= 1
                self.answer(200, leader.first_answers[body])
            else:
                self.relay(body, is_read)

    def relay(self, body: bytes, is_read: bool) -> None:
        leader = self.server
        time.sleep(leader.delay_s * is_read)
        with contextlib.closing(
            http.client.HTTPSConnection(leader.member_address, context=leader.client_tls)
        ) as member:
            member.request(self.command, self.path, body)
            response = member.getresponse()
            if self.path == "/v3/watch":
                return self.stream(response)
            answer = response.read()
        if is_read:
            leader.last_answers[body] = answer
            leader.first_answers.setdefault(body, answer)
        self.answer(response.status, answer)
        leader.answered.append(body)

    def stream(self, lines: Iterable[bytes]) -> None:
        self.send_response_only(200)
        self.end_headers()
        for line in lines:
            if self.server.deposed:
                return
            if not self.server.skips:
                self.wfile.write(line)
            elif base64.b64encode(b"dlvr/1/live/homes/") in line:
                self.server.skipped_a_page = True

    def answer(self, status: int, body: bytes) -> None:
        self.send_response_only(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


@contextlib.contextmanager
def proxies_for(cluster: Cluster, gateway: Node, members: list[Node]) -> Iterator[list[MemberProxy]]:
    """Restarts the gateway, which then knows the catalog only through proxies of these members."""
    with contextlib.ExitStack() as stack:
        proxies = [stack.enter_context(MemberProxy(member)) for member in members]
        for proxy in proxies:
            threading.Thread(target=proxy.serve_forever, args=[0.05]).start()
            stack.callback(proxy.shutdown)
        endpoints = f"endpoints = {json.dumps([f'127.0.0.1:{proxy.server_port}' for proxy in proxies])}"
        gateway.config_file.write_text(re.sub(r"endpoints = \[[^\]]*\]", endpoints, gateway.config_file.read_text()))
        gateway.restart()
        cluster.wait_until_serving()
        yield proxies
