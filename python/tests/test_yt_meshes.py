"""What from_yt keeps by default: a mesh's refinement, sums, units, times and periodic axes."""

from __future__ import annotations

import re

import numpy as np
import pytest
import yt
from mesh_files import amrex, athena, flash_uniform, ramses
from test_yt import NESTED, ONLY_FINEST, in_pieces, mesh

from dlvr import BadVolume, from_yt
from dlvr.readers import yt_field
from dlvr.readers.outputs import listed
from dlvr.series import as_volumes, describe, describe_appended, require_chosen_grid_fits

DENSITY, MASS = ("gas", "density"), ("gas", "mass")
CUBE = 1 + np.random.default_rng(2).random((8, 8, 8))


def integral(volume):
    return np.nansum(in_pieces(volume, side=19), dtype=float) * np.prod(volume.spacing)


def total(dataset, field):
    return dataset.all_data()[field].sum()


def dataset_of(*volumes, **stated):
    return describe("run", as_volumes(volumes, stated), 0, stated)


def uniform(**options):
    return yt.load_uniform_grid({"density": (CUBE, "g/cm**3")}, CUBE.shape, **options)


def nested(levels, **fields):
    """Each level refines the middle of the last, and its densities are one higher."""
    grids = [
        {"left_edge": [0.5 - 0.5 ** (level + 1)] * 3, "right_edge": [0.5 + 0.5 ** (level + 1)] * 3, "level": level}
        | {"dimensions": CUBE.shape, "density": (CUBE + level, "g/cm**3")}
        | fields
        for level in range(levels)
    ]
    return yt.load_amr_grids(grids, CUBE.shape, sim_time=levels)


@pytest.mark.parametrize("ratios", [(2, 4), (4, 2), (4, 4)])
@pytest.mark.parametrize("level", [None, 0, 1])
def test_levels_may_refine_by_different_ratios(tmp_path, ratios, level):
    patches = [
        (0, CUBE[:4, :4, :4]),
        (ratios[0], 10 * CUBE[:4, :4, :4]),
        (np.prod(ratios) + ratios[1], 100 * CUBE[:4, :4, :4]),
    ]
    run = amrex(tmp_path / "plt", ratios, patches)
    volume = from_yt(run, DENSITY, level)
    assert volume.shape == (4 * np.prod(ratios[:level], dtype=int),) * 3
    assert integral(volume) == pytest.approx(total(run, MASS).d)


@pytest.mark.parametrize("ranks", [(1, 1, 1), (2, 2, 2), (4, 1, 2)])
def test_a_block_of_flash_that_several_ranks_wrote(tmp_path, ranks):
    density = CUBE[:, :6, :4].astype("f4")
    volume = from_yt(flash_uniform(tmp_path / "a_hdf5_plt_cnt_0001", density, ranks), DENSITY)
    np.testing.assert_array_equal(in_pieces(volume), density)
    assert volume.spacing == [1, 1, 1]


def test_the_default_is_the_finest_level_in_the_box(tmp_path):
    assert in_pieces(from_yt(nested(3), DENSITY)).max() == np.float32(CUBE.max() + 2)
    assert from_yt(nested(3), DENSITY, high=(0.3, 0.3, 0.3)).spacing == [1 / 16] * 3
    octree = ramses(tmp_path)
    assert from_yt(octree, DENSITY).shape == (16, 16, 16)
    assert from_yt(octree, DENSITY, low=(0.5, 0, 0)).shape == (4, 4, 2)


def test_a_mesh_that_is_too_deep_is_refused_before_it_is_read():
    deep = nested(13)
    with pytest.raises(BadVolume, match=r"32768 voxels.*low=.*level=7 averages"):
        from_yt(deep, DENSITY)
    with pytest.raises(BadVolume, match="262,144 blocks"):
        dataset_of(from_yt(deep, DENSITY, 12))
    assert in_pieces(from_yt(deep, DENSITY, low=[0.4999] * 3, high=[0.5001] * 3)).min() > 13


