"""A gateway whose link to the catalog stalls never says "no" where it cannot tell, and clients ask another."""

from __future__ import annotations

import contextlib
import http.client
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import dlvr
import harness
from catalog_link import catalog_link
from harness import Cluster, StartCluster, manifest_of, pause_together, wait_for
from uploads import Noise, in_parallel, status_of

CUT = 1  # The gateway whose link stalls.


@pytest.fixture
def cluster(start_cluster: StartCluster) -> Cluster:
    return start_cluster(holders=3, gateways=2)


def create(cluster: Cluster, name: str) -> None:
    assert cluster.call("PUT", f"/v1/datasets/{name}", {"shape": [16] * 3, "block": 16, "timesteps": 2}).status == 200


def save(cluster: Cluster, name: str, timestep: int) -> None:
    voxels = np.arange(16**3, dtype=np.float32).tobytes()
    assert cluster.call("PUT", f"/v1/datasets/{name}/timesteps/{timestep}/blocks/0", voxels).status == 200


@pytest.fixture
def link(cluster: Cluster) -> Iterator[threading.Event]:
    """It has stalled since `run` got its first timestep. Since then `run` has got its second, and `new` was made."""
    with catalog_link(cluster, cluster.gateways[CUT]) as flows:
        create(cluster, "run")
        save(cluster, "run", 0)
        assert cluster.call("GET", "/v1/datasets/run", gateway=CUT).json()["ready"] == [0]
        flows.clear()
        save(cluster, "run", 1)
        create(cluster, "new")
        save(cluster, "new", 0)
        yield flows


def is_from_memory(cluster: Cluster, path: str) -> bool:
    address = cluster.gateways[CUT].url.removeprefix("http://")
    with contextlib.closing(http.client.HTTPConnection(address, timeout=60)) as connection:
        connection.request("GET", path, headers={"Authorization": f"Bearer {cluster.token}"})
        answer = connection.getresponse()
        assert answer.status == 200, answer.read()
        return answer.getheader("Dlvr-From-Memory") == "true"


def test_what_may_be_newer_than_the_gateway_knows_is_not_denied(cluster: Cluster, link: threading.Event) -> None:
    new_id = cluster.call("GET", "/v1/datasets/new").json()["id"]
    calls = [
        ("POST", "/v1/reductions", {"kind": "statistics", "dataset": "run", "timesteps": "all"}),
        ("POST", "/v1/reductions", {"kind": "statistics", "dataset": "run", "timestep": 1}),
        ("POST", "/v1/reductions", {"kind": "statistics", "dataset": "new", "dataset_id": new_id}),
        ("POST", "/v1/datasets/twice/derive", {"expression": "2 * run"}),
        ("GET", "/v1/datasets/new"),
        ("GET", f"/v1/datasets/new?dataset_id={new_id}"),
        ("GET", "/v1/datasets/run/timesteps/1/blocks/0"),
        ("GET", "/v1/datasets/run/timesteps/1/voxels"),
    ]
    answers = in_parallel(lambda n: cluster.call(*calls[n], gateway=CUT), range(len(calls)))
    assert [(answer.status, answer.json().get("reason")) for answer in answers] == [(503, "from_memory")] * len(calls)


def test_a_new_token_is_not_called_revoked(cluster: Cluster, link: threading.Event) -> None:
    token = cluster.call("POST", "/v1/tokens", {"name": "ada", "rights": "read"}).json()["token"]
    answer = cluster.call("GET", "/v1/user", gateway=CUT, token=token)
    assert (answer.status, answer.json()["reason"]) == (503, "catalog_down")
    with dlvr.Client([cluster.gateways[CUT].url, cluster.gateways[0].url], token) as client:
        assert client.dataset("run")["ready"] == [0, 1]


def test_lists_from_memory_say_so(cluster: Cluster, link: threading.Event) -> None:
    step = "/v1/datasets/run/timesteps"
    paths = ["/v1/datasets", "/v1/datasets/run", "/v1/tokens", f"{step}/1", f"{step}/0/blocks/0/holders"]
    assert [path for path in paths if not is_from_memory(cluster, path)] == []
    link.set()
    wait_for(lambda: not any(is_from_memory(cluster, path) for path in paths), "current answers")


def test_the_status_does_not_call_a_stalled_catalog_up(cluster: Cluster, link: threading.Event) -> None:
    status = status_of(cluster, CUT)
    assert not status["catalog_up"] and not status["repair"]["current"]


