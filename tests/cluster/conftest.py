"""Fixtures that start real clusters. Each is stopped afterwards, and its data deleted. Its logs stay."""

from __future__ import annotations

import gc
import os
import re
import shutil
import socket
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import pytest

from browser import Browser
from harness import NO_SHARING, Cluster, Node, StartCluster, wait_for

BLOCK_PORTS = 32  # As in src/tools/launch/ports.cpp.
BUG = re.compile(
    r"^bug: .*|(?:stopping|hanging up) on a bug.*|^terminate called.*|\w+Sanitizer: .*|: runtime error: .*", re.M
)


def _bugs_logged_by(cluster: Cluster) -> list[str]:
    """Other nodes cover for one that stops on a bug, so its test could pass. etcd's lines are not ours to judge."""
    logs = (node.log for node in cluster.holders + cluster.gateways if node.log.is_file())
    return [f"{log}: {line}" for log in logs for line in BUG.findall(log.read_text(errors="replace"))]


class _ClusterThatKeepsItsPorts(Cluster):
    """Binds the first port of each of its blocks, or another test's `dlvr up` could take one whose nodes are down."""

    def __init__(self, folder: Path) -> None:
        super().__init__(folder)
        self.claims: dict[int, socket.socket] = {}

    def up(self, *options: object) -> None:
        """Holders that are added later get a block of their own."""
        known = {node.id for node in self.nodes}
        super().up(*options)
        configs = "".join(node.config_file.read_text() for node in self.nodes if node.id not in known)
        firsts = {int(port) // BLOCK_PORTS * BLOCK_PORTS for port in re.findall(r"127\.0\.0\.1:(\d+)", configs)}
        for port in firsts - self.claims.keys():
            self.claims[port] = wait_for(partial(socket.create_server, ("127.0.0.1", port)), f"port {port}")


def _clusters(request: pytest.FixtureRequest, folders: pytest.TempPathFactory) -> Iterator[StartCluster]:
    started: list[_ClusterThatKeepsItsPorts] = []
    sharing = NO_SHARING if request.node.get_closest_marker("no_sharing") else ()

    def start(*options: object, holders: int = 6, gateways: int = 1, groups: int = 3) -> Cluster:
        cluster = _ClusterThatKeepsItsPorts(folders.mktemp("cluster"))
        started.append(cluster)
        cluster.up("--holders", holders, "--gateways", gateways, "--groups", groups, "--faults", *sharing, *options)
        return cluster

    yield start
    for cluster in started:
        with ThreadPoolExecutor(32) as threads:
            list(threads.map(Node.kill, cluster.nodes))
        cluster.run("down", check=False)
        for folder in "data", "snapshots":
            shutil.rmtree(cluster.dir / folder, ignore_errors=True)
        for claim in cluster.claims.values():
            claim.close()
    assert [bug for cluster in started for bug in _bugs_logged_by(cluster)] == []


@pytest.fixture
def start_cluster(request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory) -> Iterator[StartCluster]:
    """start_cluster("--set", "repair_grace_s=1", holders=9) gives a serving cluster, for one test."""
    yield from _clusters(request, tmp_path_factory)


@pytest.fixture(scope="module")
def start_module_cluster(
    request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory
) -> Iterator[StartCluster]:
    """The same, for a fixture that a whole file shares."""
    yield from _clusters(request, tmp_path_factory)


@pytest.fixture
def browser(tmp_path: Path) -> Iterator[Browser]:
    browser = Browser(tmp_path)
    yield browser
    assert browser.close() == []


@pytest.fixture(autouse=True)
def _collect_garbage_only_between_tests() -> Iterator[None]:
    """A full collection stops every thread for 200 ms, which would be added to any answer that is being timed."""
    gc.disable()
    yield
    gc.enable()


@pytest.fixture(autouse=True)
def _keep_files_only_of_failed_tests(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[None]:
    failures = request.session.testsfailed
    yield
    if request.session.testsfailed == failures:
        shutil.rmtree(tmp_path, ignore_errors=True)
        tmp_path.mkdir(exist_ok=True)  # Or a later test would get the same path.


def _keep_to_own_cores(worker: int, workers: int) -> None:
    """Holders draw only on idle cores, so another test's burst would starve them, and get their frames refused."""
    cores = sorted(os.sched_getaffinity(0))
    each = max(len(cores) // workers, 1)
    os.sched_setaffinity(0, {cores[(worker * each + n) % len(cores)] for n in range(each)})


def pytest_configure(config: pytest.Config) -> None:
    """Linux shares cores out among sessions first, and each node has its own. So must each worker, or the clients
    that time answers would together get no more than one node."""
    if worker := os.environ.get("PYTEST_XDIST_WORKER"):
        os.setsid()
        if config.option.markexpr == "timed":
            _keep_to_own_cores(int(worker.removeprefix("gw")), int(os.environ["PYTEST_XDIST_WORKER_COUNT"]))


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items: list[pytest.Function]) -> None:
    """Tests that share a cluster stay on one worker. Those are the longest jobs, so they start first."""
    for item in items:
        if "start_module_cluster" in item.fixturenames:
            item.add_marker(pytest.mark.xdist_group(item.path.stem))
    items.sort(key=lambda item: item.get_closest_marker("xdist_group") is None)
