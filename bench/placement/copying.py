#!/usr/bin/python3
"""Measures filling, draining and the repair of a lost site against what the links could carry."""

from __future__ import annotations

import argparse
import json
import os
import statistics
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.append(str(Path(__file__).parents[2] / "tests/cluster"))
from harness import Cluster, Json, Node, temporary_cluster, wait_for
from uploads import block_bytes_on, status_of

SITES = 6
UPLINK_MBIT = 40
FRAMES_S = 36


def repair_of(cluster: Cluster) -> Json:
    repair: Json = status_of(cluster)["repair"]
    return repair


def time_copying(cluster: Cluster, field: str) -> float:
    """From when the status first counts copies in `field`, until it counts none."""
    wait_for(lambda: repair_of(cluster)[field], "copying to begin")
    began = time.monotonic()
    wait_for(lambda: not repair_of(cluster)[field], "copying to end", timeout_s=600, pause_s=0.2)
    return time.monotonic() - began


def report(what: str, moved_bytes: float, seconds: float, mbit: float) -> None:
    links_s = moved_bytes * 8 / (mbit * 1e6)
    print(f"{what}: {moved_bytes / 1e6:.0f} MB in {seconds:.1f} s, where the links need {links_s:.1f} s", end=": ")
    print(f"{links_s / seconds:.0%}", flush=True)


def start_drains(cluster: Cluster, holders: list[Node]) -> None:
    for holder in holders:
        assert cluster.call("PUT", f"/v1/holders/{holder.id}/drain").status == 200


def double_and_halve() -> None:
    settings = "--set", "repair_grace_s=10", "--set", "region_copies=0,0,0", "--set", "cluster_edge=1"
    injected = "--slowdown", "15:15", "--rtt-ms", 40, "--faults"
    with temporary_cluster("--holders", 30, "--groups", SITES, *settings, *injected) as cluster:
        cluster.run("synth", "--dataset", "nova", "--shape", 640, "--block", 64)
        cluster.down()
        cluster.up("--link-mbit", 10, "--holders", 60)
        old, new = cluster.holders[:30], cluster.holders[30:]
        seconds = time_copying(cluster, "copies_to_move")
        filled = sum(map(block_bytes_on, new))
        report("filling 30", filled, seconds, 30 * 10)
        with ThreadPoolExecutor() as pool:
            pool.submit(start_drains, cluster, old)
            seconds = time_copying(cluster, "copies_to_make")
        report("draining 30", sum(map(block_bytes_on, new)) - filled, seconds, 30 * 10)


def share_uplinks(cluster: Cluster) -> None:
    """Results and copies both leave from the port that a holder listens on. The queues hold 100 ms."""
    rules = ["qdisc add dev lo root handle 1: htb"]
    for site in range(1, SITES + 1):
        rules.append(f"class add dev lo parent 1: classid 1:{site} htb rate {UPLINK_MBIT}mbit quantum 9000")
        rules.append(f"qdisc add dev lo parent 1:{site} bfifo limit {UPLINK_MBIT * 12500}")
    for number, holder in enumerate(cluster.holders):
        port = holder.config["listen"].rpartition(":")[2]
        rules.append(f"filter add dev lo parent 1: u32 match ip sport {port} 0xffff flowid 1:{number % SITES + 1}")
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500", "gso_max_size", "9000"], check=True)
    subprocess.run(["tc", "-batch", "-"], input="\n".join(rules) + "\n", text=True, check=True)


def draw(cluster: Cluster, seconds: int = FRAMES_S, *options: str) -> list[Json]:
    """The same requests each time."""
    log = cluster.dir / "requests.jsonl"
    traffic = "--users", 40, "--rate", 3, "--seconds", seconds, "--size", 512, "--seed", 1, "--holders-may-fail"
    checks = "--synth", "nova", "--pixels", 384, "--check-pixels", 48, "--log", log
    cluster.run("bench", "--dataset", "nova", *traffic, *options, *checks, check=False)
    return [request for request in map(json.loads, log.read_text().splitlines()) if request["settled"]]


def describe(requests: list[Json], until_s: float) -> str:
    """A refusal counts as 0 dB."""
    early = [request for request in requests if request["sent_ms"] < 1000 * until_s]
    db = sorted(request["quality_db"] for request in early)
    refused = sum(request["outcome"] != "final" for request in early)
    quality = f"mean {statistics.mean(db):.1f} dB, median {statistics.median(db):.1f} dB, worst {db[0]:.1f} dB"
    return f"{quality}, {refused} of {len(early)} refused or late"


def lose_site(has_shared_uplinks: bool, is_idle: bool, shape: int) -> None:
    # Links and processors are both four or five times slower than usual, so that little data takes a while.
    shared, own = ("--holders", 60, "--slowdown", "6:60"), ("--holders", 18, "--slowdown", "6.4:64", "--rtt-ms", 40)
    settings = "--set", "repair_grace_s=3600", "--set", "cluster_edge=1", "--set", "holder.cache_mb=200"
    fleet = shared if has_shared_uplinks else own
    with temporary_cluster(*fleet, "--groups", SITES, "--seed", 1, "--faults", *settings) as cluster:
        cluster.run("synth", "--dataset", "nova", "--shape", shape, "--block", 64)
        cluster.down()
        if has_shared_uplinks:
            share_uplinks(cluster)
        cluster.up(*(() if has_shared_uplinks else ("--link-mbit", 20)))
        site = cluster.holders[SITES - 1 :: SITES]
        lost = sum(map(block_bytes_on, site))
        for holder in site:
            holder.kill()
        mbit = (SITES - 1) * UPLINK_MBIT if has_shared_uplinks else 20 * (len(cluster.holders) - len(site))
        if not is_idle:
            draw(cluster, 10)  # Caches and estimates settle.
        without_repair = [] if is_idle else draw(cluster)
        with ThreadPoolExecutor() as pool:
            with_repair = None if is_idle else pool.submit(draw, cluster)
            wait_for(lambda: is_idle or cluster.gateways[0].metrics()["dlvr_frames_under_way"], "a frame")
            start_drains(cluster, site)  # That ends the grace period.
            seconds = time_copying(cluster, "copies_to_make")
        report("repair", lost, seconds, mbit)
        if with_repair:
            print("frames without it:", describe(without_repair, seconds))
            print("frames beside it: ", describe(with_repair.result(), seconds))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=["double", "site", "uplinks"], help="uplinks needs root and tc")
    parser.add_argument("--idle", action="store_true", help="draw no frames during the repair")
    parser.add_argument("--shape", type=int, default=640, help="of the volume that a lost site had a part of")
    parser.add_argument("--in-own-network", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.scenario == "double":
        return double_and_halve()
    if options.in_own_network:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    elif options.scenario == "uplinks":
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv, "--in-own-network"])
    lose_site(options.scenario == "uplinks", options.idle, options.shape)


if __name__ == "__main__":
    main()
