"""Where a yt dataset's cells lie: its levels, and its grids or its octree's leaves. It reads no field."""

from __future__ import annotations

from collections.abc import Iterator
from functools import cached_property
from typing import Any

import numpy as np

from ..errors import BadVolume
from .boxes import covering, outside
from .pasting import Floats, Indices, Mask, cells_meeting
from .yt_ghosts import require_bare_boxes
from .yt_mesh import Domain, no_equal_cells

_ROUNDING = 1e-6  # Of a cell. A corner this near to a face lies on it.
_MOST_MISALIGNMENT = 0.25  # Of a cell. Some codes store the edges of their grids in float32.


class Mesh(Domain):
    """A level's cells are counted from the domain's low corner."""

    def __init__(self, dataset: Any, *stated: Any, **options: Any) -> None:
        super().__init__(dataset, *stated, **options)
        # An octree has no grids, and openPMD has some that hold only particles. The arrays have a row for each.
        grids = (grid for grid in getattr(dataset.index, "grids", []) if all(grid.ActiveDimensions))
        self.grids = sorted(grids, key=lambda grid: grid.Level)
        self.levels = np.array([grid.Level for grid in self.grids], np.int64)
        self.root_sizes = np.array(dataset.domain_dimensions, np.int64)
        self.is_stretched = any(hasattr(grid, "cell_widths") for grid in self.grids[:1])
        # yt 4.1 takes a spherical plotfile's cells to reach from pole to pole.
        spans_poles = hasattr(dataset.index, "level_dds") and dataset.index.level_dds[0, 1] == np.pi
        is_misread = self.geometry == "spherical" and self.is_resolved[1] and spans_poles
        self.misplaces_cells = is_misread or hasattr(dataset, "misplaces_cells")  # In the fields that it derives.

        self._sizes = [self.root_sizes]  # By level.
        self.counts = self.firsts = self.stops = np.zeros((0, 3), np.int64)
        self.lows = self.highs = np.zeros((0, 3))  # The corners, as the file has them.
        self.misfits = np.zeros(len(self.grids))  # How far those lie from their level's cells, in cells.
        # yt's datasets all share one such array, which has the first indices of the plotfile that was opened last.
        dataset.domain_offset = np.zeros(3, np.int64)
        if self.grids:
            self._find_corners(is_misread)
            self._require_within_domain()
            if not self.is_stretched:
                self._place_grids()

    def sizes_at(self, level: int) -> Indices:
        """How many of a level's cells span the domain, along each axis. Ratios may differ by level and by axis."""
        known = min(level, len(self._sizes) - 1)
        ratio = np.power(self.dataset.refine_by, level - known)
        return np.asarray(self._sizes[known] * np.where(self.is_resolved, ratio, 1), np.int64)

    def tier_of(self, sizes: Indices) -> int | None:
        """How often the coarsest level's cells must be halved to give this level's, if that gives them."""
        ratios = (sizes // self.root_sizes).tolist()
        tier = int(max(ratios)).bit_length() - 1
        return tier if ratios == [1 << tier if side > 1 else 1 for side in self.root_sizes] else None

    def edges_of(self, number: int, axis: int) -> Floats:
        """Those of a grid's cells."""
        low, high = self.lows[number, axis], self.highs[number, axis]
        if self.is_stretched:
            widths = np.asarray(self.grids[number].cell_widths[axis], float)
            return np.concatenate([[low], low + np.cumsum(widths)[:-1], [high]])
        return np.linspace(float(low), float(high), int(self.counts[number, axis]) + 1)

    def is_leaf(self, number: int) -> Mask:
        """Which of a grid's cells no finer ones cover. yt's own mask knows only one ratio for all axes."""
        starts, boxes = self._covered
        return outside(self.counts[number], boxes[starts[number] : starts[number + 1]])

    @property
    def is_partly_covered(self) -> Mask:
        """By grid."""
        return np.diff(self._covered[0]) > 0

    def filled_share(self) -> float:
        """Of the domain, as its coordinates measure it."""
        shares = np.prod((self.highs - self.lows) / (self.right - self.left), axis=1, where=self.is_resolved)
        for number in np.flatnonzero(self.is_partly_covered):
            x, y, z = np.ix_(*(np.diff(self.edges_of(number, axis)) for axis in range(3)))
            shares[number] *= np.average(self.is_leaf(number), weights=x * y * z)
        return float(shares.sum())

    @cached_property
    def _covered(self) -> tuple[Indices, Indices]:
        """The boxes of cells that finer grids cover, by grid, and before them where each grid's begin."""
        if self.is_stretched:
            lows, highs = ((it - self.left) / (self.right - self.left) for it in (self.lows, self.highs))
            grids, finer = covering(self.levels, lows, highs, self.counts)
            boxes = np.zeros((len(grids), 2, 3), np.int64)
            for row, axis in np.ndindex(len(grids), 3):
                edges, span = self.edges_of(grids[row], axis), [it[finer[row], axis] for it in (self.lows, self.highs)]
                boxes[row, :, axis] = np.searchsorted((edges[:-1] + edges[1:]) / 2, span)
        else:
            sizes = np.array(self._sizes)[self.levels]
            grids, finer = covering(self.levels, self.firsts / sizes, self.stops / sizes, self.counts)
            ends = [
                it[finer] // (sizes[finer] // sizes[grids]) - self.firsts[grids] for it in (self.firsts, self.stops)
            ]
            boxes = np.maximum(np.stack(ends, axis=1), 0)
        return np.searchsorted(grids, np.arange(len(self.grids) + 1)), boxes

    def gap_at(self, sizes: Indices, voxel: Indices) -> BadVolume:
        return BadVolume(
            f"yt's cells do not fill the voxel at {self.corner(sizes, voxel)} in code_length. If the mesh is meant to "
            "have gaps, give allow_gaps=True (--allow-gaps), and they will have no data."
        )

    def _find_corners(self, is_misread: bool) -> None:
        dataset, index, rows = self.dataset, self.dataset.index, [grid.id - grid._id_offset for grid in self.grids]
        self.counts = np.asarray(index.grid_dimensions, np.int64)[rows]
        self.lows, self.highs = (np.array(it.d[rows], float) for it in (index.grid_left_edge, index.grid_right_edge))
        if hasattr(index, "level_dds"):
            dataset.domain_offset = index.grid_start_index[rows][self.levels == 0].min(axis=0)
            require_bare_boxes(self.grids[row] for row in np.unique(self.levels, return_index=True)[1])
        if is_misread:
            with open(index.header_filename) as header:
                header.seek(dataset._header_mesh_start)
                steps = np.array([header.readline().split()[:2] for _ in range(index.max_level + 1)], float)
            firsts = index.grid_start_index[rows, :2] - dataset.domain_offset[:2] * (steps[0] / steps)[self.levels]
            self.lows[:, :2] = self.left[:2] + firsts * steps[self.levels]
            self.highs[:, :2] = self.lows[:, :2] + self.counts[:, :2] * steps[self.levels]
        self.lows[:, ~self.is_resolved] = self.left[~self.is_resolved]
        self.highs[:, ~self.is_resolved] = self.right[~self.is_resolved]

    def _require_within_domain(self) -> None:
        beyond = np.maximum(self.left - self.lows, self.highs - self.right) * self.counts / (self.highs - self.lows)
        if beyond.max() > 2 * _MOST_MISALIGNMENT:
            raise BadVolume(
                f"its grids reach from {self.lows.min(axis=0)} to {self.highs.max(axis=0)}, beyond its domain, "
                f"from {self.left} to {self.right}. If those cells are ghost zones, write the output without them."
            )

    def _place_grids(self) -> None:
        """The grids know best. yt has one ratio for all axes, and often one for all levels too."""
        lows, highs = ((it - self.left) / (self.right - self.left) for it in (self.lows, self.highs))
        found = {
            level: np.median((self.counts / (highs - lows))[self.levels == level], axis=0)
            for level in np.unique(self.levels).tolist()
        }
        # yt 4.1 miscounts the cells of a FLASH run that several ranks wrote as one block.
        share = found[self.levels[0]] / self.sizes_at(self.levels[0])
        self.root_sizes = np.rint(np.where(abs(share - 1) < 0.01, 1, share) * self.root_sizes).astype(np.int64)
        self._sizes = [self.root_sizes]
        for level in range(1, self.levels[-1] + 1):
            ratios = np.rint(found.get(level, self.sizes_at(level)) / self._sizes[-1]).astype(np.int64)
            self._sizes.append(self._sizes[-1] * np.maximum(ratios, 1))

        sizes = np.array(self._sizes)[self.levels]
        self.firsts = np.rint(lows * sizes).astype(np.int64)
        self.stops = self.firsts + self.counts
        self.misfits = np.maximum(abs(lows * sizes - self.firsts), abs(highs * sizes - self.stops)).max(axis=1)
        if self.misfits.max() > _MOST_MISALIGNMENT and (self.geometry == "cartesian" or len(found) > 1):
            raise no_equal_cells("its grids do not lie on the cells of their levels")

    def grids_meeting(self, sizes: Indices, first: Indices, stop: Indices) -> Indices:
        """Their numbers, the coarsest first. The box is of cells of which `sizes` span the domain."""
        found = []
        for level in np.unique(self.levels):
            own, rows = self.sizes_at(level), slice(*np.searchsorted(self.levels, [level, level + 1]))
            low, high = cells_meeting(sizes, first, stop, own)
            found.append(rows.start + np.flatnonzero(np.all((self.firsts[rows] < high) & (self.stops[rows] > low), 1)))
        return np.concatenate(found)

    def cell_counts(self, low: Floats, high: Floats) -> dict[int, int]:
        """By level, for those that meet this box. A grid counts whole, with the cells that finer ones cover."""
        counts: dict[int, int] = {}
        if self.grids:
            sizes = self.sizes_at(self.levels[-1])
            for number in self.grids_meeting(sizes, *self.cells_meeting(sizes, low, high)):
                level = int(self.levels[number])
                counts[level] = counts.get(level, 0) + int(np.prod(self.stops[number] - self.firsts[number]))
            return counts
        for chunk in self.region(low, high).chunks([], "io"):
            for level, count in zip(*np.unique(chunk.ires, return_counts=True), strict=True):
                counts[int(level)] = counts.get(int(level), 0) + int(count)
        return counts

    def octree_chunks(
        self, low: Floats, high: Floats, parameters: dict[str, Any] | None = None
    ) -> Iterator[tuple[Any, Iterator[tuple[Indices, Indices, Mask]]]]:
        """yt's chunks of the leaves that meet a box, each with a batch for each of its levels.

        A batch has that level's sizes, its leaves' indices with a row for each axis, and which of the chunk's they are.
        """

        def batches(chunk: Any) -> Iterator[tuple[Indices, Indices, Mask]]:
            levels, places = chunk.ires, ((chunk.fcoords.d - self.left) / (self.right - self.left)).T
            for level in np.unique(levels):
                sizes, is_chosen = self.sizes_at(level), levels == level
                cells = (places.compress(is_chosen, axis=1) * sizes[:, None]).astype(np.int64)
                yield sizes, np.minimum(cells, sizes[:, None] - 1), is_chosen

        chunks = self.region(low, high, parameters).chunks([], "io")
        return ((chunk, batches(chunk)) for chunk in chunks if chunk.ires.size)

    def region(self, low: Floats, high: Floats, parameters: dict[str, Any] | None = None) -> Any:
        """yt's selection of the cells that meet a box, wherever their centres lie."""
        centre = (parameters or {}).get("center", self.dataset.domain_center)
        region = self.dataset.region(
            centre, np.maximum(low, self.left), np.minimum(high, self.right), field_parameters=parameters
        )
        region.loose_selection = True
        return region

    def cells_meeting(self, sizes: Indices, low: Floats, high: Floats) -> tuple[Indices, Indices]:
        """The first of those that meet a box, and the one after the last."""
        start, end = ((corner - self.left) / (self.right - self.left) * sizes for corner in (low, high))
        first, stop = np.floor(start + _ROUNDING), np.ceil(end - _ROUNDING)
        domain = f"from {self.left} to {self.right} in code_length"
        if np.any(((first < 0) | (stop > sizes)) & self.is_periodic):
            raise BadVolume(
                f"the box crosses a periodic face, and is not wrapped. Keep it within the domain, {domain}."
            )
        first, stop = np.maximum(first, 0), np.minimum(stop, sizes)
        if not np.all(first < stop):
            raise BadVolume(f"the box from {low} to {high} has none of the domain, {domain}")
        return first.astype(np.int64), stop.astype(np.int64)

    def corner(self, sizes: Indices, cell: Indices) -> Floats:
        return np.where(cell == sizes, self.right, self.left + (self.right - self.left) * (cell / sizes))

    def place_of(self, sizes: Indices, first: Indices, units: str) -> dict[str, Any]:
        """That of a volume which begins at this cell of a level."""
        origin, spacing = self.corner(sizes, first), (self.right - self.left) / sizes
        is_made_up = ~self.is_resolved & (self.left == 0) & (self.right == 1)  # By yt, for a run without that axis.
        spacing[is_made_up] = spacing[self.is_resolved].min()
        origin, spacing = (self.in_length_units(lengths, units) for lengths in (origin, spacing))
        return {"origin": origin.tolist(), "spacing": spacing.tolist(), "length_units": units}
