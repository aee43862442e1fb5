"""The cells of a yt mesh that no finer ones cover, with a field's values in them. Importing this needs yt."""

from __future__ import annotations

from collections.abc import Iterator
from typing import Any

import numpy as np
import numpy.typing as npt
from yt.data_objects.construction_data_containers import YTSmoothedCoveringGrid

from ..errors import BadVolume

Indices = npt.NDArray[np.int64]


def sizes_at(dataset: Any, level: int) -> Indices:
    """How many of a level's cells span the domain, along each axis."""
    finest = min(level, getattr(dataset.index, "max_level", level))  # A plotfile has ratios only for its own levels.
    ratio = dataset.relative_refinement(0, finest) * np.power(dataset.refine_by, level - finest)
    refinement = np.where(np.arange(3) < dataset.dimensionality, ratio, 1)
    return np.asarray(dataset.domain_dimensions * refinement, np.int64)


def cells_in(region: Any, field: Any) -> Iterator[tuple[Indices, Indices, Any]]:
    """Batches of cells of one level: its sizes_at(), their indices (a row for each axis), and their values.

    A field that needs neighbours, such as a gradient, is NaN where those lie beyond a face that is not periodic.
    """
    dataset = region.ds
    reach = reach_of(dataset, field)
    unknown = reach * _open_axes(dataset)[:, None]
    for chunk, values in _chunks_of(region, field, reach):
        if values.ndim != 1:
            raise BadVolume(f"{field} has several values for each cell. Choose a scalar at the cells' centres.")
        levels = chunk.ires
        places = ((chunk.fcoords.d - dataset.domain_left_edge.d) / dataset.domain_width.d).T
        for level in np.flatnonzero(np.bincount(levels)):
            sizes, is_chosen = sizes_at(dataset, level)[:, None], levels == level
            cells = np.minimum((places.compress(is_chosen, axis=1) * sizes).astype(np.int64), sizes - 1)
            known = values[is_chosen].astype(np.float64)
            known[np.any((cells < unknown) | (cells >= sizes - unknown), axis=0)] = np.nan
            yield sizes[:, 0], cells, known


def _open_axes(dataset: Any) -> npt.NDArray[np.bool_]:
    return np.asarray(np.logical_not(dataset.periodicity) & (np.arange(3) < dataset.dimensionality))


def reach_of(dataset: Any, field: Any) -> int:
    """How many neighbours on each side a cell's value depends on."""
    inputs = dataset.field_info[field].get_dependencies(ds=dataset)
    used = [dataset.field_info[name] for name in (field, *inputs) if name in dataset.field_info]
    return max((getattr(need, "ghost_zones", 0) for info in used for need in info.validators), default=0)


def _chunks_of(region: Any, field: Any, reach: int) -> Iterator[tuple[Any, Any]]:
    dataset = region.ds
    grids = getattr(dataset.index, "grids", []) if reach else []
    if len({grid.Level for grid in grids if not grid.Parent}) > 1:
        raise BadVolume(
            f"{field} needs each cell's neighbours, and yt has none where the level changes in a mesh that stores only "
            "its finest blocks. Resample the fields that it comes from on an even grid, and derive it there."
        )
    levels = range(dataset.index.max_level if len(grids) else 0)
    if any(np.any(dataset.relative_refinement(level, level + 1) != 2) for level in levels):
        raise BadVolume(
            f"{field} needs each cell's neighbours, which yt gets wrong unless every level refines by 2. Resample the "
            "fields that it comes from on an even grid, and derive it there."
        )
    if len(grids) and (dataset.dimensionality == 3 or not all(dataset.periodicity)):
        for chunk in region.chunks([], "spatial", ngz=0):
            (grid,) = chunk._current_chunk.objs
            place = grid.Level, grid.LeftEdge - reach * grid.dds, grid.ActiveDimensions + 2 * reach
            padded = _PaddedGrid(*place, ds=dataset, num_ghost_zones=reach, field_parameters=region.field_parameters)
            yield chunk, padded[field][(slice(reach, -reach),) * 3][grid._get_selector_mask(region.selector)]
    else:
        yield from ((chunk, chunk[field]) for chunk in region.chunks([], "io") if chunk.ires.size)


class _Periodic:
    """A view of a dataset that lets a region pass its faces."""

    periodicity = True, True, True

    def __init__(self, dataset: Any) -> None:
        self._dataset = dataset

    def __getattr__(self, name: str) -> Any:
        return getattr(self._dataset, name)


class _PaddedGrid(YTSmoothedCoveringGrid):  # type: ignore[misc]
    """A grid with its ghost zones, which yt refuses to make at a face that is not periodic.

    yt's own cure, force_periodicity(), changes the user's dataset, and with it every field that depends on a centre.
    """

    _skip_add = True  # Or it would take its base's place in all datasets.

    def _setup_data_source(self, level_state: Any = None) -> None:
        super()._setup_data_source(level_state)
        (level_state.data_source if level_state else self._data_source).ds = _Periodic(self.ds)

    def _minimal_box(self, dds: Any) -> Any:
        """At level 0 yt rounds the corner down, which can shift the grid by a cell, and so across a face."""
        if self.level > 0:
            return super()._minimal_box(dds)
        return self.global_startindex, self.global_startindex + self.ActiveDimensions, self.ActiveDimensions

    def _update_level_state(self, level_state: Any) -> None:
        """Keeps the far side of the domain out of the ghost zones that are interpolated from a coarser level."""
        sizes = sizes_at(self.ds, level_state.current_level)
        for values in level_state.fields:
            for axis in np.flatnonzero(_open_axes(self.ds)):
                cells = level_state.global_startindex[axis] + np.arange(values.shape[axis])
                values.swapaxes(0, axis)[(cells < 0) | (cells >= sizes[axis])] = np.nan
        super()._update_level_state(level_state)
