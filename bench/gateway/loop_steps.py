#!/usr/bin/python3
"""Measures the steps of a real gateway's event loop, with five fields of 120 x 32,768 blocks on 3,000 holders.

Build `dlvr` and `stand_in_fleet` first. A run takes ten minutes, three idle cores, 8 GB of memory and 2 GB of disk.
"""

from __future__ import annotations

import argparse
import contextlib
import functools
import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path += [str(Path(__file__).parents[2] / folder) for folder in ("tests/cluster", "bench/catalog")]
from measure import FOG, found_lone_member, memory_mb

from harness import DLVR, Cluster, Json, Node, temporary_cluster, wait_for

WINDOW_S = 15  # Of the gateway's gauges.
SUMMARISED, SUMMARIES_MB = 16, 100
GRACE_S = 60
PHASE_AXIS = {"count": 256, "range": [0, 1]}

Action = Callable[[], object]


def count_long_steps(metrics: dict[str, float]) -> float:
    return metrics["dlvr_loop_step_seconds_count"] - metrics['dlvr_loop_step_seconds_bucket{le="0.01"}']


def measure(gateway: Node, event: str, action: Action) -> None:
    """Reads the gauges from when they have forgotten the last event, until one window after this one's end."""
    pid, long_steps = gateway.pid, count_long_steps(gateway.metrics()) if gateway.running else 0
    readings: list[dict[str, float]] = []

    def act() -> float:
        began = time.monotonic()
        action()
        took_s = time.monotonic() - began
        time.sleep(WINDOW_S)
        return took_s

    with ThreadPoolExecutor() as pool:
        acting = pool.submit(act)
        time.sleep(WINDOW_S)
        while not (readings and acting.done()):
            with contextlib.suppress(OSError):
                readings.append(gateway.metrics())
            time.sleep(1)
    step, delay = (max(each[f"dlvr_loop_longest_{name}_seconds"] for each in readings) for name in ("step", "delay"))
    long_steps = count_long_steps(readings[-1]) - (long_steps if pid == gateway.pid else 0)
    print(
        f"| {event} | {acting.result():.1f} | {1000 * step:.1f} | {long_steps:.0f} | {1000 * delay:.0f} "
        f"| {memory_mb(gateway.pid)} |",
        flush=True,
    )


def events(cluster: Cluster, tell: Callable[[str], None], holders: int) -> dict[str, Action]:
    gateway = cluster.gateways[0]

    def call(method: str, path: str, body: Json | None = None) -> None:
        answer = cluster.call(method, path, body)
        if answer.status >= 300:
            print(f"{method} {path}: {answer.body.decode()}", file=sys.stderr)

    def await_holders(count: int) -> None:
        wait_for(lambda: gateway.metrics()["dlvr_holders_ready"] == count, f"{count} holders", 900, 0.2)

    def await_audits() -> None:
        wait_for(lambda: cluster.call("GET", "/v1/status").json().get("repair", {}).get("current"), "audits", 900, 1)

    def start() -> None:
        gateway.restart()
        await_holders(holders)

    def start_again() -> None:
        os.kill(gateway.pid, signal.SIGTERM)
        wait_for(lambda: not gateway.running, "it to stop")
        start()

    def change(order: str, count: int) -> None:
        tell(order)
        await_holders(count)

    def administer() -> None:
        for path in "status", "datasets", "datasets/field1/timesteps/0", "datasets/field1/timesteps/0/histogram":
            call("GET", f"/v1/{path}")
        call("POST", "/v1/tokens", {"name": "guest", "rights": "read"})
        call("DELETE", "/v1/tokens/guest")

    def reduce(kind: str, **request: object) -> Action:
        return lambda: call("POST", "/v1/reductions", {"kind": kind, "dataset": "field1", **request})

    def draw() -> None:
        """Stand-ins draw nothing, so each frame is planned, sent and given up."""
        for timestep in range(4):
            call("POST", "/v1/frames", {"dataset": "field1", "timestep": timestep, "transfer": FOG})

    def drain() -> None:
        call("PUT", "/v1/holders/stand-in1/drain")
        call("POST", "/v1/holders/stand-in1/drain/check")

    def pause_catalog() -> None:
        cluster.catalog[0].pause()
        time.sleep(5)
        cluster.catalog[0].resume()
        await_audits()

    def wipe() -> None:
        tell("wipe 0 30")
        time.sleep(5)
        await_audits()

    def lose_site() -> None:
        tell("leave 0 6")
        time.sleep(GRACE_S + WINDOW_S)

    return {
        "the gateway starts": start,
        "it checks every disk": await_audits,
        "it is stopped, and starts again": start_again,
        "it checks every disk again": await_audits,
        "nothing happens": lambda: None,
        "status, datasets, a token made and revoked": administer,
        "it plans frames of four timesteps": draw,
        "it reduces a timestep to statistics": reduce("statistics"),
        "it reduces one to a phase plot of 256²": reduce("histogram", weight="field1", bins=[PHASE_AXIS] * 2),
        "it reduces one to a projection at level 3": reduce("projection", level=3),
        "a third of the holders leave": lambda: change("leave 0 3", holders * 2 // 3),
        "they return": lambda: change("return 0 3", holders),
        "the catalog stalls": pause_catalog,
        "a holder is drained": drain,
        "one holder in 30 loses its disk": wipe,
        "a site is lost, and repair begins": lose_site,
        "a field is deleted": lambda: call("DELETE", "/v1/datasets/field1"),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--fields", type=int, default=5)
    parser.add_argument("--timesteps", type=int, default=120)
    parser.add_argument("--holders-in-group", type=int, default=500, help="there are six groups")
    parser.add_argument("--percent-calling", type=int, default=0, help="these holders open no port")
    parser.add_argument("words", nargs="*", default=[""], help="after the start, only events with one of these")
    options = parser.parse_args()
    settings = "--set", f"repair_grace_s={GRACE_S}", "--set", f"gateway.summaries_mb={SUMMARIES_MB}"
    with temporary_cluster("--holders", 3, "--gateways", 1, *settings) as cluster:
        found_lone_member(cluster)
        # A gateway marks the catalog as new, or its records would look like a back-up's.
        cluster.gateways[0].restart()
        wait_for(lambda: cluster.call("GET", "/healthz").status == 200, "the new catalog")
        cluster.gateways[0].kill()
        authority = next(cluster.dir.rglob("cluster-ca.key"))
        command = [
            DLVR.parent / "stand_in_fleet",
            *(cluster.gateways[0].config_file, authority.with_suffix(".pem"), authority),
            *("--fields", options.fields, "--timesteps", options.timesteps, "--summarised", SUMMARISED),
            *("--holders-in-group", options.holders_in_group, "--percent-calling", options.percent_calling),
        ]
        with subprocess.Popen([*map(str, command)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as fleet:
            assert fleet.stdout
            assert fleet.stdout.readline() == "filled\n"
            print("| event | took, s | longest step, ms | steps over 10 ms | longest delay, ms | memory, MB |")
            print("|---|---|---|---|---|---|")
            tell = functools.partial(print, file=fleet.stdin, flush=True)
            for event, action in events(cluster, tell, 6 * options.holders_in_group).items():
                if any(word in event for word in ("starts", *options.words)):
                    measure(cluster.gateways[0], event, action)


if __name__ == "__main__":
    main()
