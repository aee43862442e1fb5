"""A leader of etcd 3.4.23 that was paused and replaced can answer a read from its old state, and a member can skip
a watch's events. Here a proxy does so."""

from __future__ import annotations

import http.client
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Cluster, StartCluster, wait_for
from member_proxy import MemberProxy, proxies_for
from uploads import Noise, director_of, is_saved, status_of


@pytest.fixture
def cluster(start_cluster: StartCluster) -> Cluster:
    return start_cluster(gateways=2)


@pytest.fixture
def leader(cluster: Cluster) -> Iterator[MemberProxy]:
    """The only member that gateway 1 knows."""
    with proxies_for(cluster, cluster.gateways[1], cluster.catalog[:1]) as (leader,):
        yield leader


def test_one_stale_read_is_not_taken_for_a_restore(cluster: Cluster, leader: MemberProxy) -> None:
    noise = Noise(cluster, side=2)
    assert is_saved(noise.put(0, gateway=1))
    leader.lapses = 1
    wait_for(lambda: leader.lapses == 0, "the stale read")
    assert is_saved(noise.put(1, gateway=1))


def test_a_stale_read_does_not_renew_the_lease(cluster: Cluster, leader: MemberProxy) -> None:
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


def test_a_gateway_notices_events_that_its_watch_skipped(cluster: Cluster, leader: MemberProxy) -> None:
    precious, other = Noise(cluster, side=1, name="precious"), Noise(cluster, side=2)
    assert precious.get(0, gateway=1).status == 404
    leader.skips = True
    assert is_saved(precious.put(0))
    wait_for(lambda: leader.skipped_a_page, "the event to be skipped")
    leader.skips = False
    other.put_all()
    other.assert_reads_back(gateway=1)
    precious.assert_reads_back(gateway=1)


@pytest.mark.parametrize("news", ["token", "dataset", "block"])
def test_a_slow_catalog_makes_nothing_seem_absent(cluster: Cluster, leader: MemberProxy, news: str) -> None:
    noise, token, path = Noise(cluster, side=1), cluster.token, "/v1/datasets"
    assert noise.get(0, gateway=1).status == 404
    leader.skips = True
    if news == "token":
        token = cluster.run("token create", "ada").stdout.strip()
    elif news == "dataset":
        path += "/" + Noise(cluster, name="new").name
    else:
        path = noise.put_all().path(0)
    leader.delay_s = 2
    with ThreadPoolExecutor(1) as pool:
        answer = pool.submit(cluster.call, "GET", path, gateway=1, token=token)
        time.sleep(2)
        leader.skips, leader.delay_s = False, 0
        assert answer.result().status == 200


@pytest.mark.timed
def test_a_denial_from_memory_says_so(cluster: Cluster) -> None:
    # With no proxy: on busy cores that makes the member seem too far away to tell whether it is silent.
    cluster.gateways[1].keep_first("endpoints")
    cluster.gateways[1].restart()
    cluster.wait_until_serving()
    noise = Noise(cluster, side=1)

    def denials() -> list[tuple[int, str]]:
        frames = noise.request(), noise.request() | {"timestep": 1}, noise.request() | {"dataset": "new"}
        answers = [cluster.call("POST", "/v1/frames", frame, gateway=1) for frame in frames]
        answers += [cluster.call("GET", path, gateway=1) for path in ("/v1/datasets/new", noise.path(0))]
        return [(answer.status, answer.json()["reason"]) for answer in answers]

    statuses, reasons = zip(*denials(), strict=True)
    assert statuses == (409, 404, 404, 404, 404)
    assert reasons == ("not_ready", "no_such_timestep", "no_such_dataset", "no_such_dataset", "not_saved")
    cluster.catalog[0].pause()
    wait_for(lambda: is_saved(noise.put(0)), "the upload")
    assert denials() == [(503, "from_memory")] * 5


def test_a_dead_director_is_replaced_though_the_watch_missed_its_end(cluster: Cluster, leader: MemberProxy) -> None:
    cluster.gateways[1].kill()
    wait_for(lambda: director_of(cluster) == cluster.gateways[0], "the other gateway to direct")
    cluster.gateways[1].restart()
    cluster.wait_until_serving()
    wait_for(lambda: status_of(cluster, gateway=1)["repair"]["current"], "the director's last write")
    cluster.gateways[0].kill()
    wait_for(lambda: status_of(cluster, gateway=1)["catalog_up"], "any write that was on its way")
    watches, leader.skips = leader.paths.count("/v3/watch"), True
    wait_for(lambda: leader.paths.count("/v3/watch") > watches, "a new watch")
    leader.skips = False
    wait_for(lambda: status_of(cluster, gateway=1)["repair"]["director"] == cluster.gateways[1].id, "the takeover")
