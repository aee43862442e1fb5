"""What certificates may be used for, how long they last, and the warnings before they end."""

from __future__ import annotations

import contextlib
import http.server
import ssl
import subprocess
import threading
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path

import pytest

import dlvr as client
from harness import dlvr

DAY_S = 24 * 3600


def openssl(*arguments: object) -> str:
    return subprocess.run(["openssl", *map(str, arguments)], capture_output=True, text=True, check=True).stdout


def sign_again(certificate: Path, authority: Path, *options: object) -> None:
    """With no extensions but those in `options`."""
    key, request = certificate.with_suffix(".key"), certificate.with_suffix(".csr")
    openssl("x509", "-x509toreq", "-in", certificate, "-key", key, "-out", request)
    signer = "-CA", authority, "-CAkey", authority.with_suffix(".key")
    openssl("x509", "-req", "-in", request, *signer, *options, "-out", certificate)
    request.unlink()


@pytest.fixture
def machine(tmp_path: Path) -> Path:
    (tmp_path / "hosts.txt").write_text("localhost oslo holder,gateway,catalog")
    dlvr("keys", "init", "--site", tmp_path / "site", "--hosts", tmp_path / "hosts.txt")
    return tmp_path / "site/machines/localhost"


@contextlib.contextmanager
def https_server(keys: Path) -> Iterator[tuple[str, list[str]]]:
    """Gives its URL, and the list of the paths that it is asked for."""
    paths: list[str] = []

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            paths.append(self.path)
            self.send_error(403)

    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(keys / "cluster.pem", keys / "cluster.key")
    with http.server.HTTPServer(("127.0.0.1", 0), Handler) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, args=(0.05,), daemon=True).start()
        try:
            yield f"https://localhost:{server.server_port}", paths
        finally:
            server.shutdown()


def clients_that_trust(keys: Path, site: Path) -> set[str]:
    """Of a server at localhost that shows these keys."""
    authority, token = site / "cluster-ca.pem", site / "admin-token"
    with https_server(keys) as (url, paths):
        clients = {
            "command": lambda: dlvr("status", "--url", url, "--token-file", token, "--ca-file", authority, check=False),
            "python": lambda: client.Client(url, "token", ca_file=authority).datasets(),
            "other": lambda: urllib.request.build_opener(
                urllib.request.ProxyHandler({}),
                urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=authority)),
            ).open(url),
        }
        trusting = set()
        for name, call in clients.items():
            paths.clear()
            with contextlib.suppress(OSError, client.DlvrError):
                call()
            if paths:
                trusting.add(name)
        return trusting


def test_a_holder_cannot_pose_as_a_server_of_its_name(machine: Path) -> None:
    site, holder = machine.parents[1], machine / "holder/keys"
    assert "CN = localhost" in openssl(
        "x509", "-in", holder / "cluster.pem", "-noout", "-subject", "-nameopt", "oneline"
    )
    assert clients_that_trust(machine / "gateway/keys", site) == {"command", "python", "other"}
    assert clients_that_trust(holder, site) == set()
    sign_again(holder / "cluster.pem", site / "cluster-ca.pem")  # With no hosts, as 0.2.0 made it.
    assert clients_that_trust(holder, site) <= {"other"}


def test_an_expired_certificate_is_called_that(machine: Path) -> None:
    site, keys = machine.parents[1], machine / "gateway/keys"
    (hosts := machine / "hosts.cnf").write_text("subjectAltName=DNS:localhost")
    sign_again(keys / "cluster.pem", site / "cluster-ca.pem", "-days", 0, "-extfile", hosts)
    time.sleep(1.1)  # It may hold through the second in which it was signed.
    with https_server(keys) as (url, _):
        access = "--url", url, "--token-file", site / "admin-token", "--ca-file", site / "cluster-ca.pem"
        assert "has expired" in dlvr("status", *access, check=False).stderr


def test_certificates_last_at_most_825_days(machine: Path) -> None:
    certificates = [file for file in machine.rglob("*.pem") if not file.stem.endswith("-ca")]
    assert len(certificates) == 4
    for certificate in certificates:
        dates = openssl("x509", "-in", certificate, "-noout", "-dates").splitlines()
        begins, ends = (ssl.cert_time_to_seconds(date.partition("=")[2]) for date in dates)
        assert 800 * DAY_S < ends - begins < 825 * DAY_S
