"""Times `dlvr ingest` on holders with narrow links, against what those links allow.

usage: loading.py [--block B] [--loaders N] [--loader-mbit M] [OPTION...] FILE.npy... [-- OPTIONS OF dlvr up]
"""

from __future__ import annotations

import argparse
import json
import resource
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

sys.path.insert(0, str(Path(__file__).parents[2] / "tests/cluster"))

from harness import Cluster, temporary_cluster

USUAL = {"--holders": 48, "--groups": 6, "--slowdown": "1:10", "--link-mbit": 100, "--rtt-ms": 40, "--seed": 1}
BLOCKS, REGIONS = (f'dlvr_stored_bytes{{kind="{kind}"}}' for kind in ("blocks", "regions"))


def load(cluster: Cluster, args: argparse.Namespace, part: int) -> dict[str, float]:
    options = ["--dataset", "d", "--block", args.block, "--part", f"{part}/{args.loaders}", "--wait", 0, "--json"]
    options += ["--link-mbit", args.loader_mbit] if args.loader_mbit else []
    options += ["--threads", args.threads] if args.threads else []
    options += ["--memory-mb", args.memory_mb] if args.memory_mb else []
    done = cluster.run("ingest", *options, *args.files)
    print("".join(line for line in done.stderr.splitlines(keepends=True) if "trying other" in line), end="")
    return dict(json.loads(done.stdout))


def lacks_regions(cluster: Cluster) -> bool:
    regions = cluster.call("GET", "/v1/status").json()["regions"]
    return bool(regions["copies"] < regions["wanted"])


def main() -> None:
    split = sys.argv.index("--") if "--" in sys.argv else len(sys.argv)
    parser = argparse.ArgumentParser()
    parser.add_argument("--block", type=int, default=64)
    parser.add_argument("--loaders", type=int, default=1)
    parser.add_argument("--loader-mbit", type=float)
    parser.add_argument("--threads", type=int)
    parser.add_argument("--memory-mb", type=int)
    parser.add_argument("--course", action="store_true", help="print the MB on all holders, and on the busiest")
    parser.add_argument("--no-regions", action="store_true", help="do not wait for them")
    parser.add_argument("files", nargs="+")
    args, given = parser.parse_args(sys.argv[1:split]), sys.argv[split + 1 :]
    options = USUAL | dict(zip(given[::2], given[1::2], strict=True))
    voxel_mb = sum(np.load(file, mmap_mode="r").size for file in args.files) * 4 / 1e6

    with temporary_cluster(*(word for pair in options.items() for word in pair)) as cluster:
        time.sleep(3)  # Until the holders have measured their speeds.
        links = [holder.config.get("injected", {}).get("link_mbit", np.inf) * 125e3 for holder in cluster.holders]
        began, processor_before = time.monotonic(), sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
        course = [(0.0, [0.0] * len(cluster.holders))]
        with ThreadPoolExecutor(args.loaders) as pool:
            loaders = [pool.submit(load, cluster, args, part) for part in range(args.loaders)]
            while not all(loader.done() for loader in loaders):
                time.sleep(0.5)
                course.append((time.monotonic() - began, [holder.metrics()[BLOCKS] for holder in cluster.holders]))
        reports = [loader.result() for loader in loaders]
        processor_s = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - processor_before
        while not args.no_regions and lacks_regions(cluster):
            time.sleep(0.2)
        all_s = time.monotonic() - began
        metrics = [holder.metrics() for holder in cluster.holders]

    saved_s = max(report["seconds"] for report in reports)
    blocks = [m[BLOCKS] for m in metrics]
    both = [m[BLOCKS] + m[REGIONS] for m in metrics]
    stages = [("blocks saved", saved_s, blocks)] + ([] if args.no_regions else [("regions too", all_s, both)])
    for name, took_s, sizes in stages:
        print(f"{name}: {took_s:.1f} s, {sum(sizes) / 1e6:.0f} MB; the busiest link needs ", end="")
        print(f"{max(np.divide(sizes, links)):.1f} s, and an even spread {sum(sizes) / sum(links):.1f} s")
    times, stored = [time_s for time_s, _ in course], [sum(sizes) for _, sizes in course]
    middle_s = np.ptp(np.interp([0.2 * stored[-1], 0.8 * stored[-1]], stored, times))
    print(f"voxels: {voxel_mb / saved_s:.0f} MB/s, and {0.6 * voxel_mb / middle_s:.0f} from 20% to 80% of the copies")
    if args.course:
        busiest = np.argmax(np.divide(blocks, links))
        print(" ".join(f"{at:.0f}s:{sum(sizes) / 1e6:.0f}/{sizes[busiest] / 1e6:.0f}" for at, sizes in course[::4]))
    sent_mb = sum(report["bytes_sent"] for report in reports) / 1e6
    print(f"loaders: {sent_mb / voxel_mb:.3f} bytes sent for each, and {voxel_mb / processor_s:.0f} MB/s a core")
    if args.loader_mbit:
        print(f"their links need {8 * sent_mb / args.loader_mbit / args.loaders:.1f} s")


if __name__ == "__main__":
    main()
