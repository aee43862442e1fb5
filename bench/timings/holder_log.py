"""Boils a holder's log down to a line for each order, and one for each second.

It takes the holder to have one core or less, as slowed holders have.
"""

from __future__ import annotations

from collections import Counter
from dataclasses import dataclass, field
from itertools import pairwise

from .lines import Line, make_line

CELL_S = 0.0005
# A slowed holder pays for reading up to so much later.
READING_LEEWAY_S = 0.06

# What a holder does between taking an order and its last answer.
DOINGS = ("march", "decode", "read", "disk", "others", "others_disk", "loan", "rest")
RAW_WORDS = {"take", "turn", "read", "loan", "answer", "cancel", "catch_up", "probe", "holder"}

Doing = tuple[int, str]  # The number of the order that it is for, or NOBODY.
NOBODY = -1


@dataclass
class Taken:
    line: Line
    is_straggling: bool
    ended: float
    loaded: float = 0  # When its last read ended.
    loans: list[tuple[float, float]] = field(default_factory=list)
    cpu_s: Counter[str] = field(default_factory=Counter)
    bytes_read: int = 0


class Timeline:
    """What one thread was doing, in cells of CELL_S."""

    def __init__(self, first: float, last: float) -> None:
        self.first = first
        self.cells: list[Doing | None] = [None] * (self.index(last) + 1)

    def index(self, at: float) -> int:
        return max(round((at - self.first) / CELL_S), 0)

    def paint(self, begin: float, end: float, doing: Doing) -> None:
        """Keeps what is there, since a turn that has interrupted another is logged before it."""
        span = slice(self.index(begin), self.index(end))
        self.cells[span] = [cell or doing for cell in self.cells[span]]

    def between(self, begin: float, end: float) -> list[Doing | None]:
        return self.cells[self.index(begin) : self.index(end)]


class HolderLog:
    def __init__(self, lines: list[Line]) -> None:
        self.orders: list[Taken] = []
        self.beats = [line for line in lines if line.word == "holder"]
        first = next((line.at for line in lines if line.word == "take"), lines[-1].at)
        self.drawer, self.reader = Timeline(first, lines[-1].at), Timeline(first, lines[-1].at)
        self._order_of: dict[tuple[str, ...], int] = {}
        self._last_read = (0.0, NOBODY)
        is_straggling = False
        for line in lines:
            if line.word == "holder":
                is_straggling = line.number("straggling") > 1
            elif line.word == "take":
                self._take(line, is_straggling)
            elif line.word == "turn":
                self._turn(line)
            elif line.word in ("catch_up", "probe"):
                read_at, order = self._last_read
                begin = line.at - line.number("took")
                is_for_reading = line.word == "catch_up" and begin < read_at + READING_LEEWAY_S
                self.drawer.paint(begin, line.at, (order, "read") if is_for_reading else (NOBODY, "upkeep"))
            elif line.word in RAW_WORDS:
                self._note(line)

    def _take(self, line: Line, is_straggling: bool) -> None:
        for (task,) in line.items("tasks"):
            self._order_of[line.fields["line"], line.fields["frame"], task] = len(self.orders)
        self.orders.append(Taken(line, is_straggling, line.at))

    def _turn(self, line: Line) -> None:
        steps = [
            (self._order_of.get((connection, frame, task), NOBODY), doing, float(cpu_s))
            for connection, frame, task, decoding, marching in line.items("slices")
            for doing, cpu_s in (("decode", decoding), ("march", marching))
        ]
        stretch = line.number("took") / max(sum(cpu_s for *_, cpu_s in steps), 1e-9)
        at = line.at - line.number("took")
        for order, doing, cpu_s in steps:
            self.drawer.paint(at, at := at + stretch * cpu_s, (order, doing))
            if order != NOBODY:
                self.orders[order].cpu_s[doing] += cpu_s

    def _note(self, line: Line) -> None:
        task = line.fields.get("task") or line.fields["tasks"].split(",")[0]
        number = self._order_of.get((line.fields["line"], line.fields["frame"], task), NOBODY)
        if line.word == "read":
            begin = line.at - line.number("took")
            self.reader.paint(begin, begin + line.number("disk"), (number, "disk"))
            self.reader.paint(begin, line.at, (number, "read"))
            self._last_read = (line.at, number)
        if number == NOBODY:
            return
        order = self.orders[number]
        if line.word == "read":
            order.loaded = line.at
            order.cpu_s["read"] += line.number("cpu")
            order.bytes_read += int(line.fields["bytes"])
        elif line.word == "loan":
            order.loans.append((line.at - line.number("took"), line.at))
        else:
            order.ended = line.at

    def doings_for(self, number: int) -> Counter[str]:
        """In cells. Until its voxels are in, an order that is not being served waits for the reader, not the drawer."""
        order = self.orders[number]
        loaded = min(max(order.loaded, order.line.at), order.ended)
        lent = min(max((end for _, end in order.loans), default=loaded), order.ended)
        cells: Counter[str] = Counter()
        for begin, end, waits_for in (
            (order.line.at, loaded, "reader"),
            (loaded, lent, "loan"),
            (max(loaded, lent), order.ended, "drawer"),
        ):
            pairs = zip(self.drawer.between(begin, end), self.reader.between(begin, end), strict=True)
            for (drawing, reading), count in Counter(pairs).items():
                own = [cell[1] for cell in (drawing, reading) if cell and cell[0] == number]
                other = (reading or drawing) if waits_for == "reader" else (drawing or reading)
                waiting = "rest" if not other else "others_disk" if other[1] == "disk" else "others"
                cells[own[0] if own else "loan" if waits_for == "loan" else waiting] += count
        return cells

    def served(self, number: int) -> Line:
        order, cells = self.orders[number], self.doings_for(number)
        return make_line(
            order.line.at,
            "served",
            gateway=order.line.fields["gateway"],
            frame=order.line.fields["frame"],
            task=order.line.items("tasks")[0][0],
            ms=":".join(f"{1000 * CELL_S * cells[doing]:g}" for doing in DOINGS),
            cpu_ms=":".join(f"{round(1000 * order.cpu_s[doing], 1):g}" for doing in DOINGS[:3]),
            kb=order.bytes_read // 1000,
            straggling=int(order.is_straggling),
        )

    def seconds(self) -> list[Line]:
        by_second = list({int(beat.at): beat for beat in self.beats}.values())
        lines = []
        for before, beat in pairwise(by_second):
            cpu_s = beat.number("cpu") - before.number("cpu")
            if cpu_s < 0:  # It has been restarted.
                continue
            disk_cells = sum(cell[1] == "disk" for cell in self.reader.between(before.at, beat.at) if cell)
            lines.append(
                make_line(
                    beat.at,
                    "second",
                    took=f"{beat.at - before.at:.2f}",
                    cpu=f"{cpu_s:.3f}",
                    disk=f"{CELL_S * disk_cells:.2f}",
                    slowdown=f"{max(beat.number('slowdown'), 1):.2f}",
                    straggling=beat.fields["straggling"],
                )
            )
        return lines


def digest(lines: list[Line]) -> list[Line]:
    """Any other node's lines, and a digest's, come back as they are."""
    if not any(line.word == "holder" for line in lines):
        return lines
    log = HolderLog(lines)
    others = [line for line in lines if line.word not in RAW_WORDS]
    return [*map(log.served, range(len(log.orders))), *log.seconds(), *others]
