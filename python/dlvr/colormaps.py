"""Matplotlib's colormaps, in the form that a gateway takes."""

from __future__ import annotations

import re
from typing import Any

import numpy as np

from .frame import Json

_KNOWN_TO_GATEWAYS = re.compile(r"(viridis|inferno|magma|plasma|coolwarm|gr[ae]y)(_r)?|#.*")

# Each colour is a point of the transfer function, and points cost time, so it takes the fewest that are true enough.
_COUNTS = (18, 52, 86, 256)  # Each falls on entries of a table of 256.
_TOLERANCE = 1.5 / 255


def with_listed_colours(transfer: Any) -> Any:
    """A transfer function whose colormap, if it is one of Matplotlib's by name or as an object, lists its colours."""
    colormap = transfer.get("colormap") if isinstance(transfer, dict) else None
    if isinstance(colormap, str) and not _KNOWN_TO_GATEWAYS.fullmatch(colormap):
        import matplotlib

        colormap = matplotlib.colormaps.get(colormap)  # The gateway refuses a name that neither knows.
    if not callable(colormap):
        return transfer
    listed: Json = transfer | {"colormap": _listed(colormap)}
    return listed


def _listed(colormap: Any) -> str:
    positions = np.linspace(0, 1, _COUNTS[-1])
    wanted = colormap(positions)[:, :3]
    for count in _COUNTS:
        knots = np.linspace(0, 1, count)
        colours = colormap(knots)[:, :3]
        between = np.transpose([np.interp(positions, knots, channel) for channel in colours.T])
        if np.abs(between - wanted).max() <= _TOLERANCE:
            break
    return " ".join(f"#{bytes(colour).hex()}" for colour in np.rint(255 * colours).astype(np.uint8))


def matplotlib_colormap(colormap: Any) -> Any:
    """The other way round: takes what a transfer function may have."""
    from matplotlib import colormaps
    from matplotlib.colors import LinearSegmentedColormap

    if not isinstance(colormap, str):
        return colormap
    if colormap.startswith("#"):
        return LinearSegmentedColormap.from_list("listed", colormap.split())
    if (name := re.sub("^grey", "gray", colormap)) not in colormaps:
        raise ValueError(f"Matplotlib has no colormap {colormap!r}")
    return colormaps[name]
