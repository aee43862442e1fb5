"""Decides the values of the voxels that a curved grid covers only in part, and checks that the mass is kept."""

from __future__ import annotations

from dataclasses import dataclass

import numpy as np
import numpy.typing as npt

from ..errors import BadVolume
from .pasting import Floats

EDGES = "dilute", "fill"

_MOST_ERROR = 0.01
_OTHER_CURES = (
    ' Or, for a density, give --edges dilute (edges="dilute"), which keeps the mass and lowers the values at the edge. '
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
        volumes = np.maximum(self.shares, np.greater(self.voids, 0))
        return np.asarray(np.divide(self.sums, volumes, out=np.full_like(self.sums, np.nan), where=has_data))


def balance_of(coverage: Coverage, values: Floats, voxel_volume: float = 1) -> Floats:
    """The integral of the field's magnitude, the error in its integral, the cells' volume, and the error in that.

    Those of different voxels add up.
    """
    sums, shares, has_data = coverage.sums, coverage.shares, np.isfinite(values)
    terms = abs(sums).sum(), values[has_data].sum() - sums.sum(), shares.sum(), has_data.sum() - shares.sum()
    return voxel_volume * np.array(terms, float)


def require_balanced(balance: Floats, edges: str | None, smaller_voxels: str) -> None:
    """The voxels must give the cells' integral and volume, and so their mean, unless `edges` gives those up."""
    promised = {None: ("integral", "volume"), "dilute": ("integral",), "fill": ()}[edges]
    for name, (size, error) in zip(promised, balance.reshape(2, 2), strict=False):
        if abs(error) > _MOST_ERROR * size:
            raise BadVolume(
                f"the voxels at the grid's edge would make its {name} {abs(error) / size:.1%} too "
                f"{'high' if error > 0 else 'low'}. Choose smaller voxels with {smaller_voxels}."
                + _OTHER_CURES
                * (not edges)
            )
