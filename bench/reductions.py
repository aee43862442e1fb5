"""Times reductions against yt on the same cores, and frames while a long one runs.

PYTHONPATH=python:tests/cluster /usr/bin/python3 bench/reductions.py [SIDE…]

yt has its data in memory already, as floats, and the holders have theirs coded in the page cache. yt uses one core.
"""

from __future__ import annotations

import contextlib
import os
import sys
import threading
import time
from collections.abc import Callable
from typing import Any

import numpy as np
import yt

import dlvr
from harness import Cluster, temporary_cluster

ROUNDS, FRAMES = 3, 8
DENSITY, HEAT, RADIUS = ("stream", "density"), ("stream", "heat"), ("index", "radius")

Call = Callable[[], Any]


def seconds_of(call: Call) -> float:
    start = time.perf_counter()
    call()
    return time.perf_counter() - start


def pairs(client: dlvr.Client, side: int) -> dict[str, tuple[Call, Call]]:
    """Each gives the same numbers in both. Each of yt's begins with a new selection, which has read nothing yet."""
    nova, web, centre, edges = f"nova{side}", f"web{side}", [side / 2] * 3, np.linspace(0, side / 2, 65)
    data = {"density": client.voxels(nova).values.T, "heat": client.voxels(web).values.T}
    ranges = [(float(values.min()) / 2 + 1e-9, float(values.max()) * 2) for values in data.values()]
    # Of yt's ways to cut it up, grids of 128³ were the quickest.
    loaded = yt.load_uniform_grid(data, [side] * 3, bbox=np.array([[0, side]] * 3), nprocs=max(side // 128, 1) ** 3)
    limits, logs = dict(zip((DENSITY, HEAT), ranges, strict=True)), {DENSITY: True, HEAT: True}
    # yt's outermost rays lie on its picture's edges.
    tilt, up, width, pixels = [0.3, 1, -0.6], [0, 0, 1], 1.75 * side, int(1.75 * side)

    def our_statistics() -> Any:
        found = client.statistics(nova)
        return [found.min, found.max, found.mean]

    def their_statistics() -> Any:
        quantities = loaded.all_data().quantities
        return [*quantities.extrema(DENSITY).d, quantities.total_quantity(DENSITY).d / side**3]

    def their_profile() -> Any:
        ball, bins = loaded.sphere(centre, side / 2), {RADIUS: (edges, "code_length")}
        return yt.create_profile(ball, RADIUS, DENSITY, weight_field=("index", "ones"), override_bins=bins)[DENSITY].d

    def their_histogram(fields: list[Any], bins: int, summed: Any) -> Any:
        return yt.create_profile(loaded.all_data(), fields, summed, bins, limits, logs, None, None)[summed].d

    return {
        "statistics": (our_statistics, their_statistics),
        "radial profile": (lambda: np.nan_to_num(client.profile(nova, centre, edges).mean), their_profile),
        "histogram": (
            lambda: client.histogram(web, 256, ranges[1], scale="log").count,
            lambda: their_histogram([HEAT], 256, ("index", "ones")),
        ),
        "projection": (
            lambda: client.project(nova).values.sum(),
            lambda: loaded.proj(DENSITY, "z", data_source=loaded.all_data())[DENSITY].d.sum(),
        ),
        "oblique projection": (
            lambda: client.project(nova, tilt, up=up, width=width * pixels / (pixels - 1), pixels=pixels).values.sum(),
            lambda: yt.off_axis_projection(loaded, centre, tilt, width, pixels, DENSITY, north_vector=up).d.sum(),
        ),
        "phase plot": (
            lambda: client.phase(nova, web, 64, ranges, scale="log", weight=nova).weight,
            lambda: their_histogram([DENSITY, HEAT], 64, DENSITY),
        ),
    }


def compare(client: dlvr.Client, side: int) -> None:
    for name, (ours, theirs) in pairs(client, side).items():
        np.testing.assert_allclose(ours(), theirs(), rtol=1e-5)
        own, other = np.array([(seconds_of(ours), seconds_of(theirs)) for _ in range(ROUNDS)]).T * 1000
        print(
            f"| {side}³ | {name} | {np.median(own):.1f} ({own.min():.1f} to {own.max():.1f}) "
            f"| {np.median(other):.0f} ({other.min():.0f} to {other.max():.0f}) "
            f"| {np.median(other) / np.median(own):.0f} |",
            flush=True,
        )


def frames_beside(cluster: Cluster, name: str) -> None:
    """The same few views in turn alone, and beside a series that never ends."""

    def reduce_until(stop: threading.Event) -> None:
        def progress(_: float) -> None:
            if stop.is_set():
                raise InterruptedError

        with contextlib.suppress(dlvr.DlvrError), dlvr.Client.local(cluster.dir) as other:
            other.profile(name, timesteps=[0] * 2000, progress=progress)

    def draw(client: dlvr.Client, angle: float) -> tuple[float, float]:
        start = time.perf_counter()
        frame = client.render(name, camera={"azimuth_deg": angle}, limit_ms=500, width=768)
        return 1000 * (time.perf_counter() - start), np.mean(frame.manifest["blocks"]["level"])

    def spell(client: dlvr.Client, first_angle: float, is_beside: bool) -> list[tuple[float, float]]:
        stop = threading.Event()
        series = threading.Thread(target=reduce_until if is_beside else bool, args=(stop,))
        series.start()
        found = [draw(client, first_angle + 9 * n + is_beside / 100) for n in range(FRAMES)]
        stop.set()
        series.join()
        return found

    with dlvr.Client.local(cluster.dir) as client:
        spell(client, 0.5, False)
        for run in range(ROUNDS):
            spells = np.array([[spell(client, 90 * n + run, beside) for beside in (False, True)] for n in range(4)])
            times, levels = np.median(spells[..., 0], axis=(0, 2)), spells[..., 1].mean(axis=(0, 2))
            print(
                f"frames alone and beside a reduction: median {times[0]:.0f} and {times[1]:.0f} ms "
                f"({times[1] / times[0] - 1:+.0%}), mean level {levels[0]:.2f} and {levels[1]:.2f}",
                flush=True,
            )


def main(sides: list[int]) -> None:
    yt.set_log_level("error")
    yt.config.ytcfg["yt", "suppress_stream_logging"] = True
    print(f"{len(os.sched_getaffinity(0))} cores\n| voxels | reduction | ms | yt, ms | times as fast |")
    with temporary_cluster("--holders", 3, "--gateways", 1, "--groups", 3) as cluster:
        with dlvr.Client.local(cluster.dir) as client:
            for side in sides:
                for kind in "nova", "web":
                    block = int(np.clip(2 ** int(np.log2(side / 4)), 32, 256))
                    cluster.run("synth", "--dataset", f"{kind}{side}", "--kind", kind, "--size", side, "--block", block)
                compare(client, side)
        frames_beside(cluster, f"nova{sides[-1]}")


if __name__ == "__main__":
    main([int(side) for side in sys.argv[1:]] or [64, 128, 256, 512])
