"""A load that does not add up to the file's own cells or particles is refused, and ordinary shapes do add up."""

from __future__ import annotations

import h5py
import mesh_files
import numpy as np
import pytest
import yt
from patch_files import mesh_blocks, patches
from test_mesh_leaves import DENSITY, MASS, POLES, ROUND, Loaded, curved, voxels_of
from test_mesh_levels import middles, slope
from test_yt import in_pieces

from dlvr import BadVolume, from_spherical, from_yt
from dlvr.leaves import tiers_of
from dlvr.readers import curved_sums, shells, smoothing, yt_levels, yt_particles
from dlvr.readers.yt_run import Header, Output, Reading
from dlvr.snapshot import Snapshot


def saved(volume):
    """The voxels, once an upload has accepted them."""
    Snapshot(volume, 32)
    return in_pieces(volume, 256).astype(float)


def mass_of(volume):
    return np.nansum(saved(volume)) * np.prod(volume.spacing)


ROUTES = {
    "leaves": lambda run: Loaded(run, periodic=""),
    "averaged leaves": lambda run: Loaded(run, periodic="", max_tier=0),
    "voxels": lambda run: saved(from_yt(run, DENSITY, 0, periodic="")),
    "a box": lambda run: saved(from_yt(run, DENSITY, periodic="", high=(0.6, 0.7, 0.9))),
}


@pytest.mark.parametrize("route", ROUTES)
def test_a_misplaced_grid_is_refused(tmp_path, monkeypatch, route):
    def misplace(mesh):
        place(mesh)
        mesh.firsts[-1, 0] += 2
        mesh.stops[-1, 0] += 2

    patches(run := tmp_path / "plt", [0] * 3, [1] * 3, [8] * 3, middles([8] * 3, [(2,) * 3]), slope)
    ROUTES[route](str(run))
    place = yt_levels.Mesh._place_grids
    monkeypatch.setattr(yt_levels.Mesh, "_place_grids", misplace)
    with pytest.raises(BadVolume, match="density would make its integral"):
        ROUTES[route](str(run))


@pytest.mark.parametrize("geometry", ["cartesian", "cylindrical", "spherical"])
def test_so_is_a_wrong_mask(tmp_path, monkeypatch, geometry):
    patches(run := tmp_path / "plt", [1, 0.7], [2, 2.2], [8, 8], middles([8, 8], [(3, 2)]), slope, geometry)
    monkeypatch.setattr(yt_levels.Mesh, "is_leaf", lambda mesh, number: mesh.grids[number].child_mask)
    with pytest.raises(BadVolume, match="density would make its integral"):
        Loaded(str(run), periodic="", max_tier=0, allow_gaps=True)


@pytest.mark.parametrize("route", ["leaves", "voxels"])
def test_so_are_an_octrees_lost_cells(tmp_path, monkeypatch, route):
    def swapped(mesh, *box):
        for chunk, batches in chunks(mesh, *box):
            yield chunk, ((sizes, np.where(cells == 0, 1, cells), rows) for sizes, cells, rows in batches)

    run, chunks = mesh_files.ramses(tmp_path), yt_levels.Mesh.octree_chunks
    ROUTES[route](run)
    monkeypatch.setattr(yt_levels.Mesh, "octree_chunks", swapped)
    with pytest.raises(BadVolume, match="density would make its"):
        Loaded(run, allow_gaps=True) if route == "leaves" else saved(from_yt(run, DENSITY, allow_gaps=True))


def test_grids_that_overlap_are_refused():
    grids = [
        {"left_edge": [low, 0, 0], "right_edge": [low + 0.75, 1, 1], "level": 0, "dimensions": [3, 4, 4]}
        | {"density": (np.ones((3, 4, 4)), "g/cm**3")}
        for low in (0, 0.25)
    ]
    with pytest.raises(BadVolume, match="overlap, as ghost zones do"):
        Loaded(yt.load_amr_grids(grids, [4] * 3))


@pytest.mark.parametrize("ratio", [2, 3])
def test_averaging_cells_with_and_without_data_is_the_users_to_settle(tmp_path, ratio):
    def density(x, y, z):
        return np.where(x + y < 1, 2, np.nan)

    mass, _ = patches(run := tmp_path / "plt", [0] * 3, [1] * 3, [8] * 3, middles([8] * 3, [(ratio,) * 3]), density)
    for load in (
        lambda **options: Loaded(str(run), periodic="", max_tier=0, **options).voxels()[2],
        lambda **options: saved(from_yt(run, DENSITY, 0, periodic="", **options)),
    ):
        with pytest.raises(BadVolume, match=r"only in part.*--edges dilute"):
            load()
        assert np.nansum(load(edges="dilute")) / 8**3 == pytest.approx(mass)
        assert np.nanmin(load(edges="fill")) == pytest.approx(2)


