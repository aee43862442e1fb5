"""The files of a moment's ranks, and spherical grids, by both commands and from Python."""

import itertools

import numpy as np
import pytest
from spherical_means import check_means, values_at

import dlvr
from import_routes import Routes, field, hdf5

WHOLE = np.random.default_rng(8).random((2, 9, 14, 21))
WHOLE[:, 4, 5:9] = np.nan
CUTS = (0, 1, 9), (0, 6, 14), (0, 5, 12, 21)
BOXES = list(itertools.product(*([slice(*ends) for ends in itertools.pairwise(cuts)] for cuts in CUTS)))


@pytest.fixture(scope="module")
def routes(start_module_cluster):
    return Routes(start_module_cluster(holders=3))


@pytest.fixture(autouse=True)
def in_own_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def netcdf_parts(overlap=0):
    """Of two moments, in no order. y descends, and the lowest parts are one cell thick."""
    places = {"z": 3 + 2.0 * np.arange(9), "y": np.float32(1 - 0.1 * np.arange(14)), "x": 0.5 * np.arange(21)}
    names = []
    for time, (rank, box) in itertools.product(range(2), enumerate(BOXES)):
        names.append(f"out{time}.rank{rank}.nc")
        part = field(WHOLE[time], **places)[tuple(slice(cut.start, cut.stop + overlap) for cut in box)]
        part.assign_coords(time=0.5 + time).to_netcdf(names[-1])
    return np.random.default_rng(1).permutation(names).tolist()


@pytest.mark.parametrize("overlap", [0, 1])
def test_parts_are_placed_by_their_coordinates_and_grouped_by_their_times(routes, overlap):
    files = netcdf_parts(overlap)
    routes.native("--join", *files).check_refused("--part-count")
    joined = dlvr.join_parts(files, "rho", part_count=12)
    for result in *routes.commands("--join", "--part-count", 12, *files), routes.upload(*joined):
        result.check(*WHOLE[:, :, ::-1], origin=[-0.25, -0.35, 2], spacing=[0.5, 0.1, 2], times=[0.5, 1.5])


def test_parts_are_placed_by_an_attribute(routes):
    files = [
        hdf5(
            f"7.h5.{rank}", {"density": WHOLE[0][box].T}, offset=[cut.start for cut in box[::-1]], dx=[0.5] * 3, t=[7.0]
        )
        for rank, box in enumerate(BOXES)
    ]
    options = "--axes", "xyz", "--spacing", "0.5,0.5,0.5", "--scale", 3, *sorted(files)
    for result in routes.commands("--offsets", "offset", "--part-count", 12, *options):
        result.check(3 * WHOLE[0], spacing=[0.5] * 3, times=[7])
    routes.native(*options).check_refused("--join")
    routes.native("--join", *options).check_refused("no even coordinates", "--offsets")
    routes.python("--offsets", "start", *options).check_refused("It has: dx, offset")
    routes.python("--offsets", "dx", *options).check_refused("whole numbers")
    routes.python("--offsets", "offset", "--axes", "zyx", *options[2:]).check_refused("has the cell")


def test_bare_parts_with_ghost_cells_are_placed_by_their_ranks(routes):
    parts = [np.pad(WHOLE[(..., *box)], [(0, 0), *[(2, 2)] * 3], constant_values=-1) for box in BOXES]
    files = [f"rank{rank}.npy" for rank in range(len(parts))]
    for name, part in zip(files, parts, strict=True):
        np.save(name, part)
    options = "--ranks", "3,2,2", "--ghost-cells", 2, "--first-axis-is-time"
    for result in routes.commands(*options, *files):
        result.check(*WHOLE)
    masked = [np.ma.masked_greater(part[1], 0.9) for part in parts]
    joined = dlvr.join_parts(masked, ranks=(3, 2, 2), ghost_cells=2)
    routes.upload(*joined, spacing=(1, 1, -1)).check(np.where(WHOLE[1] > 0.9, np.nan, WHOLE[1])[::-1])
    routes.native(*options, *sorted(files)).check_refused("order of their ranks")
    routes.python(*options, *files[:-1]).check_refused("12 ranks", "11 parts")
    routes.python("--ranks", "2,2,3", *options[2:], *files).check_refused()