def test_particles_need_a_level():
    data = {f"particle_position_{axis}": CUBE.ravel() - 1 for axis in "xyz"} | {"particle_mass": np.ones(512)}
    with pytest.raises(BadVolume, match="level=8"):
        from_yt(yt.load_particles(data), ("deposit", "io_cic"))


def test_outputs_with_other_finest_levels_are_told_to_share_one():
    with pytest.raises(BadVolume, match="the same level="):
        dataset_of(from_yt(nested(1), DENSITY), from_yt(nested(2), DENSITY))
    assert dataset_of(from_yt(nested(1), DENSITY, 1), from_yt(nested(2), DENSITY, 1))["shape"] == [16] * 3


def test_each_grid_is_read_once_and_older_ones_are_forgotten(monkeypatch):
    def counted(field, data):
        values = data[DENSITY]
        reads.append(getattr(data, "id", None))
        return values

    reads, run = [], nested(3)
    run.add_field(("gas", "counted"), counted, "cell", units="g/cm**3")
    volume = from_yt(run, ("gas", "counted"))
    reads.clear()
    first = in_pieces(volume)
    assert sorted(reads) == [0, 1, 2]
    assert not any(grid.field_data for grid in run.index.grids)
    monkeypatch.setattr(yt_field, "_MOST_KEPT_BYTES", 0)
    np.testing.assert_array_equal(in_pieces(from_yt(run, ("gas", "counted")), side=16), first)
    assert len(reads) > 12


@pytest.mark.parametrize("level", [None, 0, 1, 3])
@pytest.mark.parametrize("patches", [NESTED, ONLY_FINEST])
@pytest.mark.parametrize("field", [MASS, ("index", "cell_volume"), ("gas", "energy")])
def test_a_field_that_grows_with_a_cells_volume_keeps_its_sum(field, patches, level):
    run = mesh(patches)
    run.add_field(
        ("gas", "energy"), lambda field, data: data[MASS] * data["gas", "velocity_x"] ** 2, "cell", units="erg"
    )
    assert in_pieces(from_yt(run, field, level), side=21).sum(dtype=float) == pytest.approx(total(run, field).d)


@pytest.mark.parametrize("level", [0, 2])
def test_so_it_does_in_an_octree(tmp_path, level):
    run = ramses(tmp_path)
    assert in_pieces(from_yt(run, MASS, level, units="Msun"), side=3).sum() == pytest.approx(
        total(run, MASS).to_value("Msun")
    )


def test_a_field_that_may_or_may_not_grow_so_is_the_users_to_settle():
    run, field = nested(2, heat=(CUBE, "erg")), ("stream", "heat")
    run.add_field(("gas", "atoms"), lambda field, data: data[MASS] / run.quan(2, "g"), "cell", units="")
    for unclear in field, ("gas", "atoms"):
        with pytest.raises(BadVolume, match="extensive=True"):
            from_yt(run, unclear)
    assert in_pieces(from_yt(run, field, extensive=True)).sum() == pytest.approx(total(run, field).d)
    assert in_pieces(from_yt(run, field, extensive=False)).min() >= 1
    np.testing.assert_array_equal(in_pieces(from_yt(nested(1, heat=(CUBE, "erg")), field)), CUBE.astype("f4"))


def test_an_energy_that_comes_from_no_volume_keeps_its_values():
    run = mesh(NESTED)
    assert in_pieces(from_yt(run, ("gas", "kT"), units="keV")).max() == pytest.approx(
        run.r["gas", "kT"].max().to("keV").d
    )


def test_a_mass_that_cannot_keep_its_sum_is_refused():
    data = {f"particle_position_{axis}": CUBE.ravel() - 1 for axis in "xyz"}
    gas = yt.load_particles(data | dict.fromkeys(["particle_mass", "density", "smoothing_length"], np.full(512, 0.2)))
    with pytest.raises(BadVolume, match="does not keep their sum"):
        from_yt(gas, ("io", "particle_mass"), 3)
    with pytest.raises(BadVolume, match="its density"):
        from_yt(uniform(geometry="spherical"), MASS)


