"""from_yt, which reads in pieces, against what yt gives for the whole domain."""

from __future__ import annotations

import numpy as np
import pytest
import yt
from mesh_files import ramses
from spherical_means import check_means, values_at
from test_volume import RAMP

from dlvr import BadVolume, from_yt
from dlvr.pieces import boxes
from dlvr.series import as_volumes

yt.set_log_level("error")
RANDOM = np.random.default_rng(1)


def in_pieces(volume, side=7):
    """Indexed [x][y][z]."""
    values = np.empty(volume.shape, "f4")
    for box in boxes(volume.shape, [side] * 3):
        values[box] = volume.read(box)
    return values.T


def test_a_refined_grid_has_its_place_units_and_time():
    bounds = np.array([[-3, 3], [0, 4], [0, 10]])
    dataset = yt.load_uniform_grid({"density": (RAMP.T, "g/cm**3")}, (3, 4, 5), bbox=bounds, sim_time=2.5)
    volume = from_yt(dataset, ("gas", "density"), level=1)
    np.testing.assert_array_equal(in_pieces(volume).T, RAMP.repeat(2, axis=0).repeat(2, axis=1).repeat(2, axis=2))
    assert (volume.origin, volume.spacing) == ([-3, 0, 0], [1, 0.5, 1])
    assert (volume.shape, volume.field, volume.units, volume.time) == ((10, 8, 6), "density", "g/cm**3", 2.5)
    volume.scale = 1e3
    assert volume.units == ""


@pytest.mark.parametrize("edges", [(0, 0.3), (-0.7, 0.7), (0.1, 2 * np.pi), (-1.1, 2.3), (-1.543e21, 1.543e21)])
def test_edges_that_are_not_round_in_binary(edges):
    values = RANDOM.random((12, 15, 22), "f4")
    dataset = yt.load_uniform_grid({"f": values}, values.shape, bbox=np.array([edges] * 3), periodicity=(False,) * 3)
    np.testing.assert_array_equal(in_pieces(from_yt(dataset, ("stream", "f"))), values)
    assert dataset.periodicity == (False,) * 3


def test_a_gradient_is_that_of_the_meshs_own_cells_and_unknown_at_open_faces():
    def grid(level, low, high):
        x = np.broadcast_to(np.linspace(low, high, 17)[1::2, None, None], (8, 8, 8))
        place = {"left_edge": [low] * 3, "right_edge": [high] * 3, "level": level, "dimensions": [8] * 3}
        return place | {"density": (1 + x**2, "g/cm**3")}

    dataset = yt.load_amr_grids([grid(0, 0, 1), grid(1, 0.25, 0.75)], [8] * 3, periodicity=(False, True, True))
    values = in_pieces(from_yt(dataset, ("gas", "density_gradient_x"), level=1))
    assert np.isnan(values[[0, 1, 14, 15]]).all()
    assert np.isfinite(values[2:14]).all()
    np.testing.assert_allclose(values[2:14, 0, 0], np.repeat(2 * (np.arange(1, 7) + 0.5) / 8, 2), rtol=1e-6)
    np.testing.assert_allclose(values[5:11, 8, 8], 2 * (np.arange(5, 11) + 0.5) / 16, rtol=1e-6)


def patch(level, low, high, refine_by=2, edges=(-1, 1)):
    """Of an outflow in 8³ root cells. `low` and `high` count those."""
    counts = np.rint(np.subtract(high, low) * refine_by**level).astype(int)
    left, right = (np.interp(corner, (0, 8), edges) for corner in (low, high))
    x, y, z = np.meshgrid(*(np.linspace(left[n], right[n], 2 * counts[n] + 1)[1::2] for n in range(3)), indexing="ij")
    place = {"left_edge": left, "right_edge": right, "level": level, "dimensions": counts}
    flow = {f"velocity_{axis}": (10 * at, "cm/s") for axis, at in zip("xyz", (x, y, z), strict=True)}
    return place | flow | {"density": (1 + RANDOM.random(counts), "g/cm**3"), "temperature": (9 + x + 2 * y, "K")}


