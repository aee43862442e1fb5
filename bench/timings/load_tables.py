"""The tables of a load in which each holder's machine runs a loader, from the lines of `watch` and `timed`."""

from __future__ import annotations

import math
from collections import Counter, defaultdict
from collections.abc import Iterable
from pathlib import Path

from .holder_log import digest
from .lines import Line, files_in, read_log
from .markdown import mean, percentile, share, table

STATES = {
    "user": "computing",
    "kernel": "in the kernel: fresh pages, sending and writing",
    "stolen": "waiting: for the host's core",
    "disk_wait": "on disk, with nothing to compute",
    "idle": "waiting: for other holders, or done",
}


class LoadTables:
    def __init__(self, logs: Iterable[Path], holder_mbit: float) -> None:
        self.holder_mbit = holder_mbit
        self.lines: dict[str, dict[str, list[Line]]] = defaultdict(lambda: defaultdict(list))
        for path in files_in(logs):
            for node, lines in read_log(path).items():
                for line in digest(lines):
                    if "frame" not in line.fields:
                        self.lines[line.word][node].append(line)
        loaders = self.lines["loader"]
        if not loaders:
            raise SystemExit("No loader was run by `time_table.py timed`.")
        self.begin = min(lines[0].at - lines[0].number("took") for lines in loaders.values())
        self.ends = dict(sorted(((node, lines[-1].at) for node, lines in loaders.items()), key=lambda pair: pair[1]))

    def text(self) -> str:
        return "\n".join([self.times(), self.spending(), self.last_ones()])

    def sums(self, word: str, node: str, end: float, keys: Iterable[str]) -> Counter[str]:
        lines = [line for line in self.lines[word][node] if self.begin < line.at <= end]
        return Counter({key: sum(line.number(key) for line in lines) for key in keys})

    def fleet_sums(self, end: float, keys: Iterable[str]) -> Counter[str]:
        return sum((self.sums("machine", node, end, keys) for node in self.ends), Counter[str]())

    def times(self) -> str:
        ends, count = self.ends.values(), len(self.ends)
        used = self.fleet_sums(max(ends), ("user", "kernel", "sent", "written"))
        rows = {
            "half of the loaders had finished": percentile(ends, 50) - self.begin,
            "90% had": percentile(ends, 90) - self.begin,
            "the last had": max(ends) - self.begin,
            "**the limit**: the processor time that was used, spread evenly": (used["user"] + used["kernel"])
            / (1000 * count),
            f"the bytes that were sent, on links of {self.holder_mbit:g} Mbit/s": 8
            * used["sent"]
            / (1000 * self.holder_mbit * count),
            "GB sent": used["sent"] / 1e6,
            "GB written": used["written"] / 1e6,
        }
        for last in (lines[-1] for lines in self.lines["regions"].values()):
            name = "the regions were made" if last.fields["status"] == "0" else "the regions were still unfinished"
            rows[name] = last.at - self.begin
        return table(["loading, s", ""], rows.items())

    def spending(self) -> str:
        spent = self.fleet_sums(percentile(self.ends.values(), 90), STATES)
        rows = [[name, share(spent[key], spent.total())] for key, name in STATES.items()]
        return table(["machines, until 90% of the loaders had finished", ""], rows)

    def last_ones(self) -> str:
        def column(nodes: list[str]) -> list[float]:
            machines = [self.sums("machine", node, self.ends[node], STATES) for node in nodes]
            return [
                mean(self.ends[node] - self.begin for node in nodes),
                mean(sum(line.number("cpu") for line in self.lines["loader"][node]) for node in nodes),
                mean(self.sums("second", node, self.ends[node], ["cpu"])["cpu"] for node in nodes),
                mean(machine["stolen"] / 1000 for machine in machines),
                mean((machine["idle"] + machine["disk_wait"]) / 1000 for machine in machines),
                mean(len(self.lines["loader"][node]) - 1 for node in nodes),
            ]

        nodes = list(self.ends)
        early = math.floor(0.9 * len(nodes))
        names = [
            "finished after",
            "the loader's processor time: more on a slower machine",
            "its own holder's processor time: more work",
            "taken by the host: a slower machine",
            "idle: waiting for other holders",
            "times that the loader failed and began again",
        ]
        columns = [column(group) for group in (nodes[:early], nodes[early:], nodes[-1:])]
        heads = ["why the last were last: means, s", "first 90%", "last 10%", "the last"]
        return table(heads, zip(names, *columns, strict=True))
