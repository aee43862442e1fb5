"""Says where the faces of a curved grid need smaller voxels than its cells do.

A voxel there counts whole or not at all, so the voxels make stairs of each face. On a curved or slanting face their
errors mostly cancel. On one that runs along the voxels' rows or diagonals, they add up.
"""

from __future__ import annotations

import math
from collections.abc import Sequence

import numpy as np

from .pasting import Floats, Mask
from .shells import MOST_OFF_A_FACE, TURN, Cubes, CurvedGrid, domain_of

# The fewest voxels that keep the volume and a steep density's integral to 1%. See journal/proof-of-a-load.md.
_ACROSS_THE_GRID, _ALONG_THE_OUTER_RADIUS, _ALONG_THE_INNER_RADIUS = 12, 24, 16
_SHELLS_IN_A_TIP = 8
_ROUNDING = 1e-6
_ALONG_AN_OCTAVE = np.arange(256) * (math.sqrt(5) - 1) / 2 % 1  # Unlike even steps, these beat with no stairs.
_TIES = np.array([-0.02, 0.02])  # Of a voxel. Centres that lie on a face all go to one side of it.


def _mean_off(heights: Floats, start: float, step: float) -> Floats:
    """How far the nearest faces of voxels lie from the heights in each row, on average and to one side."""
    voxels = (heights - start) / step
    return np.asarray(step * abs(np.mean(np.rint(voxels + _TIES[:, None, None]) - voxels, axis=2)).max(axis=0))


class Faces:
    def __init__(self, grids: Sequence[CurvedGrid]) -> None:
        self._domain, self._is_cylindrical = domain_of(grids), grids[0].is_cylindrical
        self._first_shell = min(grid.edges[0][1] for grid in grids)

    def need_smaller_voxels(self, extents: Floats, cubes: Cubes) -> Mask:
        """For boxes of these voxels, with the least and the greatest of each coordinate."""

        def meet(axis: int, low: float, high: float) -> Mask:
            apart = extents[axis].mean(axis=0) - (low + high) / 2
            apart = (apart + math.pi) % TURN - math.pi if axis == 2 else apart
            return np.asarray(abs(apart) <= (np.ptp(extents[axis], axis=0) + high - low) / 2)

        # Stairs are judged over an octave of the radius, within which a density is taken to be smooth.
        radii = np.maximum(extents[0, 0], self._first_shell)
        octaves, rows = np.unique(np.floor(2 * np.log2(radii / self._first_shell)) / 2, return_inverse=True)
        ends = np.clip(self._first_shell * 2 ** (octaves[:, None] + [-0.25, 0.75]), *self._domain[0])
        samples = ends[:, :1] + np.diff(ends) * _ALONG_AN_OCTAVE

        is_coarse, step = np.zeros(len(radii), bool), cubes.step * (1 - _ROUNDING)
        for radius, longest in self._radial_faces():
            is_coarse |= meet(0, radius, radius) & (step > longest)
        for height in self._domain[1] if self._is_cylindrical and cubes.shape[0] > 1 else ():
            off = abs(math.remainder(height - cubes.start[2], cubes.step))
            is_coarse |= meet(1, height, height) & (off > MOST_OFF_A_FACE * np.ptp(self._domain[1]))
        # A wedge has no thickness at the axis. Its tip is held only to the voxels that its first cells call for.
        least = 0 if self._domain[0][0] else min(_SHELLS_IN_A_TIP * self._first_shell, self._domain[0][1] / 2)
        for axis, angle, arc, offs in self._angular_faces(samples, cubes):
            is_off = offs > MOST_OFF_A_FACE * arc * np.maximum(samples.mean(axis=1), least)
            is_thin = step * _ACROSS_THE_GRID > arc * np.maximum(radii, least)
            is_coarse |= meet(axis, angle, angle) & (is_off[rows] | is_thin)
        return np.asarray(is_coarse & np.all([meet(axis, *ends) for axis, ends in enumerate(self._domain)], axis=0))

    def _radial_faces(self) -> list[tuple[float, float]]:
        """Their radii, and their longest voxels. A hole that is far smaller than the first cells does not count."""
        inner, outer = self._domain[0]
        faces = [(outer, _ALONG_THE_OUTER_RADIUS)]
        faces += [(inner, _ALONG_THE_INNER_RADIUS)] if inner * _ALONG_THE_INNER_RADIUS > self._first_shell else []
        return [(radius, min(radius / count, (outer - inner) / _ACROSS_THE_GRID)) for radius, count in faces]

    def _angular_faces(self, radii: Floats, cubes: Cubes) -> list[tuple[int, float, float, Floats]]:
        """Each one's axis and angle, the grid's thickness there at a radius of 1, and _mean_off() at these radii."""
        _, polar, phi = self._domain
        start, step, faces = cubes.start, cubes.step, []
        for angle in () if self._is_cylindrical else polar[abs(np.sin(polar)) > _ROUNDING]:
            faces.append((1, angle, np.ptp(polar), _mean_off(radii * math.cos(angle), start[2], step)))
        across = 1 if self._is_cylindrical else float(np.sin(np.linspace(*polar)).mean())
        for angle in phi if np.ptp(phi) < TURN * (1 - _ROUNDING) else ():
            way = np.array([math.cos(angle), math.sin(angle)])
            up, along = np.argsort(abs(way))
            centres = start[along] + step * (np.floor((radii * across * way[along] - start[along]) / step) + 0.5)
            offs = abs(way[along]) * _mean_off(centres * way[up] / way[along], start[up], step)
            faces.append((2, angle, across * np.ptp(phi), offs))
        return faces
