"""Times work on two fields, beside one another and apart.

PYTHONPATH=python:tests/cluster /usr/bin/python3 bench/fields.py [SIDE [HOLDERS [OPTION OF `dlvr up`...]]]
"""

from __future__ import annotations

import sys
import time
from collections.abc import Callable
from functools import partial
from typing import Any

import numpy as np

import dlvr
from harness import temporary_cluster

ROUNDS, FRAMES = 3, 8


def report(what: str, ways: dict[str, Callable[[], object]]) -> None:
    """Takes the ways in turn."""
    times: dict[str, list[str]] = {name: [] for name in ways}
    for _ in range(ROUNDS):
        for name, way in ways.items():
            start = time.perf_counter()
            way()
            times[name].append(f"{1000 * (time.perf_counter() - start):.0f}")
    print(what, *(f"| {name}: {', '.join(each)} ms" for name, each in times.items()), flush=True)


def main(side: int, holders: int, options: list[str]) -> None:
    with temporary_cluster("--holders", holders, "--gateways", 1, "--groups", 3, *options) as cluster:
        client = dlvr.Client.local(cluster.dir)
        size = "--size", side, "--block", int(np.clip(side // 4, 32, 256))
        cluster.run("synth", "--dataset", "nova", *size)
        cluster.run("synth", "--dataset", "web", "--kind", "web", "--beside", "nova", *size)
        cluster.run("synth", "--dataset", "apart", "--kind", "web", *size)
        seconds = {"beside": "web", "apart": "apart"}

        def draw(**options: Any) -> None:
            for n in range(FRAMES):
                client.render("nova", camera={"azimuth_deg": 40 * n}, width=256, full_detail=True, **options)

        def derive(second: str) -> None:
            client.derive(f"d{time.time_ns()}", f"nova * {second}**2 / 2", progress=False)

        def through_python() -> None:
            nova, web = (np.asarray(client.voxels(name)) for name in ("nova", "web"))
            client.upload(f"d{time.time_ns()}", nova * web**2 / 2, beside="nova", progress=False)

        report("weighted profile", {way: partial(client.profile, "nova", weight=name) for way, name in seconds.items()})
        report("frames", {"plain": draw} | {way: partial(draw, colour_by=name) for way, name in seconds.items()})
        report("derive", {way: partial(derive, name) for way, name in seconds.items()} | {"Python": through_python})


if __name__ == "__main__":
    side, holders = [*sys.argv[1:3], *["256", "9"][len(sys.argv) - 1 :]]
    main(int(side), int(holders), sys.argv[3:])
