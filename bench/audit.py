#!/usr/bin/python3
"""Checks every promise about frames under harsher traffic and faults than the tests use. It needs a quiet machine.

PYTHONPATH=tests/cluster bench/audit.py SEED [SCENARIO...]

The scenario `choke` needs root, for a network namespace of its own.
"""

from __future__ import annotations

import os
import random
import shutil
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, field
from datetime import datetime
from functools import partial

import audit_close_views as close
import audit_trials as trials

from harness import Cluster, Json, temporary_cluster
from promises import broken_promises, describe
from recording import Record
from traffic import Traffic, run, some_transfer, trouble

SECONDS = 25
CLUSTER = "--holders 18 --groups 6 --faults --link-mbit 100 --rtt-ms 40 --set log_level=debug"
LIMITS_MS = 100, 150, 300, 700, 2000, 2000, 8000
SIZES = (1, 1), (97, 61), (512, 512), (1, 4096), (4096, 3), (1024, 768)


def odd_transfer(dice: random.Random) -> Json:
    value, width = 10 ** dice.uniform(-2, 1), 10 ** dice.uniform(-7, 0)
    opacity = 10 ** dice.choice([-3, 0, 2, 5, 12])
    spike = [[value, 1, 0, 0, 0], [value * (1 + width), 0, 1, 0, opacity], [value * (1 + 2 * width), 0, 0, 1, 0]]
    vast = [[1e-30, 1, 0, 0, 0], [1e30, 0, 1, 1, opacity]]
    ragged = [[1e-3 * 1.1**n, dice.random(), n % 2, 1, dice.choice([0, 0, opacity])] for n in range(120)]
    points = dice.choice([spike, spike, vast, ragged, [[1, 1, 0.5, 0, opacity]]])
    return {"scale": dice.choice(["log", "linear"]), "unit_length": 10 ** dice.uniform(-1, 3), "points": points}


def odd_view(dice: random.Random) -> Json:
    """Cameras and clip boxes on blocks' faces, edges and corners, with extreme lenses."""

    def place() -> list[float]:
        return [16 * dice.randint(0, 12) + dice.choice([0, 0, 1e-4, 0.5, 7.3]) for _ in range(3)]

    direction = dice.choice([(1, 0, 0), (0, -1, 0), (1, 1, 0), (1, -1, 1), (1, 1e-6, 0), (0.3, 0.8, -0.5)])
    target, distance = place(), dice.choice([16, 64, 400, 1e5])
    lens = dice.choice([{"fov_deg": fov} for fov in (0.05, 30, 90, 170)] + [{"ortho_height": h} for h in (1, 64, 512)])
    position = [at - distance * step for at, step in zip(target, direction, strict=True)]
    view = {
        "camera": {"position": position, "target": target, "up": dice.choice([[0, 0, 1], [0.1, 0.2, -1]]), **lens},
        "transfer": dice.choice([odd_transfer, odd_transfer, some_transfer])(dice),
        "background": dice.choice([[0, 0, 0], [1, 1, 1]]),
    }
    low, sides = place(), dice.sample([0.01, 1, 16, 200, 200, 200], 3)
    clip = {"min": low, "max": [at + side for at, side in zip(low, sides, strict=True)]}
    return view | dice.choice([{}, {}, {"clip": clip}])


@dataclass
class Scenario:
    options: str = "--slowdown 4:40"
    traffic: Traffic = field(default_factory=lambda: Traffic(6, 2, LIMITS_MS, SIZES))
    faults: str = "pause kill cut slow"
    most_out: int = 2
    gateway_faults: str = ""
    catalog_faults: str = ""
    pixels: int = 16  # Of each frame are held against the reference.
    gateways: int = 2
    also: Sequence[trials.Trial] = ()
    volume: Sequence[object] = trials.VOLUME


SCENARIOS = {
    "mixed": Scenario(),
    "eager": Scenario(faults=""),
    "mass": Scenario(most_out=14),
    "bare": Scenario("--slowdown 4:40 --set region_copies=0,0,0", faults="kill pause wipe cut", most_out=10),
    "wiped": Scenario(
        "--slowdown 1:4 --set region_copies=0,0,0", Traffic(4, 2, (100, 150, 200), ((16, 16),)), "wipe", most_out=8
    ),
    "huge": Scenario(traffic=Traffic(3, 1, (100, 700, 2000, 8000), ((4096, 4096), (4095, 2049), (64, 64)))),
    "narrow": Scenario("--slowdown 4:40 --gateway-mbit 30"),
    "overload": Scenario("--slowdown 20:200", Traffic(24, 4, (300, 1000, 2000), ((512, 512), (1024, 768)))),
    "gateways": Scenario(gateway_faults="pause cut pause"),
    "catalog": Scenario(gateway_faults="pause pause", catalog_faults="pause kill"),
    "odd": Scenario(
        traffic=Traffic(6, 4, (150, 700, 2000), ((1, 1), (33, 33), (64, 64)), change=odd_view), pixels=1024
    ),
    "figures": Scenario(traffic=Traffic(6, 2, (300, 2000, 2000, 15_000), (*SIZES, (3000, 3000)))),
    "trickle": Scenario(
        "--slowdown 4:40 --gateway-mbit 10", Traffic(8, 2, (700, 2000, 2000, 8000), ((97, 61), (256, 256), (512, 512)))
    ),
    "spells": Scenario("", Traffic(6, 2, (700, 2000, 8000, 8000), SIZES), faults="", also=[trials.slow_spells]),
    "stutter": Scenario(faults="", also=[trials.stutter]),
    "saving": Scenario(faults="", also=[trials.save]),
    "leader": Scenario(also=[trials.pause_leader]),
    "tiles": Scenario(
        "--slowdown 1:8 --set holder.cache_mb=64",
        Traffic(6, 4, (700, 2000, 4000), ((33, 33), (64, 64), (200, 130)), change=odd_view),
        pixels=1024,
        volume=("--shape", "200,193,215", "--block", 64),
    ),
    "borrow": Scenario(
        "--slowdown 6:30",
        Traffic(2, 1, (2000, 2000, 4000), ((768, 768), (1024, 613)), change=close.close_view),
        faults="",
        pixels=512,
        also=[close.fail_loans, close.remake],
        volume=("--shape", 256, "--block", 128),
    ),
    "parts": Scenario(
        "--slowdown 6:30",
        Traffic(3, 1, (1000, 2000, 4000), ((512, 512), (700, 413))),
        faults="pause kill wipe cut slow",
        most_out=4,
        pixels=128,
        volume=("--shape", "250,200,180", "--block", 128),
    ),
    "hot": Scenario("--slowdown 1:2", Traffic(0, 0), also=[close.remake_hot]),
    "idle": Scenario(traffic=Traffic(0, 0), faults="", also=[trials.follow_advice]),
    # Streams that cannot fail over go only to the first two gateways.
    "retire": Scenario(traffic=Traffic(2, 0, LIMITS_MS, SIZES), gateways=3, also=[trials.retire, *trials.CLIENTS]),
    "failover": Scenario(traffic=Traffic(0, 0), gateways=3, also=[trials.fail_gateways, *trials.CLIENTS]),
    "choke": Scenario(
        "--slowdown 1:4", Traffic(12, 2, (700, 2000, 2000), ((512, 512), (1024, 768))), faults="", also=[trials.choke]
    ),
}