def test_python_asks_a_gateway_that_has_the_catalog(cluster: Cluster, link: threading.Event) -> None:
    with dlvr.Client(cluster.gateways[CUT].url, cluster.token) as client:
        assert client.dataset("run")["ready"] == [0, 1]
    urls, options = [cluster.gateways[CUT].url, cluster.gateways[0].url], {"width": 32, "limit_ms": 20_000}
    calls = [
        lambda client: client.dataset("new")["ready"] == [0],
        lambda client: len(client.statistics("run", timesteps="all").max) == 2,
        lambda client: client.render("new", **options).final,
        lambda client: list(client.progressive("new", **options))[-1].final,
    ]
    for call in calls:
        with dlvr.Client(urls, cluster.token) as client:
            assert call(client)


def test_the_commands_ask_a_gateway_that_has_the_catalog(cluster, link, tmp_path, monkeypatch) -> None:
    monkeypatch.setenv("DLVR_TOKEN", cluster.token)
    first, second = ("--url", cluster.gateways[CUT].url), ("--url", cluster.gateways[0].url)
    assert "new" in harness.dlvr("dataset", "list", *first).stdout
    harness.dlvr(
        "render", *first, *second, "--dataset", "new", "--width", 32, "--limit-ms", 20_000, "-o", tmp_path / "a.png"
    )
    assert manifest_of((tmp_path / "a.png").read_bytes())["request"]["dataset"] == "new"


def test_clients_say_when_no_gateway_has_the_catalog(cluster: Cluster) -> None:
    create(cluster, "run")
    for gateway in 0, 1:
        assert cluster.call("GET", "/v1/datasets/run", gateway=gateway).status == 200
    pause_together(cluster.catalog)
    listed = cluster.run("dataset list")
    assert "run" in listed.stdout and "no gateway reaches the catalog" in listed.stderr
    with dlvr.Client.local(cluster.dir) as client:
        with pytest.warns(dlvr.FromMemoryWarning):
            assert [dataset["name"] for dataset in client.datasets()] == ["run"]
        for call in client.dataset, lambda name: client.render(name, limit_ms=20_000):
            with pytest.raises(dlvr.Refused, match="does not reach the catalog"):
                call("absent")


def test_blocks_are_not_called_lost_from_remembered_places(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=9, gateways=2)
    with catalog_link(cluster, cluster.gateways[CUT]) as link:
        noise = Noise(cluster, side=1).put_all()
        holders = noise.holders(0, gateway=CUT)
        link.clear()
        for holder in holders:
            holder.kill()
        calls = [
            ("GET", noise.path(0)),
            ("GET", "/v1/datasets/noise/timesteps/0/voxels"),
            ("POST", "/v1/reductions", {"kind": "statistics", "dataset": "noise"}),
        ]
        for gateway, reason in (0, "no_live_copy"), (CUT, "from_memory"):
            assert [cluster.call(*call, gateway=gateway).json()["reason"] for call in calls] == [reason] * 3


def test_a_holder_that_is_silent_for_a_moment_is_listed(cluster: Cluster) -> None:
    noise, silent = Noise(cluster, side=1).put_all(), cluster.holders[0]
    logged = len(cluster.gateways[0].log.read_text())
    silent.pause()
    with ThreadPoolExecutor(1) as pool:
        listed = pool.submit(noise.holders, 0)
        wait_for(lambda: f"{silent.id} is down" in cluster.gateways[0].log.read_text()[logged:], "its silence to show")
        silent.resume()
        assert len(listed.result()) == 3


def test_the_status_command_names_a_gateway_without_the_catalog(cluster: Cluster, link: threading.Event) -> None:
    wait_for(lambda: not cluster.gateways[CUT].metrics()["dlvr_catalog_up"], "the catalog to count as down")
    assert f"{cluster.gateways[CUT].url} does not reach the catalog" in cluster.run("status").stdout


def test_one_gateways_refusal_does_not_speak_for_a_silent_one(cluster, link, monkeypatch) -> None:
    monkeypatch.setenv("DLVR_TOKEN", cluster.token)
    cluster.gateways[0].kill()
    urls = [word for gateway in cluster.gateways for word in ("--url", gateway.url)]
    assert "no answer from" in harness.dlvr("dataset", "delete", *urls, "run", check=False).stderr
