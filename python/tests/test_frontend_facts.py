"""Each fact of a mesh comes from its file or from the user, and never from one of yt's defaults."""

from __future__ import annotations

import gc
import re
import shutil
import tracemalloc
import warnings
from pathlib import Path

import h5py
import numpy as np
import pytest
import xarray
import yt
from astropy.io import fits
from code_outputs import amrvac, chombo, enzo, gadget, gamer, parthenon
from mesh_files import athena, flash_uniform, ramses
from plotfiles import Blocks, around, athdf, plotfile
from test_mesh_leaves import Loaded
from test_yt import in_pieces
from test_yt_meshes import CUBE, DENSITY, dataset_of, integral, uniform
from yt.utilities.object_registries import output_type_registry

from dlvr import BadVolume, from_yt
from dlvr.readers import yt_frontends
from dlvr.readers.yt_opening import kind_of

pytestmark = pytest.mark.filterwarnings("ignore:the file does not state its boundaries")

FACES = [np.linspace(0, 2, 9)] * 3
CODE_UNITS = "code_length", "code_time", "code_mass/code_length**3"
NYX = " Nyx\n Cosmology Information\nOmega_m (comoving): 0.3\nOmega_lambda (comoving): 0.7\nh (comoving): 0.7\n"
PATCH = Blocks((16, 16, 16), [2], around(np.full(3, 0.3)))


def units(volume):
    return volume.length_units, volume.time_units, volume.units


def constant(value):
    return lambda *place: value


def plot(folder, fields=None, blocks=PATCH, files=None, **options):
    plotfile(folder := folder / "plt", blocks, fields or {"density": constant(2.0)}, **options)
    for name, text in (files or {}).items():
        (folder / name).write_text(text)
    return str(folder)


def athena_file(folder, coordinates="cartesian", faces=FACES, **fields):
    fields = {name: value + 0 * CUBE for name, value in fields.items()}
    return athena(folder / "a.athdf", faces, fields, coordinates).parameter_filename


@pytest.fixture(params=["path", "dataset"])
def opened(request):
    """The user may name the file, or open it."""
    return str if request.param == "path" else lambda path: yt.load(str(path))


def test_the_table_has_each_frontend_of_yts_that_holds_a_volume(tmp_path):
    kind_of(plot(tmp_path))
    others = """ExodusII GadgetFOFHalo HTTPStream Halo MoabHex8 OpenPMDGroupBased Particle PyneMoabHex8 SPH Saved
        StreamHexahedral StreamUnstructuredMesh YTClumpTree YTDataLightRay YTHalo YTNonspatial YTProfile"""
    names = (name for name, kind in output_type_registry.items() if kind.__module__.startswith("yt.frontends"))
    assert {name.removesuffix("Dataset") for name in names} - yt_frontends._BY_NAME.keys() <= set(others.split())


def test_a_frontend_that_the_table_lacks_states_nothing(tmp_path, monkeypatch):
    monkeypatch.delitem(yt_frontends._BY_NAME, "FLASH")
    path = flash_uniform(tmp_path / "a_hdf5_plt_cnt_0001", CUBE, (1, 1, 1)).parameter_filename
    with pytest.raises(BadVolume, match="--geometry"):
        from_yt(path, DENSITY)
    with pytest.warns(UserWarning, match="--periodic"):
        assert units(from_yt(path, DENSITY, geometry="cartesian")) == CODE_UNITS


def test_a_file_that_states_its_facts_loads_in_silence_and_is_not_overruled(tmp_path):
    path = flash_uniform(tmp_path / "a_hdf5_plt_cnt_0001", CUBE, (1, 1, 1)).parameter_filename
    with warnings.catch_warnings():
        warnings.simplefilter("error", UserWarning)
        assert units(from_yt(path, DENSITY)) == units(from_yt(path, DENSITY, code_units="cm,g,s"))
        assert units(from_yt(path, DENSITY)) == ("cm", "s", "g/cm**3")
    for option, words in ({"code_units": "pc"}, "leave pc out"), ({"geometry": "polar"}, "leave out --geometry"):
        with pytest.raises(BadVolume, match=words):
            from_yt(path, DENSITY, **option)


def test_a_replaced_file_is_read_afresh(tmp_path):
    kept = flash_uniform(path := tmp_path / "a_hdf5_plt_cnt_0001", CUBE, (1, 1, 1))
    flash_uniform(tmp_path / "b_hdf5_plt_cnt_0001", 2 * CUBE, (1, 1, 1))
    (tmp_path / "b_hdf5_plt_cnt_0001").rename(path)
    assert integral(from_yt(path, DENSITY)) == pytest.approx(2 * integral(from_yt(kept, DENSITY)))