def trouble_gateways(record: Record, kinds: list[str], dice: random.Random, _: float) -> None:
    for kind in kinds:
        time.sleep(dice.uniform(2, 5))
        with record.outage(kind, dice.choice(record.cluster.gateways)):
            time.sleep(dice.uniform(0.5, 3))


def trouble_catalog(record: Record, kinds: list[str], dice: random.Random, _: float) -> None:
    """All of it, for longer than a gateway's lease."""
    for kind in kinds:
        time.sleep(dice.uniform(1, 3))
        with record.outage(kind, *record.cluster.catalog):
            time.sleep(dice.uniform(6, 9))


def note_stalls(_: random.Random, end: float) -> None:
    """Nothing is forgiven for these, but they tell a busy machine from a late gateway."""
    while (began := time.time()) < end:
        time.sleep(0.01)
        if (stall_s := time.time() - began) > 0.1:
            print(f"(the recorder stalled for {1000 * stall_s:.0f} ms from {datetime.fromtimestamp(began).time()})")


def keep_frames(record: Record, broken: list[str]) -> None:
    """Beside the logs, for each request that broke a promise."""
    for exchange in record.exchanges:
        if any(describe(exchange) in line for line in broken):
            for number, frame in enumerate(exchange.frames):
                assert isinstance(frame.body, bytes)
                (record.cluster.dir / "logs" / f"{describe(exchange).split()[0]}-{number}.png").write_bytes(frame.body)


def audit(cluster: Cluster, scenario: Scenario, seed: int) -> list[str]:
    cluster.run("synth", "--dataset", "nova", "--timesteps", 2, *scenario.volume)
    record = Record(cluster)
    holders = partial(trouble, record, scenario.faults.split(), scenario.most_out)
    gateways = partial(trouble_gateways, record, scenario.gateway_faults.split())
    catalog = partial(trouble_catalog, record, scenario.catalog_faults.split())
    found: list[str] = []

    def hold(trial: trials.Trial, dice: random.Random, end: float) -> None:
        found.extend(trial(record, dice, end))

    also = (partial(hold, trial) for trial in scenario.also)
    run(record, scenario.traffic, SECONDS, seed, holders, gateways, catalog, note_stalls, *also)
    answers = [answer for exchange in record.exchanges for answer in exchange.answers]
    frames = [answer.fields for answer in answers if isinstance(answer.body, bytes)]
    counts = Counter(answer.status for answer in answers)
    counts.update(event["kind"] for frame in frames for event in frame["events"])
    counts["holed"] = sum(-1 in frame["blocks"]["level"] for frame in frames)
    print(f"{len(record.exchanges)} requests at a load average of {os.getloadavg()[0]:.0f}: {dict(counts)}")
    cluster.wait_until_serving()  # The check of events asks who holds what.
    if trials.slow_spells in scenario.also:
        found += trials.needless_holes(record)
    found += broken_promises(record, "--synth", "nova", "--threads", 1, *scenario.volume, pixels=scenario.pixels)
    keep_frames(record, found)
    return found


def main() -> int:
    seed, status = int(sys.argv[1]), 0
    for name in sys.argv[2:] or SCENARIOS:
        print(name, end=": ")
        scenario = SCENARIOS[name]
        if trials.choke in scenario.also:
            trials.enter_own_network()
        options = *CLUSTER.split(), *scenario.options.split(), "--gateways", scenario.gateways, "--seed", seed
        with temporary_cluster(*options) as cluster:
            if broken := audit(cluster, scenario, seed):
                logs = shutil.copytree(cluster.dir / "logs", tempfile.mkdtemp(prefix=f"{name}-"), dirs_exist_ok=True)
                print(*broken, f"The nodes' logs are in {logs}.", sep="\n", flush=True)
                status = 1
    return status


if __name__ == "__main__":
    sys.exit(main())
