"""Summaries that outgrow a gateway's memory, and catalogs that take long to read."""

from __future__ import annotations

import base64
import shutil

import numpy as np
import pytest

from catalog_records import HOMES, SUMMARIES, flip, records
from harness import Cluster, StartCluster, afresh, manifest_of, wait_for
from member_proxy import proxies_for

TIMESTEPS = 3
READY = "dlvr/1/stored/ready/"


def ingest(cluster, seed=1, side=256, timesteps=TIMESTEPS):
    files = [cluster.dir / f"{timestep}.npy" for timestep in range(timesteps)]
    for timestep, file in enumerate(files):
        np.save(file, np.random.default_rng([seed, timestep]).random((1, side, side), np.float32))
    cluster.run("ingest", "--dataset", "d", "--block", 16, "--wait", 0, *files)


def scores(cluster):
    def of(timestep):
        request = {"dataset": "d", "timestep": timestep, "width": 64, "limit_ms": 20_000}
        answer = cluster.call("POST", "/v1/frames", afresh(request))
        assert answer.status == 200, answer
        blocks = manifest_of(answer.body)["blocks"]
        return blocks["id"], blocks["score"]

    return [of(timestep) for timestep in range(TIMESTEPS)]


def files_of(cluster):
    return sorted(file for file in (cluster.gateways[0].dir / "summaries-1").iterdir() if not file.suffix)


def await_files(cluster, count=TIMESTEPS):
    wait_for(lambda: cluster.gateways[0].metrics()["dlvr_timesteps_on_disk"] == count, f"{count} files of summaries")


@pytest.fixture
def forgetful(start_cluster: StartCluster) -> Cluster:
    """Its gateway keeps one timestep in memory."""
    cluster = start_cluster("--set", "gateway.summaries_mb=0", holders=3, gateways=1)
    ingest(cluster)
    await_files(cluster)
    return cluster


def test_timesteps_that_outgrow_memory_are_drawn_without_the_catalog(forgetful: Cluster) -> None:
    before, gateway = scores(forgetful), forgetful.gateways[0]
    written = [file.stat().st_mtime_ns for file in files_of(forgetful)]
    gateway.restart()
    forgetful.wait_until_serving()
    await_files(forgetful)
    for member in forgetful.catalog:
        member.kill()
    assert scores(forgetful) == before
    assert gateway.metrics()["dlvr_timesteps_in_memory"] == 1
    assert [file.stat().st_mtime_ns for file in files_of(forgetful)] == written


def test_damaged_files_change_no_score_and_are_written_again(forgetful: Cluster) -> None:
    before, files = scores(forgetful), files_of(forgetful)
    contents = [file.read_bytes() for file in files]
    flip(files[0], 32 + 7, 6)  # The exponent of a block's highest value.
    files[1].write_bytes(contents[2])
    files[2].write_bytes(contents[2][:1000])
    assert scores(forgetful) == before
    wait_for(lambda: [file.read_bytes() for file in files] == contents, "the files to be mended")


def test_a_gateway_whose_disk_takes_no_files_draws_from_the_catalog(forgetful: Cluster) -> None:
    before, gateway = scores(forgetful), forgetful.gateways[0]
    gateway.kill()
    shutil.rmtree(gateway.dir / "summaries-1")
    (gateway.dir / "summaries-1").touch()
    gateway.restart()
    forgetful.wait_until_serving()
    assert scores(forgetful) == before


def test_a_deleted_dataset_leaves_no_file_and_lends_its_successor_no_score(forgetful: Cluster) -> None:
    before = scores(forgetful)
    forgetful.run("dataset delete", "d")
    wait_for(lambda: not files_of(forgetful), "the files to go")
    ingest(forgetful, seed=2)
    await_files(forgetful)
    assert all(new != old for new, old in zip(scores(forgetful), before, strict=True))


def test_files_stay_within_their_limit(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "gateway.summaries_disk_mb=1", holders=3, gateways=1)
    ingest(cluster, side=768)
    await_files(cluster, 2)
    scores(cluster)
    assert sum(file.stat().st_size for file in files_of(cluster)) <= 1 << 20
    assert all(len(page) < 128 * 192 for page in records(cluster.catalog[0], SUMMARIES).values()), "pages are packed"


def test_a_gateway_lists_ready_timesteps_before_it_has_read_their_pages(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3, gateways=1)
    ingest(cluster, side=1024, timesteps=2)
    (mark,) = wait_for(lambda: records(cluster.catalog[0], READY), "the director's mark")
    first_page = (HOMES + mark.removeprefix(READY) + "000000/").encode()
    with proxies_for(cluster, cluster.gateways[0], cluster.catalog[:1]) as (proxy,):
        proxy.holds = base64.b64encode(first_page)
        cluster.gateways[0].restart()
        wait_for(lambda: cluster.call("GET", "/healthz").status == 200, "the gateway")
        assert cluster.call("GET", "/v1/datasets/d").json()["ready"] == [0, 1]
        proxy.holds = b""
        cluster.run("dataset delete", "d")
    assert not records(cluster.catalog[0], READY)
