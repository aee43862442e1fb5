"""Times reductions through Python, HTTP and the command against yt on the same cores, and frames beside one.

PYTHONPATH=python:tests/cluster /usr/bin/python3 bench/reductions.py [SIDE…]

yt has its data in memory already, as floats, and the holders have theirs coded in the page cache. yt uses one core.
Only the command's times include starting a process.
"""

from __future__ import annotations

import contextlib
import http.client
import json
import os
import sys
import threading
import time
from collections.abc import Callable
from functools import partial
from typing import Any, NamedTuple

import numpy as np
import yt

import dlvr
from harness import Cluster, temporary_cluster

ROUNDS, FRAMES = 5, 8
DENSITY, HEAT, RADIUS = ("stream", "density"), ("stream", "heat"), ("index", "radius")

Call = Callable[[], Any]


class Ways(NamedTuple):
    """The first two give the same numbers. The others ask the gateway the same."""

    python: Call
    yt: Call
    request: dict[str, Any]
    command: str


def listed(numbers: Any) -> str:
    return ",".join(map(str, numbers))


def seconds_of(call: Call) -> float:
    start = time.perf_counter()
    call()
    return time.perf_counter() - start


def cases(client: dlvr.Client, side: int) -> dict[str, Ways]:
    """Each of yt's begins with a new selection, which has read nothing yet."""
    nova, web, centre, edges = f"nova{side}", f"web{side}", [side / 2] * 3, np.linspace(0, side / 2, 65)
    data = {"density": client.voxels(nova).values.T, "heat": client.voxels(web).values.T}
    ranges = [(float(values.min()) / 2 + 1e-9, float(values.max()) * 2) for values in data.values()]
    # Of yt's ways to cut it up, grids of 128³ were the quickest.
    loaded = yt.load_uniform_grid(data, [side] * 3, bbox=np.array([[0, side]] * 3), nprocs=max(side // 128, 1) ** 3)
    limits, logs = dict(zip((DENSITY, HEAT), ranges, strict=True)), {DENSITY: True, HEAT: True}
    # yt's outermost rays lie on its picture's edges.
    tilt, up, width, pixels = [0.3, 1, -0.6], [0, 0, 1], 1.75 * side, int(1.75 * side)
    plane: dict[str, Any] = {"axis": tilt, "width": width * pixels / (pixels - 1), "pixels": pixels}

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

    def by_value(field: int, count: int) -> dict[str, Any]:
        return {"dataset": (nova, web)[field], "count": count, "range": ranges[field], "scale": "log"}

    def expression(text: str) -> Ways:
        def derived(field: Any, data: Any) -> Any:
            return data.ds.arr(eval(text, vars(np) | {nova: data[DENSITY].d, web: data[HEAT].d}), "")

        loaded.add_field(("stream", text), derived, "cell", units="")
        return Ways(
            lambda: client.statistics(text).integral,
            lambda: float(loaded.all_data().sum(("stream", text))),
            {"kind": "statistics", "dataset": text},
            f"statistics --dataset {text}",
        )

    return {
        "statistics": Ways(
            our_statistics, their_statistics, {"kind": "statistics", "dataset": nova}, f"statistics --dataset {nova}"
        ),
        "radial profile": Ways(
            lambda: np.nan_to_num(client.profile(nova, centre, edges).mean),
            their_profile,
            {"kind": "profile", "dataset": nova, "bins": [{"edges": list(edges)}]},
            f"profile --dataset {nova} --edges {listed(edges)}",
        ),
        "histogram": Ways(
            lambda: client.histogram(web, 256, ranges[1], scale="log").count,
            lambda: their_histogram([HEAT], 256, ("index", "ones")),
            {"kind": "histogram", "dataset": web, "bins": [by_value(1, 256)]},
            f"histogram --dataset {web} --bins 256 --range {listed(ranges[1])} --scale log",
        ),
        "phase plot": Ways(
            lambda: client.phase(nova, web, 64, ranges, scale="log", weight=nova).weight,
            lambda: their_histogram([DENSITY, HEAT], 64, DENSITY),
            {"kind": "histogram", "dataset": nova, "weight": nova, "bins": [by_value(0, 64), by_value(1, 64)]},
            f"histogram --dataset {nova} --range {listed(ranges[0])} --scale log --weight {nova} "
            f"--with {web} --with-range {listed(ranges[1])} --with-scale log",
        ),
        "projection": Ways(
            lambda: client.project(nova).values.sum(),
            lambda: loaded.proj(DENSITY, "z", data_source=loaded.all_data())[DENSITY].d.sum(),
            {"kind": "projection", "dataset": nova},
            f"project --dataset {nova}",
        ),
        "oblique projection": Ways(
            lambda: client.project(nova, **plane).values.sum(),
            lambda: yt.off_axis_projection(loaded, centre, tilt, width, pixels, DENSITY, north_vector=up).d.sum(),
            {"kind": "projection", "dataset": nova} | plane,
            f"project --dataset {nova} --axis {listed(tilt)} --width {plane['width']} --pixels {pixels}",
        ),
        "a * b**2 / 2": expression(f"{nova}*{web}**2/2"),
        "log10(b / a**(5/3))": expression(f"log10({web}/{nova}**(5/3))"),
    }


def compare(cluster: Cluster, client: dlvr.Client, side: int) -> None:
    connection = http.client.HTTPConnection(cluster.gateways[0].url.removeprefix("http://"))

    def post(request: dict[str, Any]) -> None:
        connection.request("POST", "/v1/reductions", json.dumps(request), {"Authorization": f"Bearer {cluster.token}"})
        assert b'"ok"' in connection.getresponse().read().rsplit(b"\n", 2)[-2]

    for name, ways in cases(client, side).items():
        np.testing.assert_allclose(ways.python(), ways.yt(), rtol=1e-5)
        output = ["-o", cluster.dir / "projection.npy"] if "projection" in name else []
        command = partial(cluster.run, *ways.command.split(), "--json", *output)
        calls: list[Call] = [ways.python, partial(post, ways.request), command, ways.yt]
        connection.connect()
        times = 1000 * np.array([[seconds_of(call) for call in calls] for _ in range(ROUNDS)]).T
        connection.close()
        cells = [f"{np.median(each):.1f} ({each.min():.1f} to {each.max():.1f})" for each in times]
        ratios = ", ".join(f"{np.median(times[-1]) / np.median(each):.1f}" for each in times[:-1])
        print(f"| {side}³", name, *cells, f"{ratios} |", sep=" | ", flush=True)


def frames_beside(cluster: Cluster, name: str) -> None:
    """The same few views in turn alone, and beside a series that never ends."""

    def reduce_until(stop: threading.Event) -> None:
        def progress(_: float) -> None:
            if stop.is_set():
                raise InterruptedError

        with contextlib.suppress(InterruptedError), dlvr.Client.local(cluster.dir) as other:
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
    print(f"{len(os.sched_getaffinity(0))} cores")
    print("| voxels | reduction | Python, ms | HTTP | command | yt | times as fast |")
    with temporary_cluster("--holders", 3, "--gateways", 1, "--groups", 3) as cluster:
        with dlvr.Client.local(cluster.dir) as client:
            for side in sides:
                for kind in "nova", "web":
                    block = int(np.clip(2 ** int(np.log2(side / 4)), 32, 256))
                    cluster.run("synth", "--dataset", f"{kind}{side}", "--kind", kind, "--size", side, "--block", block)
                compare(cluster, client, side)
        frames_beside(cluster, f"nova{sides[-1]}")


if __name__ == "__main__":
    main([int(side) for side in sys.argv[1:]] or [64, 128, 256, 512])