def test_masses_that_add_up_to_more_than_float32_holds_are_refused(tmp_path):
    side = [2e12] * 3  # A coarse cell of the patch has 8e38 g, and each of its own 1e38.
    patches(run := tmp_path / "plt", [0] * 3, side, [2] * 3, [((2,) * 3, [((0,) * 3, (4,) * 3)])], lambda *at: 800)
    assert Loaded(str(run), [MASS], periodic="").voxels()[2] == pytest.approx(1e38)
    with pytest.raises(BadVolume, match=r"8e\+38.*float32"):
        Loaded(str(run), [MASS], periodic="", max_tier=0)


SHAPES = {
    "a thin disc": ("cylindrical", (np.linspace(0.5, 2, 33), np.linspace(-0.024, 0.024, 5), ROUND)),
    "a long tube": ("cylindrical", (np.linspace(0, 1, 5), np.linspace(0, 130, 9), ROUND)),
    "a flared disc": ("spherical", (np.linspace(0.6, 1, 9), np.pi / 2 + np.linspace(-0.07, 0.07, 3), ROUND)),
    "a jet": ("spherical", (np.geomspace(0.1, 1, 9), np.linspace(0, 0.2, 3), ROUND)),
    "an eighth of a disc": (
        "cylindrical",
        (np.geomspace(0.4, 2.5, 9), np.r_[0, 0.25, 0.5], np.linspace(0, np.pi / 4, 5)),
    ),
    "a wedge within the diagonals": ("spherical", (np.r_[1.0, 2, 3], POLES[2:7], np.linspace(-0.785, 0.785, 5))),
    "a wedge": ("spherical", (np.linspace(0.5, 1, 5), POLES, np.linspace(-0.1, 0.1, 3))),
}


@pytest.mark.parametrize("shape", SHAPES)
def test_every_field_of_an_ordinary_shape_keeps_its_volume_and_its_integral(shape):
    geometry, edges = SHAPES[shape]
    run, mass = curved(
        geometry, edges, lambda r, polar, phi: np.exp(-8 * (polar - polar.mean()) ** 2 / np.ptp(polar) ** 2) / r
    )
    loaded = Loaded(run, [DENSITY, "temperature"], processes=2, periodic="")
    assert loaded.integral() == pytest.approx(mass, rel=0.01)
    assert loaded.integral(1) == pytest.approx(curved(geometry, edges, lambda *at: 5.0)[1], rel=0.01)


@pytest.mark.parametrize("shape", ["a thin disc", "a long tube"])
def test_so_does_a_cylinder_on_equal_voxels(shape):
    run, mass = curved(*SHAPES[shape], lambda r, z, phi: 1 + r + abs(z))
    assert mass_of(from_yt(run, DENSITY)) == pytest.approx(mass, rel=0.01)


@pytest.mark.parametrize("low", [-0.1, -0.731])
def test_and_a_thin_disc_in_a_larger_box(low):
    run, mass = curved(*SHAPES["a thin disc"], lambda r, z, phi: 1 + r + z)
    loaded = Loaded(run, low=(-3, -3, low), high=(3, 3, 1), processes=2)
    assert loaded.integral() == pytest.approx(mass, rel=0.01) and loaded.volume.origin == [-3, -3, low]


def test_a_field_that_is_no_density_is_held_to_its_volume_too(tmp_path):
    faces = np.linspace(0.3, 1, 9), np.pi / 2 + np.linspace(-0.03, 0.03, 3), ROUND
    mesh_blocks(run := tmp_path / "a.athdf", faces, np.array([8, 2, 1]), lambda *at: 1, "spherical")
    with pytest.raises(BadVolume, match=r"ones would make its integral.*--max-tier.*--edges fill"):
        Loaded(str(run), [("index", "ones")], max_tier=0)


@pytest.mark.parametrize("half", [0.047, 0.07])
def test_a_thin_slab_has_the_means_of_its_whole_depth(half):
    r, theta = np.linspace(1, 3, 9), np.linspace(0, np.pi, 65)
    values = 1 + 10 * np.outer(r[1:], np.cos(theta[1:] - np.pi / 128))[..., None]
    box = {"low": (-3, -3, -half), "high": (3, 3, half)}
    volume = from_spherical(values, r=r, theta=theta, phi=ROUND, axes="xyz", refined=True, **box)
    _, sides, values = voxels_of(volume, tiers_of(volume, 16))
    assert np.average(np.nan_to_num(values), weights=sides.prod(axis=1) * np.isfinite(values)) == pytest.approx(
        1, rel=0.01
    )


