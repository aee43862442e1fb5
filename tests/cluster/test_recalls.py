"""Once a deletion or a revocation is acknowledged, it holds on every gateway, whatever that gateway has missed."""

from __future__ import annotations

import contextlib
import http.client
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

import dlvr
from harness import Answer, Cluster, StartCluster, afresh, http_call, manifest_of, wait_for
from recording import User
from test_sessions import holds_on_every_gateway
from uploads import Noise, in_parallel, meanwhile, move_copies_off, status_of

LEASE_S = 3


def cluster_with_one_thread_to_the_catalog(start_cluster: StartCluster) -> Cluster:
    """Gateway 1 knows only the first member, so pausing that cuts it off from the catalog, but not from the holders."""
    cluster = start_cluster(gateways=2)
    cluster.gateways[1].keep_first("endpoints")
    cluster.gateways[1].restart()
    cluster.wait_until_serving()
    return cluster


def saved(cluster: Cluster, name: str) -> Noise:
    noise = Noise(cluster, name=name, side=2).put_all()
    wait_for(lambda: noise.draws_whole(gateway=1), "the other gateway to draw it")
    return noise


def new_token(cluster: Cluster, user: str) -> str:
    token = cluster.run("token create", user).stdout.strip()
    wait_for(lambda: cluster.call("GET", "/v1/datasets", gateway=1, token=token).status == 200, "the token")
    return token


def is_unknown(answer: Answer) -> bool:
    return (answer.status, answer.json()["reason"]) == (503, "from_memory")


def delete(cluster: Cluster, noise: Noise) -> int:
    return cluster.call("DELETE", f"/v1/datasets/{noise.name}").status


@contextlib.contextmanager
def missing_everything(cluster: Cluster, trouble: str) -> Iterator[None]:
    """Gateway 1 hears nothing meanwhile, and only the holders afterwards."""
    gateway = cluster.gateways[1]
    cluster.catalog[0].pause()
    gateway.pause() if trouble == "stalled" else cluster.fault("cut", gateway)
    yield
    gateway.resume() if trouble == "stalled" else cluster.fault("heal", gateway)


def test_a_deletion_holds_at_once_whichever_two_members_stall(start_cluster: StartCluster) -> None:
    cluster = start_cluster(gateways=2)
    for turn in range(len(cluster.catalog)):
        noise = saved(cluster, f"noise{turn}")
        stalled = cluster.catalog[turn], cluster.catalog[turn - 1]
        for member in stalled:
            member.pause()
        assert delete(cluster, noise) < 300
        assert noise.frame(gateway=1).status == 404
        for member in stalled:
            member.resume()


def test_a_gateway_without_the_catalog_denies_no_upload_a_name_that_is_in_use_again(
    start_cluster: StartCluster,
) -> None:
    cluster = cluster_with_one_thread_to_the_catalog(start_cluster)
    old = saved(cluster, "noise")
    cluster.catalog[0].pause()
    assert delete(cluster, old) < 300
    assert Noise(cluster, side=2, seed=2).put(0, gateway=1) == 503


def test_a_gateway_without_the_catalog_hears_of_recalls_and_serves_the_rest(start_cluster: StartCluster) -> None:
    cluster = cluster_with_one_thread_to_the_catalog(start_cluster)
    doomed, kept = saved(cluster, "doomed"), saved(cluster, "kept")
    ada, bob = new_token(cluster, "ada"), new_token(cluster, "bob")
    cluster.catalog[0].pause()

    assert delete(cluster, doomed) < 300
    assert is_unknown(doomed.frame(gateway=1))
    assert is_unknown(doomed.get(0, gateway=1))
    cluster.run("token revoke", "ada")
    assert cluster.call("GET", "/v1/datasets", gateway=1, token=ada).status == 401
    assert [entry["name"] for entry in cluster.call("GET", "/v1/datasets", gateway=1, token=bob).json()] == ["kept"]
    assert kept.draws_whole(gateway=1)

    shut_out = cluster.holders[0]
    assert cluster.call("PUT", f"/v1/holders/{shut_out.id}/revoked").status < 300
    assert {entry["name"]: entry["state"] for entry in status_of(cluster, gateway=1)["holders"]}[shut_out.id] == "down"


