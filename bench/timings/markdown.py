from __future__ import annotations

import math
from collections.abc import Iterable, Sequence


def percentile(values: Iterable[float], percent: float) -> float:
    """By nearest rank, as in `dlvr bench`."""
    ranked = sorted(values)
    return ranked[max(math.ceil(percent * len(ranked) / 100), 1) - 1] if ranked else math.nan


def mean(values: Iterable[float]) -> float:
    listed = list(values)
    return sum(listed) / len(listed) if listed else math.nan


def figure(value: float) -> str:
    return "" if math.isnan(value) else f"{value:,.0f}" if abs(value) >= 10 or value == 0 else f"{value:.1f}"


def share(part: float, whole: float) -> str:
    return f"{figure(100 * part / whole)}%" if whole else ""


def table(heads: Sequence[str], rows: Iterable[Sequence[object]]) -> str:
    def line(cells: Sequence[object]) -> str:
        return "| " + " | ".join(figure(cell) if isinstance(cell, int | float) else str(cell) for cell in cells) + " |"

    return "\n".join([line(heads), "|" + "---|" * len(heads), *map(line, rows)]) + "\n"