def mesh(patches, refine_by=2, is_periodic=False, edges=(-1, 1)):
    grids = [patch(*where, refine_by, edges) for where in patches]
    bounds = np.array([edges] * 3, float)
    return yt.load_amr_grids(grids, [8] * 3, bbox=bounds, refine_by=refine_by, periodicity=(is_periodic,) * 3)


NESTED = [(0, (0, 0, 0), (8, 8, 8)), (1, (0, 2, 3), (4, 6, 6)), (2, (0, 3, 4), (2, 4, 5))]
ONLY_FINEST = [(0, (0, 0, 0), (5, 8, 8)), (1, (5, 0, 0), (7, 8, 8)), (2, (7, 0, 0), (8, 8, 8))]


def own_cells(cells, field, level):
    """Paints each cell on the grid of level 2, and takes means of that."""
    dataset, finest = cells.ds, cells.ds.domain_dimensions * cells.ds.refine_by**2
    painted = np.full(finest, np.nan)
    for at, side, value in zip(cells.icoords, dataset.refine_by ** (2 - cells.ires), cells[field].d, strict=True):
        painted[tuple(map(slice, at * side, (at + 1) * side))] = value
    side = dataset.refine_by ** (2 - level)
    return painted.reshape(-1, side, finest[1] // side, side, finest[2] // side, side).mean(axis=(1, 3, 5))


@pytest.mark.parametrize("level", [0, 1, 2])
@pytest.mark.parametrize(("patches", "refine_by"), [(NESTED, 2), (NESTED, 4), (ONLY_FINEST, 2)])
def test_a_voxel_is_the_mean_of_the_meshs_own_cells(patches, refine_by, level):
    dataset, field = mesh(patches, refine_by), ("gas", "density")
    values = in_pieces(from_yt(dataset, field, level), side=4 * refine_by**level + 1)
    np.testing.assert_allclose(values, own_cells(dataset.all_data(), field, level), rtol=1e-6)


@pytest.mark.parametrize("level", [0, 1, 2])
def test_an_octree(tmp_path, level):
    dataset = ramses(tmp_path)
    assert np.bincount(dataset.all_data().ires).tolist() == [63, 7, 8]
    values = in_pieces(from_yt(dataset, ("gas", "density"), level), side=3)
    np.testing.assert_allclose(values, own_cells(dataset.all_data(), ("gas", "density"), level), rtol=1e-6)


@pytest.mark.parametrize("is_periodic", [False, True])
@pytest.mark.parametrize("field", ["radial_velocity", "radius", "velocity_cylindrical_theta"])
def test_all_pieces_have_the_same_field_parameters(field, is_periodic):
    # yt's own offsets from the centre are right in a periodic domain only if that begins at 0.
    dataset, field = (
        mesh(NESTED, is_periodic=is_periodic, edges=(0, 2) if is_periodic else (-1, 1)),
        ("index" if field == "radius" else "gas", field),
    )
    own = {
        "center": dataset.arr([0.3, -0.2, 0.1], "code_length"),
        "bulk_velocity": dataset.arr([1, 2, 3], "cm/s"),
        "normal": dataset.arr([1, 0, 0], ""),
    }
    for parameters in {}, own:
        cells = dataset.all_data()
        for name, value in parameters.items():
            cells.set_field_parameter(name, value)
        values = in_pieces(from_yt(dataset, field, 1, field_parameters=parameters), side=9)
        np.testing.assert_allclose(values, own_cells(cells, field, 1), atol=1e-5)


def test_a_mesh_with_a_gap_is_refused_or_has_no_data_there():
    dataset = mesh([(0, (3, 0, 0), (8, 8, 8))])
    with pytest.raises(BadVolume, match="allow_gaps=True"):
        in_pieces(from_yt(dataset, ("gas", "density")))
    values = in_pieces(from_yt(dataset, ("gas", "density"), allow_gaps=True))
    assert np.isnan(values[:3]).all()
    assert (values[3:] >= 1).all()


def test_a_gradient_in_a_periodic_box_is_yts():
    dataset, field = mesh(NESTED, is_periodic=True), ("gas", "density_gradient_magnitude")
    values = in_pieces(from_yt(dataset, field, 1), side=9)
    np.testing.assert_allclose(values, own_cells(dataset.all_data(), field, 1), rtol=1e-6)


@pytest.mark.parametrize("edges", [(-1, 1), (-1.543e21, 1.543e21)])
def test_an_even_slope_between_open_faces_has_one_gradient(edges):
    dataset = mesh([(0, (0, 0, 0), (5, 8, 8)), (0, (5, 0, 0), (8, 8, 8)), NESTED[1]], edges=edges)
    dataset.add_gradient_fields(("gas", "temperature"))
    values = in_pieces(from_yt(dataset, ("gas", "temperature_gradient_magnitude"), 1), side=9)
    np.testing.assert_allclose(values[2:-2, 2:-2, 2:-2], np.sqrt(5), rtol=1e-6)


def test_a_gradient_is_refused_where_a_level_refines_by_4():
    with pytest.raises(BadVolume, match="refines by 2"):
        from_yt(mesh(NESTED, refine_by=4), ("gas", "density_gradient_x"))


def test_a_gradient_is_right_between_the_root_grids_of_a_huge_periodic_box():
    dataset = mesh(
        [(0, (0, 0, 0), (5, 8, 8)), (0, (5, 0, 0), (8, 8, 8))], is_periodic=True, edges=(-1.543e21, 1.543e21)
    )
    dataset.add_field(("gas", "bowl"), lambda field, data: data["gas", "temperature"] ** 2, "cell", units="K**2")
    dataset.add_gradient_fields(("gas", "bowl"))
    values, inner = in_pieces(from_yt(dataset, ("gas", "bowl_gradient_x"))), (slice(1, -1),) * 3
    expected = 2 * own_cells(dataset.all_data(), ("gas", "temperature"), 0)
    np.testing.assert_allclose(values[inner], expected[inner], rtol=1e-6)


def test_a_gradient_takes_nothing_from_the_far_side_of_an_open_box():
    refine_by = 2
    grids, bounds = [patch(*where, refine_by) for where in NESTED], np.array([[-1.0, 1]] * 3)
    grids[0]["density"][0][-1] = 1e9
    dataset = yt.load_amr_grids(grids, [8] * 3, bbox=bounds, refine_by=refine_by, periodicity=(False,) * 3)
    values = in_pieces(from_yt(dataset, ("gas", "density_gradient_magnitude"), 1), side=19)
    assert np.isfinite(values[(slice(refine_by, -refine_by),) * 3]).all()
    assert np.nanmax(values[: 4 * refine_by]) < 100


def test_a_field_may_need_both_neighbours_and_a_centre():
    def product(field, data):
        assert dataset.periodicity == data.ds.periodicity == (False,) * 3
        return data["gas", "velocity_divergence"] * data["gas", "radial_velocity"]

    dataset = mesh(NESTED[:1])
    dataset.add_field(("gas", "product"), product, "cell", units="cm/s**2")
    values, inner = in_pieces(from_yt(dataset, ("gas", "product"))), (slice(1, -1),) * 3
    speeds = own_cells(dataset.all_data(), ("gas", "radial_velocity"), 0)
    np.testing.assert_allclose(values[inner], 30 * speeds[inner], rtol=1e-6)


def test_a_gradient_is_refused_where_yt_has_no_neighbours():
    with pytest.raises(BadVolume, match="only its finest blocks"):
        from_yt(mesh(ONLY_FINEST, is_periodic=True), ("gas", "density_gradient_x"))


@pytest.mark.parametrize("is_periodic", [False, True])
def test_field_parameters_reach_smoothed_particles(is_periodic):
    data = {f"particle_position_{axis}": RANDOM.random(200) for axis in "xyz"}
    data |= {"particle_mass": np.ones(200), "smoothing_length": np.full(200, 0.3), "density": np.ones(200)}
    offsets = np.array([data[f"particle_position_{axis}"] for axis in "xyz"]).T - [0.2, 0.5, 0.6]
    data["distance"] = np.linalg.norm(offsets - is_periodic * np.rint(offsets), axis=1)
    dataset = yt.load_particles(data, bbox=np.array([[0, 1.0]] * 3), periodicity=(is_periodic,) * 3)
    volume = from_yt(dataset, ("io", "particle_radius"), 4, field_parameters={"center": [0.2, 0.5, 0.6]})
    np.testing.assert_allclose(in_pieces(volume, side=8), in_pieces(from_yt(dataset, ("io", "distance"), 4)), rtol=1e-5)


def test_particles_beside_a_mesh_are_deposited_at_the_level_that_is_asked_for():
    data = {f"particle_position_{axis}": RANDOM.random(99) for axis in "xyz"} | {"particle_mass": np.ones(99)}
    dataset = yt.load_uniform_grid(data | {"density": np.ones((4, 4, 4))}, (4, 4, 4))
    expected = dataset.covering_grid(1, [0, 0, 0], [8] * 3)["deposit", "io_cic"].d
    np.testing.assert_allclose(in_pieces(from_yt(dataset, ("deposit", "io_cic"), 1), side=4), expected, rtol=1e-5)
    with pytest.raises(BadVolume, match="deposit"):
        from_yt(dataset, ("io", "particle_mass"))


@pytest.mark.parametrize("field", [("deposit", "io_density"), ("deposit", "io_cic")])
def test_particles(field):
    count = 300
    data = {f"particle_position_{axis}": RANDOM.random(count) for axis in "xyz"}
    data["particle_mass"] = np.ones(count)
    dataset = yt.load_particles(data, bbox=np.array([[0, 1.0]] * 3))
    expected = dataset.arbitrary_grid([0, 0, 0], [1, 1, 1], [16] * 3)[field].d
    values = in_pieces(from_yt(dataset, field, level=4), side=8)
    np.testing.assert_allclose(values, expected, rtol=1e-5)


def test_a_list_of_particles_is_refused():
    data = {f"particle_position_{axis}": RANDOM.random(9) for axis in "xyz"} | {"particle_mass": np.ones(9)}
    with pytest.raises(BadVolume, match="deposit"):
        from_yt(yt.load_particles(data), ("io", "particle_mass"), level=3)


@pytest.mark.parametrize(
    ("options", "words"),
    [
        ({"geometry": "geographic"}, "geographic"),
        ({"cell_widths": [np.array([0.1, 0.2, 0.7]), np.full(4, 0.25), np.full(5, 0.2)]}, "stretched"),
    ],
)
def test_grids_that_are_no_box_of_equal_cells_are_refused(options, words):
    with pytest.raises(BadVolume, match=words):
        from_yt(yt.load_uniform_grid({"f": RAMP.T}, (3, 4, 5), **options), ("stream", "f"))


def test_snapshots_are_put_in_the_order_of_their_own_times():
    snapshots = [yt.load_uniform_grid({"f": RAMP.T}, (3, 4, 5), sim_time=time) for time in (2, 1, 0)]
    volumes = [from_yt(snapshot, ("stream", "f")) for snapshot in snapshots]
    assert [(volume.time, volume.time_units) for volume in as_volumes(volumes, {})] == [(n, "s") for n in (0, 1, 2)]
    for volume in volumes:
        volume.time += 10  # The user's own times may fall.
    assert [volume.time for volume in as_volumes(volumes, {})] == [12, 11, 10]


@pytest.mark.parametrize("level", [0, 2])
@pytest.mark.parametrize("field", ["density", "radial_velocity"])
def test_a_box_has_the_wholes_voxels_that_it_meets(field, level):
    grids = [patch(0, [0] * 3, [8] * 3), patch(1, [2] * 3, [6] * 3)]
    dataset = yt.load_amr_grids(grids, [8] * 3, np.array([[-1, 1]] * 3), length_unit="km", periodicity=(False,) * 3)
    whole = from_yt(dataset, ("gas", field), level, length_units="m")
    part = from_yt(
        dataset, ("gas", field), level, length_units="m", low=(-500, -999, 260), high=dataset.arr([0.24, 0, 7], "km")
    )
    cells = tuple(slice(first << level, stop << level) for first, stop in ((2, 5), (0, 4), (5, 8)))
    np.testing.assert_array_equal(in_pieces(part), in_pieces(whole)[cells])
    assert (part.origin, part.spacing) == ([-500, -1000, 250], whole.spacing)


def test_a_box_that_is_empty_or_would_wrap_is_refused():
    dataset = yt.load_uniform_grid({"f": RAMP.T}, (3, 4, 5))
    for options, words in ({"low": (-0.5, 0, 0)}, "periodic"), ({"high": (1, 0, 1)}, "none of"), ({"side": 9}, "level"):
        with pytest.raises(BadVolume, match=words):
            from_yt(dataset, ("stream", "f"), **options)
    with pytest.raises(BadVolume, match="low="):
        from_yt(dataset.sphere("c", 0.4), ("stream", "f"))


@pytest.mark.parametrize(
    ("box", "mean_error"),
    [({"low": (900, -610, -403), "high": (1900, 390, 290)}, 0.01), ({"low": (-2600, -2510, -1003)}, 0.02)],
    ids=["cells of several voxels", "voxels of several cells, and beyond the mesh"],
)
def test_a_refined_spherical_mesh_has_the_means_of_its_finest_cells(box, mean_error):
    bounds = np.array([[0.5, 2.5], [0, np.pi], [0, 2 * np.pi]])
    grids = [
        {"left_edge": bounds @ [1 - low, low], "right_edge": bounds @ [1 - high, high], "level": level}
        | {"dimensions": [8] * 3, "density": (np.random.default_rng(level).random((8, 8, 8)), "g/cm**3")}
        for level, low, high in ((0, 0, 1), (1, 0.25, 0.75))
    ]
    dataset = yt.load_amr_grids(grids, [8] * 3, bounds, geometry="spherical", length_unit="km")
    volume = from_yt(dataset, ("gas", "density"), side=20, length_units="m", units="kg/m**3", **box)
    assert volume.shape == (14, 20, 20)

    def finest(places):
        coarse, fine = (
            values_at(places, np.linspace(grid.LeftEdge.d, grid.RightEdge.d, 9).T * [[1000], [1], [1]], grid[field].d)
            for grid in dataset.index.grids
        )
        return 1000 * np.where(np.isnan(fine), coarse, fine)

    field = "gas", "density"
    check_means(volume, finest, mean_error)


def test_a_stretched_spherical_grid():
    edges = [np.geomspace(1, 9, 4), np.arccos(np.linspace(1, -1, 5)), np.linspace(0, 2 * np.pi, 6)]
    place = {"bbox": np.array([each[[0, -1]] for each in edges]), "cell_widths": list(map(np.diff, edges))}
    dataset = yt.load_uniform_grid({"f": RAMP.T}, (3, 4, 5), geometry="spherical", **place)
    check_means(
        from_yt(dataset, ("stream", "f"), side=25, extensive=False),
        lambda places: values_at(places, edges, 1.0 * RAMP.T),
    )


@pytest.mark.parametrize("side", [67.77, 142.857, 0.1, 147.6])
def test_particles_on_faces_are_deposited_alike_by_every_piece(side):
    places = np.indices((8,) * 3).reshape(3, -1) / 8 * side
    data = {f"particle_position_{axis}": places[n] for n, axis in enumerate("xyz")} | {"particle_mass": np.ones(512)}
    volume = from_yt(yt.load_particles(data, bbox=np.array([[0, side]] * 3)), ("deposit", "io_count"), level=5)
    expected = np.all(np.indices((32,) * 3) % 4 == 0, axis=0)
    np.testing.assert_array_equal(in_pieces(volume, side=8), expected)
