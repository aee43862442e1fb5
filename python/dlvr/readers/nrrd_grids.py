"""NRRD, with the values attached or in another file."""

from __future__ import annotations

import os
from pathlib import Path
from typing import Any

import numpy as np

from ..errors import BadVolume
from ..grid import TURNED, Axis, Extent, axes_along, role_of
from ..metadata.described import Described


def _axis(header: dict[str, Any], number: int) -> Axis:
    """By the fields that have one entry for each axis. NRRD's default is that values lie in cells."""

    def entry(*names: str, absent: Any = np.nan) -> Any:
        return next((header[name][number] for name in names if name in header), absent)

    name = entry("labels", absent="")
    role = "t" if entry("kinds") == "time" else role_of(name)
    low, high, step = entry("axis mins", "axismins"), entry("axis maxs", "axismaxs"), entry("spacings")
    at_nodes = entry("centerings", "centers") == "node"
    if not np.isfinite(step):
        step = (high - low) / max(header["sizes"][number] - at_nodes, 1)
    if not np.isfinite(step):
        return Axis(role, name=name)
    start = low - at_nodes * step / 2 if np.isfinite(low) else -step / 2
    units, centres = entry("units", absent=""), start + step * (np.arange(header["sizes"][number]) + 0.5)
    return Axis(role, Extent(float(start), float(step), units), centres, units, name)


def _require_ended_text(path: Path) -> None:
    """NRRD's writers end it with a newline, and nothing else shows that its last number is whole."""
    with path.open("rb") as file:
        file.seek(-1, os.SEEK_END)
        if not file.read().isspace():
            raise BadVolume(
                "it seems cut short: no newline follows its last number. Copy it again, or if it is whole, add the "
                "newline."
            )


def read_nrrd(path: Path) -> dict[str, Described]:
    import nrrd

    array, header = nrrd.read(str(path), index_order="C")
    if header["encoding"].lower() in ("ascii", "text", "txt"):
        _require_ended_text(path.parent / header.get("data file", header.get("datafile", path.name)))
    others = set(header.get("kinds", [])) - {"domain", "space", "time", "stub", "scalar", "list", "???", "none"}
    if others:
        raise BadVolume(f"it has an axis of kind {others.pop()}, but a dataset is one scalar field. Slice it first.")
    axes, irregularity = [_axis(header, number) for number in range(array.ndim)], ""
    directions = enumerate(header.get("space directions", []))
    steps = {number: step[:3] for number, step in directions if step is not None and np.nan_to_num(step[:3]).any()}
    if steps:
        if np.shape(list(steps.values())) != (3, 3):
            raise BadVolume("it does not have three axes in space. Read it with pynrrd, and upload the array.")
        start = np.asarray(header.get("space origin", [0, 0, 0]))[:3] - sum(steps.values()) / 2
        placed = axes_along(start, list(steps.values()), header.get("space units", ["", "", ""]))
        irregularity = "" if placed else TURNED
        for number, axis in zip(steps, placed or [], strict=False):
            axes[number] = axis
    field, units = header.get("content", ""), header.get("sample units", header.get("sampleunits", "")).strip('"')
    return {"": Described(array, axes=axes[::-1], irregularity=irregularity, field=field, units=units)}
