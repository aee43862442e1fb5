"""Frames as Matplotlib figures, for talks and papers."""

from __future__ import annotations

import itertools
import math
from collections.abc import Callable, Iterable, Iterator
from typing import TYPE_CHECKING, Any

import numpy as np
from PIL import Image

from . import labels, provenance, style
from .errors import DlvrError
from .frame import Frame, Json

if TYPE_CHECKING:
    from matplotlib.figure import Figure

_PICTURE_INCHES = 5.12
_BAR_INCHES = 1.4
_EXPONENT_INCHES = 0.2
_BAR_COLOURS = 512


@style.ours_unless_given_axes
def figure(
    frame: Frame,
    dataset: Json,
    *,
    ax: Any = None,
    colour_bar: bool = True,
    time: bool = True,
    scale_bar: bool = True,
    linear_width: float | None = None,
    colour_dataset: Json | None = None,
) -> Figure:
    """Draws the frame into `ax`, or pixel for pixel into a new figure, with a bar of the colours that it was drawn in.

    `dataset` is Client.dataset()'s description, for the field, the time and their units. In perspective, the scale bar
    holds at the point that the camera looks at. The colour bar has the frame's scale, and a `linear_width` makes it
    signed-log. The figure says so if blocks are missing, rays are fewer than pixels or voxels are rounded. Its savefig
    keeps the manifest.
    `colour_dataset` describes the field of a `colour_by`, for the colour bar. Without it, the bar has only its name.
    """
    _require_drawn_from(frame, dataset)
    if ax is None:
        ax, bar = _new_axes(frame, colour_bar)
    else:
        bar = labels.colour_bar_beside(ax) if colour_bar else None
    provenance.attach(ax.imshow(frame.image, origin="upper", aspect="equal", interpolation="none"), frame.manifest)
    ax.set_axis_off()

    _annotate(ax, frame, dataset, time=time, scale_bar=scale_bar)
    coloured = _surfaces_with_own_colours(frame)
    if bar and coloured and all(each.get("fill") not in ("above", "below") for each in frame.request["surfaces"]):
        _draw_swatches(bar, frame.request["surfaces"])
        labels.label_colour_bar(bar, dataset)
    elif bar:
        key = "colour_by" if "colour_by" in frame.request else "transfer"
        if key == "colour_by":
            dataset = colour_dataset or {"name": frame.request[key]["dataset"]}
        if (colours := frame.shorthand[key])["scale"] == "symlog":
            linear_width = linear_width or colours["linear_width"]
        _draw_colour_bar(bar, frame.request[key], linear_width)
        for surface in coloured:  # The rest of the bar is for the faces of cuts.
            bar.axhline(surface["value"], color=surface["colour"], linewidth=4)
        labels.label_colour_bar(bar, dataset)
    return ax.figure.figure


def labelled(frames: Iterable[Frame], dataset: Json) -> Iterator[Image.Image]:
    """The pixels of each frame's figure(). Drawing a colour bar is slow, so frames with one look share it."""
    from matplotlib.backends.backend_agg import FigureCanvasAgg

    def look(frame: Frame) -> object:
        surfaces = _surfaces_with_own_colours(frame) and frame.request["surfaces"]
        return frame.request.get("colour_by", frame.request["transfer"]), surfaces, frame.image.shape

    for _, alike in itertools.groupby(frames, look):
        canvas = None
        for frame in alike:
            _require_drawn_from(frame, dataset)
            if canvas is None:
                canvas = FigureCanvasAgg(figure(frame, dataset, time=False, scale_bar=False))
                canvas.figure.patch.set_alpha(1)
                canvas.draw()
                empty = canvas.copy_from_bbox(canvas.figure.bbox)
            canvas.restore_region(empty)
            ax, pixels = canvas.figure.axes[0], np.asarray(canvas.buffer_rgba())
            pixels[:, : frame.image.shape[1], :3] = on_white(Image.fromarray(frame.image))
            for label in *ax.lines, *ax.texts:
                label.remove()
            with style.default_settings():
                _annotate(ax, frame, dataset, time=True, scale_bar=True)
                for label in *ax.lines, *ax.texts:
                    ax.draw_artist(label)
            picture = Image.fromarray(pixels).convert("RGB")
            picture.info["manifest"] = frame.manifest
            yield picture


def on_white(picture: Image.Image) -> Image.Image:
    """In RGB, as on paper."""
    if picture.mode == "RGBA":
        picture = Image.alpha_composite(Image.new("RGBA", picture.size, "white"), picture)
    return picture.convert("RGB")


def _require_drawn_from(frame: Frame, dataset: Json) -> None:
    """The frames of 0.2.0 do not say."""
    ours, theirs = frame.manifest.get("dataset_id"), dataset.get("id")
    if ours and theirs and ours != theirs and frame.request["dataset"] == dataset.get("name"):
        raise DlvrError(
            f"the frame is of another dataset named {dataset['name']}, so these labels may be wrong. Draw it again, or "
            'if they are right, leave the "id" out of the description.'
        )


