"""What is written on a figure's panel: the time, a scale bar, and the names of quantities."""

from __future__ import annotations

import math
from collections.abc import Callable
from functools import partial
from typing import Any

from .frame import Json

# For names and units, which are neither Matplotlib's formulas nor TeX.
PLAIN_TEXT = {"parse_math": False, "usetex": False}

_SUPERSCRIPTS = str.maketrans("-0123456789", "⁻⁰¹²³⁴⁵⁶⁷⁸⁹")
_LONGEST_BAR, _BAR_RIGHT = 0.3, 0.96  # Of the panel's width.
_USUAL_DIGITS, _MOST_DIGITS = 6, 17


def quantity(number: float, units: str | None, precision: int = _USUAL_DIGITS) -> str:
    digits, _, exponent = f"{number:.{precision}g}".partition("e")
    if exponent:
        power = "10" + str(int(exponent)).translate(_SUPERSCRIPTS)
        digits = power if digits == "1" else f"{digits} \N{MULTIPLICATION SIGN} {power}"
    return f"{digits} {units or ''}".rstrip()


def digits_for(number: float, step: float) -> int:
    """Enough to give it to a tenth of its distance from its neighbours."""
    if not number or not 0 < step < math.inf:
        return _USUAL_DIGITS
    decades = math.floor(math.log10(abs(number))) - math.floor(math.log10(step))
    return min(max(decades + 2, _USUAL_DIGITS), _MOST_DIGITS)


def with_units(name: str, units: str | None) -> str:
    return f"{name} ({units})" if units else name


def colour_bar_beside(ax: Any) -> Any:
    """Axes as tall as the panel, whatever its aspect. A constrained or tight layout makes room for them."""
    bar = ax.inset_axes((1.03, 0, 0.045, 1))
    bar.grid(False, which="both")
    return bar


def label_colour_bar(bar: Any, dataset: Json) -> None:
    bar.set_ylabel(with_units(dataset.get("field") or dataset["name"], dataset.get("units")), **PLAIN_TEXT)


def _ink(on_dark: bool) -> Json:
    """Outlined, so that it can be read on any part of the picture."""
    from matplotlib.patheffects import withStroke

    ink, outline = ("white", "black") if on_dark else ("black", "white")
    return {"color": ink, "path_effects": [withStroke(linewidth=2, foreground=outline)]}


def stamp_time(ax: Any, dataset: Json, timestep: int, *, on_dark: bool = True) -> None:
    times = dataset.get("times") or []
    when = f"timestep {timestep}"
    if timestep < len(times):
        time = times[timestep]
        step = min((abs(other - time) for other in times if other != time), default=0)
        when = f"t = {quantity(time, dataset.get('time_units'), digits_for(time, step))}"
    ax.text(0.03, 0.97, when, va="top", transform=ax.transAxes, **PLAIN_TEXT, **_ink(on_dark))


def add_note(ax: Any, note: str, *, on_dark: bool) -> None:
    ax.text(0.97, 0.97, note, ha="right", va="top", transform=ax.transAxes, **_ink(on_dark)).set_fontsize("small")


def add_scale_bar(ax: Any, dataset: Json, length_per_x: float, *, on_dark: bool = True) -> None:
    """`length_per_x` is the length that one unit of the x axis stands for. The bar follows the axis's limits."""
    from matplotlib.lines import Line2D
    from matplotlib.patheffects import withStroke

    ink, outline = _ink(on_dark), withStroke(linewidth=3.5, foreground="black" if on_dark else "white")
    bar = Line2D([], [0.04, 0.04], color=ink["color"], linewidth=2, solid_capstyle="butt")
    bar.set(linestyle="solid", marker="none", transform=ax.transAxes, path_effects=[outline])
    ax.add_artist(bar)
    label = ax.text(_BAR_RIGHT, 0.06, "", ha="right", va="bottom", transform=ax.transAxes, **PLAIN_TEXT, **ink)
    fit = partial(_fit_scale_bar, bar, label, dataset.get("length_units"), length_per_x)
    fit()
    bar.draw = partial(_draw_fitted, bar, fit)


def _fit_scale_bar(bar: Any, label: Any, units: str | None, length_per_x: float) -> None:
    width = length_per_x * abs(bar.axes.viewLim.width)
    decade = 10.0 ** math.floor(math.log10(_LONGEST_BAR * width))
    length = max((n * decade for n in (2, 5) if n * decade <= _LONGEST_BAR * width), default=decade)
    bar.set_xdata([_BAR_RIGHT - length / width, _BAR_RIGHT])
    if length != getattr(bar, "dlvr_length", None):  # Otherwise a label that the user has reworded stays.
        label.set_text(quantity(length, units))
    bar.dlvr_length = length


def _draw_fitted(bar: Any, fit: Callable[[], None], renderer: Any) -> None:
    fit()
    type(bar).draw(bar, renderer)
