"""Times `dlvr ingest` on holders with narrow links, against what those links allow.

usage: loading.py [--block B] [--loaders N] FILE... [-- OPTIONS OF dlvr up]
"""

from __future__ import annotations

import argparse
import json
import resource
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[2] / "tests/cluster"))

from harness import Cluster, temporary_cluster

USUAL = {"--holders": 48, "--groups": 6, "--slowdown": "1:10", "--link-mbit": 100, "--rtt-ms": 40, "--seed": 1}


def load(cluster: Cluster, files: list[str], block: int, loaders: int, wait_s: int) -> list[dict[str, float]]:
    def run(part: int) -> dict[str, float]:
        options = "--dataset", "d", "--block", block, "--part", f"{part}/{loaders}", "--wait", wait_s, "--json"
        done = cluster.run("ingest", *options, *files)
        print("".join(line for line in done.stderr.splitlines(keepends=True) if "trying other" in line), end="")
        return dict(json.loads(done.stdout))

    with ThreadPoolExecutor(loaders) as pool:
        return list(pool.map(run, range(loaders)))


def main() -> None:
    split = sys.argv.index("--") if "--" in sys.argv else len(sys.argv)
    parser = argparse.ArgumentParser()
    parser.add_argument("--block", type=int, default=64)
    parser.add_argument("--loaders", type=int, default=1)
    parser.add_argument("files", nargs="+")
    args, given = parser.parse_args(sys.argv[1:split]), sys.argv[split + 1 :]
    options = USUAL | dict(zip(given[::2], given[1::2], strict=True))
    link_bytes_per_s = float(str(options["--link-mbit"])) * 125e3

    with temporary_cluster(*(word for pair in options.items() for word in pair)) as cluster:
        time.sleep(3)  # Until the holders have measured their speeds.
        began, processor_before = time.monotonic(), sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
        reports = load(cluster, args.files, args.block, args.loaders, 0)
        saved_s = time.monotonic() - began
        processor_s = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - processor_before
        while (regions := cluster.call("GET", "/v1/status").json()["regions"])["copies"] < regions["wanted"]:
            time.sleep(0.2)
        all_s = time.monotonic() - began
        metrics = [holder.metrics() for holder in cluster.holders]

    blocks = [m['dlvr_stored_bytes{kind="blocks"}'] for m in metrics]
    both = [size + m['dlvr_stored_bytes{kind="regions"}'] for size, m in zip(blocks, metrics, strict=True)]
    for name, took_s, sizes in ("blocks saved", saved_s, blocks), ("regions too", all_s, both):
        busiest_s, even_s = max(sizes) / link_bytes_per_s, sum(sizes) / len(sizes) / link_bytes_per_s
        print(f"{name}: {took_s:.1f} s, {sum(sizes) / 1e6:.0f} MB; ", end="")
        print(f"the busiest link needs {busiest_s:.1f} s, and an even spread {even_s:.1f} s")
    sent_mb = sum(report.get("bytes_sent", 0) for report in reports) / 1e6
    print(f"the loaders sent {sent_mb:.0f} MB, and took {processor_s:.1f} s of processor")


if __name__ == "__main__":
    main()