def test_a_box_that_is_sampled_only_in_its_lowest_sliver_is_refused(monkeypatch):
    monkeypatch.setattr(shells, "_fitted", lambda step, *others, **options: step)
    with pytest.raises(BadVolume, match=r"integral .* too low"):
        Loaded(
            curved(*SHAPES["a thin disc"], lambda r, z, phi: np.exp(-8 * (z / 0.024) ** 2))[0], edges="fill", max_tier=2
        )


@pytest.mark.parametrize("is_cylindrical", [False, True])
@pytest.mark.parametrize(
    ("low", "high"),
    [((-0.5,) * 3, (0.5,) * 3), ((0.3, 0.1, -0.2), (0.3001, 0.1002, -0.1999)), ((-0.6, 0.2, 0.3), (0.5, 0.5, 0.301))],
)
def test_the_cells_own_sum_in_a_box_is_within_its_doubt(low, high, is_cylindrical):
    edges = np.linspace(0, 1, 4), np.linspace(-1, 1, 3) if is_cylindrical else POLES, np.r_[-1, 2, 2 * np.pi - 1]
    shape = [len(each) - 1 for each in edges]
    grid = shells.CurvedGrid(edges, np.full((*shape, 1), -2.0).__getitem__, is_cylindrical=is_cylindrical)
    (found,), volume = (
        curved_sums.totals_within([grid], np.array(low), np.array(high), 1e-3, 1),
        1e9 * np.prod(np.subtract(high, low)),
    )
    assert abs(found.volume - volume) <= found.doubt_of_volume < 0.01 * volume
    assert found.integral == pytest.approx(-2 * found.volume)


def gas(places, densities, is_periodic=False, sides=(1, 1, 1), neighbours=50):
    """A gram of it."""
    count = len(places)
    data = {f"particle_position_{axis}": places[:, n] * sides[n] for n, axis in enumerate("xyz")}
    data |= {"particle_mass": np.full(count, 1 / count), "density": densities, "temperature": np.full(count, 7.0)}
    data["smoothing_length"] = np.cbrt(3 * neighbours / count / (4 * np.pi * densities))
    return yt.load_particles(data, bbox=np.c_[np.zeros(3), sides], periodicity=(is_periodic,) * 3)


def ball(radius=0.3):
    lattice = (np.indices((16,) * 3).reshape(3, -1).T + 0.5) / 8 - 1
    lattice = lattice[np.linalg.norm(lattice, axis=1) < 1]
    return 0.5 + radius * lattice, np.full(len(lattice), 3 / (4 * np.pi * radius**3))


def star(core=0.004):
    """Plummer's sphere."""
    lattice = ball(1)[0] - 0.5
    own = np.linalg.norm(lattice, axis=1)
    radii = core / np.sqrt((0.999 * own**3) ** (-2 / 3) - 1)
    return 0.5 + lattice * (radii / own)[:, None], 3 / (4 * np.pi * core**3) * (1 + (radii / core) ** 2) ** -2.5


@pytest.mark.parametrize("level", [0, 3, 6])
@pytest.mark.parametrize(
    "run",
    [
        pytest.param(lambda: gas(*ball()), id="a ball"),
        pytest.param(lambda: gas(*star()), id="a star"),
        pytest.param(lambda: gas(*ball(0.5)), id="at open faces"),
        pytest.param(lambda: gas((ball()[0] + 0.4) % 1, ball()[1], True), id="across periodic faces"),
        pytest.param(lambda: gas(ball()[0][::7], ball()[1][::7], True, (8, 1, 0.2)), id="in a long, thin box"),
    ],
)
def test_smoothed_particles_keep_their_mass(run, level):
    assert mass_of(from_yt(run(), DENSITY, level)) == pytest.approx(1, rel=1e-3)


def test_particles_without_a_density_are_not_smoothed():
    places, densities = ball()
    with np.errstate(divide="ignore"), pytest.raises(BadVolume, match=r"lack a density.*io_cic"):
        saved(from_yt(gas(places, densities * (places[:, 0] > 0.3)), DENSITY, 3))


def test_a_ball_of_particles_has_its_density_and_its_temperature():
    run = gas(*ball())
    density, temperature = (saved(from_yt(run, ("io", name), 5)) for name in ("density", "temperature"))
    np.testing.assert_allclose(density[12:20, 12:20, 12:20], ball()[1][0], rtol=0.02)
    np.testing.assert_allclose(temperature, np.where(density > 0, 7, np.nan), rtol=1e-6)


