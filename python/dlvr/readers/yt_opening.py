"""Opens an output with yt, and makes up for what yt 4.1 cannot open by itself."""

from __future__ import annotations

import os
from typing import Any

import numpy as np

from ..errors import BadVolume, Unreadable
from .yt_ghosts import WithoutGhosts, ghosts_in


def one_dataset(given: Any) -> Any:
    """From a path, or a dataset of yt's."""
    from yt.data_objects.static_output import Dataset
    from yt.utilities.exceptions import YTException

    try:
        given = _loaded(given) if isinstance(given, str | os.PathLike) else given
    except (OSError, YTException) as error:
        raise Unreadable(f"yt cannot open {given}: {error}") from error
    if isinstance(given, Dataset):
        return _with_own_cells(given) if given.dataset_type == "athena_pp" else given
    if hasattr(given, "ds"):
        raise BadVolume("give the whole dataset, and a region's corners as low= and high=")
    raise BadVolume(
        f"from_yt takes one dataset of yt's, and not a {type(given).__name__}. To keep a series' refinement, "
        "write client.ingest(NAME, series, FIELD). For equal voxels, write "
        "client.upload(NAME, *(dlvr.from_yt(output, FIELD) for output in series))."
    )


def _loaded(path: Any) -> Any:
    import yt
    from yt.utilities.exceptions import YTAmbiguousDataType

    try:
        return yt.load(path)
    except YTAmbiguousDataType as error:
        # yt 4.1 takes a recent Castro's plotfile both for Castro's and for any AMReX code's.
        names = [kind.__name__ for kind in error.candidates if kind.__name__ != "AMReXDataset"]
        if len(names) > 1:
            raise
        return yt.load(path, hint=names[0])


def _with_own_cells(dataset: Any) -> Any:
    """Opens an output of Athena++ again if it has ghost zones, or if yt 4.1 would merge its stretched blocks.

    yt 4.1 takes those blocks' cells to be even, so it gets all fields wrong that depend on a cell's place or size.
    """
    from yt.frontends.athena_pp.data_structures import AthenaPPHierarchy

    is_merged = dataset._index_class.__name__ == "AthenaPPLogarithmicIndex"
    has_ghosts = any(ghosts_in(dataset._handle))
    if not (is_merged or has_ghosts):
        return dataset
    again = object.__new__(type(dataset))  # yt's own way would give the user's dataset again.
    type(dataset).__init__(
        again,
        dataset.parameter_filename,
        parameters=dataset.specified_parameters,
        units_override=dataset.units_override,
        unit_system=dataset._unit_system_name,
    )
    if has_ghosts:
        again._handle = WithoutGhosts(again._handle)
    if is_merged:
        again._index_class, again.logarithmic, again.misplaces_cells = AthenaPPHierarchy, False, True
        widths = [np.diff(again._handle[f"x{axis}f"][:].astype(float)) for axis in (1, 2, 3)]
        for grid in again.index.grids:
            grid.cell_widths = [along[grid.id] for along in widths]
    return again