def test_ramses_is_read_afresh_once_it_has_written_its_gas(tmp_path):
    own = Path(ramses(tmp_path).directory)
    shutil.copytree(own, later := tmp_path / "later" / own.name, ignore=shutil.ignore_patterns("hydro*"))
    with pytest.raises(BadVolume):
        from_yt(later / "info_00001.txt", DENSITY)
    shutil.copy(own / "hydro_00001.out00001", later)
    assert integral(from_yt(later / "info_00001.txt", DENSITY)) == integral(from_yt(own / "info_00001.txt", DENSITY))


def without_scales(code, folder):
    """A density of 2 in a volume of 8, at the time 3."""
    if code == "amrvac":
        return amrvac(folder / "a.dat", constant(2.0))
    if code == "pluto":
        return chombo(folder / "a.hdf5", (8, 8, 8), 0.25, geometry=1, domBeg1=0.0, domBeg2=0.0, domBeg3=0.0)
    return athena_file(folder, rho=2) if code == "athena" else plot(folder, time=3.0)


@pytest.mark.parametrize("code", ["amrvac", "pluto", "athena", "amrex"])
def test_code_units_stay_until_the_user_gives_their_size(tmp_path, code, opened):
    run = opened(without_scales(code, tmp_path))
    bare = from_yt(run, DENSITY)
    assert (units(bare), [integral(bare), bare.time]) == (CODE_UNITS, pytest.approx([16, 3]))
    for option in {"units": "g/cm**3"}, {"length_units": "pc"}, {"low": [0, 0, 0] * yt.units.cm}:
        with pytest.raises(BadVolume, match="--code-units"):
            from_yt(run, DENSITY, **option)
    scaled = from_yt(run, DENSITY, code_units="2*km,5*kg,ms")
    assert (units(scaled), [integral(scaled), scaled.time]) == (("cm", "s", "g/cm**3"), pytest.approx([8e4, 3e-3]))
    assert units(from_yt(run, DENSITY)) == CODE_UNITS


@pytest.mark.parametrize(
    ("write", "name", "scales"),
    [
        (enzo, "data0001", {"LengthUnits": 10, "DensityUnits": 0.005, "TimeUnits": 2}),
        (gamer, "Data_000001", {"Opt__Unit": 1, "Unit_L": 10.0, "Unit_M": 5.0, "Unit_T": 2.0}),
        (parthenon, "a.phdf", {"Hydro/code_length_cgs": 10, "Hydro/code_mass_cgs": 5, "Hydro/code_time_cgs": 2}),
    ],
)
def test_a_code_that_may_save_its_scales(tmp_path, write, name, scales):
    bare = from_yt(write(tmp_path / f"bare{name}"), DENSITY)
    assert (units(bare), [integral(bare), bare.time]) == (CODE_UNITS, pytest.approx([16, 3]))
    scaled = from_yt(write(tmp_path / name, **scales), DENSITY)
    assert (units(scaled), [integral(scaled), scaled.time]) == (("cm", "s", "g/cm**3"), pytest.approx([80, 6]))
    assert dataset_of(scaled)["periodic"] == "x"


def test_units_of_1_that_a_code_writes_by_default_give_way_to_the_users(tmp_path):
    path = enzo(tmp_path / "data0001", LengthUnits=1, DensityUnits=1, TimeUnits=1)
    assert units(from_yt(path, DENSITY)) == CODE_UNITS
    assert integral(from_yt(path, DENSITY, code_units="km,kg,s")) == pytest.approx(16e3)
    info = Path(ramses(tmp_path).parameter_filename)
    info.write_text(re.sub(r"(boxlen *=).*", r"\g<1>4.0", re.sub(r"(unit_. *=).*", r"\g<1>1.0", info.read_text())))
    bare, scaled = from_yt(info, DENSITY), from_yt(info, DENSITY, code_units="km,kg,ms")
    assert [*bare.spacing, *scaled.spacing] == pytest.approx([0.25] * 3 + [0.25e5] * 3)
    assert [integral(scaled), scaled.time] == pytest.approx([1e3 * integral(bare), 1e-3])


def test_enzos_gamma_and_mu_are_those_of_its_file(tmp_path, opened):
    run = opened(enzo(tmp_path / "data0001", LengthUnits=1, DensityUnits=1e-24, TimeUnits=1, Mu=2.0))
    assert in_pieces(from_yt(run, ("gas", "pressure"))).max() == pytest.approx(1.6e-24, abs=0, rel=1e-6)
    assert in_pieces(from_yt(run, ("gas", "number_density"))).max() == pytest.approx(0.5975, rel=1e-3)


