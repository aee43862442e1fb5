"""The facts that a file states and yt misreads or ignores.

Each of_...() takes a dataset whose header is read, and gives the attributes that it must have instead, if any.
"""

from __future__ import annotations

import re
from pathlib import Path
from typing import Any

import numpy as np

from ..errors import BadVolume
from .yt_ghosts import WithoutGhosts, ghosts_in

_NYX_SECONDS = 3.0856775814913674e19  # One Mpc for each km/s.
_NYX_UNITS = {
    "Msun/Mpccm**3": "density particle_mass_density total_density",
    "Msun/Mpccm**3*km/s": "xmom ymom zmom magmom",
    "Msun/Mpccm**3*km**2/s**2": "rho_E rho_e kineng",
    "km/s": "x_velocity y_velocity z_velocity magvel particle_x_velocity particle_y_velocity particle_z_velocity",
    "K": "Temp",
}
_LEVELS_IN_FLOAT32 = 12  # A deeper block's rounded corners may miss its cells' faces.
_PLUTO_GEOMETRIES = {1: "cartesian", 2: "cylindrical", 3: "polar", 4: "spherical"}
_GADGET_UNITS = "UnitLength_in_cm", "UnitMass_in_g", "UnitVelocity_in_cm_per_s"
_GIZMO_UNITS = "UnitLength_In_CGS", "UnitMass_In_CGS", "UnitVelocity_In_CGS"


def geometry_name(dataset: Any) -> str:
    return str(getattr(dataset.geometry, "value", dataset.geometry))


def geometry_like(dataset: Any, name: str) -> Any:
    """yt 4.1 has strings, and later ones an enumeration."""
    return type(dataset.geometry)(name)


def of_plotfile(dataset: Any) -> dict[str, Any]:
    """A header may be cut down to fewer levels than it lists. yt counts the grids of all, and corrupts its heap."""
    text = Path(dataset.output_dir, "Header").read_bytes()[dataset._header_mesh_start :]
    counts = re.findall(rb"(?m)^ *\d+ +(\d+) +\S+ *$", text.split(b"\n", dataset._max_level + 3)[-1])
    if len(counts) <= dataset._max_level + 1:
        return {}

    class StatedLevels(dataset._index_class):  # type: ignore[misc]
        def _count_grids(self) -> None:
            self.num_grids = sum(map(int, counts[: self.dataset._max_level + 1]))

    return {"_index_class": StatedLevels}


def quokka_scales(dataset: Any) -> dict[str, float]:
    """In cgs. A run that has none says .nan."""
    path = Path(dataset.output_dir, "metadata.yaml")
    text = path.read_text(errors="replace") if path.is_file() else ""
    return {name: float(size) for name, size in re.findall(r"\bunit_(length|mass|time): *(\d[\d.e+-]*)", text)}


def of_other_plotfile(dataset: Any) -> dict[str, Any]:
    """yt takes any AMReX code's velocities to be in cm/s, and its other fields in the code's units, of 1 in cgs."""
    found, cgs = of_plotfile(dataset), {"length": "cm", "mass": "g", "time": "s"}
    if names := [name for name in dataset._field_list if re.fullmatch("[xyz](_velocity|vel)", name)]:
        found["field_units"] = dict.fromkeys(names, "code_length/code_time")
    return found | {f"{name}_unit": dataset.quan(size, cgs[name]) for name, size in quokka_scales(dataset).items()}


def is_expanding(dataset: Any) -> bool:
    return bool(dataset.cosmological_simulation and dataset.hubble_constant)


def of_nyx(dataset: Any) -> dict[str, Any]:
    """yt has the inverse of the unit of time, and no units for the fields."""
    if not is_expanding(dataset):
        return of_plotfile(dataset) | {"cosmological_simulation": 0, "current_redshift": 0.0}
    units = {name: units for units, names in _NYX_UNITS.items() for name in names.split()}
    scales = {"time_unit": dataset.quan(_NYX_SECONDS, "s"), "velocity_unit": dataset.quan(1, "km/s")}
    return of_plotfile(dataset) | scales | {"field_units": units}


def of_netcdf(dataset: Any) -> dict[str, Any]:
    raise BadVolume(
        "yt takes its outermost cells' centres for the box's faces, and all cells for equal. Load it as a plain NetCDF "
        "file: leave out --refined, or call dlvr.open_volume."
    )


