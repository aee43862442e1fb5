"""Draws the same frames without a load and beside one, which comes over 1 Gbit/s in blocks of 256 a side.

usage: frames_beside_loading.py LOADER_CORES FILE.npy...

The loader stands for another machine, so run this under taskset, and give it other cores, such as 4-5.
"""

from __future__ import annotations

import json
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[2] / "tests/cluster"))

from copying import describe, draw

from harness import DLVR, temporary_cluster, wait_for

FLEET = "--holders", 48, "--groups", 6, "--slowdown", "4:40", "--link-mbit", 100, "--rtt-ms", 40, "--seed", 1
SECONDS = 25


def main() -> None:
    cores, *files = sys.argv[1:]
    with temporary_cluster(*FLEET, "--set", "holder.cache_mb=200") as cluster:
        cluster.run("synth", "--dataset", "nova", "--shape", 640, "--block", 64)
        draw(cluster, 8)  # Caches and estimates settle.
        print("without it:", describe(draw(cluster, SECONDS), SECONDS), flush=True)
        options = "--dir", cluster.dir, "--dataset", "new", "--block", 256, "--link-mbit", 1000, "--wait", 0, "--json"
        command = ["taskset", "-c", cores, *map(str, (DLVR, "ingest", *options, *files))]
        with ThreadPoolExecutor() as pool:
            loading = pool.submit(subprocess.run, command, check=True, stdout=subprocess.PIPE)
            wait_for(lambda: cluster.call("GET", "/v1/datasets/new").status == 200, "the load to begin")
            time.sleep(6)  # Until blocks are being passed on.
            print("beside it: ", describe(draw(cluster, SECONDS), SECONDS), flush=True)
        load = json.loads(loading.result().stdout)
        print(f"the load: {load['seconds']:.0f} s, {load['bytes_sent'] / 1e6:.0f} MB sent", end="")
        print(f", {load['bytes_passed_on'] / 1e6:.0f} MB passed on")


if __name__ == "__main__":
    main()