@pytest.mark.parametrize("given", [None, "pc", "pc,Msun,Myr"])
def test_the_other_scales_do_not_make_the_codes_temperature_a_kelvin(tmp_path, given):
    path = amrvac(tmp_path / "a.dat", constant(2.0))
    volume = from_yt(path, "temperature", code_units=given)
    assert (volume.units, in_pieces(volume).max()) == ("code_temperature", 5)
    for field, named in ("temperature", "K"), ("kT", None):
        with pytest.raises(BadVolume, match=r"temperature, so .*--code-units"):
            from_yt(path, field, units=named, code_units=given)
    volume = from_yt(path, "temperature", code_units=",".join(filter(None, [given, "1e4*K"])))
    assert (volume.units, in_pieces(volume).max()) == ("K", pytest.approx(5e4))


def test_a_temperature_that_yt_derives_for_gamer_is_in_kelvins_only_if_it_is_right(tmp_path):
    volume = from_yt(gamer(tmp_path / "Data_000001", MolecularWeight=2.0), "temperature", code_units="km,g,s")
    assert in_pieces(volume).max() == pytest.approx({"K": 484.8, "code_temperature": 4}[volume.units], rel=1e-3)


def test_one_scale_says_nothing_of_the_others(tmp_path):
    path = athena_file(tmp_path, rho=2)
    for run, option in (path, {"code_units": "m"}), (yt.load(path, units_override={"length_unit": (1, "m")}), {}):
        volume = from_yt(run, DENSITY, **option)
        assert (units(volume), integral(volume)) == (("cm", "code_time", "code_mass/cm**3"), pytest.approx(16))
        with pytest.raises(BadVolume, match="units of mass, time"):
            from_yt(run, DENSITY, units="g/cm**3", **option)


@pytest.mark.parametrize("given", ["parsecs of joy", "km/s", "pc,km", "0*pc", "-1*pc", "code_length", "pc,,s"])
def test_bad_code_units_are_refused(tmp_path, given):
    with pytest.raises(BadVolume, match="pc,Msun,Myr"):
        from_yt(athena_file(tmp_path, rho=2), DENSITY, code_units=given)


def test_the_velocity_of_a_plotfile_is_in_the_codes_units_too(tmp_path):
    path = plot(tmp_path, {"density": constant(1.1), "x_velocity": constant(3.0)})
    assert in_pieces(from_yt(path, "velocity_x", code_units="m,kg,s")).max() == 300


def test_a_field_that_yt_does_not_know_has_the_units_that_the_user_names(tmp_path):
    path = plot(tmp_path, {"temp": constant(300.5)})
    assert from_yt(path, ("boxlib", "temp")).units == ""
    for named in "K", "km/s":
        volume = from_yt(path, ("boxlib", "temp"), units=named)
        assert (volume.units, in_pieces(volume).max()) == (named, 300.5)
    with pytest.raises(BadVolume, match="--extensive"):
        from_yt(path, ("boxlib", "temp"), units="erg")


def test_values_keep_the_units_that_their_file_states_though_its_lengths_have_none(tmp_path):
    fits.writeto(path := tmp_path / "a.fits", CUBE, fits.Header({"BUNIT": "g/cm**3", "BTYPE": "rho"}))
    assert (from_yt(path, ("fits", "rho")).units, from_yt(path, ("fits", "rho")).length_units) == (
        "g/cm**3",
        "code_length",
    )


def test_gadgets_units_are_read_if_it_has_saved_them(tmp_path, opened):
    stated = {"UnitLength_in_cm": 100.0, "UnitMass_in_g": 5.0, "UnitVelocity_in_cm_per_s": 10.0}
    volume = from_yt(opened(gadget(tmp_path / "a.hdf5", **stated)), ("deposit", "PartType1_density"), 2)
    assert (units(volume), [integral(volume), volume.time]) == (("cm", "s", "g/cm**3"), pytest.approx([320, 30]))
    volume = from_yt(gadget(tmp_path / "b.hdf5"), ("deposit", "PartType1_density"), 2)
    assert (units(volume), [integral(volume), volume.time]) == (CODE_UNITS, pytest.approx([64, 3]))


def test_a_snapshot_without_units_that_the_user_has_opened_warns_and_takes_others(tmp_path):
    run, field = yt.load(gadget(tmp_path / "a.hdf5")), ("deposit", "PartType1_density")
    with pytest.warns(UserWarning, match="does not state its units"):
        from_yt(run, field, 2)
    assert integral(from_yt(run, field, 2, code_units="cm,5*g,s")) == pytest.approx(320)