def of_cholla(dataset: Any) -> dict[str, Any]:
    """yt 4.1 takes the box's size for its high corner."""
    right = np.add(dataset.parameters["bounds"], dataset.parameters["domain"], dtype=float)
    return {} if np.array_equal(right, np.asarray(dataset.domain_right_edge)) else {"domain_right_edge": right}


def has_default_units(gadget: Any) -> bool:
    return gadget._unit_base in (None, {"length": (1.0, "kpc")}, {"length": (1.0, "kpccm/h")})


def of_gadget(dataset: Any) -> dict[str, Any]:
    return _gadget_units(dataset) | _gadget_expansion(dataset)


def _gadget_expansion(dataset: Any) -> dict[str, Any]:
    """yt goes by OmegaLambda, which any run may set. Only a cosmological run's Time is its expansion factor."""
    from yt.utilities.cosmology import Cosmology

    header = dataset.parameters
    redshift, matter = header.get("Redshift", 0), header.get("Omega0", 0)
    seems_to = np.isclose(header["Time"] * (1 + redshift), 1, 1e-4) and (redshift or dataset.cosmological_simulation)
    if bool(expands := header.get("ComovingIntegrationOn", seems_to)) == bool(dataset.cosmological_simulation):
        return {}
    if not expands:
        still = {"cosmological_simulation": 0, "current_redshift": 0.0, "hubble_constant": 1.0}
        return still | {"current_time": header["Time"]}
    cosmology = {"hubble_constant": header["HubbleParam"], "omega_matter": header.get("Omega_Matter", matter)}
    cosmology["omega_lambda"] = header.get("Omega_Lambda", header.get("OmegaLambda", 0))
    age = Cosmology(**cosmology).lookback_time(redshift, 1e6)
    return cosmology | {"cosmological_simulation": 1, "current_redshift": redshift, "current_time": age}


def _gadget_units(dataset: Any) -> dict[str, Any]:
    """Gadget 4 and GIZMO save their units, which yt reads only for Arepo. GIZMO's may or may not include h."""
    header = dataset.parameters
    keys = _GIZMO_UNITS if _GIZMO_UNITS[0] in header and header.get("HubbleParam") == 1 else _GADGET_UNITS
    if not (has_default_units(dataset) and header.keys() >= set(keys)):
        return {}
    base: dict[str, Any] = {ours: float(header[key]) for ours, key in zip(_GADGET_UNITS, keys, strict=True)}
    return {"_unit_base": base | {"specific_energy": (base[_GADGET_UNITS[-1]] ** 2, "(cm/s)**2")}}


def of_flash(dataset: Any) -> dict[str, Any]:
    """yt expands any run that was built with cosmology, and widens a polar wedge to a full turn."""
    found: dict[str, Any] = {}
    if dataset.cosmological_simulation and not dataset.parameters["usecosmology"]:
        found |= {"cosmological_simulation": 0, "current_redshift": 0.0}
    if "refine level" in dataset._handle and dataset._handle["refine level"][:].max() > _LEVELS_IN_FLOAT32:
        found["_index_class"] = _blocks_by_descent()
    angles = {"polar": [1], "cylindrical": [2], "spherical": [1, 2]}.get(geometry_name(dataset), [])
    if (angles := [axis for axis in angles if axis < dataset.dimensionality]) and "bounding box" in dataset._handle:
        # The parameters may be in degrees. The blocks are always in radians.
        boxes = dataset._handle["bounding box"][:][:, angles]
        ends = np.array([dataset.domain_left_edge, dataset.domain_right_edge])
        if not np.allclose(ends[:, angles], own := [boxes[..., 0].min(0), boxes[..., 1].max(0)], 0, 1e-5):
            ends[:, angles] = own
            found |= {"domain_left_edge": ends[0], "domain_right_edge": ends[1]}
    return found


