"""Frames keep every promise while holders and gateways fail, and the holders' own logs bear out their events."""

from __future__ import annotations

import dataclasses
import json
import os
import socket
import time
from functools import partial
from urllib.parse import urlsplit

import pytest
import websocket

from harness import Cluster, Json, StartCluster, afresh, http_call, manifest_of, wait_for
from promises import Task, broken_promises, check_events, check_time, flaw_of, tasks_logged_by
from recording import Exchange, Outage, Record
from traffic import Traffic, run, trouble

VOLUME = "--shape", 64, "--block", 16
TRUTH = "--synth", "nova", *VOLUME
NO_REGIONS = "--set", "region_copies=0,0,0"
VIEW = {"dataset": "nova", "timestep": 0, "limit_ms": 2000, "width": 128, "height": 128}

pytestmark = pytest.mark.timed


def start(start_cluster: StartCluster, *options: object) -> Record:
    cluster = start_cluster("--set", "log_level=debug", *options, holders=9)
    cluster.run("synth", "--dataset", "nova", "--timesteps", 2, *VOLUME)
    return Record(cluster)


def homes_of(cluster: Cluster, block: int) -> list[str]:
    return [
        home["holder"] for home in cluster.call("GET", f"/v1/datasets/nova/timesteps/0/blocks/{block}/holders").json()
    ]


def first_answered(record: Record) -> Exchange:
    """The first request that a starting gateway does not hang up on. Only that one stays in the record."""
    wait_for(lambda: record.post(VIEW).ending or record.posts.clear(), "the gateway", pause_s=0.005)
    return record.posts[0]


def events_of(exchange: Exchange) -> list[Json]:
    assert exchange.ending
    return list(exchange.ending.fields["events"])


@pytest.mark.parametrize(
    ("kinds", "most", "options"),
    [(["pause", "kill", "cut", "slow"], 2, ()), (["kill", "pause", "cut"], 8, NO_REGIONS)],
    ids=["two holders", "most holders"],
)
def test_frames_keep_their_promises_while_holders_fail(
    start_cluster: StartCluster, kinds: list[str], most: int, options: tuple[str, ...]
) -> None:
    record = start(start_cluster, "--slowdown", "4:40", "--rtt-ms", 20, *options)
    run(record, Traffic(), 15, 1, partial(trouble, record, kinds, most))
    assert broken_promises(record, *TRUTH) == []
    assert {"final", "preview", "superseded"} <= {answer.status for one in record.exchanges for answer in one.answers}


@pytest.mark.parametrize("kind", ["kill", "pause"])
def test_a_frame_is_whole_though_a_holder_fails_behind_a_full_gateway_link(
    start_cluster: StartCluster, kind: str
) -> None:
    """In full detail, its partial images need several seconds of that link."""
    volume = "--shape", 128, "--block", 16
    cluster = start_cluster("--set", "log_level=debug", "--gateway-mbit", 20, "--slowdown", "4:4")
    cluster.run("synth", "--dataset", "nova", "--timesteps", 2, *volume)
    view = {"limit_ms": 5000, "width": 800, "height": 613, "camera": {"zoom": 2.5}, "transfer": {"layers": 6}}
    record = Record(cluster)

    def was_asked_for_detail(holder) -> bool:
        return any(not block.endswith("@3") for task in tasks_logged_by(holder) for block in task.blocks)

    with record.user() as user:
        frame = user.send(VIEW | view)
        busy = wait_for(lambda: next(filter(was_asked_for_detail, cluster.holders), None), "a task", pause_s=0.005)
        with record.outage(kind, busy):
            user.wait_for_endings()
    assert frame.ending and -1 not in frame.ending.fields["blocks"]["level"]
    assert broken_promises(record, "--synth", "nova", *volume, pixels=500) == []