@pytest.mark.parametrize(("trouble", "wait_s"), [("stalled", 0), ("stalled", 0.3), ("cut", 0)])
@pytest.mark.timed
def test_requests_that_await_a_gateway_meet_what_it_has_missed(
    start_cluster: StartCluster, trouble: str, wait_s: float
) -> None:
    cluster = cluster_with_one_thread_to_the_catalog(start_cluster)
    doomed, kept = saved(cluster, "doomed"), saved(cluster, "kept")
    token = new_token(cluster, "ada")
    admin, ada = User(cluster.gateways[1], cluster.token), User(cluster.gateways[1], token)
    with missing_everything(cluster, trouble):
        assert delete(cluster, doomed) < 300
        Noise(cluster, name="doomed", side=2, seed=2).put_all()
        cluster.run("token revoke", "ada")
        exchanges = admin.send(doomed.request()), ada.send(kept.request())
        time.sleep(wait_s)
    for user in admin, ada:
        user.close()
    assert not any(exchange.frames for exchange in exchanges)
    assert [e.ending.fields["reason"] for e in exchanges if e.ending] == ["from_memory", "bad_token"]
    assert is_unknown(doomed.frame(gateway=1))
    assert cluster.call("GET", "/v1/user", gateway=1, token=token).status == 401
    assert kept.draws_whole(gateway=1)


@pytest.mark.parametrize("drains_end", [True, False])
def test_a_gateway_that_wakes_draws_from_where_the_blocks_are_now(
    start_cluster: StartCluster, drains_end: bool
) -> None:
    cluster = start_cluster("--set", "region_copies=0,0,0", gateways=2)
    sleeper, its_member = cluster.gateways[1], cluster.catalog[0]
    sleeper.keep_first("endpoints")
    sleeper.restart()
    noise = Noise(cluster, side=6).put_all()
    wait_for(lambda: noise.draws_whole(gateway=1), "the other gateway to draw it")
    leavers = wait_for(lambda: len(homes := noise.holders(0, gateway=1)) == 3 and homes, "a block's three holders")
    sleeper.pause()
    its_member.pause()
    time.sleep(LEASE_S)
    for holder in leavers:
        move_copies_off(cluster, holder)
    if drains_end:  # They are half of the sleeper's witnesses, so its session must be ended first.
        in_parallel(lambda n: cluster.run("drain", leavers[n].id), range(len(leavers)))
    for holder in leavers:
        holder.kill()
    sleeper.resume()
    request = afresh(noise.request()) | {"limit_ms": 60_000}
    with ThreadPoolExecutor(1) as pool:
        call = pool.submit(wait_for, lambda: cluster.call("POST", "/v1/frames", request, gateway=1), "an answer")
        wait([call], timeout=0.3)  # So the holders answer before the catalog does.
        its_member.resume()
    assert -1 not in manifest_of(call.result().body)["blocks"]["level"]


def test_holders_that_restarted_cannot_vouch_for_a_gateway(start_cluster: StartCluster) -> None:
    cluster = cluster_with_one_thread_to_the_catalog(start_cluster)
    doomed = saved(cluster, "doomed")
    with missing_everything(cluster, "stalled"):
        assert delete(cluster, doomed) < 300
        for holder in cluster.holders:
            holder.restart()
    with pytest.raises(http.client.RemoteDisconnected):
        doomed.frame(gateway=1)
    with pytest.raises(http.client.RemoteDisconnected):
        cluster.call("GET", "/healthz", gateway=1)
    assert http_call(cluster.gateways[1].status_url, "GET", "/healthz").status == 503
    cluster.catalog[0].resume()
    cluster.wait_until_serving()
    assert doomed.frame(gateway=1).status == 404


