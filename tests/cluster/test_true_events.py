"""A manifest's events are held against what the holders really got."""

from __future__ import annotations

import re
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Answer, StartCluster, afresh, manifest_of, wait_for

VIEW = {"dataset": "nova", "width": 4, "limit_ms": 2000}

pytestmark = pytest.mark.timed


def test_no_timeout_names_orders_that_a_narrow_link_has_held_up(start_cluster: StartCluster) -> None:
    """They wait behind other frames' colours, which need 0.8 s each to reach a holder."""
    cluster = start_cluster("--link-mbit", 1000, "--set", "log_level=debug", holders=3)
    cluster.run("synth", "--dataset", "nova", "--shape", 16, "--block", 16, "--timesteps", 9)
    for holder in cluster.holders:
        holder.config_file.write_text(re.sub(r"link_mbit = 1000.*", "link_mbit = 0.4", holder.config_file.read_text()))
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda holder: holder.restart(), cluster.holders))
    wait_for(lambda: all(holder.metrics()["dlvr_holder_link_bytes_per_second"] for holder in cluster.holders), "links")
    wait_for(lambda: cluster.gateways[0].metrics()["dlvr_holders_ready"] == 3, "the holders to return")

    def draw_in_new_colours(number: int) -> None:
        points = [[1.01**n, n / 1031, number / 151, 0.5, 0.1] for n in range(1024)]
        cluster.call("POST", "/v1/frames", VIEW | {"transfer": {"scale": "log", "unit_length": 16, "points": points}})

    def admitted_frame(timestep: int) -> Answer | None:
        before = cluster.gateways[0].metrics()["dlvr_effort_ordered"]
        answer = cluster.call("POST", "/v1/frames", afresh(VIEW) | {"timestep": timestep})
        return answer if cluster.gateways[0].metrics()["dlvr_effort_ordered"] > before else None

    def is_held_up(timestep: int) -> bool:
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(draw_in_new_colours, range(16 * timestep, 16 * timestep + 16)))
        answer = wait_for(lambda: admitted_frame(timestep), "a frame to be admitted")
        reached = {holder.id for holder in cluster.holders if f"timestep {timestep}:" in holder.log.read_text()}
        events = [] if answer.status == 503 else manifest_of(answer.body)["events"]
        assert {event["holder"] for event in events if event["kind"] == "timeout"} <= reached, events
        return len(reached) < 3

    # The frame may be refused until the links are free again.
    assert any(is_held_up(timestep) for timestep in range(1, 9))


def test_holders_that_are_cut_off_get_no_timeouts_for_orders_on_their_way(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    cluster.run("synth", "--dataset", "nova", "--shape", 16, "--block", 16)
    wait_for(lambda: cluster.call("POST", "/v1/frames", VIEW).status == 200, "a first frame")
    for holder in cluster.holders:
        cluster.fault("cut", holder)
    answer = cluster.call("POST", "/v1/frames", afresh(VIEW))
    assert answer.status == 200, answer.body
    assert {event["kind"] for event in manifest_of(answer.body)["events"]} == {"failure"}
