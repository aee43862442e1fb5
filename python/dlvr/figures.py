"""Frames as Matplotlib figures, for talks and papers."""

from __future__ import annotations

import io
from collections.abc import Callable
from typing import TYPE_CHECKING, Any

import numpy as np

from .frame import Frame, Json

if TYPE_CHECKING:
    from matplotlib.figure import Figure

_PICTURE_INCHES = 5.12
_BAR_INCHES = 1.4
_BAR_COLOURS = 512


def figure(frame: Frame, dataset: Json, *, linear_width: float | None = None) -> Figure:
    """The frame, pixel for pixel, with a colour bar of the colours that it was drawn in.

    `dataset` is Client.dataset()'s description, for the field, its units and the time. A `linear_width` makes the bar
    signed-log. The figure says so if blocks are missing.
    """
    from matplotlib.figure import Figure

    class NotebookFigure(Figure):  # type: ignore[misc]
        def _repr_png_(self) -> bytes:
            self.savefig(png := io.BytesIO(), format="png")
            return png.getvalue()

    height, width, _ = frame.image.shape
    dpi = max(height, width) / _PICTURE_INCHES
    picture_share = width / (width + round(_BAR_INCHES * dpi))
    result = NotebookFigure(figsize=(width / picture_share / dpi, height / dpi), dpi=dpi)
    picture = result.add_axes((0, 0, picture_share, 1))
    picture.imshow(frame.image, interpolation="none", aspect="auto")
    picture.set_axis_off()
    _annotate(picture, frame, dataset)

    bar = result.add_axes((picture_share + 0.1 * (1 - picture_share), 0.06, 0.14 * (1 - picture_share), 0.88))
    _draw_colour_bar(bar, frame.request["transfer"], linear_width)
    units = dataset.get("units")
    bar.set_ylabel((dataset.get("field") or dataset["name"]) + (f" ({units})" if units else ""), parse_math=False)
    return result


def _annotate(picture: Any, frame: Frame, dataset: Json) -> None:
    timestep, times = frame.request["timestep"], dataset.get("times")
    ink = "white" if np.mean(frame.request["background"]) < 0.5 else "black"
    when = f"t = {times[timestep]:.6g}" if times else f"timestep {timestep}"
    picture.text(0.03, 0.97, when, color=ink, va="top", transform=picture.transAxes)
    if missing := len(frame.missing_blocks):
        warning = f"{missing} blocks are missing from this picture"
        picture.text(0.03, 0.03, warning, color="white", backgroundcolor="firebrick", transform=picture.transAxes)


def _draw_colour_bar(bar: Any, transfer: Json, linear_width: float | None) -> None:
    points = np.array(transfer["points"], dtype=float)
    low, high = points[0, 0], points[-1, 0]
    if low == high:
        low, high = sorted((low / 2, low * 2)) if low else (-1, 1)
    along: Callable[[Any], Any] = np.log if transfer["scale"] == "log" else np.asarray
    picture = bar.imshow([[0]], origin="lower", aspect="auto", extent=(0, 1, 0, 1), transform=bar.transAxes)
    bar.set(xticks=[], ylim=(low, high))
    if linear_width:
        bar.set_yscale("asinh", linear_width=linear_width)
        bar.set_yticks([t for t in bar.get_yticks() if low <= t <= high and not 0 < abs(t) < linear_width])
    else:
        bar.set_yscale(transfer["scale"])
    axis = bar.yaxis.get_transform()
    bottom, top = axis.transform(np.array([low, high]))
    steps = axis.inverted().transform(np.linspace(bottom, top, 2 * _BAR_COLOURS + 1))
    colours = [np.interp(along(steps[1::2]), along(points[:, 0]), points[:, channel]) for channel in (1, 2, 3)]
    picture.set_data(np.stack(colours, axis=-1)[:, None])
    bar.yaxis.tick_right()
    bar.yaxis.set_label_position("right")
