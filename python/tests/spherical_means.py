"""Checks a resampled spherical grid against its values at many points in each voxel."""

from __future__ import annotations

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view


def values_at(places, edges, cells):
    """Both the places and the cells go by r, theta and phi. It is NaN outside the grid."""
    r, theta, phi = places
    along = r, theta, edges[2][0] + (phi - edges[2][0]) % (2 * np.pi)
    return np.pad(cells, 1, constant_values=np.nan)[tuple(map(np.digitize, along, edges))]


def check_means(volume, true_values, mean_error=0.01):
    """`true_values` takes the r, theta and phi of some places.

    A jump across the rings costs a 24th of itself on average, and shows in the spans of three voxels. So the mean error
    is 1/72 of the mean span if all jumps are radial and far apart, and 1.5% for random cells of about a voxel.
    """
    found = volume.read(tuple(map(slice, volume.shape)))
    corners = (np.indices(np.add(found.shape, 2))[::-1].T - 1) * volume.spacing + volume.origin  # With a rim.

    def at(offset):
        x, y, z = (corners + np.multiply(offset, volume.spacing)).T
        return true_values((np.sqrt(x**2 + y**2 + z**2), np.arctan2(np.hypot(x, y), z), np.arctan2(y, x)))

    points = np.ma.masked_invalid([at(offset) for offset in (np.arange(500)[:, None] * [1, 67, 183] + 0.5) / 500 % 1])
    low = sliding_window_view(points.min(0).filled(np.inf), (3, 3, 3)).min((3, 4, 5))
    high = sliding_window_view(points.max(0).filled(-np.inf), (3, 3, 3)).max((3, 4, 5))
    points, at_centres = points[:, 1:-1, 1:-1, 1:-1], at(0.5)[1:-1, 1:-1, 1:-1]

    shares, has_data = points.count(0) / len(points), np.isfinite(found)
    assert has_data[np.isfinite(at_centres) | (shares > 0.6)].all()
    assert not has_data[np.isnan(at_centres) & (shares < 0.4)].any()
    # The errors are measured by how much the cells differ around a voxel. So well within a cell, none is allowed.
    errors, spans = abs(found - points.mean(0))[has_data], (high - low)[has_data]
    assert np.all(errors <= 0.15 * spans + 1e-6 * abs(found[has_data]))  # A ring can misplace an eighth of a voxel.
    assert errors.mean() < mean_error * spans.mean()
