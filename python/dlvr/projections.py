"""A dataset's integral, mean or extreme along a direction, or its values on an oblique plane."""

from __future__ import annotations

import hashlib
from dataclasses import dataclass, field, replace
from typing import TYPE_CHECKING, Any

import numpy as np
import numpy.typing as npt

from . import labels
from .frame import Json
from .slices import AXES, Panel, draw_panel, plane_axes

if TYPE_CHECKING:
    from matplotlib.figure import Figure


def _spelled(vector: list[float], digits: int = 3) -> str:
    return f"({', '.join(f'{part + 0:.{digits}g}' for part in vector)})"


def _slice_arguments(request: Json) -> Json:
    """Those of Client.slice that make this request."""
    same = "axis", "up", "width", "pixels", "depth", "weight", "level", "tier", "timestep", "allow_missing"
    sphere = request.get("sphere")
    return {key: request[key] for key in same if key in request} | {
        "name": request["dataset"],
        "at": request["centre"],
        "low": request["box"]["min"],
        "high": request["box"]["max"],
        "sphere": sphere and (sphere["centre"], sphere["radius"]),
        "where": {each["dataset"]: (each["min"], each["max"]) for each in request["where"]},
    }


@dataclass(frozen=True, eq=False)
class Projection:
    """It shows inline in a notebook, and NumPy takes it as an array.

    `values` has the shape (ny, nx) along z, (nz, nx) along y, and (nz, ny) along x. In a series, it and `timestep`
    and `missing_blocks` have a first axis for time, and indexing gives one timestep's.

    Along other directions, `plane` has its `centre`, `width` and unit vectors (`axis`, `right` and `up`), and
    `extent` and `centres` count from that centre. Row 0 is always the lowest.
    """

    values: npt.NDArray[np.float64] = field(repr=False)
    dataset: Json = field(repr=False)  # Its description, or that of an expression's first dataset.
    axis: Any
    kind: str
    units: str  # Of the values. Empty if a part of them is not known.
    level: int
    timestep: Any
    missing_blocks: list[Any] = field(repr=False)  # Empty, unless allow_missing=True.
    extent: tuple[float, ...] = field(repr=False)  # Left, right, bottom and top, for imshow with origin="lower".
    request: Json = field(repr=False)
    plane: Json | None = field(default=None, repr=False)

    @classmethod
    def from_answers(cls, request: Json, answers: list[Json]) -> Projection:
        first, plane, dataset = answers[0], answers[0].get("plane"), answers[0]["description"]
        if plane:
            extent = tuple(side * half for side in plane["width"] for half in (-0.5, 0.5))
        else:
            across = map(AXES.index, plane_axes(request["axis"]))
            extent = tuple(first[corner][n] for n in across for corner in ("min", "max"))
        values, timesteps, missing = (
            [each[key] for each in answers] for key in ("values", "timestep", "missing_blocks")
        )
        units = [first["units"][request["dataset"]]]
        if (kind := request.get("of", "slice")) == "integral":
            units += [*([first["units"][request["weight"]]] if request["weight"] else []), first["length_units"]]
        product = " \N{MULTIPLICATION SIGN} ".join(units) if all(units) else ""
        if request["dataset"] != dataset["name"]:
            dataset = dataset | {"field": request["dataset"], "units": ""}
        request = request | ({"tier": first["tier"]} if dataset.get("refined") else {})
        what = dataset, request["axis"], kind, product, first["level"]
        if request["timesteps"] is None:
            return cls(values[0], *what, timesteps[0], missing[0], extent, request, plane)
        return cls(np.stack(values), *what, np.array(timesteps), missing, extent, request, plane)

    def __getitem__(self, index: int) -> Projection:
        if self.values.ndim == 2:
            raise TypeError("only a series can be indexed: this projection's numbers are in .values")
        timestep, missing = int(self.timestep[index]), self.missing_blocks[index]
        return replace(self, values=self.values[index], timestep=timestep, missing_blocks=missing)

    @property
    def tier(self) -> int:
        """Of a refined dataset: the one whose voxels give the pixels' size."""
        return int(self.request.get("tier") or 0)

    @property
    def centres(self) -> list[npt.NDArray[np.float64]]:
        """The coordinates of the columns, and of the rows."""
        sides = zip(self.extent[::2], self.extent[1::2], self.values.shape[::-1], strict=False)
        return [start + (end - start) / count * (np.arange(count) + 0.5) for start, end, count in sides]

    @property
    def manifest(self) -> Json:
        """`reduction` is a request for it, and `sha256` is of its values. A slice has `slice` too, as Slice does."""
        asked = self.request | {"timestep": self.timestep, "timesteps": None}
        again = {"slice": _slice_arguments(asked)} if self.kind == "slice" else {}
        return again | {"reduction": asked, "sha256": hashlib.sha256(self.values.data).hexdigest()}

    def figure(self, **options: Any) -> Figure:
        """Draws it with its coordinates and a colour bar. It takes the options of Slice.figure."""
        if self.values.ndim != 2:
            raise ValueError("a figure is of one timestep: index the series first")
        name = self.dataset.get("field") or self.dataset["name"]
        weighted = f", weighted by {self.request['weight']}" if self.request["weight"] else ""
        missing = f", {len(self.missing_blocks)} BLOCKS MISSING" if self.missing_blocks else ""
        labelled = self.dataset | {"field": f"{self.kind} of {name}", "units": self.units}
        if self.plane:
            sides = [f"offset along {_spelled(self.plane[key])}" for key in ("right", "up")]
            place = labels.with_units(_spelled(self.plane["centre"], 6), self.dataset.get("length_units"))
            title = f"along {_spelled(self.plane['axis'])}{weighted}{missing}\ncentre {place}"
        else:
            sides, title = plane_axes(self.axis), f"along {self.axis}{weighted}{missing}"
        if self.kind == "slice":
            labelled, title = self.dataset, title.replace("along", "across", 1)
        panel = Panel(self.values, labelled, self.timestep, self.level, sides, self.extent, title, self.manifest)
        return draw_panel(panel, **options)

    def __array__(self, dtype: Any = None, copy: bool | None = None) -> npt.NDArray[Any]:
        return np.array(self.values, dtype) if copy else np.asarray(self.values, dtype)

    def _repr_png_(self) -> bytes | None:
        return bytes(self.figure()._repr_png_()) if self.values.ndim == 2 else None
