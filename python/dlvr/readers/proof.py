"""Every resampled load proves itself: its voxels must add up to what the file's own cells or particles do."""

from __future__ import annotations

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np

from ..errors import BadVolume

ROUNDING = 1e-5  # The share by which a Cartesian mesh may be missed.
RESAMPLING = 0.01  # And a curved grid, or particles.
BOTH = "integral", "volume"


@dataclass(frozen=True)
class Totals:
    """Of one field, where it has data. Those of different places add up."""

    integral: float = 0
    volume: float = 0
    magnitude: float = 0  # The integral of the absolute values, against which a miss counts.
    # How far the first two may be off, since the file's places are rounded or a box cuts what is summed.
    doubt_of_integral: float = 0
    doubt_of_volume: float = 0

    @classmethod
    def of(cls, values: Any, volumes: Any, weights: Any = None) -> Totals:
        """`weights` take the place of the volumes in the integral. Both broadcast to the values."""
        has_data = np.isfinite(values)
        terms = np.where(has_data, values, 0) * np.asarray(volumes if weights is None else weights, float)
        return cls(float(terms.sum()), float(np.sum(has_data * volumes)), float(abs(terms).sum()))

    def __add__(self, other: Totals) -> Totals:
        return Totals(*(a + b for a, b in zip(vars(self).values(), vars(other).values(), strict=True)))

    def as_doubt(self, share: float) -> Totals:
        return Totals(doubt_of_integral=share * self.magnitude, doubt_of_volume=share * self.volume)

    def missed_by(self, voxels: Totals, share: float, names: Sequence[str] = BOTH) -> str:
        """Such as "volume 3% too high". Nothing, if the voxels are within that share of these."""
        misses = {
            "integral": (voxels.integral - self.integral, self.magnitude, self.doubt_of_integral),
            "volume": (voxels.volume - self.volume, self.volume, self.doubt_of_volume),
        }
        for name in names:
            miss, size, doubt = misses[name]
            if not abs(miss) <= share * size + doubt:
                by = f"{100 * abs(miss) / size:.3g}% " if size else ""
                return f"{name} {by}too {'high' if miss > 0 else 'low'}"
        return ""


def by_field(parts: Sequence[Sequence[Totals]]) -> list[Totals]:
    """Adds up some places, each of which has totals for every field."""
    return [sum(some, Totals()) for some in zip(*parts, strict=True)]


def unproven(field: str, miss: str, cause: str) -> BadVolume:
    return BadVolume(f"the voxels of {field} would make its {miss}, compared with the file's own sum. {cause}".rstrip())