@pytest.mark.parametrize(
    ("change", "words"),
    [
        (lambda part: part.assign_coords(x=part.x + 2), "has the cell 4, 0, 0"),
        (lambda part: part.assign_coords(x=part.x - 2), "other values there"),
        (lambda part: part.assign_coords(x=part.x - 8), "same place"),
        (lambda part: part.assign_coords(x=part.x + 1), "do not line up"),
        (lambda part: part.assign_coords(x=part.x / 2 + 3.5), "do not line up"),
        (lambda part: part.rename("heat"), "differ in their array"),
        (lambda part: part.assign_attrs(units="K"), "differ in their units"),
        (lambda part: part.assign_attrs(scale_factor=2.0), "differ in their packing"),
        (lambda part: part.T, "differ in their axes"),
    ],
)
def test_parts_that_do_not_fit_are_refused(change, words):
    whole = field(WHOLE[0, :3, :3, :8], z=[0, 2.0, 4], y=[0, 2.0, 4], x=2.0 * np.arange(8))
    with pytest.raises(dlvr.BadVolume, match=words):
        dlvr.join_parts([whole[..., :4], change(whole[..., 4:])])[0].survey()


EDGES = np.geomspace(7, 20, 13), np.linspace(0, np.pi, 8), np.linspace(-1, 2 * np.pi - 1, 10)
STAR = np.arange(9 * 7 * 12.0).reshape(9, 7, 12)


def resampled(cells, points, **box):
    volume = dlvr.from_spherical(cells, r=points[0], theta=points[1], phi=points[2], **box)
    check_means(volume, lambda places: values_at(places, EDGES, cells.T))
    return volume.read(tuple(map(slice, volume.shape)))


def centres():
    return np.sqrt(EDGES[0][1:] * EDGES[0][:-1]), *((edges[1:] + edges[:-1]) / 2 for edges in EDGES[1:])


@pytest.mark.parametrize("points", [EDGES, [each.astype("f4") for each in centres()]])
def test_a_spherical_grid_is_resampled(routes, points, monkeypatch):
    expected = resampled(np.where(STAR == 59, np.nan, STAR), points, side=40, low=(-18, -13, -22), high=(22, 5.5, 6))
    monkeypatch.setattr(dlvr.readers.shells, "_MOST_VALUES_READ", 2000)
    hdf5("star.h5", {"entropy": STAR, "mesh/r": points[0], "mesh/th": points[1], "mesh/ph": points[2]}, time=0.3)
    box = "--side", 40, "--min", "-18,-13,-22", "--max", "22,5.5,6"
    for result in routes.commands("--spherical", "mesh/r,mesh/th,mesh/ph", *box, "--fill", 59, "star.h5"):
        result.check(expected, origin=[-18, -13, -22], spacing=[1] * 3, times=[0.3])
    assert not np.allclose(
        expected, resampled(STAR, points, side=40, low=(-18, -13, -22), high=(22, 5.5, 6)), equal_nan=True
    )
    routes.native("star.h5").check_refused("--spherical")


def test_named_axes_degrees_falling_angles_and_times(routes):
    r, theta, phi = centres()
    places = {"rad": ("rad", r, {"units": "km"}), "az": ("az", np.degrees(phi), {"units": "degrees"})}
    series = np.stack([STAR, -STAR])[:, :, ::-1].transpose(0, 3, 1, 2)
    field(series, ("time", "rad", "az", "co"), time=[1.0, 4], co=theta[::-1], **places).to_netcdf("star.nc")
    expected = resampled(STAR, EDGES, side=32)
    for result in routes.commands("--spherical", "rad,co,az", "--side", 32, "--first-axis-is-time", "star.nc"):
        result.check(expected, -expected, origin=[-20] * 3, times=[1, 4], length_units="km")
    routes.native("--spherical", "r,co,az", "star.nc").check_refused("no array", "'r'")


def test_an_axisymmetric_grid_fills_its_ball_up_to_the_poles():
    theta = np.arccos(np.linspace(1, -1, 13)[1::2])
    volume = dlvr.from_spherical(np.ones((1, 6, 20)), r=np.arange(21), theta=theta, phi=0, side=41)
    radii = np.linalg.norm(np.indices(volume.shape) - 20, axis=0) * 40 / 41
    np.testing.assert_array_equal(volume.read((slice(0, 41),) * 3), np.where(radii <= 20, 1, np.nan))


@pytest.mark.parametrize(
    ("changes", "words"),
    [
        ({"axes": None}, "several orders"),
        ({"r": [1, 2, 3]}, "neither as centres nor as edges"),
        ({"r": np.arange(9) - 1}, "negative"),
        ({"theta": [-1, -0.3, 0.3, 1]}, "latitude"),
        ({"phi": [45, 135, 225, 315]}, "degrees"),
        ({"phi": [2, 3, 0, 1]}, "rise or fall"),
        ({"spacing": (1, 1, 1)}, "--side"),
        ({"low": (0, 0, 99)}, "corners"),
    ],
)
def test_unclear_spherical_grids_are_refused(changes, words):
    options = {"r": np.arange(9), "theta": [0.4, 1.2, 2, 2.8], "phi": [1, 2, 3, 4], "axes": "zyx"}
    with pytest.raises(dlvr.BadVolume, match=words):
        dlvr.from_spherical(np.ones((4, 4, 8)), **options | changes)