@pytest.mark.xfail(strict=True, reason="it keeps the units that yt.load has given it, which are Gadget's usual ones")
@pytest.mark.filterwarnings("ignore:the snapshot does not state its units")
def test_a_snapshot_without_units_that_the_user_has_opened_keeps_code_units(tmp_path):
    assert units(from_yt(yt.load(gadget(tmp_path / "a.hdf5")), ("deposit", "PartType1_density"), 2)) == CODE_UNITS


def test_gadget_expands_only_if_its_time_is_the_expansion_factor(tmp_path, opened):
    stated = {"UnitLength_in_cm": 1.0, "UnitMass_in_g": 1.0, "UnitVelocity_in_cm_per_s": 1.0}
    field = "deposit", "PartType1_density"
    still = gadget(tmp_path / "a.hdf5", {"Omega0": 0.3, "OmegaLambda": 0.7, "HubbleParam": 0.7}, **stated)
    volume = from_yt(opened(still), field, 2)
    assert (volume.time, volume.spacing, volume.source.periodic) == (pytest.approx(3), [1] * 3, "")
    volume = from_yt(
        opened(gadget(tmp_path / "b.hdf5", {"Omega0": 1.0, "Time": 0.25, "Redshift": 3.0}, **stated)), field, 2
    )
    assert [volume.time, *volume.spacing] == pytest.approx([3.0857e17 / 12, *[0.25] * 3], rel=1e-3)


def test_an_output_without_a_time_is_not_put_at_0(tmp_path):
    with h5py.File(path := chombo(tmp_path / "a.hdf5", (8, 8), 1), "r+") as file:
        del file.attrs["time"]
    assert from_yt(path, "rho").time is None


def test_a_grid_that_may_be_a_cylinder_needs_its_geometry(tmp_path):
    def vtk(name, corner):
        header = "# vtk DataFile Version 3.0\nCONSERVED vars at time= 3, level= 0, domain= 0\nBINARY\n"
        header += f"DATASET STRUCTURED_POINTS\nDIMENSIONS 9 9 9\nORIGIN {corner} 0 0\nSPACING 0.25 0.25 0.25\n"
        header += "CELL_DATA 512\nSCALARS density float\nLOOKUP_TABLE default\n"
        (tmp_path / name).write_bytes(header.encode() + np.ones(512, ">f4").tobytes() + b"\n")
        return str(tmp_path / name)

    assert integral(from_yt(vtk("a.0001.vtk", 0), DENSITY)) == pytest.approx(8)
    for path in vtk("b.0001.vtk", 1), enzo(tmp_path / "data0001", Coordinate=2):
        with pytest.raises(BadVolume, match="--geometry"):
            from_yt(path, DENSITY)
    assert integral(from_yt(vtk("b.0001.vtk", 1), DENSITY, geometry="cartesian")) == pytest.approx(8)
    assert Loaded(vtk("b.0001.vtk", 1), geometry="polar").integral() == pytest.approx(16, rel=0.01)


@pytest.mark.parametrize(("order", "position"), [("xyz", 0.5), ("xyz", 0.0), ("zyx", 0.5)])
def test_openpmd_loads_through_yt_only_where_that_places_it(tmp_path, opened, order, position):
    with h5py.File(path := tmp_path / "data1.h5", "w") as file:
        paths = {"openPMD": "1.1.0", "basePath": "/data/%T/", "meshesPath": "fields/", "particlesPath": "particles/"}
        paths |= {"iterationEncoding": "fileBased", "iterationFormat": "data%T.h5"}
        file.attrs.update({key: np.bytes_(text) for key, text in paths.items()})
        file.create_group("data/1/particles").parent.attrs.update(time=3.0, timeUnitSI=1.0)
        record = file.create_dataset("data/1/fields/rho", data=CUBE).attrs
        record.update(axisLabels=np.bytes_(list(order)), position=[position] * 3, geometry=np.bytes_("cartesian"))
        record.update(gridSpacing=[1.0] * 3, gridGlobalOffset=[0.0] * 3, gridUnitSI=1.0, unitSI=1.0)
        record["unitDimension"] = [-3.0, 1, 0, 0, 0, 0, 0]
    if (order, position) == ("xyz", 0.5):
        np.testing.assert_allclose(in_pieces(from_yt(opened(path), ("openPMD", "rho"), gamma=1.4)), CUBE, rtol=1e-6)
    else:
        with pytest.raises(BadVolume, match="open_volume"):
            from_yt(opened(path), ("openPMD", "rho"))


def test_cm1_is_sent_to_the_reader_that_places_its_cells(tmp_path):
    centres = {axis: (axis, np.arange(8) + 0.5, {"units": "km"}) for axis in ("xh", "yh", "zh")}
    run = xarray.Dataset({"dbz": (("time", "zh", "yh", "xh"), CUBE[None], {"units": "K"})}, centres | {"time": [3.0]})
    run.assign_attrs(cm1_lofs_version=1.0, uniform_mesh=1).to_netcdf(path := tmp_path / "a.nc")
    with pytest.raises(BadVolume, match="open_volume"):
        from_yt(path, "dbz")


