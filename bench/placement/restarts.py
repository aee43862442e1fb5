#!/usr/bin/python3
"""Measures what frames lose while the nodes of a busy cluster are restarted in turn. It takes four cores."""

from __future__ import annotations

import argparse
import contextlib
import os
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path += [str(Path(__file__).parents[2] / folder) for folder in ("tests/cluster", "python")]
from copying import SITES, describe, draw

import dlvr
from harness import Cluster, Node, http_call, temporary_cluster, wait_for

FRAMES_S = 24


def restart_together(nodes: list[Node]) -> None:
    for node in nodes:
        os.kill(node.pid, signal.SIGTERM)
    wait_for(lambda: not any(node.running for node in nodes), "them to stop", pause_s=0.01)
    for node in nodes:
        node.restart()
    wait_for(lambda: all(http_call(node.status_url, "GET", "/healthz").status == 200 for node in nodes), "their health")


def most_frames_under_way(cluster: Cluster) -> float:
    return max(gateway.metrics()["dlvr_frames_under_way"] for gateway in cluster.gateways)


def export_movies(cluster: Cluster, number: int) -> None:
    token = cluster.call("POST", "/v1/tokens", {"name": f"movie{number}", "rights": "read"}).json()["token"]
    urls = [gateway.url for gateway in cluster.gateways]
    client = dlvr.Client(urls[number % len(urls) :] + urls[: number % len(urls)], token)
    while True:
        with contextlib.suppress(dlvr.DlvrError):
            for _ in dlvr.orbit(client, "nova", width=256, height=256, camera={"elevation_deg": 3 * number}):
                pass
        time.sleep(0.2)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--movies", type=int, default=0, help="so many users export movies throughout")
    movies = parser.parse_args().movies
    fleet = "--holders", 18, "--gateways", 3, "--groups", SITES, "--slowdown", "6.4:64", "--rtt-ms", 40, "--seed", 1
    with temporary_cluster(*fleet, "--set", "cluster_edge=1", "--set", "holder.cache_mb=200") as cluster:
        cluster.run("synth", "--dataset", "nova", "--shape", 768, "--block", 64)
        cluster.down()
        cluster.up("--link-mbit", 20)
        for number in range(movies):
            threading.Thread(target=export_movies, args=(cluster, number), daemon=True).start()
        draw(cluster, 8)  # Caches and estimates settle.
        calm = draw(cluster, FRAMES_S)
        nodes = cluster.holders + cluster.gateways
        groups = sorted({node.group for node in nodes})
        for name, batches, pause_s in [
            ("holders", [[holder] for holder in cluster.holders], 0.3),
            ("gateways", [[gateway] for gateway in cluster.gateways], 3),
            ("groups", [[node for node in nodes if node.group == group] for group in groups], 1),
        ]:
            with ThreadPoolExecutor() as pool:
                frames = pool.submit(draw, cluster, FRAMES_S, "--gateways-may-fail")
                wait_for(lambda: most_frames_under_way(cluster) > movies, "the users' frames")
                began = time.monotonic()
                for batch in batches:
                    restart_together(batch)
                    time.sleep(pause_s)
                seconds = time.monotonic() - began
            print(f"{name}, in {seconds:.0f} s:", describe(frames.result(), seconds))
            print("  the same frames without:", describe(calm, seconds), flush=True)


if __name__ == "__main__":
    main()
