"""VTK's XML files. VTK reads each piece by itself, and they are joined here."""

from __future__ import annotations

from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path
from typing import Any
from xml.etree.ElementTree import Element

import numpy as np

from ..errors import BadVolume
from ..grid import TURNED
from ..metadata.described import Described
from .mosaic import joined
from .vtk_grids import TIME_NAMES, arrays_of, axes_of, read_grid, time_of
from .vtk_xml import checked_files, lone_pieces

_KINDS = "ImageData", "RectilinearGrid", "PImageData", "PRectilinearGrid"


def _extent(element: Element, name: str = "Extent") -> Any:
    """A row for the first point and one for the last, with columns for x, y and z."""
    if len(numbers := element.get(name, "").split()) != 6:
        raise BadVolume(f"its {element.tag} has no {name} of six numbers")
    return np.array(numbers, np.int64).reshape(3, 2).T


def _common(extent: Any, other: Any) -> Any:
    return np.array([np.maximum(extent[0], other[0]), np.minimum(extent[1], other[1])])


def _grid_element(root: Element) -> Element:
    return next(root.iter(root.attrib["type"]), root)


def _read(path: Path, root: Element, extent: Any, *, with_arrays: bool = True) -> Any:
    from vtkmodules import vtkIOXML

    reader = getattr(vtkIOXML, f"vtkXML{root.get('type')}Reader")()
    for array in () if with_arrays else (*root.iter("DataArray"), *root.iter("PDataArray")):
        reader.SetPointArrayStatus(array.get("Name", ""), False)
        reader.SetCellArrayStatus(array.get("Name", ""), False)
    return read_grid(reader, path, extent.T.ravel().tolist())


def _pieces(files: list[tuple[Path, Element]], whole: Any) -> Iterator[tuple[Any, dict[str, Described]]]:
    """Each one's extent and arrays. Of a listed file, only the listed extent counts."""
    listed = [_common(_extent(entry), whole) for entry in files[0][1].findall(".//Piece[@Source]")]
    for (path, root), wanted in zip(files[1:] or files, listed or [whole], strict=True):
        for lone, piece in lone_pieces(path, root):
            extent = _common(_common(_extent(piece), _extent(_grid_element(root), "WholeExtent")), wanted)
            if np.all(extent[1] - extent[0] >= (whole[1] > whole[0])):
                arrays = arrays_of(_read(lone, root, extent))
                yield extent, {name: replace(array, path=str(path)) for name, array in arrays.items()}


def _time_in_text(root: Element) -> float | None:
    """VTK passes over that of a list of pieces."""
    for array in root.findall("*/FieldData/DataArray[@format='ascii']"):
        if array.get("Name") in TIME_NAMES and len(words := (array.text or "").split()) == 1:
            return float(np.array(words[0], "f4" if array.get("type") == "Float32" else "f8"))
    return None


def _the_one(values: set[Any], what: str) -> Any:
    if len(values := values - {None, ()}) > 1:
        raise BadVolume(f"it and its pieces state several {what}, {sorted(values)}. Write or copy them again.")
    return next(iter(values), None)


def read_xml_vtk(path: Path) -> dict[str, Described]:
    from vtkmodules.vtkIOXML import vtkXMLGenericDataObjectReader

    files = checked_files(path)
    if (root := files[0][1]).get("type") not in _KINDS:
        return arrays_of(read_grid(vtkXMLGenericDataObjectReader(), path))
    elements = [_grid_element(each) for _, each in files]
    whole = _extent(elements[0], "WholeExtent")
    if not (pieces := list(_pieces(files, whole))):
        raise BadVolume("it has no piece with any cells")
    extents = np.array([extent for extent, _ in pieces])
    frame = _read(path, root, np.array([extents[:, 0].min(axis=0), extents[:, 1].max(axis=0)]), with_arrays=False)

    def stated(name: str) -> set[Any]:
        return {tuple(map(float, element.get(name, "").split())) for element in elements}

    if frame.IsA("vtkImageData"):  # VTK drops some of these from a list of pieces.
        for name in (name for name in ("Origin", "Spacing") if name in elements[0].attrib):
            getattr(frame, f"Set{name}")(*map(float, elements[0].attrib[name].split()))
        if direction := _the_one(stated("Direction"), "directions"):
            frame.SetDirectionMatrix(direction)
    times = {
        time_of(frame, _time_in_text(root)),
        *(array.time for _, arrays in pieces for array in arrays.values()),
    } - {None}
    time = _the_one(times or {values[0] for values in stated("TimeValues") if values}, "times")

    found, listed = {}, {array.get("Name") for array in root.iter("PDataArray")}
    for name in (name for name in pieces[0][1] if all(name in arrays for _, arrays in pieces)):
        parts, in_cells = [arrays[name] for _, arrays in pieces], name.startswith("cells/")
        own = name.partition("/")[2]
        if listed and listed.isdisjoint((own, own.rpartition("/")[0])):
            continue
        axes = axes_of(frame, in_cells)
        found[name] = replace(
            joined(parts, extents[:, 0, ::-1]) if len(parts) > 1 else parts[0],
            axes=(axes or [])[::-1],
            irregularity="" if axes else TURNED,
            time=time,
            whole_shape=np.maximum(whole[1] - whole[0] + (not in_cells), 1)[::-1].tolist(),
            other_files=[str(other) for other, _ in files[1:]],
        )
    return found