def test_a_deletion_that_may_not_hold_everywhere_is_not_acknowledged(start_cluster: StartCluster) -> None:
    cluster = start_cluster(gateways=2)
    first, second = saved(cluster, "first"), saved(cluster, "second")
    for holder in cluster.holders[:3]:
        holder.pause()
    assert holds_on_every_gateway(cluster, f"/v1/datasets/{first.name}")

    cluster.gateways[1].pause()
    description = {"shape": [16, 16, 16], "block": 16, "timesteps": 1}
    assert delete(cluster, second) == 503
    assert cluster.call("PUT", "/v1/datasets/second", description).status == 503
    assert cluster.call("PUT", "/v1/datasets/third", description).status < 300
    cluster.holders[0].resume()
    assert delete(cluster, second) == 404
    assert cluster.call("PUT", "/v1/datasets/second", description).status < 300


def test_frames_outlast_the_lease_while_the_catalog_stalls_and_holders_restart(start_cluster: StartCluster) -> None:
    cluster = start_cluster(gateways=2)
    noise = saved(cluster, "noise")
    for member in cluster.catalog:
        member.pause()
    for holder in cluster.holders:
        holder.restart()
        cluster.wait_until_serving()
        until = time.monotonic() + LEASE_S / 2
        while time.monotonic() < until:
            assert noise.draws_whole(gateway=1)


def test_a_gateway_whose_holders_have_all_restarted_waits_for_the_catalog(start_cluster: StartCluster) -> None:
    """It cannot tell this from the case of test_holders_that_restarted_cannot_vouch_for_a_gateway."""
    cluster = start_cluster(holders=3)
    noise = Noise(cluster, side=2).put_all()
    wait_for(noise.draws_whole, "a frame")
    for node in *cluster.catalog, *cluster.holders:
        node.kill()
    wait_for(lambda: http_call(cluster.gateways[0].status_url, "GET", "/healthz").status == 503, "the lease to end")
    for holder in cluster.holders:
        holder.restart()
    wait_for(lambda: cluster.gateways[0].metrics()["dlvr_holders_ready"] == 3, "the holders")
    with pytest.raises(ConnectionError):
        noise.frame()
    for member in cluster.catalog:
        member.restart()
    wait_for(noise.draws_whole, "a frame")


def test_recalls_do_not_wait_for_a_retired_gateway(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "gateway.urls=[]", gateways=2)
    doomed, kept = saved(cluster, "doomed"), saved(cluster, "kept")
    first, second = cluster.gateways
    second.kill()
    cluster.run("retire", second.id)
    assert cluster.call("GET", "/v1/gateways").json() == [first.url]
    assert [cluster.call("DELETE", f"/v1/gateways/{node.id}").status for node in cluster.gateways] == [409, 404]

    for holder in cluster.holders:
        holder.pause()
    assert holds_on_every_gateway(cluster, f"/v1/datasets/{doomed.name}"), "no holder is needed to outwait it"
    for holder in cluster.holders:
        holder.resume()
    second.restart()
    cluster.wait_until_serving()
    assert doomed.frame(gateway=1).status == 404
    assert kept.draws_whole(gateway=1)


@pytest.mark.parametrize("trouble", ["stalled", "cut"])
def test_a_gateway_that_missed_its_retirement_serves_nobody(start_cluster: StartCluster, trouble: str) -> None:
    cluster = cluster_with_one_thread_to_the_catalog(start_cluster)
    doomed = saved(cluster, "doomed")
    with missing_everything(cluster, trouble):
        cluster.run("retire", cluster.gateways[1].id)
        assert delete(cluster, doomed) < 300
    for _ in "told by the holders", "told by the catalog":
        time.sleep(LEASE_S)
        with pytest.raises(ConnectionError):
            doomed.frame(gateway=1)
        cluster.catalog[0].resume()


def test_a_gateway_retires_itself_while_its_users_draw(start_cluster: StartCluster) -> None:
    cluster = start_cluster(gateways=2)
    noise = saved(cluster, "noise")
    view = {"dataset": noise.name, "width": 64, "limit_ms": 20_000}
    first, second = cluster.gateways
    with dlvr.Client.local(cluster.dir) as client, client.stream() as stream:

        def draw(_: int) -> None:
            assert client.render(afresh(view)).final
            assert list(stream.render(afresh(view)))[-1].final

        draw(0)
        with meanwhile(draw):
            cluster.run("retire", first.id)
        draw(0)
    assert second.metrics()["dlvr_effort_ordered"] > 0
    assert http_call(first.status_url, "GET", "/healthz").status == 503
