"""One run of `dlvr bench`: its requests, joined with what the gateways and the holders logged for them."""

from __future__ import annotations

import json
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from .holder_log import DOINGS, digest
from .lines import Line, files_in, read_log

PROGRESS, DRAWN, DECLINED = "0", "1", "2"  # Of ResultKind.


@dataclass
class Task:
    order: Order
    place: str
    level: int
    ended: float | None = None
    ending: str | None = None  # A result's kind, or None if it was withdrawn.


@dataclass
class Order:
    holder: str
    sent: float
    trip_s: float
    tasks: list[Task] = field(default_factory=list)
    result_bytes: int = 0
    # By its holder's account, if there is one.
    ms: Counter[str] = field(default_factory=Counter)
    cpu_ms: Counter[str] = field(default_factory=Counter)
    bytes_read: int = 0
    is_straggling: bool = False


@dataclass
class Picture:
    taken: Line
    composed: Line | None = None


@dataclass
class Frame:
    arrived: float
    request: dict[str, Any]  # Its line in the log of `dlvr bench`.
    steps: dict[str, list[Line]] = field(default_factory=lambda: defaultdict(list))
    passes: dict[int, list[Order]] = field(default_factory=lambda: defaultdict(list))
    tasks: dict[str, Task] = field(default_factory=dict)
    composing: Picture | None = None
    kept: list[Picture] = field(default_factory=list)

    def note(self, line: Line) -> None:
        if line.word == "order":
            order = Order(line.fields["holder"], line.at, line.number("trip"))
            self.passes[int(line.fields["pass"])].append(order)
            for number, place, level in line.items("tasks"):
                self.tasks[number] = Task(order, place, int(level))
                order.tasks.append(self.tasks[number])
        elif line.word == "result":
            task = self.tasks[line.fields["task"]]
            task.order.result_bytes += int(line.fields["bytes"])
            if task.ended is None and line.fields["kind"] != PROGRESS:
                task.ended, task.ending = line.at, line.fields["kind"]
        elif line.word == "withdraw":
            for (number,) in line.items("tasks"):
                self.tasks[number].ended = self.tasks[number].ended or line.at
        elif line.word == "picture":
            self.composing = Picture(line)
        elif line.word == "compose" and self.composing:
            self.composing.composed = line
        elif line.word == "kept" and self.composing:
            self.kept.append(self.composing)
        else:
            self.steps[line.word].append(line)

    def orders_of(self, picture: Picture) -> list[Order]:
        return self.passes.get(int(picture.taken.fields["pass"]), [])

    def is_whole(self) -> bool:
        """Whether it is settled, went to one gateway, and ended in a picture of its own."""
        has_ended = any(line.fields["final"] == "1" for line in self.steps["leave"]) and self.request["pictures_ms"]
        is_simple = self.request["settled"] and self.request["gateways"] == 1
        return bool(is_simple and has_ended and self.kept and self.orders_of(self.kept[-1]))


class Run:
    def __init__(self, request_logs: Iterable[Path], node_logs: Iterable[Path]) -> None:
        self.requests = [json.loads(line) for log in request_logs for line in log.read_text().splitlines()]
        self._request_of = {(request["seq"], request["eye"]): request for request in self.requests}
        self._frames: dict[tuple[str, str], Frame] = {}
        self._others: dict[str, dict[str, list[Line]]] = defaultdict(lambda: defaultdict(list))
        for path in files_in(node_logs):
            for node, lines in read_log(path).items():
                for line in digest(lines):
                    self._note(node, line)
        for lines in self._others["served"].values():
            for line in lines:
                self._note_served(line)
        self.frames = list(self._frames.values())
        if not self.frames:
            raise SystemExit('No gateway has logged these requests. Does it have log_level = "timing"?')
        self.begin = min(frame.arrived for frame in self.frames)
        self.end = max(frame.arrived for frame in self.frames)

    def lines(self, word: str) -> dict[str, list[Line]]:
        """Those of the run's time, by node."""
        during = {node: [x for x in own if self.begin < x.at <= self.end] for node, own in self._others[word].items()}
        return {node: own for node, own in during.items() if own}

    def _note(self, node: str, line: Line) -> None:
        if line.word == "request":
            request = self._request_of.get((int(line.fields["seq"]), line.number("eye")))
            if request:
                request["gateways"] = request.get("gateways", 0) + 1
                self._frames[node, line.fields["frame"]] = Frame(line.at - line.number("age"), request)
        elif line.word == "served" or "frame" not in line.fields:
            self._others[line.word][node].append(line)
        elif frame := self._frames.get((node, line.fields["frame"])):
            frame.note(line)

    def _note_served(self, line: Line) -> None:
        frame = self._frames.get((line.fields["gateway"], line.fields["frame"]))
        if not frame or line.fields["task"] not in frame.tasks:
            return
        order = frame.tasks[line.fields["task"]].order
        order.ms.update(dict(zip(DOINGS, map(float, line.items("ms")[0]), strict=True)))
        order.cpu_ms.update(dict(zip(DOINGS, map(float, line.items("cpu_ms")[0]), strict=False)))
        order.bytes_read = 1000 * int(line.fields["kb"])
        order.is_straggling = line.fields["straggling"] == "1"
