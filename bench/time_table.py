#!/usr/bin/env python3
"""Shows where the time goes, as tables in Markdown. The nodes need `log_level = "timing"`.

    dlvr up --dir big --holders 24 --slowdown 8:80 --link-mbit 100 --rtt-ms 40 --set log_level=timing
    dlvr synth --dir big --dataset nova --shape 1024 --block 256
    dlvr bench --dir big --dataset nova --synth nova --users 8 --rate 2 --log requests.jsonl
    bench/time_table.py frames --requests requests.jsonl --logs big/logs

docs/internals/benchmarking.md explains the tables, and how to make them on separate machines.
"""

from __future__ import annotations

import argparse
import sys
from pathlib import Path

from timings import machines
from timings.frame_tables import FrameTables, Hardware
from timings.holder_log import digest
from timings.lines import read_log
from timings.load_tables import LoadTables
from timings.run import Run


def print_frames(arguments: argparse.Namespace) -> None:
    hardware = Hardware(arguments.disk_mb_per_s, arguments.holder_mbit, arguments.gateway_mbit)
    print(FrameTables(Run(arguments.requests, arguments.logs), hardware).text())


def print_digest(arguments: argparse.Namespace) -> None:
    for node, lines in read_log(arguments.log).items():
        if any(line.word == "gateway" for line in lines):
            raise SystemExit(f"{node} is a gateway, whose log is needed whole.")
        for line in digest(lines):
            print(line.text(node))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(required=True)

    frames = commands.add_parser("frames", help="the tables of one run of `dlvr bench`")
    frames.add_argument("--requests", nargs="+", type=Path, required=True, help="its --log, or those of its parts")
    frames.add_argument("--logs", nargs="+", type=Path, required=True, help="nodes' *.log or *.log.xz, or folders")
    frames.add_argument("--disk-mb-per-s", type=float, default=157, help="for the limit, like the next two")
    frames.add_argument("--holder-mbit", type=float, default=100)
    frames.add_argument("--gateway-mbit", type=float, default=1000)
    frames.set_defaults(act=print_frames)

    load = commands.add_parser("load", help="the tables of a load, from the lines of `watch` and `timed`")
    load.add_argument("--logs", nargs="+", type=Path, required=True)
    load.add_argument("--holder-mbit", type=float, default=100)
    load.set_defaults(act=lambda a: print(LoadTables(a.logs, a.holder_mbit).text()))

    shorten = commands.add_parser("digest", help="print a holder's log in a much shorter form, which serves as well")
    shorten.add_argument("log", type=Path)
    shorten.set_defaults(act=print_digest)

    watch = commands.add_parser("watch", help="log what this machine does each second, until stopped")
    watch.add_argument("node", help="the name of the holder or gateway that it runs")
    watch.add_argument("--device", default="eth0", help="its network device")
    watch.add_argument("--disk", default="sda")
    watch.add_argument("--cold", type=Path, help="also drop this folder's files from the page cache each second")
    watch.set_defaults(act=lambda a: machines.watch(a.node, a.device, a.disk, a.cold))

    timed = commands.add_parser("timed", help="run a loader, or a wait for the regions, and log how long it took")
    timed.add_argument("node")
    timed.add_argument("phase", choices=["loader", "regions"])
    timed.add_argument("command", nargs=argparse.REMAINDER)
    timed.set_defaults(act=lambda a: sys.exit(machines.run_timed(a.node, a.phase, a.command)))

    arguments = parser.parse_args()
    arguments.act(arguments)


if __name__ == "__main__":
    main()
