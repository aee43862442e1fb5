"""What a reader finds in a file."""

from __future__ import annotations

import warnings
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import numpy as np
import numpy.typing as npt

from ..volume import Sliceable


@dataclass
class Found:
    array: Sliceable
    facts: dict[str, Any] = field(default_factory=dict)  # Arguments for its Volume.


# Gives a file's arrays by name.
Reader = Callable[[Path], dict[str, Found]]


def placement(first_centre: npt.ArrayLike, steps: npt.ArrayLike) -> dict[str, Any]:
    """The origin and spacing of a grid. Each row of `steps` leads from a voxel to the next along one axis."""
    vectors = np.asarray(steps, dtype=float)
    spacing = np.linalg.norm(vectors, axis=1)
    if not np.allclose(vectors / spacing[:, None], np.eye(3), atol=1e-6):
        warnings.warn("the file's axes are turned or mirrored; it is loaded along its own axes", stacklevel=1)
        return {"spacing": spacing.tolist()}
    return {"origin": (np.asarray(first_centre, dtype=float) - spacing / 2).tolist(), "spacing": spacing.tolist()}
