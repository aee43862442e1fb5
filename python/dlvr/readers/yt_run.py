"""The outputs of one run as refined volumes: what they share, and each one's fields."""

from __future__ import annotations

import contextlib
import difflib
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Any

import numpy as np

from ..errors import BadVolume, DlvrError, Unreadable
from ..leaves import refined_source
from ..metadata.described import Refinement
from ..processes import in_processes
from ..tiers import Tiers
from ..tree import Tree
from ..volume import Volume
from .edges import require_edges
from .finished import further_files, require_finished
from .leaf_mesh import LeafMesh, require_tier, tree_of
from .outputs import files_of, stamp_of
from .pasting import Floats
from .shells import Cubes
from .yt_comoving import cure_of_expansion
from .yt_curved import cubes_around, curved_leaves, require_intensive
from .yt_grid import field_of, label
from .yt_levels import Mesh
from .yt_opening import Facts, one_dataset
from .yt_units import Units

if TYPE_CHECKING:
    from ..frame import Json
    from .yt_field import Field

_MOST_FIELDS_LISTED = 60
_ROUNDING = 1e-9


@dataclass
class Reading(Facts):
    """The options of Client.ingest that say how outputs are read."""

    arrays: Sequence[Any]
    units: Sequence[str | None]  # For each array.
    length_units: str | None = None
    max_tier: int | None = None
    periodic: str | None = None
    extensive: bool | None = None
    field_parameters: Mapping[str, Any] = field(default_factory=dict)
    allow_gaps: bool = False
    sparse: bool = False
    fill_values: Sequence[float] = ()
    edges: str | None = None
    low: Any = None
    high: Any = None
    scale: float | None = None
    offset: float | None = None

    def __post_init__(self) -> None:
        super().__post_init__()
        require_tier(self.max_tier)
        require_edges(self.edges)


@contextlib.contextmanager
def _about(name: str) -> Iterator[None]:
    """Whatever goes wrong in reading is a BadVolume that names the output."""
    try:
        yield
    except BadVolume as error:
        if name in str(error):
            raise
        raise type(error)(f"{name}: {error}") from error
    except (DlvrError, MemoryError):
        raise
    except Exception as error:  # Each of yt's readers has errors of its own for a damaged file.
        raise Unreadable(f"{name}: yt cannot read it ({type(error).__name__}: {error})") from error


@dataclass
class Header:
    """What an output says before its mesh is read."""

    name: str
    time: float | None
    domain: Floats  # The low and the high ends of yt's axes, in the code's units.
    length: float  # The code's unit, in the dataset's.
    cells: list[int]
    stamp: Any

    @classmethod
    def of(cls, output: Any, reading: Reading) -> Header:
        with _about(str(output)):
            stamp, dataset = stamp_of(output), one_dataset(output, reading)
            require_finished([] if reading.sparse else files_of(output))
            units = Units(dataset)
            domain = np.array(
                [it.to_value("code_length") for it in (dataset.domain_left_edge, dataset.domain_right_edge)]
            )
            length = float(dataset.quan(1, "code_length").to(reading.length_units or units.length))
            return cls(str(output), units.now, domain, length, dataset.domain_dimensions.tolist(), stamp)


def _field_named(mesh: Mesh, array: Any) -> Any:
    """A bare name is the gas's field, if it has one. FLUID/NAME stands for yt's pair."""
    from .yt_inputs import inputs_of

    known = mesh.dataset.derived_field_list
    if not isinstance(array, str):
        return array
    pairs = ("gas", array), tuple(array.split("/", 1)), *(pair for pair in known if pair[1].strip() == array)
    pairs += tuple(pair for pair in known if "/".join(pair).strip() == array)  # FLASH pads its names with spaces.
    if found := next((pair for pair in pairs if pair in known), None):
        stored = [pair for pair in mesh.dataset.field_list if pair[1] == array and pair != found]
        if stored and found[0] == "gas" and stored[0] not in inputs_of(mesh, found):
            raise BadVolume(
                f"it stores a field {array}, and yt derives another of that name. Choose {'/'.join(stored[0])} for the "
                f"stored one, or gas/{array} for yt's."
            )
        return found
    names = sorted({name.strip() for _, name in mesh.dataset.field_list})
    alike = difflib.get_close_matches(array, {name for _, name in known})
    raise BadVolume(
        (f"it has no field {array!r}. " if array else "")
        + (f"Is it {' or '.join(alike)}? " if alike else "")
        + f"Choose with --array NAME. It stores {', '.join(names[:_MOST_FIELDS_LISTED])}, and yt derives others, "
        "such as density and velocity_magnitude."
    )


