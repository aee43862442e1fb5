"""The steps of docs/operating.md, with a loopback address standing in for each machine."""

from __future__ import annotations

import contextlib
import random
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import DLVR, dlvr, manifest_of, wait_for


class Site:
    def __init__(self, folder: Path, stack: contextlib.ExitStack) -> None:
        self.folder, self._stack = folder, stack
        self._network = f"127.{random.randrange(1, 255)}.{random.randrange(255)}"
        self.secrets = folder / "site"

    def host(self, number: int) -> str:
        return f"{self._network}.{number + 1}"

    def issue(self, role: str, name: str, number: int, *, check: bool = True) -> subprocess.CompletedProcess[str]:
        identity = "--role", role, "--name", name, "--group", f"g{number}", "--host", self.host(number)
        local = "--set", f"data_dir={self.folder / 'data' / name}", "--set", "status_listen="
        return dlvr("keys", "issue", "--site", self.secrets, *identity, *local, "-o", self.folder / "out", check=check)

    def start(self, role: str, name: str, number: int, *flags: str) -> None:
        self.issue(role, name, number)
        moved = (self.folder / "out").rename(self.folder / name)
        node = self._stack.enter_context(subprocess.Popen([DLVR, role, "--config", moved / "node.toml", *flags]))
        self._stack.callback(node.kill)


@pytest.fixture
def site(tmp_path: Path) -> Iterator[Site]:
    with contextlib.ExitStack() as stack:
        site = Site(tmp_path, stack)
        catalog = ",".join(site.host(number) for number in range(3))
        dlvr("keys", "init", "--site", site.secrets, "--catalog", catalog, "--gateways", site.host(0))
        yield site


def test_issued_folders_make_a_cluster_that_serves_https(site: Site) -> None:
    site.start("gateway", "gw0", 0)
    for number in range(3):
        site.start("holder", f"h{number}", number)
        site.start("catalog", f"cat{number}", number, "--new")

    untrusting = "--url", f"https://{site.host(0)}:7443", "--token-file", site.secrets / "admin-token"
    access = *untrusting, "--ca-file", site.secrets / "cluster-ca.pem"
    wait_for(lambda: dlvr("synth", *access, "--dataset", "nova", "--shape", 32, check=False).returncode == 0, "ingest")
    request, frame = site.folder / "request.json", site.folder / "frame.png"
    request.write_text('{"dataset": "nova", "width": 64, "height": 64, "limit_ms": 20000}')
    assert dlvr("render", *untrusting, request, "-o", frame, check=False).returncode != 0
    dlvr("render", *access, request, "-o", frame)
    assert min(manifest_of(frame.read_bytes())["blocks"]["level"]) >= 0


def test_mistakes_are_refused(site: Site) -> None:
    key = (site.secrets / "cluster-ca.key").read_text()
    assert (
        dlvr("keys", "init", "--site", site.secrets, "--catalog", "a", "--gateways", "b", check=False).returncode != 0
    )
    assert (site.secrets / "cluster-ca.key").read_text() == key
    assert "name" in site.issue("holder", "../h1", 0, check=False).stderr
    assert "catalog.peers" in site.issue("catalog", "cat9", 0, check=False).stderr