def _blocks_by_descent() -> type:
    """FLASH's plot files round the blocks' corners to float32, but each block lists its children in order."""
    from yt.frontends.flash.data_structures import FLASHHierarchy

    class BlocksByDescent(FLASHHierarchy):  # type: ignore[misc]
        def _parse_index(self) -> None:
            super()._parse_index()
            count, levels = self.ds.dimensionality, self.grid_levels[:, 0]
            lows, highs = self.grid_left_edge.d[:, :count], self.grid_right_edge.d[:, :count]
            children = self._handle["gid"][:][:, -(2**count) :] - 1
            left, width = self.ds.domain_left_edge.d[:count], self.ds.domain_width.d[:count]
            sides = width / np.rint(width / (highs - lows)[levels.argmin()]) / 2.0 ** (levels - levels.min())[:, None]
            places, octants = np.rint((lows - left) / sides), np.indices([2] * count).reshape(count, -1).T[:, ::-1]
            for level in np.unique(levels):
                parents = np.flatnonzero((levels == level) & (children.min(axis=1) >= 0))
                places[children[parents]] = 2 * places[parents, None] + octants
            exact = left + sides * np.array([places, places + 1])
            if np.all(abs(exact - [lows, highs]) <= 2.0**-22 * abs(exact).max(axis=(0, 1))):
                lows[:], highs[:] = exact

    return BlocksByDescent


def of_athena_pp(dataset: Any) -> dict[str, Any]:
    found: dict[str, Any] = {"_handle": WithoutGhosts(dataset._handle)} if any(ghosts_in(dataset._handle)) else {}
    if dataset._index_class.__name__ == "AthenaPPLogarithmicIndex":
        found |= {"_index_class": _stretched_blocks(), "logarithmic": False, "misplaces_cells": True}
    if type(dataset.geometry) is str and dataset.geometry == "cylindrical":
        found["geometry"] = "polar"  # The file has r, phi and z, which yt 4.1 takes for r, z and phi.
    if dataset._field_map.keys() >= {"Etot", "Bcc1"} and dataset._field_map.keys().isdisjoint({"press", "B1"}):
        found["_field_info_class"] = _magnetised_fields()
    return found


def _stretched_blocks() -> type:
    """yt 4.1 merges stretched blocks into unstructured meshes. As grids, it takes their cells to be even."""
    from yt.frontends.athena_pp.data_structures import AthenaPPHierarchy

    class StretchedBlocks(AthenaPPHierarchy):  # type: ignore[misc]
        def _parse_index(self) -> None:
            super()._parse_index()
            widths = [np.diff(self._handle[f"x{axis}f"][:].astype(float)) for axis in (1, 2, 3)]
            for grid in self.grids:
                grid.cell_widths = [along[grid.id] for along in widths]

    return StretchedBlocks


def _magnetised_fields() -> type:
    """yt looks for the magnetic field under an old name, and so counts its energy as heat."""
    from yt.frontends.athena_pp.fields import AthenaPPFieldInfo

    def heat(field: Any, data: Any) -> Any:
        others = data["gas", "kinetic_energy_density"] + data["gas", "magnetic_energy_density"]
        return (data["athena_pp", "Etot"] - others) / data["athena_pp", "dens"]

    class MagnetisedFields(AthenaPPFieldInfo):  # type: ignore[misc]
        def setup_fluid_fields(self) -> None:
            super().setup_fluid_fields()
            units = self.ds.unit_system["specific_energy"]
            self.add_field(("gas", "specific_thermal_energy"), heat, "cell", units=units, force_override=True)

    return MagnetisedFields


def of_amrvac(dataset: Any) -> dict[str, Any]:
    """A block's record begins with its counts of ghost cells below and above, which yt skips."""
    from yt.frontends.amrvac.datfile_utils import get_tree_info

    for inputs in sorted(Path(dataset.directory).glob("*.par")):
        stretching = r"(?im)^[^!\n]*\b(stretched_grid\s*=\s*\.?t|stretch_dim\b[^=\n]*=[^!\n]*(uni|symm))"
        if re.search(stretching, inputs.read_text(errors="replace")):
            raise BadVolume(
                f"{inputs} says that the grid is stretched, and yt takes MPI-AMRVAC's cells to be equal. Convert the "
                "snapshot to arrays with their coordinates. If that file is of another run, move it away."
            )
    size, counts = 8 * dataset.dimensionality, []
    with open(dataset.parameter_filename, "rb", buffering=0) as file:
        for offset in get_tree_info(file)[2]:
            file.seek(offset - size)
            counts.append(file.read(size))
    ghosts = np.frombuffer(b"".join(counts), "=i4").reshape(len(counts), 2, -1)
    return {"_index_class": _blocks_without(ghosts)} if ghosts.any() else {}