@pytest.mark.parametrize(("system", "length", "mass"), [("cgs", "cm", "g"), ("mks", "m", "kg"), ("code", "cm", "g")])
@pytest.mark.parametrize("stored", ["g/cm**3", "code_mass/code_length**3", "Msun/pc**3"])
def test_lengths_times_and_values_are_in_one_system(system, length, mass, stored):
    scales = {"length_unit": (3, "km"), "mass_unit": (7, "kg"), "time_unit": (5, "ms"), "unit_system": system}
    run = yt.load_uniform_grid({"density": (CUBE, stored)}, CUBE.shape, sim_time=2, **scales)
    for field in DENSITY, ("stream", "density"):
        volume = from_yt(run, field)
        assert (volume.length_units, volume.units, volume.time_units) == (length, f"{mass}/{length}**3", "s")
        assert integral(volume) == pytest.approx(total(run, MASS).to_value(mass), rel=1e-6, abs=0)
    assert dataset_of(volume, time_units="ms")["times"] == pytest.approx([10])


def test_a_run_with_no_known_scale_stays_in_its_own_units(tmp_path):
    faces = [np.linspace(0, 2, 9)] * 3
    bare = from_yt(athena(tmp_path / "a.athdf", faces, {"rho": CUBE}), DENSITY)
    assert (bare.length_units, bare.time_units, bare.units) == ("code_length", "code_time", "code_mass/code_length**3")
    assert (integral(bare), bare.time) == (pytest.approx(8 * CUBE.mean()), 3)
    scales = {"length_unit": (1, "km"), "mass_unit": (1, "kg"), "time_unit": (1, "ms")}
    scaled = from_yt(athena(tmp_path / "b.athdf", faces, {"rho": CUBE}, units_override=scales), DENSITY)
    assert (integral(scaled), scaled.time) == pytest.approx((8e3 * CUBE.mean(), 3e-3))


@pytest.mark.parametrize("growth", [np.linspace, np.geomspace])
def test_a_spherical_run_with_no_known_scale_stays_in_its_own_units_too(tmp_path, growth):
    faces = growth(1, 4, 9), np.linspace(0, np.pi, 9), np.linspace(0, 2 * np.pi, 9)
    bare = from_yt(athena(tmp_path / "a.athdf", faces, {"rho": CUBE}, "spherical_polar"), DENSITY)
    assert (bare.length_units, bare.time_units, bare.units) == ("code_length", "code_time", "code_mass/code_length**3")
    scales = {"length_unit": (1, "km"), "mass_unit": (1, "kg"), "time_unit": (1, "ms")}
    run = athena(tmp_path / "b.athdf", faces, {"rho": CUBE}, "spherical_polar", units_override=scales)
    scaled = from_yt(run, DENSITY)
    assert (scaled.length_units, scaled.units) == ("cm", "g/cm**3")
    assert integral(scaled) == pytest.approx(1e3 * integral(bare), rel=1e-3)


def test_bare_corners_are_in_code_length_unless_other_units_are_named():
    run = uniform(length_unit=(8, "km"))
    assert from_yt(run, DENSITY, low=(0.5, 0, 0)).origin == [4e5, 0, 0]
    assert from_yt(run, DENSITY, low=(2, 0, 0), length_units="km").origin == [2, 0, 0]


def cure_in(refusal):
    return dict(re.findall(r'(\w+)="([^"]+)"', str(refusal.value)))