def test_a_box_that_the_user_chose_outlasts_a_correction(tmp_path):
    stated = {"UnitLength_In_CGS": 100.0, "UnitMass_In_CGS": 5.0, "UnitVelocity_In_CGS": 10.0}
    run = yt.load(gadget(tmp_path / "a.hdf5", **stated), bounding_box=[[-4, 4]] * 3)
    volume = from_yt(run, ("deposit", "PartType1_density"), 2)
    assert (volume.origin, integral(volume)) == ([-400] * 3, pytest.approx(320))


def test_quokkas_units_are_read(tmp_path, opened):
    metadata = "units:\n  unit_length: 1.0e+2\n  unit_mass: 5\n  unit_time: .nan\n"
    volume = from_yt(opened(plot(tmp_path, files={"metadata.yaml": metadata})), DENSITY)
    assert (units(volume), integral(volume)) == (("cm", "code_time", "g/cm**3"), pytest.approx(80))


def test_a_header_that_lists_more_levels_than_it_states(tmp_path, opened):
    header = Path(plot(tmp_path, blocks=Blocks((16, 16, 16), [2, 2], around(np.zeros(3)))), "Header")
    lines = header.read_text().splitlines()
    lines[5] = "1"
    header.write_text("\n".join(lines[:13] + lines[14:]) + "\n")
    assert from_yt(opened(header.parent), DENSITY).shape == (32, 32, 32)


def test_nyx_has_its_times_and_comoving_densities(tmp_path, opened):
    run = opened(plot(tmp_path, files={"job_info": NYX, "comoving_a": "0.5"}, time=0.006))
    volume = from_yt(run, "density")
    assert (units(volume), integral(volume)) == (("Mpccm", "s", "Msun/Mpccm**3"), pytest.approx(16))
    assert dataset_of(volume, time_units="Gyr")["times"] == pytest.approx([5.867], rel=1e-3)
    proper = from_yt(run, "density", units="Msun/Mpc**3", length_units="Mpc")
    assert [in_pieces(proper).max(), integral(proper)] == pytest.approx([16, 16])


def test_the_users_fields_outlast_a_correction(tmp_path):
    run = yt.load(plot(tmp_path, {"x_velocity": constant(3.0)}))
    run.add_field(("gas", "twice"), lambda field, data: 2 * data["gas", "velocity_x"], "cell", units="cm/s")
    assert in_pieces(from_yt(run, ("gas", "twice"))).max() == 6


@pytest.mark.parametrize(
    ("text", "axes"),
    [
        ("amrex\ngeometry.is_periodic = 1 0 1", "xz"),
        ("geometry.is_periodic = 1 1 1\n[*] geometry.is_periodic = 0 1 0 # 1", "y"),
        ("geometry.is_periodic(nvals = 3)  :: [1, 1, 0]", "xy"),
        ("   -x: interior\n   +x: interior\n   -y: outflow\n   -z: interior", "xz"),
        ("MAESTRO\n    use_tfromp = F\n[*] bcx_lo = -1\n    bcy_lo = -1\n    bcz_lo = 14", "xy"),
        (NYX + "geometry.is_periodic = 0 0 1", "z"),
        (NYX, "xyz"),
        ("geometry.is_periodic = 0 0 0", ""),
    ],
)
def test_a_plotfile_is_periodic_where_its_job_info_says(tmp_path, text, axes):
    path = plot(tmp_path, files={"job_info": text + "\n", "comoving_a": "1"})
    with warnings.catch_warnings():
        warnings.simplefilter("error", UserWarning)
        assert dataset_of(from_yt(path, ("boxlib", "density"))).get("periodic", "") == axes


def test_a_job_info_may_bear_its_codes_name(tmp_path):
    path = plot(tmp_path, files={"PeleLMeX_job_info": "geometry.is_periodic = 1 1 0\n"})
    assert dataset_of(from_yt(path, DENSITY))["periodic"] == "xy"


@pytest.mark.xfail(strict=True, reason="a dataset cannot record unknown faces, so a sphere across one is not refused")
def test_unknown_boundaries_are_not_recorded_as_open_ones(tmp_path):
    path = athena_file(tmp_path, rho=2)
    assert dataset_of(from_yt(path, DENSITY)) != dataset_of(from_yt(path, DENSITY, periodic=""))


