#!/usr/bin/python3
"""Checks every promise about frames under harsher traffic and faults than the tests use. It needs a quiet machine.

PYTHONPATH=tests/cluster bench/audit.py SEED [SCENARIO...]
"""

from __future__ import annotations

import random
import sys
import tempfile
import time
from collections import Counter
from dataclasses import dataclass, field
from datetime import datetime
from functools import partial
from pathlib import Path

from harness import Cluster
from promises import broken_promises
from recording import Record
from traffic import Traffic, run, trouble

SECONDS = 25
CLUSTER = "--holders 18 --gateways 2 --groups 6 --faults --link-mbit 100 --rtt-ms 40 --set log_level=debug"
VOLUME = "--shape 192 --block 16"
LIMITS_MS = 100, 150, 300, 700, 2000, 2000, 8000
SIZES = (1, 1), (97, 61), (512, 512), (1, 4096), (4096, 3), (1024, 768)


@dataclass
class Scenario:
    options: str = "--slowdown 4:40"
    traffic: Traffic = field(default_factory=lambda: Traffic(6, 2, LIMITS_MS, SIZES))
    faults: str = "pause kill cut slow"
    most_out: int = 2
    gateway_faults: str = ""


SCENARIOS = {
    "mixed": Scenario(),
    "mass": Scenario(most_out=14),
    "bare": Scenario("--slowdown 4:40 --set region_copies=0,0,0", faults="kill pause wipe cut", most_out=10),
    "huge": Scenario(traffic=Traffic(3, 1, (100, 700, 2000, 8000), ((4096, 4096), (4095, 2049), (64, 64)))),
    "narrow": Scenario("--slowdown 4:40 --gateway-mbit 30"),
    "overload": Scenario("--slowdown 20:200", Traffic(24, 4, (300, 1000, 2000), ((512, 512), (1024, 768)))),
    "gateways": Scenario(gateway_faults="pause cut pause"),
}


def trouble_gateways(record: Record, kinds: list[str], dice: random.Random, _: float) -> None:
    for kind in kinds:
        time.sleep(dice.uniform(2, 5))
        with record.outage(kind, dice.choice(record.cluster.gateways)):
            time.sleep(dice.uniform(0.5, 3))


def note_stalls(_: random.Random, end: float) -> None:
    """Nothing is forgiven for these, but they tell a busy machine from a late gateway."""
    while (began := time.time()) < end:
        time.sleep(0.01)
        if (stall_s := time.time() - began) > 0.1:
            print(f"(the recorder stalled for {1000 * stall_s:.0f} ms from {datetime.fromtimestamp(began).time()})")


def audit(cluster: Cluster, scenario: Scenario, seed: int) -> list[str]:
    cluster.run("synth", "--dataset", "nova", "--timesteps", 2, *VOLUME.split())
    record = Record(cluster)
    holders = partial(trouble, record, scenario.faults.split(), scenario.most_out)
    gateways = partial(trouble_gateways, record, scenario.gateway_faults.split())
    run(record, scenario.traffic, SECONDS, seed, holders, gateways, note_stalls)
    cluster.down()
    answers = [answer for exchange in record.exchanges for answer in exchange.answers]
    frames = [answer.fields for answer in answers if isinstance(answer.body, bytes)]
    counts = Counter(answer.status for answer in answers)
    counts.update(event["kind"] for frame in frames for event in frame["events"])
    counts["holed"] = sum(-1 in frame["blocks"]["level"] for frame in frames)
    print(f"{len(record.exchanges)} requests: {dict(counts)}")
    return broken_promises(record, "--synth", "nova", *VOLUME.split())


def main() -> int:
    seed, status = int(sys.argv[1]), 0
    for name in sys.argv[2:] or SCENARIOS:
        with tempfile.TemporaryDirectory() as folder:
            cluster = Cluster(Path(folder))
            cluster.up(*CLUSTER.split(), *SCENARIOS[name].options.split(), "--seed", seed)
            print(name, end=": ")
            try:
                for line in audit(cluster, SCENARIOS[name], seed):
                    print("  ", line, flush=True)
                    status = 1
            finally:
                cluster.down()
    return status


if __name__ == "__main__":
    sys.exit(main())
