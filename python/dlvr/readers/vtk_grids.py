"""VTK's evenly spaced grids, legacy and XML."""

from __future__ import annotations

from pathlib import Path
from typing import Any

import numpy as np
import numpy.typing as npt

from ..errors import BadVolume
from .found import Found, placement


def _read_grid(path: Path) -> Any:
    from vtkmodules import vtkCommonCore, vtkIOLegacy, vtkIOXML

    reader: Any
    if path.suffix.lower() in (".vti", ".vtr", ".pvti", ".pvtr"):
        reader = vtkIOXML.vtkXMLGenericDataObjectReader()
    else:
        reader = vtkIOLegacy.vtkDataSetReader()
        reader.ReadAllScalarsOn()
        reader.ReadAllVectorsOn()
        reader.ReadAllFieldsOn()
    reader.SetFileName(str(path))

    # VTK reports a damaged file only by printing, and then hands over whatever it has.
    window, complaints = vtkCommonCore.vtkOutputWindow.GetInstance(), vtkCommonCore.vtkStringOutputWindow()
    vtkCommonCore.vtkOutputWindow.SetInstance(complaints)
    try:
        reader.Update()
    finally:
        vtkCommonCore.vtkOutputWindow.SetInstance(window)
    if complaints.GetOutput():
        raise BadVolume("VTK cannot read it: " + " ".join(complaints.GetOutput().split()))
    return reader.GetOutput()


def _even_step(coordinates: npt.NDArray[Any]) -> float:
    if len(coordinates) < 2:
        return 1.0
    even, step = np.linspace(float(coordinates[0]), float(coordinates[-1]), len(coordinates), retstep=True)
    if np.abs(coordinates - even).max() > 0.01 * abs(step):
        raise BadVolume("its grid is stretched. Resample it evenly first, as ParaView's Resample To Image does.")
    return float(step)


def _first_point_and_steps(grid: Any) -> tuple[npt.NDArray[Any], npt.NDArray[Any]]:
    from vtkmodules.util.numpy_support import vtk_to_numpy

    if grid.IsA("vtkImageData"):
        directions = np.reshape(grid.GetDirectionMatrix().GetData(), (3, 3))
        return np.array(grid.GetPoint(0)), (directions * grid.GetSpacing()).T
    if grid.IsA("vtkRectilinearGrid"):
        axes = [vtk_to_numpy(axis) for axis in (grid.GetXCoordinates(), grid.GetYCoordinates(), grid.GetZCoordinates())]
        return np.array([axis[0] for axis in axes]), np.diag([_even_step(axis) for axis in axes])
    raise BadVolume(f"it holds a {grid.GetClassName()}, not an image or a rectilinear grid. Resample it first.")


def read_vtk(path: Path) -> dict[str, Found]:
    """Each component of a vector is an array of its own, such as `velocity/0`."""
    from vtkmodules.util.numpy_support import vtk_to_numpy

    grid = _read_grid(path)
    first_point, steps = _first_point_and_steps(grid)
    found = {}
    for kind, data in (("points", grid.GetPointData()), ("cells", grid.GetCellData())):
        in_cells = kind == "cells"
        shape = [max(n - in_cells, 1) for n in reversed(grid.GetDimensions())]
        place = placement(first_point + in_cells * steps.sum(axis=0) / 2, steps)
        for stored in filter(None, map(data.GetArray, range(data.GetNumberOfArrays()))):
            values = vtk_to_numpy(stored).reshape(*shape, -1)
            for component in range(values.shape[-1]):
                name = stored.GetName() + (f"/{component}" if values.shape[-1] > 1 else "")
                found[f"{kind}/{name}"] = Found(values[..., component], place | {"field": name})
    return found