def test_chombo_is_periodic_only_where_it_says(tmp_path):
    with pytest.warns(UserWarning, match="--periodic"):
        assert "periodic" not in dataset_of(from_yt(chombo(tmp_path / "a.hdf5", (8, 8), 1), "rho"))
    path = chombo(tmp_path / "b.hdf5", (8, 8), 1, is_periodic_0=0, is_periodic_1=1)
    assert dataset_of(from_yt(path, "rho"))["periodic"] == "y"


@pytest.mark.parametrize("inputs", ["", "[Grid]\n\nX1-beg periodic\nX2-beg outflow\n"])
def test_plutos_box_has_its_corner_and_oblong_cells(tmp_path, opened, inputs):
    place = {"domBeg1": -1.0, "domBeg2": -2.0, "domBeg3": 3.0, "g_x2stretch": 2.0, "g_x3stretch": 0.5}
    run = opened(chombo(tmp_path / "a.hdf5", (8, 8, 8), 0.25, geometry=1, logr=0, **place))
    if inputs:
        (tmp_path / "pluto.ini").write_text(inputs)
    volume = from_yt(run, DENSITY)
    assert (volume.origin, volume.spacing) == ([-1, -2, 3], [0.125, 0.25, 0.0625])
    assert (integral(volume), dataset_of(volume).get("periodic")) == (pytest.approx(16), "x" if inputs else None)


@pytest.mark.parametrize(
    ("geometry", "logr", "step", "angle", "volume"),
    [
        (2, 0, 0.25, 1.5, 8 * np.pi * 1.5),
        (4, 0, 0.25, np.pi, 26 * 4 / 3 * np.pi),
        (4, 1, np.log(3) / 8, np.pi, 26 * 4 / 3 * np.pi),
        (3, 1, np.log(3) / 8, 2 * np.pi, 8 * np.pi),
    ],
)
def test_plutos_curved_grids_keep_their_shape(tmp_path, geometry, logr, step, angle, volume):
    place = {"domBeg1": 1.0, "domBeg2": 0.0, "g_x2stretch": angle / (8 * step)}
    loaded = Loaded(chombo(tmp_path / "a.hdf5", (8, 8), step, geometry=geometry, logr=logr, **place), max_tier=0)
    depth = loaded.volume.spacing[2] if geometry == 3 else 1
    assert loaded.integral() == pytest.approx(2 * volume * depth, rel=0.01)


def test_what_pluto_leaves_open_or_has_weighted_is_refused(tmp_path):
    place = {"geometry": 4, "domBeg1": 1.0, "domBeg2": 0.0, "tag_buffer_size": 3}
    with pytest.raises(BadVolume, match="checkpoint"):
        from_yt(chombo(tmp_path / "chk.hdf5", (8, 8), 0.25, **place), DENSITY)
    (tmp_path / "pluto.ini").write_text("X1-grid 1 -1.0 8 u 1.0\nX2-grid 1 2.0 8 u 6.0\n")
    with pytest.raises(BadVolume, match="--geometry"):
        from_yt(old := chombo(tmp_path / "old.hdf5", (8, 8), 0.25), DENSITY)
    volume = from_yt(old, DENSITY, geometry="cartesian")
    assert (volume.origin[:2], volume.spacing[:2]) == ([-1, 2], [0.125, 0.25])


def test_amrvacs_boundary_cells_are_cut_off(tmp_path, opened):
    volume = from_yt(opened(amrvac(tmp_path / "a.dat", lambda x, y, z: x + 2 * y + 4 * z, ghosts=2)), DENSITY)
    x, y, z = (np.indices((16, 16, 16)) + 0.5) / 8
    np.testing.assert_array_equal(in_pieces(volume), x + 2 * y + 4 * z)


def test_a_stretched_run_of_amrvac_is_not_taken_for_an_even_one(tmp_path):
    path = amrvac(tmp_path / "a.dat", constant(2.0))
    (tmp_path / "amrvac.par").write_text("&meshlist\n ! stretch_dim(2)='uni'\n stretch_dim(1)='none'\n/")
    from_yt(path, DENSITY)
    (tmp_path / "amrvac.par").write_text("&meshlist\n stretch_dim(1)='uni'\n/")
    with pytest.raises(BadVolume, match="stretched"):
        from_yt(path, DENSITY)


def test_a_part_of_chollas_box_ends_where_its_file_says(tmp_path):
    with h5py.File(path := tmp_path / "0.h5", "w") as file:
        file.attrs.update(bounds=[-1.0, 0, 1], domain=[2.0] * 3, dims=[8] * 3, dx=[0.25] * 3, t=[3.0], gamma=1.4)
        file["density"] = CUBE
    volume = from_yt(path, DENSITY)
    assert (volume.origin, volume.spacing, volume.time) == ([-1, 0, 1], [0.25] * 3, 3)