def _annotate(ax: Any, frame: Frame, dataset: Json, *, time: bool, scale_bar: bool) -> None:
    on_dark = bool(np.mean(frame.request["background"]) < 0.5) and not frame.request.get("transparent")
    if time:
        labels.stamp_time(ax, dataset, frame.request["timestep"], on_dark=on_dark)
    if scale_bar:
        labels.add_scale_bar(ax, dataset, _width_in_view(frame.request) / frame.image.shape[1], on_dark=on_dark)
    notes = [frame.describe_rays()] if frame.rays != frame.size else []
    notes += [frame.describe_bits()] if frame.bits else []
    if notes:
        labels.add_note(ax, "\n".join(notes), on_dark=on_dark)
    if missing := len(frame.missing_blocks):
        warning = f"{missing} blocks are missing from this picture"
        ax.text(0.03, 0.03, warning, color="white", backgroundcolor="firebrick", transform=ax.transAxes)


def _new_axes(frame: Frame, has_bar: bool) -> tuple[Any, Any]:
    """For the picture, and for its colour bar."""
    height, width, channels = frame.image.shape
    dpi = max(height, width) / _PICTURE_INCHES
    share = width / (width + round(_BAR_INCHES * dpi)) if has_bar else 1
    # Matplotlib rounds a figure's size in pixels down, and a picture's up.
    result = style.new_figure(figsize=((width / share + 1e-6) / dpi, (height + 1e-6) / dpi), dpi=dpi)
    if channels == 4:
        result.patch.set_alpha(0)
    picture = result.add_axes((0, 0, share * (1 - 1e-7), 1 - 1e-7))
    above = min(max(0.06, _EXPONENT_INCHES * dpi / height), 0.5)
    bar = share + 0.1 * (1 - share), 0.06, 0.14 * (1 - share), 0.94 - above
    return picture, result.add_axes(bar) if has_bar else None


def _width_in_view(request: Json) -> float:
    camera = request["camera"]
    distance = math.dist(camera["position"], camera["target"])
    height = camera.get("ortho_height") or 2 * distance * math.tan(math.radians(camera["fov_deg"]) / 2)
    return float(height * request["width"] / request["height"])


def _surfaces_with_own_colours(frame: Frame) -> list[Json]:
    if "colour_by" in frame.request or not frame.request.get("surfaces"):
        return []
    both = zip(frame.request["surfaces"], frame.shorthand["surfaces"], strict=True)
    return [drawn for drawn, asked in both if "colour" in asked]


def _draw_swatches(bar: Any, surfaces: list[Json]) -> None:
    surfaces = sorted(surfaces, key=lambda surface: surface["value"])
    values = [surface["value"] for surface in surfaces]
    step = min(np.diff(values), default=0)
    bar.imshow(
        np.array([[surface["colour"]] for surface in surfaces], float),
        origin="lower",
        aspect="auto",
        interpolation="nearest",
    )
    bar.set(xticks=[], yticks=range(len(values)))
    bar.set_yticklabels([labels.quantity(value, None, labels.digits_for(value, step)) for value in values])
    bar.yaxis.tick_right()
    bar.yaxis.set_label_position("right")


def _draw_colour_bar(bar: Any, transfer: Json, linear_width: float | None) -> None:
    from .ticks import number_symlog_axis

    points = np.array(transfer["points"], dtype=float)
    low, high = points[0, 0], points[-1, 0]
    if low == high:
        low, high = sorted((low / 2, low * 2)) if low else (-1, 1)
    along: Callable[[Any], Any] = np.log if transfer["scale"] == "log" else np.asarray
    picture = bar.imshow([[0]], origin="lower", aspect="auto", extent=(0, 1, 0, 1), transform=bar.transAxes)
    bar.set(xticks=[], ylim=(low, high))
    if linear_width:
        bar.set_yscale("asinh", linear_width=linear_width)
        number_symlog_axis(bar.yaxis)
    else:
        bar.set_yscale(transfer["scale"])
    axis = bar.yaxis.get_transform()
    bottom, top = axis.transform(np.array([low, high]))
    steps = axis.inverted().transform(np.linspace(bottom, top, 2 * _BAR_COLOURS + 1))
    colours = [np.interp(along(steps[1::2]), along(points[:, 0]), points[:, channel]) for channel in (1, 2, 3)]
    picture.set_data(np.stack(colours, axis=-1)[:, None])
    bar.yaxis.tick_right()
    bar.yaxis.set_offset_position("left")  # The exponent begins at the bar, and keeps out of the picture.
    bar.yaxis.set_label_position("right")