@pytest.mark.parametrize("is_periodic", [False, True])
@pytest.mark.parametrize("field", [("io", "density"), ("deposit", "io_cic"), ("deposit", "io_density")])
def test_a_box_of_particles_has_the_voxels_of_the_whole(field, is_periodic):
    run = gas((ball()[0] + 0.4) % 1, ball()[1], is_periodic)
    part = saved(from_yt(run, field, 5, low=(0, 0.5, 0.75), high=(0.25, 1, 1)))
    np.testing.assert_allclose(part, saved(from_yt(run, field, 5))[:8, 16:, 24:], rtol=1e-6)


@pytest.mark.parametrize("field", ["density", "temperature"])
def test_kernels_that_do_not_keep_their_sums_are_refused(monkeypatch, field):
    monkeypatch.setattr(smoothing.Kernels, "_sums_within", lambda kernels, *ends: np.ones(len(kernels.particles)))
    with pytest.raises(BadVolume, match="would make its integral"):
        saved(from_yt(gas(*star()), ("io", field), 5))


@pytest.mark.parametrize("deposit", ["count", "mass", "density", "cic"])
def test_so_are_deposits_that_lose_particles(monkeypatch, deposit):
    run, field = gas(*ball()), ("deposit", f"io_{deposit}")
    saved(from_yt(run, field, 3))
    made = yt_particles._made_by_yt
    monkeypatch.setattr(yt_particles, "_made_by_yt", lambda *arguments: 0.98 * made(*arguments))
    with pytest.raises(BadVolume, match="integral 2% too low"):
        saved(from_yt(run, field, 3))


def snapshot(path, places, files=1, total=None):
    """One file of Gadget's, with particles of mass 1 in a box of 1."""
    counts = np.int32([0, 1, 0, 0, 0, 0])
    with h5py.File(path, "w") as file:
        header = file.create_group("Header").attrs
        header.update(NumPart_ThisFile=counts * len(places), NumPart_Total=counts * (total or len(places)))
        header.update(NumFilesPerSnapshot=files, MassTable=np.zeros(6), BoxSize=1.0, Time=3.0, Redshift=0.0)
        header.update(Omega0=0.0, OmegaLambda=0.0, HubbleParam=1.0)
        file["PartType1/Coordinates"], file["PartType1/Masses"] = places, np.ones(len(places))
        file["PartType1/ParticleIDs"] = np.arange(len(places))
    return path


def counted(path, **options):
    return saved(from_yt(path, ("deposit", "all_count"), 2, periodic="", **options)).sum()


def test_a_snapshot_that_lacks_a_file_is_refused(tmp_path):
    places = np.random.default_rng(0).random((3, 50, 3))
    for run, files in ("whole", 3), ("part", 2):
        for number in range(files):
            snapshot(tmp_path / f"{run}.{number}.hdf5", places[number], 3, 150)
    assert counted(tmp_path / "whole.0.hdf5") == 150
    with pytest.raises(BadVolume, match="3 files, and yt finds 2"):
        counted(tmp_path / "part.0.hdf5")
    assert counted(tmp_path / "part.0.hdf5", sparse=True) == 100


def test_so_is_one_with_particles_beyond_its_box(tmp_path):
    with pytest.raises(BadVolume, match=r"too low.*bounding_box"):
        counted(snapshot(tmp_path / "run.hdf5", ball()[0] - 0.3))


def test_a_mesh_needs_no_header_of_particles():
    run = yt.load_uniform_grid({"density": (np.ones((4, 4, 4)), "g/cm**3")}, (4, 4, 4))
    volume, run.parameters = from_yt(run, DENSITY), 0  # As yt leaves those of openPMD.
    assert mass_of(volume) == 1


def test_particles_that_yt_counts_and_does_not_read_are_refused():
    data = {f"particle_position_{axis}": np.full(3, 0.5) for axis in "xyz"} | {"particle_mass": np.ones(3)}
    run = yt.load_uniform_grid(data | {"density": np.ones((4, 4, 4))}, (4, 4, 4))
    assert run.particle_type_counts == {"io": 3} and counted(run) == 3
    run.stream_handler.fields[0].update({("io", name): np.zeros(0) for name in data})  # As for some of openPMD's files.
    with pytest.raises(BadVolume, match="yt reads none"):
        counted(run)


@pytest.mark.parametrize(
    "turn",
    [1 / 4, pytest.param(1 / 8, marks=pytest.mark.xfail(strict=True, reason="its slanting face is split too far"))],
)
def test_a_wedge_on_the_axis_takes_few_leaves(tmp_path, turn):
    faces = np.linspace(0, 1, 33), np.linspace(0, 2 * np.pi * turn, 17), np.linspace(-3, 3, 9)
    mesh_files.athena(path := tmp_path / "a.athdf", faces, {"rho": np.ones((32, 16, 8))}, "cylindrical")
    reading = Reading([DENSITY], [None])
    assert len(Output(str(path), Header.of(str(path), reading), reading).tree(None)) < 10_000