def test_a_slowed_holder_with_many_threads_does_not_claim_the_speed_of_many(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    holder = cluster.holders[0]
    before = holder.metrics()
    assert before["dlvr_holder_cores"] <= len(os.sched_getaffinity(0))
    one_core = before["dlvr_holder_speed"] / before["dlvr_holder_cores"]
    cluster.fault("slow", holder, 100)
    wait_for(lambda: holder.metrics()["dlvr_holder_speed"] < one_core / 10, "a tenth of one core, or less")


def test_frames_keep_their_promises_when_large_bricks_do_not_fit_the_cache(start_cluster: StartCluster) -> None:
    volume = "--shape", 250, "--block", 128
    cluster = start_cluster("--set", "log_level=debug", "--set", "holder.cache_mb=20", "--slowdown", "1:8", holders=6)
    cluster.run("synth", "--dataset", "nova", *volume)
    record = Record(cluster)
    run(record, Traffic(timesteps=1), 8, 1, partial(trouble, record, ["pause", "kill", "slow"], 1))
    assert broken_promises(record, "--synth", "nova", *volume) == []
    assert any(0 in frame.fields["blocks"]["level"] for one in record.exchanges for frame in one.frames)


def test_the_holders_logs_bear_out_every_event_and_no_forged_one(start_cluster: StartCluster) -> None:
    record = start(start_cluster, "--slowdown", "5:5", *NO_REGIONS)
    homes = [record.cluster.node(name) for name in homes_of(record.cluster, 21)]
    well = next(holder for holder in record.cluster.holders if holder not in homes)
    record.post(VIEW)
    with record.outage("pause", *homes):
        stalled = record.post(afresh(VIEW) | {"limit_ms": 1000})
    record.cluster.wait_until_serving()
    with record.outage("kill", *homes):
        failed = record.post(afresh(VIEW))
    assert {event["kind"] for event in events_of(stalled)} == {"failure"}
    assert {event["holder"] for event in events_of(failed)} == {home.id for home in homes}
    assert broken_promises(record, *TRUTH) == []

    events_of(failed)[0]["holder"] = well.id
    events_of(stalled)[0] |= {"kind": "timeout", "holder": well.id, "blocks": [21]}
    flaws = [line.split(": ")[1] for line in check_events(record)]
    assert flaws == ["its holder was never asked", "its holder was well"]


def test_the_holders_logs_bear_out_the_timeouts_of_holders_that_crawl(start_cluster: StartCluster) -> None:
    record = start(start_cluster, "--slowdown", "5:5", *NO_REGIONS)
    record.post(VIEW)
    # This is no outage on record, so only a holder's own log can bear out its event.
    for name in homes_of(record.cluster, 21):
        record.cluster.fault("slow", record.cluster.node(name), 1000)
    timed_out = record.post(afresh(VIEW))
    assert "timeout" in {event["kind"] for event in events_of(timed_out)}
    assert list(check_events(record)) == []


def test_a_holders_word_that_it_lacks_blocks_counts_only_once_it_could_be_heard(start_cluster: StartCluster) -> None:
    record = start(start_cluster)
    exchange, holder = record.post(VIEW | {"limit_ms": 60_000}), record.cluster.holders[0]
    began = exchange.sent_at
    event = {"kind": "timeout", "holder": holder.id, "level": 3, "blocks": [21], "sent_ms": 0, "ended_ms": 60_000}
    task = Task(exchange.gateway.id, 0, {"21@3"}, began, hopeless=False, answer="absent", answered_at=began + 10)

    def flaw_if_cut_off(from_s: float, to_s: float) -> str:
        record.outages = [Outage(holder, "cut", began + from_s, began + to_s)]
        return flaw_of(record, exchange, dataclasses.replace(exchange.frames[0], at=began + 60), event, [task])

    assert flaw_if_cut_off(5, 70) == ""
    assert flaw_if_cut_off(5, 50) == flaw_if_cut_off(20, 70) == "its holder had said that it lacks them"


def test_a_timeout_may_leave_only_the_time_for_a_stall_and_twice_the_delivery(start_cluster: StartCluster) -> None:
    record = start(start_cluster)
    exchange, holder = record.post(VIEW | {"limit_ms": 60_000}), record.cluster.holders[0]
    task = Task(exchange.gateway.id, 0, {"21@3"}, exchange.sent_at, hopeless=False)

    def flaw(ended_ms: int, delivery_ms: int) -> str:
        event = {"kind": "timeout", "holder": holder.id, "level": 3, "blocks": [21], "sent_ms": 0, "ended_ms": ended_ms}
        frame = dataclasses.replace(exchange.frames[0], at=exchange.sent_at + (ended_ms + delivery_ms) / 1000)
        return flaw_of(record, exchange, frame, event, [task])

    assert flaw(59_931, 10) == flaw(59_751, 100) == ""
    assert flaw(59_929, 10) == flaw(59_749, 100) == "there was time left, and its holder did not decline"


def test_a_gateway_that_starts_while_holders_stall_is_on_time_and_names_them(start_cluster: StartCluster) -> None:
    record = start(start_cluster, *NO_REGIONS)
    cluster, homes = record.cluster, homes_of(record.cluster, 21)
    with record.outage("pause", *map(cluster.node, homes)):
        cluster.gateways[0].restart()
        first = first_answered(record)
        record.post({**VIEW, "limit_ms": 100})
        assert {event["holder"] for event in events_of(first)} == set(homes)
    assert broken_promises(record, *TRUTH) == []


def test_a_gateway_that_has_just_started_blames_no_holder_that_it_has_yet_to_reach(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "log_level=debug", "--rtt-ms", 300, *NO_REGIONS, holders=6, groups=6)
    cluster.run("synth", "--dataset", "nova", *VOLUME)
    record = Record(cluster)
    cluster.gateways[0].restart()
    first = first_answered(record)
    assert events_of(first) == []
    assert -1 not in first.frames[0].fields["blocks"]["level"]
    assert broken_promises(record, *TRUTH) == []


def test_a_stalled_catalog_delays_neither_frames_nor_refusals(start_cluster: StartCluster) -> None:
    record = start(start_cluster)
    cluster, brief = record.cluster, afresh(VIEW) | {"limit_ms": 500}
    cluster.call("PUT", "/v1/datasets/empty", {"shape": [16, 16, 16], "block": 16, "timesteps": 1})
    record.post(VIEW)
    with record.outage("pause", *cluster.catalog), record.user() as user:
        first_ready = user.send({key: value for key, value in brief.items() if key != "timestep"})
        refused = [user.send({**brief, "dataset": name}) for name in ("empty", "absent")]
    assert list(check_time(record)) == []
    assert [one.ending.fields.get("reason") for one in refused if one.ending] == ["from_memory", "from_memory"]
    assert first_ready.frames


def test_a_stalled_log_delays_no_frame(start_cluster: StartCluster) -> None:
    record = start(start_cluster)
    (gateway,) = record.cluster.gateways
    gateway.log = gateway.log.with_suffix(".pipe")
    os.mkfifo(gateway.log)
    with gateway.log.open("r+b", buffering=0) as pipe:
        gateway.restart()
        wait_for(lambda: record.cluster.call("POST", "/v1/frames", VIEW).status == 200, "the gateway")
        os.set_blocking(pipe.fileno(), False)
        while pipe.write(b"\n"):
            pass
        with record.user() as user:
            user.send(afresh(VIEW))
    assert list(check_time(record)) == []
    assert user.exchanges[0].frames


def test_a_gateway_that_starts_without_the_catalog_hangs_up_on_users(start_cluster: StartCluster) -> None:
    cluster = start(start_cluster, *NO_REGIONS).cluster
    for member in cluster.catalog:
        member.pause()
    cluster.gateways[0].restart()
    wait_for(lambda: http_call(cluster.gateways[0].status_url, "GET", "/healthz").status == 503, "the gateway")
    with pytest.raises(OSError, match=r"reset|closed|Broken pipe"):
        cluster.call("POST", "/v1/frames", VIEW)
    for member in cluster.catalog:
        member.resume()
    wait_for(lambda: cluster.call("POST", "/v1/frames", VIEW).status == 200, "a frame")


def test_a_slow_client_does_not_get_others_refused(start_cluster: StartCluster) -> None:
    record = start(start_cluster)
    url, large = urlsplit(record.cluster.gateways[0].url), {**VIEW, "width": 1024, "height": 1024}
    with socket.socket() as narrow:
        narrow.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8192)
        narrow.connect((url.hostname, url.port))
        protocols = ["dlvr", record.cluster.token]
        slow = websocket.create_connection(f"ws://{url.netloc}/v1/stream", socket=narrow, subprotocols=protocols)
        for seq in range(3):
            slow.send(json.dumps({**afresh(large), "limit_ms": 60_000, "seq": seq}))
            time.sleep(1.5)
            while not manifest_of(slow.recv())["final"]:
                time.sleep(1.5)
    assert record.cluster.call("POST", "/v1/frames", afresh(large)).status == 200
