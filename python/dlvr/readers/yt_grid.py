"""The route from yt: any of its datasets, resampled on a covering grid a piece at a time."""

from __future__ import annotations

from typing import Any

import numpy as np
import numpy.typing as npt

from ..volume import Volume


class _CoveringGrid:
    """Indexed [x][y][z], as yt's arrays are."""

    dtype = np.dtype(np.float64)

    def __init__(self, dataset: Any, field: Any, level: int, units: str | None) -> None:
        self._dataset, self._field, self._level, self._units = dataset, field, level, units
        self.shape = tuple(int(n * dataset.relative_refinement(0, level)) for n in dataset.domain_dimensions)

    def piece(self, low: list[int], sizes: list[int]) -> Any:
        corner = self._dataset.domain_left_edge + self._dataset.domain_width * np.divide(low, self.shape)
        values = self._dataset.covering_grid(self._level, left_edge=corner, dims=sizes)[self._field]
        return values.to(self._units) if self._units else values

    def __getitem__(self, key: tuple[slice, ...]) -> npt.NDArray[np.float64]:
        return np.asarray(self.piece([cut.start for cut in key], [cut.stop - cut.start for cut in key]))


def from_yt(
    dataset: Any, field: Any, level: int = 0, *, units: str | None = None, length_units: str = "code_length"
) -> Volume:
    """A field of a yt dataset over its whole domain, at one level of refinement, with its place, units and time."""
    grid = _CoveringGrid(dataset, field, level, units)
    return Volume(
        grid,
        axes="xyz",
        origin=dataset.domain_left_edge.to_value(length_units).tolist(),
        spacing=(dataset.domain_width.to_value(length_units) / grid.shape).tolist(),
        field=field if isinstance(field, str) else field[1],
        units=str(grid.piece([0, 0, 0], [1, 1, 1]).units),
        time=float(dataset.current_time),
    )