class Output:
    """One output's mesh and fields. A curved one is put on the `cubes` of its run, or else on its own."""

    def __init__(self, output: Any, header: Header, reading: Reading, cubes: Cubes | None = None) -> None:
        self.header, self._output, self._reading = header, output, reading
        with _about(header.name):
            self._mesh = mesh = Mesh(one_dataset(output, reading), reading.periodic)
            require_finished([] if reading.sparse else further_files(mesh.dataset))
            self._length_units = reading.length_units or mesh.units.length
            self._fields: list[Field] = [
                field_of(
                    mesh,
                    _field_named(mesh, array),
                    units,
                    reading.length_units,
                    reading.field_parameters,
                    reading.fill_values,
                )
                for array, units in zip(reading.arrays, reading.units, strict=True)
            ]
            if strays := [it.name for it in self._fields if not it.is_on_mesh]:
                raise BadVolume(f"{strays[0]} comes from particles, and so has no cells. dlvr.from_yt makes it voxels.")
            self.is_curved = mesh.geometry != "cartesian"
            if not self.is_curved and any(it is not None for it in (reading.low, reading.high)):
                raise BadVolume("a Cartesian mesh is loaded whole, so it takes no --min or --max")
            self._put_on(cubes or (self._cubes_around(header.domain) if self.is_curved else None))

    def _put_on(self, cubes: Cubes | None) -> None:
        from .yt_leaves import CartesianLeaves
        from .yt_uneven import UnevenLeaves

        mesh, fields, reading, self.cubes = self._mesh, self._fields, self._reading, cubes
        self._leaves: LeafMesh
        if cubes:
            self._leaves = curved_leaves(fields, cubes, reading.allow_gaps, reading.edges)
        elif mesh.is_stretched or any(mesh.tier_of(mesh.sizes_at(level)) is None for level in np.unique(mesh.levels)):
            self._leaves = UnevenLeaves(fields, self._length_units, reading.allow_gaps, reading.edges)
        else:
            self._leaves = CartesianLeaves(
                fields, self._length_units, reading.extensive, reading.allow_gaps, reading.edges
            )
        for each in () if isinstance(self._leaves, CartesianLeaves) else fields:
            require_intensive(each, reading.extensive)

    def _cubes_around(self, domain: Floats) -> Cubes:
        bare_units = self._reading.length_units or "code_length"
        corners = [
            None if it is None else self._mesh.point(it, bare_units) for it in (self._reading.low, self._reading.high)
        ]
        return cubes_around(self._mesh, domain, self._length_units, None, corners, is_root=True)

    def share_grid_with(self, headers: Sequence[Header], dataset: Json | None) -> None:
        """A curved grid may grow, within a box that holds all these outputs. That is the dataset's, if it has one."""
        own = self.header
        for other in headers:
            is_alike = np.allclose(other.domain * other.length, own.domain * own.length, _ROUNDING, 0)
            if not (self.is_curved or (is_alike and other.cells == own.cells)):
                cure = cure_of_expansion(self._fields[0]) if self._mesh.is_cosmological else "Load each run by itself."
                raise BadVolume(f"{other.name} and {own.name} differ in their domain or its cells. {cure}")
        if not self.is_curved:
            return
        domains = np.array([it.domain * (it.length / own.length) for it in headers])
        cubes = self._cubes_around(np.array([domains[:, 0].min(axis=0), domains[:, 1].max(axis=0)]))
        if dataset and dataset["length_units"] == cubes.units and self._reading.low is self._reading.high is None:
            wider = cubes.moved_to(dataset["origin"], dataset["spacing"][0], dataset["shape"])
            if not wider.contains(cubes):
                raise BadVolume(
                    f"the grid has grown out of the box of {dataset['name']}. Load the run again under another name, "
                    "with a --min and --max (low=, high=) that it will never pass. Empty space costs nearly nothing."
                )
            cubes = wider
        self._put_on(cubes)

    def tree(self, block: int | None) -> Tree:
        with _about(self.header.name):
            leaves = self._leaves
            return tree_of(leaves.shape, leaves.splitter, [block] if block else leaves.blocks, self._reading.max_tier)

    def volumes(self, block: int, header: Header | None = None) -> list[Volume]:
        """They describe its fields, or those of another output of its run, and convert their values."""
        header, reading, volumes = header or self.header, self._reading, []
        conversion = {key: value for key in ("scale", "offset") if (value := getattr(reading, key)) is not None}
        for each in self._fields:
            found = refined_source(self._leaves.shape, Refinement(block), path=header.name)
            label(found, each)
            found.time, found.periodic = header.time, "".join("xyz"[n] for n in np.flatnonzero(self._mesh.is_periodic))
            found.cure_of_other_grid = "Give the same options for all its outputs, and load another run by itself."
            if self._mesh.is_cosmological:
                found.cure_of_other_grid += f" {cure_of_expansion(each)}"
            volumes.append(Volume(found, **self._leaves.place, **conversion))
        return volumes

    def read(self, tree: Tree, processes: int) -> list[Tiers]:
        """Each field, ready to give its leaves their margins."""
        with _about(self.header.name):
            fields = self._leaves.read(tree, self.volumes(tree.block), processes)
            if stamp_of(self._output) != self.header.stamp:
                raise Unreadable("it has changed since the load began. Load it once it is finished, or give --follow.")
        in_processes(Tiers.average, fields, processes)
        return fields
