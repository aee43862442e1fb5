"""The lines that nodes log with `log_level = "timing"`: `DATE NODE info: timing TIME WORD KEY=VALUE ...`."""

from __future__ import annotations

import lzma
from collections import defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import NamedTuple


class Line(NamedTuple):
    at: float  # Seconds, on its own machine's clock.
    word: str
    fields: dict[str, str]

    def number(self, key: str) -> float:
        return float(self.fields[key])

    def items(self, key: str) -> list[list[str]]:
        """The parts of a field such as `1:2,3:4`."""
        return [item.split(":") for item in self.fields[key].split(",") if item]

    def text(self, node: str) -> str:
        fields = " ".join(f"{key}={value}" for key, value in self.fields.items())
        return f"- {node} info: timing {self.at:.1f} {self.word} {fields}"


def make_line(at: float, word: str, **fields: object) -> Line:
    return Line(at, word, {key: str(value) for key, value in fields.items()})


def files_in(paths: Iterable[Path]) -> Iterator[Path]:
    for path in paths:
        yield from sorted([*path.rglob("*.log"), *path.rglob("*.log.xz")]) if path.is_dir() else [path]


def read_log(path: Path) -> dict[str, list[Line]]:
    """By node. A line that a kill has cut short is left out."""
    lines = defaultdict(list)
    with (lzma.open if path.suffix == ".xz" else open)(path, "rt", errors="replace") as log:
        for text in log:
            words = text.split()
            if len(words) > 5 and words[3] == "timing" and text.endswith("\n"):
                fields = dict(word.split("=", 1) for word in words[6:])
                lines[words[1]].append(Line(float(words[4]), words[5], fields))
    return lines