def test_a_field_that_needs_gamma_or_mu_or_the_scales_asks_for_them(tmp_path, opened):
    run = opened(athena_file(tmp_path, dens=2, Etot=4, mom1=2, mom2=0, mom3=0))
    assert in_pieces(from_yt(run, "specific_thermal_energy")).max() == 1.5
    for field in "pressure", "sound_speed", "pressure_gradient_x":
        with pytest.raises(BadVolume, match="--gamma"):
            from_yt(run, ("gas", field))
    assert in_pieces(from_yt(run, "pressure", gamma=4 / 3)).max() == pytest.approx(1)
    assert in_pieces(from_yt(run, "pressure", gamma=5 / 3)).max() == pytest.approx(2)
    with pytest.raises(BadVolume, match="--mu"):
        from_yt(run, "temperature", gamma=5 / 3)
    for field in "temperature", "number_density", "dynamical_time":
        with pytest.raises(BadVolume, match="--code-units"):
            from_yt(run, ("gas", field), gamma=5 / 3, mu=2)
    heat = from_yt(run, "temperature", gamma=5 / 3, mu=2, code_units="km,g,s")
    assert (heat.units, in_pieces(heat).max()) == ("K", pytest.approx(242.4, rel=1e-3))


def test_gamma_may_come_from_the_file_or_from_yts_own_options(tmp_path):
    assert np.isfinite(in_pieces(from_yt(ramses(tmp_path), ("gas", "sound_speed")))).all()
    run = yt.load(athena_file(tmp_path, rho=5, press=3, vel1=0), parameters={"gamma": 5 / 3})
    assert in_pieces(from_yt(run, "sound_speed")).max() == pytest.approx(1)


def test_a_temperature_with_a_built_in_weight_needs_that_weight(tmp_path):
    path = ramses(tmp_path).parameter_filename
    for mu, words in (None, "--mu"), (0.6, "with a mu of 1"):
        with pytest.raises(BadVolume, match=words):
            from_yt(path, ("gas", "temperature"), mu=mu)
    assert from_yt(path, ("gas", "temperature"), mu=1).units == "K"


def test_athenas_magnetic_energy_is_no_heat(tmp_path, opened):
    run = opened(athena_file(tmp_path, dens=1, Etot=5, mom1=0, mom2=0, mom3=0, Bcc1=2, Bcc2=0, Bcc3=0))
    assert in_pieces(from_yt(run, "pressure", gamma=4 / 3)).max() == pytest.approx(1)


def test_athenas_cylinder_has_phi_before_z(tmp_path, opened):
    faces = np.linspace(1, 3, 9), np.linspace(0, 2 * np.pi, 9), np.linspace(-1, 1, 9)
    run = opened(athena_file(tmp_path, "cylindrical", faces, rho=2 + np.arange(8) / 4, vel1=0, vel2=100, vel3=1))
    for name, value in {"velocity_z": 1, "velocity_theta": 100, "density_gradient_z": 1}.items():
        values = in_pieces(from_yt(run, ("gas", name), side=16, edges="fill"))
        np.testing.assert_allclose(values[np.isfinite(values)], value, rtol=1e-5)


def test_a_gradient_in_r_and_z(tmp_path):
    path = plot(tmp_path, {"density": lambda r, z, _: 1 + r}, Blocks((16, 16), [], None, low=0), coordinates=1)
    values = in_pieces(from_yt(path, ("gas", "density_gradient_magnitude"), side=16, edges="fill"))
    assert np.isfinite(values).sum() > 500
    np.testing.assert_allclose(values[np.isfinite(values)], 1, rtol=1e-5)


def test_a_gradient_has_no_data_at_the_ends_of_a_wedge(tmp_path):
    faces = np.linspace(1, 3, 9), np.linspace(0, 1, 9), np.linspace(-1, 1, 9)
    path = athena_file(tmp_path, "cylindrical", faces, rho=2 + np.arange(8)[:, None] / 8)
    values = in_pieces(from_yt(path, ("gas", "density_gradient_theta"), side=32, edges="fill"))
    assert 1 / 3 < np.nanmin(values) < np.nanmax(values) < 1


def test_a_gradient_is_refused_on_athenas_refined_curved_mesh_too(tmp_path):
    path = athdf(tmp_path / "a.athdf", Blocks((16, 16, 16), [2], around(np.ones(3)), low=0.5), {"rho": constant(1)})
    with h5py.File(path, "r+") as file:
        file.attrs["Coordinates"] = np.bytes_("spherical_polar")
    with pytest.raises(BadVolume, match="neighbours"):
        Loaded(str(path), ["density_gradient_r"], max_tier=0)