@pytest.mark.parametrize("field", [DENSITY, ("gas", "kinetic_energy_density"), ("gas", "momentum_density_x")])
def test_an_expanding_series_is_refused_with_a_cure_that_keeps_its_integrals(tmp_path, field):
    runs = [ramses(tmp_path, number, a) for number, a in enumerate((0.3, 0.1, 0.7), 1)]
    with pytest.raises(BadVolume, match="expands") as refusal:
        dataset_of(*(from_yt(run, field) for run in runs))
    cured = [from_yt(run, field, **cure_in(refusal)) for run in runs]
    assert dataset_of(*cured)["times"] == pytest.approx([runs[n].current_time.to_value("s") for n in (1, 0, 2)])
    for run, volume in zip(runs, cured, strict=True):
        cells = run.all_data()
        expected = (cells[field] * cells["index", "cell_volume"]).sum().in_cgs()
        assert [integral(volume), integral(from_yt(run, field))] == pytest.approx([float(expected)] * 2)


def test_an_output_is_not_appended_to_a_box_of_another_size(tmp_path):
    early, late = ramses(tmp_path, 1, 0.1), ramses(tmp_path, 2, 0.1001)

    def append(**options):
        volume = from_yt(late, DENSITY, **options)
        request = describe_appended(as_volumes([volume], {}), None, {})
        require_chosen_grid_fits(volume, request, dataset_of(from_yt(early, DENSITY, **options)))
        return volume

    with pytest.raises(BadVolume, match="expands") as refusal:
        append()
    assert integral(append(**cure_in(refusal))) == pytest.approx(total(late, MASS).to_value("g"))


@pytest.mark.parametrize(
    "half",
    [{"length_units": it} for it in ("Mpccm", "cmcm", "kpccm/h", "code_length", "unitary")]
    + [{"units": "Msun/Mpccm**3"}],
)
def test_a_density_and_its_lengths_are_comoving_together(tmp_path, half):
    run = ramses(tmp_path, 1, 0.1)
    with pytest.raises(BadVolume, match="Only one of those is comoving") as refusal:
        from_yt(run, DENSITY, **half)
    assert integral(from_yt(run, DENSITY, **cure_in(refusal))) == pytest.approx(total(run, MASS).to_value("g"))


@pytest.mark.parametrize(("system", "mass"), [("mks", "kg"), ("galactic", "Msun"), ("code", "g")])
def test_the_cure_for_expansion_is_in_the_runs_own_system(tmp_path, system, mass):
    runs = [yt.load(ramses(tmp_path, n, a).parameter_filename, unit_system=system) for n, a in ((1, 0.2), (2, 1.0))]
    with pytest.raises(BadVolume, match="expands") as refusal:
        dataset_of(*(from_yt(run, DENSITY) for run in runs))
    for options, unit in (cure_in(refusal), mass), ({"units": "Msun/Mpccm**3", "length_units": "Mpccm"}, "Msun"):
        dataset_of(*(cured := [from_yt(run, DENSITY, **options) for run in runs]))
        assert list(map(integral, cured)) == pytest.approx([total(run, MASS).to_value(unit) for run in runs])


def test_other_values_stay_proper_on_comoving_lengths(tmp_path):
    run = ramses(tmp_path, 1, 0.1)
    for field, units in (("gas", "velocity_x"), None), (DENSITY, "g/cm**3"):
        volume = from_yt(run, field, units=units, length_units="Mpccm")
        assert np.array_equal(in_pieces(volume), in_pieces(from_yt(run, field)))


@pytest.mark.parametrize("edges", [(-1, 1), (0, 2), (0.3, 2.3)])
@pytest.mark.parametrize("off_centre", [0, 0.8])
def test_an_outflow_in_a_periodic_box_flows_out(edges, off_centre):
    centre = np.mean(edges) + np.array([off_centre, 0, -off_centre])
    offsets = (edges[0] + (np.indices(CUBE.shape) + 0.5) / 4 - centre[:, None, None, None] + 1) % 2 - 1
    flow = {f"velocity_{axis}": (3 * along, "cm/s") for axis, along in zip("xyz", offsets, strict=True)}
    run, radii = (
        yt.load_uniform_grid(flow, CUBE.shape, bbox=np.array([edges] * 3), nprocs=2),
        np.linalg.norm(offsets, axis=0),
    )
    expected = {
        ("gas", "radial_velocity"): 3 * radii,
        ("gas", "velocity_cylindrical_radius"): 3 * np.hypot(*offsets[:2]),
        ("gas", "velocity_spherical_phi"): 0 * radii,
        ("index", "radius"): radii,
        ("index", "spherical_radius"): radii,
        ("index", "cylindrical_z"): offsets[2],
    }
    for field, values in expected.items():
        np.testing.assert_allclose(
            in_pieces(from_yt(run, field, field_parameters={"center": centre})), values, atol=1e-5
        )
    if not off_centre:
        run.add_gradient_fields(("gas", "radial_velocity"))
        slopes = in_pieces(from_yt(run, ("gas", "radial_velocity_gradient_x")))
        np.testing.assert_allclose(slopes[1:-1], np.gradient(3 * radii, 0.25, axis=0)[1:-1], atol=1e-5)


