"""Finds what else in a file may speak of an array's grid. None of it is interpreted: the user is asked instead."""

from __future__ import annotations

import contextlib
import itertools
import math
import re
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

import numpy as np

from ..encoding import text_of
from ..grid import CURVED, ORDERS, role_of
from .described import Described
from .variable import Variable

_AXIS = r"([xyz][123]?|r)"
_OF_A_LENGTH = re.compile(
    rf"(d|delta_?){_AXIS}(_.{{1,4}})?|l_?[xyz]|{_AXIS}_?(min|max|lo|hi)"
    r"|.*(spacing|(cell|voxel|pixel|box)[_ ]?(size|width|len)).*"
)
_OF_A_BOX = re.compile(
    r"((domain|box|grid|prob)_?)?(bounds|extents?|origin|(left|right)_?edge|(low|high|lower|upper)_?corner)"
    r"|(domain|box|grid|prob)_?(size|width|len|lengths?|lo|hi)|domain|box|delta|element_size\w*"
)
_OF_AXES = re.compile(
    r"axes\w*|axis_?(names|labels|order)|coord\w*_?(names|order)|dims|dimensions|dim\w*_(names|labels)"
)
_OF_A_LAYOUT = re.compile(r"(data|index|memory|storage|array|dim\w*)?_?(order(ing)?|layout)|indexing")
_OTHER_LAYOUT = re.compile(r"f|fortran.*|col(umn)?.?major|ij|xy")
_OF_COORDINATES = re.compile(r"x+|y+|z+|x[123]\w?|r|radius|.*coord.*|grid\w*|mesh\w*")

# Of names that differ only in their numbers, as the groups of thousands of timesteps do.
_MOST_OF_A_PATTERN = 4


class Group(dict[str, Any]):
    """For a library whose groups are not like those of h5py and Zarr."""

    def __init__(self, members: Mapping[str, Any], attrs: Mapping[str, Any]) -> None:
        super().__init__(members)
        self.attrs = attrs


def is_bare_dimension(array: Any) -> bool:
    """NetCDF-4 keeps an empty array for each dimension that has no coordinates."""
    return text_of(getattr(array, "attrs", {}).get("NAME", "")).startswith("This is a netCDF dimension but not")


def _attributes(attrs: Mapping[str, Any]) -> Iterator[tuple[str, Any]]:
    for name in attrs:
        with contextlib.suppress(OSError, TypeError, ValueError):  # It is of a type that NumPy lacks.
            if isinstance(value := attrs[name], Mapping):
                yield from ((f"{name}/{inner}", item) for inner, item in _attributes(value))
            else:
                yield str(name), np.asarray(value)


def _contents(group: Any, own: Sequence[str], seen: set[Any], prefix: str = "") -> Iterator[tuple[str, Any]]:
    """Arrays and groups' attributes, by their paths. `own` are the groups that lead to the field."""
    yield from ((prefix + name, value) for name, value in _attributes(group.attrs))
    patterns: Counter[str] = Counter()
    for name in sorted(name for name in group.keys() if isinstance(name, str)):  # noqa: SIM118
        patterns[pattern := re.sub(r"\d+", "0", name)] += 1
        member = group.get(name) if patterns[pattern] <= _MOST_OF_A_PATTERN or name in own else None
        if hasattr(member, "shape"):
            yield from [] if is_bare_dimension(member) else [(prefix + name, member)]
        elif hasattr(member, "keys") and (identity := getattr(member, "id", prefix + name)) not in seen:
            seen.add(identity)
            yield from _contents(member, own, seen, f"{prefix}{name}/")


def _headers(variable: Variable) -> Iterator[Mapping[str, Any]]:
    """Many codes keep what holds for the whole file in a group of its own."""
    root = Group({}, {}) if variable.root is None else variable.root
    for name in "Header", "header", "Parameters", "parameters", "metadata":
        yield getattr(root.get(name), "attrs", {})


def time_units_around(variable: Variable) -> str:
    """Those of any time in its file that names none itself."""
    places = itertools.chain([variable.attributes], variable.group_attributes, _headers(variable))
    stated = (np.ravel(place.get(name, [])) for place in places for name in ("time_units", "time_unit"))
    return next((text_of(it[0]) for it in stated if it.size == 1 and isinstance(it[0], str | bytes)), "")


def time_in_header(variable: Variable, names: Sequence[str]) -> float | None:
    for header in _headers(variable):
        for name, value in _attributes(header):
            if name in names and value.size == 1 and value.dtype.kind in "fiu" and np.isfinite(value).all():
                return float(value.item())
    return None