@pytest.mark.parametrize("centre", [0.0, 0.5, 0.98])
def test_the_offsets_of_particles_wrap(centre):
    angles = (np.arange(100) + 0.5) * 2 * np.pi / 100
    ring = np.array([np.cos(angles), np.sin(angles), 0 * angles])
    places, data = (0.05 * ring.T + [centre, 0.5, 0.5]).T % 1, {"particle_mass": np.ones(100)}
    for axis, place, speed in zip("xyz", places, (-ring[1], ring[0], ring[2]), strict=True):
        data |= {f"particle_position_{axis}": place, f"particle_velocity_{axis}": speed}
    run = yt.load_particles(data, 1.0, np.array([[0.0, 1.0]] * 3), mass_unit=1.0)
    for name in "particle_angular_momentum_z", "particle_position_cylindrical_radius", "particle_radius":
        field = run.add_deposited_particle_field(("all", name), "sum")
        volume = from_yt(run, field, 4, field_parameters={"center": [centre, 0.5, 0.5]})
        assert abs(np.nansum(in_pieces(volume))) == pytest.approx(5, rel=1e-5)


@pytest.mark.parametrize(
    ("name", "values"),
    [("particle_count", constant(1.0)), ("cell_mass", constant(0.5)), ("stars", lambda x, y, z: (32 * x) // 1 % 5)],
)
def test_a_stored_count_is_not_multiplied(tmp_path, name, values):
    path = plot(tmp_path, {name: values, "fraction": lambda x, y, z: (x + 1) / 2}, Blocks((8, 8, 8), [], None))
    Loaded(path, [f"boxlib/{name}"])
    blocks = Blocks((16, 16, 16), [2], around(np.full(3, 0.3)), edge=4)
    path = plot(tmp_path / "refined", {name: values, "fraction": lambda x, y, z: (x + 1) / 2}, blocks)
    Loaded(path, ["fraction"])
    with pytest.raises(BadVolume, match="--extensive"):
        Loaded(path, [f"boxlib/{name}"])
    total = yt.load(path).all_data()["boxlib", name].sum()
    assert Loaded(path, [f"boxlib/{name}"], extensive=True).voxels()[2].sum() == pytest.approx(total)


@pytest.mark.parametrize("marker", [1e40, 0.0])
@pytest.mark.parametrize("coordinates", [0, 1])
def test_a_fill_value_is_no_data_before_anything_is_converted_or_averaged(tmp_path, marker, coordinates):
    fields = {"density": lambda x, y, z: np.where(x < 0.5, marker, 2.0)}
    path = plot(tmp_path, fields, Blocks((16, 16), [2], around(np.ones(3)), low=0), coordinates=coordinates)
    options = {"max_tier": 0, "code_units": "cm,kg,s", "edges": "fill" if coordinates else None}
    values = Loaded(path, fill_values=[marker], **options).voxels()[2]
    assert np.isnan(values).any()
    np.testing.assert_allclose(values[~np.isnan(values)], 2000, rtol=1e-6)


def test_a_fill_value_that_would_leak_into_a_gradient_is_refused():
    with pytest.raises(BadVolume, match="no --fill"):
        from_yt(uniform(), ("gas", "density_gradient_x"), fill_values=[0])


def test_flashs_short_names_need_no_spaces(tmp_path):
    flash_uniform(tmp_path / "a_hdf5_plt_cnt_0001", CUBE, (1, 1, 1))
    (path := tmp_path / "b_hdf5_plt_cnt_0001").write_bytes((tmp_path / "a_hdf5_plt_cnt_0001").read_bytes())
    with h5py.File(path, "r+") as file:
        file.move("dens", "ye  ")
        file["unknown names"][0] = b"ye  "
    assert [Loaded(str(path), [name]).volume.field for name in ("ye", "flash/ye")] == ["ye", "ye"]


def test_a_stored_field_is_not_taken_for_yts_own_of_that_name(tmp_path):
    path = plot(tmp_path, {"density": constant(2.0), "dynamical_time": constant(0.5)})
    with pytest.raises(BadVolume, match=r"boxlib/dynamical_time.*gas/dynamical_time"):
        Loaded(path, ["dynamical_time"], code_units="cm,g,s")


def test_a_load_lets_go_of_the_cells_that_it_has_read(tmp_path):
    def kept_by_load_of(side):
        path = plot(tmp_path / str(side), blocks=Blocks((side,) * 3, [], None, edge=32))
        before = tracemalloc.get_traced_memory()[0]
        Loaded(path)
        return tracemalloc.get_traced_memory()[0] - before

    gc.disable()
    tracemalloc.start()
    try:
        small, large = kept_by_load_of(32), kept_by_load_of(160)
    finally:
        tracemalloc.stop()
        gc.enable()
    assert large - small < 4 * 160**3
