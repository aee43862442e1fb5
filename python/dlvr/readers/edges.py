"""Decides the values of the voxels that a curved grid covers only in part, and checks that the mass is kept."""

from __future__ import annotations

from dataclasses import dataclass

import numpy as np
import numpy.typing as npt

from ..errors import BadVolume
from .pasting import Floats

EDGES = "dilute", "fill"

_MOST_ERROR = 0.01
_ROUNDING = 1e-6  # Of a voxel.
_OTHER_CURES = (
    'For a density, --edges dilute (edges="dilute") keeps the mass and lowers the values at the edge. '
    "For a field such as a temperature, --edges fill keeps the values and enlarges the volume."
)


def require_edges(edges: str | None) -> None:
    if edges not in (None, *EDGES):
        raise BadVolume(f'edges is "dilute" or "fill", not {edges!r}')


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


def balance_of(coverage: Coverage, values: Floats, voxel_volume: float = 1) -> Floats:
    """The integral of the field's magnitude, the error in its integral, the cells' volume, and the error in that.

    Those of different voxels add up.
    """
    sums, shares, has_data = coverage.sums, coverage.shares, np.isfinite(values)
    terms = abs(sums).sum(), values[has_data].sum() - sums.sum(), shares.sum(), has_data.sum() - shares.sum()
    return voxel_volume * np.array(terms, float)


def imbalance(size_and_error: Floats) -> str:
    """Nothing, if the error is small enough."""
    size, error = size_and_error
    return f"{abs(error) / size:.1%} too {'high' if error > 0 else 'low'}" if abs(error) > _MOST_ERROR * size else ""


def require_balanced(balance: Floats, edges: str | None, cure: str) -> None:
    """The voxels must give the cells' integral and volume, and so their mean, unless `edges` gives those up."""
    promised = {None: ("integral", "volume"), "dilute": ("integral",), "fill": ()}[edges]
    for name, error in zip(promised, map(imbalance, balance.reshape(2, 2)), strict=False):
        if error:
            cure += "" if edges else _OTHER_CURES
            raise BadVolume(f"the voxels at the grid's edge would make its {name} {error}. {cure}".rstrip())