@pytest.mark.parametrize("periodic", ["", "x", "xyz"])
@pytest.mark.parametrize("edges", [(-1, 1), (0, 2)])
def test_angular_momentum_is_about_the_nearest_image_of_the_centre(edges, periodic):
    flow = {f"velocity_{axis}": (CUBE**power, "cm/s") for power, axis in enumerate("xyz")}
    run = yt.load_uniform_grid(flow | {"density": (CUBE, "g/cm**3")}, CUBE.shape, 3, np.array([edges] * 3), nprocs=2)
    centre, offsets = edges[0] + np.array([0.1, 1.7, 0.3]), (np.indices(CUBE.shape).T + 0.5) / 4 - [0.1, 1.7, 0.3]
    offsets = 3 * np.where([axis in periodic for axis in "xyz"], (offsets + 1) % 2 - 1, offsets)
    spins = np.cross(offsets, CUBE.T[..., None] ** np.arange(3)).T
    expected = {f"specific_angular_momentum_{axis}": spins[n] for n, axis in enumerate("xyz")}
    expected["angular_momentum_magnitude"] = np.linalg.norm(spins, axis=0) * CUBE * 0.75**3
    for name, values in expected.items():
        volume = from_yt(run, ("gas", name), periodic=periodic, field_parameters={"center": centre})
        np.testing.assert_allclose(in_pieces(volume), values, rtol=1e-6)


def test_a_forgotten_field_parameter_is_named_and_can_then_be_given():
    run, field = mesh(NESTED), ("index", "virial_radius_fraction")
    with pytest.raises(BadVolume, match=r"virial_radius'.*field_parameters"):
        in_pieces(from_yt(run, field, 0))
    volume = from_yt(run, field, 0, field_parameters={"virial_radius": run.quan(2, "cm")})
    np.testing.assert_allclose(in_pieces(volume), in_pieces(from_yt(run, ("index", "radius"), 0)) / 2, rtol=1e-6)


def test_the_periodic_axes_are_those_that_the_box_spans():
    run = uniform(periodicity=(True, False, True))
    assert dataset_of(from_yt(run, DENSITY))["periodic"] == "xz"
    assert dataset_of(from_yt(run, DENSITY, high=(0.5, 1, 1)))["periodic"] == "z"
    assert dataset_of(from_yt(run, DENSITY, periodic="y"))["periodic"] == "y"
    assert "periodic" not in dataset_of(from_yt(run, DENSITY, periodic=""))


def test_athena_is_periodic_or_open_only_as_the_user_says(tmp_path):
    faces, corner = [np.linspace(-1, 1, 9)] * 3, {"center": [-0.875] * 3}
    run = athena(tmp_path / "a.athdf", faces, {"rho": CUBE})
    with pytest.warns(UserWarning, match="does not state its boundaries.*--periodic none"):
        from_yt(run, DENSITY)
    with pytest.raises(BadVolume, match=r"whether those wrap.*--periodic"):
        from_yt(run, ("index", "radius"), field_parameters=corner)
    assert in_pieces(from_yt(run, ("index", "radius"), field_parameters=corner, periodic="x"))[-1, 0, 0] == 0.25
    radii = in_pieces(from_yt(run, ("index", "radius"), field_parameters=corner, periodic=""))
    assert radii[-1, 0, 0] == 1.75
    assert np.isnan(in_pieces(from_yt(run, ("gas", "density_gradient_x")))[[0, -1]]).all()
    run = athena(tmp_path / "b.athdf", faces, {"rho": CUBE}, parameters={"periodicity": (True, True, False)})
    assert dataset_of(from_yt(run, DENSITY))["periodic"] == "xy"