def _blocks_without(ghosts: Any) -> type:
    from yt.frontends.amrvac.data_structures import AMRVACHierarchy

    def read(file: Any, grid: Any, name: str) -> Any:
        (below, above), header = ghosts[grid.id], grid.ds.parameters
        shape = below + header["block_nx"] + above
        file.seek(grid.index.block_offsets[grid.id] + 8 * shape.prod() * header["w_names"].index(name))
        values = np.fromfile(file, "=f8", shape.prod()).reshape(shape, order="F")
        return values[tuple(map(slice, below, shape - above))].reshape(grid.ActiveDimensions)

    class BlocksWithGhosts(AMRVACHierarchy):  # type: ignore[misc]
        def _setup_data_io(self) -> None:
            super()._setup_data_io()
            self.io._read_data = read

    return BlocksWithGhosts


def pluto_inputs(dataset: Any) -> dict[str, list[str]]:
    """The words after each key of the pluto.ini beside it."""
    path = Path(dataset.directory, "pluto.ini")
    lines = path.read_text(errors="replace").splitlines() if path.is_file() else []
    return {words[0]: words[1:] for words in map(str.split, lines) if words}


def of_pluto(dataset: Any) -> dict[str, Any]:
    """Chombo knows only cubes that begin at 0. PLUTO says in each level what those stand for."""
    from yt.frontends.chombo.fields import PlutoFieldInfo

    level, inputs = dataset._handle["level_0"].attrs, pluto_inputs(dataset)
    count, cells = int(dataset.dimensionality), np.asarray(dataset.domain_dimensions)
    if "domBeg1" in level:
        begins = [level[f"domBeg{axis + 1}"] for axis in range(count)]
        stretches = [level.get(f"g_x{axis + 1}stretch", 1) for axis in range(count)]
    elif "X1-grid" in inputs:
        ends = np.array([[float(inputs[f"X{axis + 1}-grid"][word]) for word in (1, -1)] for axis in range(count)])
        begins, stretches = list(ends[:, 0]), list(np.diff(ends)[:, 0] / (level["dx"] * cells[:count]))
    else:
        return {}
    geometry, is_logarithmic = _PLUTO_GEOMETRIES[level.get("geometry", 1)], bool(level.get("logr"))
    if "tag_buffer_size" in level and (geometry != "cartesian" or np.prod(stretches) != 1):
        raise BadVolume("it is a checkpoint of PLUTO, whose values are weighted by their cells' volumes. Load data.*.")

    def place(axis: int, lengths: Any) -> Any:
        if axis == 0 and is_logarithmic:
            return begins[0] * np.exp(lengths)
        return begins[axis] + stretches[axis] * lengths if axis < count else lengths

    box = np.reshape(list(level["prob_domain"]), (2, count)) + np.c_[0:2]
    left, right = np.array([place(n, level["dx"] * box[:, n]) if n < count else (0, 1) for n in range(3)], float).T
    found = {"geometry": geometry_like(dataset, geometry), "domain_left_edge": left, "domain_right_edge": right}
    found |= {"_index_class": _pluto_grids(place, is_logarithmic), "_field_info_class": PlutoFieldInfo}
    found |= {"gamma": float(inputs["GAMMA"][0])} if "GAMMA" in inputs else {}
    return found | ({"misplaces_cells": True} if is_logarithmic else {})


def _pluto_grids(place: Any, is_stretched: bool) -> type:
    from yt.frontends.chombo.data_structures import ChomboHierarchy

    class PlutoGrids(ChomboHierarchy):  # type: ignore[misc]
        dds_list: list[Any]

        def _reconstruct_parent_child(self) -> None:
            """yt calls this once its grids are Chombo's cubes, and before they take their places from the index."""
            super()._reconstruct_parent_child()
            lows, highs = self.grid_left_edge.d, self.grid_right_edge.d
            for grid, low, high in zip(self.grids, lows, highs, strict=True):
                steps = self.dds_list[grid.Level]
                grid.start_index = np.rint(low / steps).astype(np.int64)
                cells = (grid.start_index[n] + np.arange(grid.ActiveDimensions[n] + 1) for n in range(3))
                edges = [place(axis, steps[axis] * along) for axis, along in enumerate(cells)]
                low[:], high[:] = ([along[end] for along in edges] for end in (0, -1))
                if is_stretched:
                    grid.cell_widths = list(map(np.diff, edges))
            self.dds_list = [np.array([place(n, it[n]) - place(n, 0) for n in range(3)]) for it in self.dds_list]

    return PlutoGrids
