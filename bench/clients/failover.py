#!/usr/bin/python3
"""A gateway is killed or frozen while the holders are saturated: what its users get, and what the others do."""

from __future__ import annotations

import argparse
import itertools
import json
import os
import random
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[2] / "python"))
sys.path.insert(0, str(Path(__file__).parents[2] / "tests/cluster"))
import dlvr
from harness import DLVR, Cluster, Json, temporary_cluster
from recording import Record

SITE = "--holders 12 --gateways 4 --groups 4 --slowdown 15:75 --link-mbit 100 --rtt-ms 40"
CLIENTS = "python", "stream", "command"
AGES_S = 0.1, 0.5, 0.9, 1.3, 1.5  # Of the requests, when their gateway fails.
STRIKE_S, ROUND_S, OTHERS_PER_S = 3, 5, 4


def some_view() -> Json:
    camera = {"azimuth_deg": random.uniform(0, 360)}
    return {
        "dataset": "nova",
        "limit_ms": 2000,
        "width": 384,
        "height": 384,
        "camera": camera,
        "transfer": {"layers": 6},
    }


def sleep_until(moment: float) -> None:
    time.sleep(max(moment - time.time(), 0))


def victim(cluster: Cluster, kind: str, ask_at: float) -> str:
    urls = [gateway.url for gateway in cluster.gateways]
    if kind == "command":
        request = cluster.dir / f"{ask_at}.json"
        request.write_text(json.dumps(some_view()))
        sleep_until(ask_at)
        command = [str(DLVR), "render", "--url", urls[0], str(request), "-o", f"{request}.png"]
        done = subprocess.run(command, env=os.environ | {"DLVR_TOKEN": cluster.token}, capture_output=True, check=False)
        return "final" if done.returncode == 0 else "late" if b"late:" in done.stderr else "refused"
    with dlvr.Client(urls, cluster.token) as client:
        sleep_until(ask_at)
        try:
            list(client.progressive(some_view())) if kind == "stream" else client.render(some_view())
        except (dlvr.Late, dlvr.Refused) as error:
            return type(error).__name__.lower()
        return "final"


def bystander(record: Record, gateway: int, ask_at: float) -> str:
    sleep_until(ask_at)
    exchange = record.post(some_view(), gateway)
    return exchange.ending.status if exchange.ending and exchange.ending.at <= exchange.due else "late"


def play_round(cluster: Cluster, fault: str) -> Counter[tuple[str, str]]:
    def ordered() -> list[float]:
        return [gateway.metrics()["dlvr_effort_ordered"] for gateway in cluster.gateways[1:]]

    record, began, before = Record(cluster), time.time(), ordered()
    with ThreadPoolExecutor(64) as threads:
        asks = [
            (f"age {age} s", threads.submit(victim, cluster, kind, began + STRIKE_S - age))
            for kind, age in itertools.product(CLIENTS, AGES_S)
        ] + [
            ("others", threads.submit(bystander, record, 1 + n % 3, began + n / OTHERS_PER_S))
            for n in range(ROUND_S * OTHERS_PER_S)
        ]
        sleep_until(began + STRIKE_S)
        with record.outage(fault, cluster.gateways[0]):
            outcomes = Counter((who, ask.result()) for who, ask in asks)
    print(fault, "effort by gateway, in M:", [round((b - a) / 1e6) for a, b in zip(before, ordered(), strict=True)])
    cluster.wait_until_serving()
    return outcomes


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=3)
    rounds = parser.parse_args().rounds
    with temporary_cluster(*SITE.split()) as cluster:
        cluster.run("synth", "--dataset", "nova", "--shape", 256, "--block", 32)
        for fault in "kill", "pause":
            outcomes = sum((play_round(cluster, fault) for _ in range(rounds)), Counter[tuple[str, str]]())
            for who, group in itertools.groupby(sorted(outcomes), lambda key: key[0]):
                print(f"{fault:6}{who:10}", ", ".join(f"{outcomes[key]} {key[1]}" for key in group), flush=True)


if __name__ == "__main__":
    main()