def _runs_one_way(array: Any) -> bool:
    """Along some axis, through its middle."""
    middle = [n // 2 for n in array.shape]
    lines = (np.asarray(array[(*middle[:n], slice(None), *middle[n + 1 :])], "f8") for n in range(len(middle)))
    return any(len(line) > 2 and abs(np.sign(np.diff(line)).sum()) == len(line) - 1 for line in lines)


def _is_named_like_an_axis(name: str) -> bool:
    return role_of(name, is_axis=False) not in ("", "t") or bool(_OF_COORDINATES.fullmatch(name))


def _may_be_lengths(name: str, item: Any) -> bool:
    """Whether codes give a cell's size or a box's that name, and that many numbers."""
    size = math.prod(item.shape)
    if name == "resolution":  # In integers, it counts the cells.
        return size in (1, 3) and np.dtype(item.dtype).kind == "f"
    is_named_so = (size <= 3 and _OF_A_LENGTH.fullmatch(name)) or (size in (3, 6) and _OF_A_BOX.fullmatch(name))
    return bool(is_named_so) and "chunk" not in name


def _may_be_coordinates(name: str, item: Any, sides: set[int]) -> bool:
    """`sides` are the numbers of cells, and of their edges, along the axes that have none."""
    long = [n for n in item.shape if n > 1]
    is_named = _is_named_like_an_axis(name)
    if len(long) == 1:  # It may be a few longer or shorter, if the field is staggered or has ghost cells.
        is_near = is_named and any(abs(long[0] - side) <= 12 for side in sides)
        return (long[0] in sides and long[0] > 2) or (is_near and (long[0] == 2 or _runs_one_way(item)))
    return is_named and sum(n in sides for n in long) >= max(len(long) - 1, 1) and _runs_one_way(item)


def _may_outrank_counters(name: str, item: Any, sides: set[int]) -> bool:
    """Where coordinates only number the cells, the true ones may lie beside them."""
    if math.prod(item.shape) <= 3:
        return bool(_OF_A_LENGTH.fullmatch(name)) and name[0] in "ds" and bool(np.any(item[...] != 1))
    is_named = _is_named_like_an_axis(name)
    return is_named and len(item.shape) == 1 and item.shape[0] in sides and bool(np.any(abs(np.diff(item[:])) != 1))


def _shown(path: str, item: Any) -> str:
    if math.prod(item.shape) > 6:
        return f"{path} of shape {tuple(item.shape)}"
    return f"{path} = {','.join(map(text_of, np.ravel(item[...])))[:80]}"


def _may_be_other_order(name: str, text: str) -> bool:
    """Than z, y and x. Under `order`, a code may as well name its scheme."""
    letters = re.sub("time|[^a-z]|[nt]", "", text)
    if _OF_AXES.fullmatch(name):
        return letters not in ("zyx", "", "d")  # "3D" only counts them.
    return bool(_OF_A_LAYOUT.fullmatch(name) and (letters in ORDERS[1:] or _OTHER_LAYOUT.fullmatch(text)))


def _note_text(found: Described, path: str, name: str, item: Any) -> None:
    text = " ".join(map(text_of, np.ravel(item[...]))).lower()
    if re.search("geometry|coord", name) and re.match("spheric|cylindric|polar", text):
        found.irregularity = CURVED
    elif _may_be_other_order(name, text):
        is_unnamed = not any(axis.role for axis in found.axes[-3:])
        found.doubt_of_order = f"its file has {_shown(path, item)}" if is_unnamed else found.doubt_of_order


def note_what_is_unread(variable: Variable, found: Described, other_fields: Sequence[str]) -> None:
    in_space = [(axis, n) for axis, n in zip(found.axes, found.shape, strict=True) if axis.role != "t" and n > 1][-3:]
    sides = {n + edge for axis, n in in_space if not axis.extent for edge in (0, 1)}
    counted = {n for axis, n in in_space if axis.extent and axis.extent.is_counter}
    is_unnamed, shape = not any(axis.role for axis, _ in in_space), list(found.shape[-3:])
    contents = dict(() if variable.root is None else _contents(variable.root, variable.group.split("/"), set()))
    understood = variable.name, *other_fields, *(axis.name for axis in found.axes if axis.extent)
    unread, counts = [], {}
    for path, item in (contents | dict(_attributes(variable.attributes))).items():
        own_name = path.rpartition("/")[2]
        name, kind = own_name.lower(), np.dtype(item.dtype).kind
        if item.shape is None or 0 in item.shape or own_name in understood or name[:1] == "_":
            continue
        size = math.prod(item.shape)
        if kind in "SUO" and size <= 4:
            _note_text(found, path, name, item)
            unread += [_shown(path, item)] if sides and _OF_A_LENGTH.fullmatch(name) else []
        is_of_time = role_of(name) == "t" or (item.shape == found.shape[:1] and not _is_named_like_an_axis(name))
        if kind not in "fiu" or (is_of_time and len(found.shape) > 3):
            continue
        may_place = sides and (_may_be_lengths(name, item) or _may_be_coordinates(name, item, sides))
        if may_place or (counted and _may_outrank_counters(name, item, counted)):
            unread.append(_shown(path, item))
        elif name in ("nx", "ny", "nz") and size == 1:
            counts[name] = np.ravel(item[...])[0]
        numbers = np.ravel(item[...]).tolist() if size == 3 else [counts[key] for key in sorted(counts)]
        found.triples |= {path: numbers} if size == 3 else {}
        if is_unnamed and sorted(numbers) == sorted(shape) and numbers != shape[::-1]:
            found.doubt_of_order = f"its file gives its sides as {numbers}"
    found.unread = [] if found.irregularity else unread
