"""The requests between a movie's keyframes."""

from __future__ import annotations

import bisect
from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np
import numpy.typing as npt

from .frame import Json

# These change by equal factors, if they are positive. So do values on a logarithmic scale.
_FACTORS = {"zoom", "ortho_height", "unit_length", "linear_width"}
_VALUES = {"range", "value"}
_FIXED = "dataset", "width", "height", "limit_ms"

_Path = tuple[str | int, ...]


def _eased(frames: Sequence[int], values: npt.NDArray[np.float64], frame: int) -> float:
    """A cubic that never overshoots (Fritsch and Butland), and is at rest at both ends."""
    slopes = np.pad(np.diff(values) / np.diff(frames), 1)
    n = min(bisect.bisect(frames, frame), len(frames) - 1)
    start, end = (2 / (1 / a + 1 / b) if a * b > 0 else 0 for a, b in (slopes[n - 1 : n + 1], slopes[n : n + 2]))
    length = frames[n] - frames[n - 1]
    share = (frame - frames[n - 1]) / length
    bend = share * (1 - share) * (start * (1 - share) - end * share)
    return float(values[n - 1] + length * (slopes[n] * share**2 * (3 - 2 * share) + bend))


class Keyframes:
    """Requests with every choice written in, at rising frame numbers."""

    def __init__(self, looks: dict[int, Json], ready: Sequence[int], smooth: bool) -> None:
        self._frames, self._looks, self._ready, self._smooth = list(looks), list(looks.values()), ready, smooth

    def requests(self) -> Iterator[Json]:
        """Raises ValueError before the first, if they differ in more than numbers."""
        for frame in range(self._frames[0], self._frames[-1] + 1):
            yield self._between(self._looks, (), frame, False)

    def _between(self, values: Sequence[Any], path: _Path, frame: int, is_log: bool) -> Any:
        first = values[0]
        if all(value == first for value in values):
            return first
        if path == ("cut", "octant"):  # Its numbers are signs.
            return values[int(np.argmin(np.abs(np.subtract(self._frames, frame))))]
        if all(isinstance(value, dict) for value in values):
            keys, is_log = sorted(set().union(*values)), is_log or first.get("scale") == "log"
            return {
                key: self._between([value.get(key) for value in values], (*path, key), frame, is_log) for key in keys
            }
        if all(isinstance(value, list) for value in values) and len(set(map(len, values))) == 1:
            return [self._between(each, (*path, n), frame, is_log) for n, each in enumerate(zip(*values, strict=True))]
        if path[0] in _FIXED or not all(type(value) in (int, float) for value in values):
            raise ValueError(
                f"the keyframes differ in {'.'.join(map(str, path))}, which cannot change gradually. Give it in the "
                "first keyframe, and change only its numbers later."
            )
        if path == ("timestep",):
            wanted = float(np.interp(frame, self._frames, values))
            return min(self._ready, key=lambda timestep: abs(timestep - wanted))
        is_value = _VALUES.intersection(path) or ("points" in path and path[-1] == 0)
        return self._number(values, frame, min(values) > 0 and bool(path[-1] in _FACTORS or (is_log and is_value)))

    def _number(self, values: Sequence[float], frame: int, by_factors: bool) -> float:
        around = values[bisect.bisect(self._frames, frame) - 1], values[bisect.bisect_left(self._frames, frame)]
        placed = np.log(values) if by_factors else np.array(values, float)
        found = _eased(self._frames, placed, frame) if self._smooth else np.interp(frame, self._frames, placed)
        return float(np.clip(np.exp(found) if by_factors else found, min(around), max(around)))
