"""Fixtures that start real clusters. Each is stopped afterwards, and its data deleted. Its logs stay."""

from __future__ import annotations

import gc
import shutil
from collections.abc import Iterator

import pytest

from harness import Cluster, StartCluster


def _clusters(folders: pytest.TempPathFactory) -> Iterator[StartCluster]:
    started: list[Cluster] = []

    def start(*options: object, holders: int = 6, gateways: int = 1, groups: int = 3) -> Cluster:
        cluster = Cluster(folders.mktemp("cluster"))
        started.append(cluster)
        cluster.up("--holders", holders, "--gateways", gateways, "--groups", groups, "--faults", *options)
        return cluster

    yield start
    for cluster in started:
        for node in cluster.nodes:
            node.kill()
        cluster.run("down", check=False)
        for folder in "data", "snapshots":
            shutil.rmtree(cluster.dir / folder, ignore_errors=True)


@pytest.fixture
def start_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[StartCluster]:
    """start_cluster("--set", "repair_grace_s=1", holders=9) gives a serving cluster, for one test."""
    yield from _clusters(tmp_path_factory)


@pytest.fixture(scope="module")
def start_module_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[StartCluster]:
    """The same, for a fixture that a whole file shares."""
    yield from _clusters(tmp_path_factory)


@pytest.fixture(autouse=True)
def _collect_garbage_only_between_tests() -> Iterator[None]:
    """A full collection stops every thread for 200 ms, which would be added to any answer that is being timed."""
    gc.disable()
    yield
    gc.enable()


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items: list[pytest.Function]) -> None:
    """Tests that share a cluster stay on one worker. All others spread over the workers."""
    for item in items:
        if "start_module_cluster" in item.fixturenames:
            item.add_marker(pytest.mark.xdist_group(item.path.stem))