def test_ramses_is_periodic_where_its_file_has_no_boundary(tmp_path):
    assert dataset_of(from_yt(ramses(tmp_path), DENSITY))["periodic"] == "xyz"
    assert dataset_of(from_yt(ramses(tmp_path, 2, coarse_cells=(1, 1, 3)), DENSITY))["periodic"] == "xy"


def test_athenas_logarithmic_radii_load_with_any_yt(tmp_path):
    faces = np.geomspace(1, 4, 9), np.linspace(0, np.pi, 9), np.linspace(0, 2 * np.pi, 9)
    run = athena(tmp_path / "a.athdf", faces, {"rho": 0 * CUBE + 2}, "spherical_polar")
    assert integral(from_yt(run, DENSITY)) == pytest.approx(2 * 63 * 4 / 3 * np.pi, rel=0.01)
    run = athena(tmp_path / "b.athdf", faces, {"rho": 0 * CUBE + (np.arange(8) < 2)[:, None, None]}, "spherical_polar")
    assert integral(from_yt(run, DENSITY, edges="dilute")) == pytest.approx((8**0.5 - 1) * 4 / 3 * np.pi, rel=0.01)
    if not hasattr(run.index, "grids"):
        with pytest.raises(BadVolume, match=r"Use yt 4\.4"):
            from_yt(run, ("index", "r"))


def test_a_files_name_will_do_and_other_mistakes_are_named(tmp_path):
    amrex(folder := tmp_path / "plt", (), [(0, CUBE[:4, :4, :4])])
    assert from_yt(folder, "density").shape == (4, 4, 4)
    for arguments, options, words in [
        ((yt.DatasetSeries([folder]), DENSITY), {}, "for output in series"),
        (([uniform()], DENSITY), {}, "for output in series"),
        ((tmp_path / "absent", DENSITY), {}, "cannot open"),
        ((folder, [DENSITY, MASS]), {}, "one field"),
        ((folder, ("gas", "densty")), {}, "derived_field_list"),
        ((folder, DENSITY, -1), {}, "whole number"),
        ((folder, DENSITY), {"units": "K"}, "those units"),
        ((folder, DENSITY), {"length_units": "s"}, "those units"),
        ((folder, DENSITY), {"periodic": True}, "names axes"),
    ]:
        with pytest.raises(BadVolume, match=words):
            from_yt(*arguments, **options)


def test_the_advice_for_a_refused_gradient_names_calls_that_exist():
    with pytest.raises(BadVolume, match=r"client\.voxels\(\), and upload"):
        from_yt(mesh(ONLY_FINEST), ("gas", "density_gradient_x"))


def test_one_dataset_of_yts_is_one_output():
    first, second = nested(1), nested(2)
    assert listed(first) == [first]
    assert listed([first, second]) == [first, second]


def test_a_series_of_yts_is_its_outputs_as_it_opens_them(tmp_path):
    paths = [str(tmp_path / name) for name in ("a.athdf", "b.athdf")]
    for path in paths:
        athena(path, [np.linspace(0, 2, 9)] * 3, {"rho": CUBE})
    prepared = []
    series = yt.DatasetSeries(paths, setup_function=prepared.append, units_override={"length_unit": (1, "km")})
    outputs = listed(series)
    assert [output.parameter_filename for output in outputs] == paths
    assert [output.length_unit.to_value("km") for output in outputs] == pytest.approx([1, 1])
    assert prepared == outputs
