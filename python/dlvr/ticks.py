"""The numbers on a signed-log colour bar, where Matplotlib's own may overlap or be absent. Importing this needs it."""

from __future__ import annotations

import math
from typing import Any

import numpy as np
from matplotlib.ticker import Locator, MaxNLocator, NullLocator, ScalarFormatter

from .labels import quantity

_LEAST_GAP, _USUAL_GAP = 1.2, 2.5  # From one number to the next, in font sizes.
_ENOUGH_NUMBERS = 4
_ALIKE_RATIO = 30


def number_symlog_axis(axis: Any) -> None:
    axis.set_major_locator(_RoundestThatFit())
    axis.set_major_formatter(numbers := _ShortNumbers(useOffset=False))
    numbers.set_powerlimits((-2, 5))
    axis.set_minor_locator(NullLocator())


class _RoundestThatFit(Locator):  # type: ignore[misc]
    """It chooses as the figure is drawn, since only then is the bar's length known."""

    def __call__(self) -> list[float]:
        low, high = sorted(self.axis.get_view_interval())
        scale, bar = self.axis.get_transform(), self.axis.axes
        font_sizes = 72 * bar.bbox.height / bar.figure.dpi / self.axis.majorTicks[0].label1.get_size()
        share = np.clip(font_sizes / _ENOUGH_NUMBERS, _LEAST_GAP, _USUAL_GAP) / font_sizes
        gap = share * np.ptp(scale.transform([low, high]))
        candidates = _by_roundness(low, high, scale.linear_width)
        chosen: list[float] = []
        for equally_round in candidates:
            for value in equally_round:
                if np.all(np.abs(scale.transform(chosen) - scale.transform([value])) >= gap):
                    chosen.append(value)
            if len(chosen) >= _ENOUGH_NUMBERS:
                break
        every = np.concatenate(candidates)
        return sorted(chosen) if len(chosen) > 1 else [every.min(), every.max()]


def _by_roundness(low: float, high: float, linear_width: float) -> list[list[float]]:
    top = max(-low, high)
    exponents = range(math.floor(math.log10(top)), math.floor(math.log10(min(linear_width, top))) - 1, -1)
    multiples = [[sign * float(f"{digit}e{n}") for n in exponents for sign in (1, -1)] for digit in (1, 5, 2)]
    unit = 10.0 ** exponents[0]  # Matplotlib takes a range of tiny values for none.
    even = [unit * MaxNLocator(n, steps=[1, 2, 5, 10]).tick_values(low / unit, high / unit) for n in (4, 10)]
    return [[value for value in values if low <= value <= high] for values in ([0.0], *multiples, *even)]


class _ShortNumbers(ScalarFormatter):  # type: ignore[misc]
    """Numbers of one magnitude share an exponent above the bar, to leave room for its name. Others have their own."""

    def __call__(self, value: float, position: int | None = None) -> str:
        if self._are_alike():
            return str(super().__call__(value, position))
        return "\N{MINUS SIGN}" * int(value < 0) + quantity(abs(value), None, precision=4)

    def get_offset(self) -> str:
        return str(super().get_offset()) if self._are_alike() else ""

    def _are_alike(self) -> bool:
        sizes = [abs(value) for value in self.locs if value]
        return not sizes or bool(max(sizes) <= _ALIKE_RATIO * min(sizes))
