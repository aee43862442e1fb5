"""Decides the values of the voxels that the cells with data cover only in part, and what those must then keep."""

from __future__ import annotations

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
import numpy.typing as npt

from ..errors import BadVolume
from .pasting import Floats
from .proof import BOTH, RESAMPLING, ROUNDING, Totals, unproven

EDGES = "dilute", "fill"

_ROUNDING = 1e-6  # Of a voxel.
_KEPT: dict[str | None, Sequence[str]] = {None: BOTH, "dilute": ("integral",), "fill": ()}
_CURES = (
    'For a density, --edges dilute (edges="dilute") keeps the mass and lowers the values at the edge. '
    "For a field such as a temperature, --edges fill keeps the values and enlarges the volume."
)


def require_edges(edges: str | None) -> None:
    if edges not in (None, *EDGES):
        raise BadVolume(f'edges is "dilute" or "fill", not {edges!r}')


def rules_for(edges: str | None, are_densities: Sequence[bool]) -> list[str | None]:
    """For each field of one load. If it dilutes and has densities, it fills the other fields."""
    if edges == "dilute" and any(are_densities):
        return ["dilute" if is_density else "fill" for is_density in are_densities]
    return [edges] * len(are_densities)


@dataclass
class Coverage:
    """What the cells that have data put into each of some voxels."""

    sums: Floats  # Of their values times the shares of the voxel that they fill.
    shares: Floats
    # The shares that have no data, if they are to be diluted. Shares are approximate, so they cannot tell that.
    voids: Floats | float
    holds_centre: npt.NDArray[np.bool_]

    def values(self, edges: str | None) -> Floats:
        """The means of the cells. By default a voxel has data if they hold its centre or most of it."""
        has_data = self.shares > (0 if edges else np.where(self.holds_centre, 0, 0.5))
        volumes = np.maximum(self.shares, np.greater(self.voids, _ROUNDING)) if edges == "dilute" else self.shares
        return np.asarray(np.divide(self.sums, volumes, out=np.full_like(self.sums, np.nan), where=has_data))

    def totals(self, values: Floats, voxel: float) -> tuple[Totals, Totals]:
        """Of voxels with these values and this volume, and of just their parts that the cells cover."""
        covered = Totals(voxel * float(self.sums.sum()), voxel * float(self.shares.sum()))
        return Totals.of(values, voxel), covered


def require_curved_kept(field: str, cells: Totals, voxels: Sequence[Totals], edges: str | None, cure: str) -> None:
    """`voxels` are as Coverage.totals() gives them. `cure` says how to get smaller ones."""
    if miss := cells.missed_by(voxels[0], RESAMPLING, _KEPT[edges]) or (
        cells.missed_by(voxels[1], RESAMPLING) if edges == "fill" else ""
    ):
        is_of_edge = not edges and not cells.missed_by(voxels[1], RESAMPLING)
        cause = f"The grid's edge covers some of them only in part. {cure} {_CURES}" if is_of_edge else cure
        raise unproven(field, miss, cause)


def cartesian_rule(edges: str | None, is_extensive: bool, reach: int) -> str | None:
    """What a field is held to. A sum is always kept. The rim in which a gradient has no data is no void."""
    return "dilute" if is_extensive else edges or ("fill" if reach else None)


def require_cartesian_kept(field: str, cells: Totals, voxels: Totals, whole: float, edges: str | None) -> None:
    """`whole` is the volume of all voxels. If the cells have data throughout, no rule for `edges` excuses a miss."""
    has_voids = cells.volume < whole * (1 - 1e-12) - cells.doubt_of_volume
    if miss := cells.missed_by(voxels, ROUNDING, _KEPT[edges] if has_voids else BOTH):
        if has_voids and not edges:
            raise unproven(field, miss, f"Cells with data cover some of them only in part. {_CURES}")
        raise unproven(field, miss, "Its grids may overlap, as ghost zones do. If so, write the output without them.")
