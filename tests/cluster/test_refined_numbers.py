"""Values, boxes, reductions and projections of refined datasets, against NumPy on the finest tier's whole grid."""

from __future__ import annotations

import json

import numpy as np
import pytest

import dlvr

ORIGIN, SPACING = np.array([-3.0, 10, 0.5]), np.array([0.5, 0.25, 1])


class Mesh:
    """Random voxels, refined around a point. `fine` and `weights` repeat them on the finest tier's grid."""

    def __init__(self, shape, finest, around, seed=0):
        def is_split(tier, places):
            voxel = np.multiply(around, np.where(np.array(shape) > 1, 1 << tier, 0))
            return (tier < finest) & np.all(places == voxel // 16, axis=1)

        self.tree = tree = dlvr.Tree(shape, 16, is_split)
        random = np.random.default_rng(seed)
        sizes = [[cut.stop - cut.start for cut in tree.voxels(leaf)] for leaf in range(len(tree))]
        self.leaves = [random.uniform(1, 9, size).astype("f4") for size in sizes]
        for leaf in self.leaves:
            leaf[random.random(leaf.shape) < 0.05] = np.nan
        self.value = np.concatenate(self.leaves, axis=None).astype(float)
        centres = [np.stack(np.broadcast_arrays(*tree.centres(leaf)), -1).reshape(-1, 3) for leaf in range(len(tree))]
        self.centre = ORIGIN + SPACING * np.concatenate(centres)
        shares = np.prod(np.divide(shape, tree.shape_at(tree.tiers)), axis=1)
        self.volume = np.repeat(shares, [leaf.size for leaf in self.leaves]) * SPACING.prod()

    def source(self):
        return dlvr.from_leaves(self.tree, self.leaves, origin=ORIGIN, spacing=SPACING)

    def fine(self, tier):
        values = np.empty(self.tree.shape_at(tier)[::-1])
        for leaf, own in enumerate(self.leaves):
            times = (self.tree.shape_at(tier) // self.tree.shape_at(self.tree.tiers[leaf]))[::-1]
            cuts = zip(self.tree.voxels(leaf), times, strict=True)
            values[tuple(slice(cut.start * n, cut.stop * n) for cut, n in cuts)] = np.kron(own, np.ones(times))
        return values

    def cubes(self, tier):
        """The finest voxels, with the axes 1, 3 and 5 inside one of the tier's."""
        fine = self.fine(max(tier, self.tree.finest_tier))
        coarse = self.tree.shape_at(tier)[::-1]
        return fine.reshape(np.stack([coarse, fine.shape // coarse], -1).ravel())


MESHES = {"solid": Mesh((24, 16, 10), 3, (17.3, 6.1, 7.7)), "flat": Mesh((40, 24, 1), 5, (17.3, 6.1, 0))}
DEEP = Mesh((16, 16, 16), 24, (8, 8, 8))
pytestmark = pytest.mark.filterwarnings("ignore:Mean of empty slice", "ignore:All-NaN")
each_mesh = pytest.mark.parametrize("name", MESHES)


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(holders=5)


@pytest.fixture(scope="module")
def client(cluster):
    with dlvr.Client.local(cluster.dir) as client:
        for name, mesh in MESHES.items():
            client.upload(f"mesh_{name}", mesh.source(), progress=False)
        client.upload("mesh_deep", DEEP.source(), progress=False)
        yield client


@pytest.mark.parametrize("name", [*MESHES, "deep"])
def test_statistics_weigh_each_voxel_by_its_volume(client, name):
    mesh = MESHES.get(name, DEEP)
    centre = mesh.centre[np.argmin(mesh.volume)] + 1e-9
    radius = np.linalg.norm(mesh.centre - centre, axis=1)
    low = centre - [0.7, 0.3, 1.1]
    for options, is_in in (
        ({}, True),
        ({"sphere": (centre, 2.1)}, radius <= 2.1),
        ({"low": low}, np.all(mesh.centre >= low, axis=1)),
    ):
        counts = np.isfinite(mesh.value) & is_in
        value, volume = mesh.value[counts], mesh.volume[counts]
        found = client.statistics(f"mesh_{name}", **options)
        mean = np.average(value, weights=volume)
        expected = volume.sum(), value @ volume, mean, np.average((value - mean) ** 2, weights=volume) ** 0.5
        assert (found.volume, found.integral, found.mean, found.std) == pytest.approx(expected, rel=1e-11)
        assert (found.count, found.min, found.max) == (value.size, value.min(), value.max())
        assert any(np.allclose(found.max_at, at, rtol=1e-15) for at in mesh.centre[counts][value == value.max()])


@pytest.mark.parametrize("name", [*MESHES, "deep"])
def test_profiles_reach_down_to_the_finest_voxels(client, name):
    mesh = MESHES.get(name, DEEP)
    centre = mesh.centre[np.argmin(mesh.volume)] + 1e-9
    found = client.profile(f"mesh_{name} * x", centre=centre, bins=20, scale="log", weight=f"mesh_{name}")
    counts = np.isfinite(mesh.value)
    radius, value = np.linalg.norm(mesh.centre - centre, axis=1)[counts], mesh.value[counts]
    terms = (value * mesh.centre[counts, 0]).astype("f4") * value * mesh.volume[counts]
    assert found.count.sum() == counts.sum() and 0 < found.count[:3].sum() < 1000
    assert found.integral == pytest.approx(np.histogram(radius, found.edges, weights=terms)[0], rel=1e-6, abs=1e-12)


@each_mesh
def test_a_histogram_has_counts_and_volumes(client, name):
    mesh, found = MESHES[name], client.histogram(f"mesh_{name}", bins=12)
    assert np.array_equal(found.count, np.histogram(mesh.value, found.edges)[0])
    assert found.volume == pytest.approx(np.histogram(mesh.value, found.edges, weights=mesh.volume)[0])
    assert np.array_equal(found.weight_integral, found.volume)


@each_mesh
def test_a_phase_plot_that_is_weighted_by_a_density_gives_each_bins_mass(client, name):
    mesh, density = MESHES[name], f"mesh_{name}"
    found = client.phase(density, f"2 * {density}", bins=(5, 7), weight=density)
    counts = np.isfinite(mesh.value)
    value, mass = mesh.value[counts], (mesh.value * mesh.volume)[counts]
    assert found.weight_integral == pytest.approx(np.histogram2d(value, 2 * value, found.edges, weights=mass)[0])
    assert found.weight_integral.sum() == pytest.approx(client.statistics(density).integral, rel=1e-12)


@each_mesh
@pytest.mark.parametrize("tier", [0, 2, 3])
def test_boxes_and_slices_are_of_the_tiers_field(client, name, tier):
    field = np.nanmean(MESHES[name].cubes(tier), axis=(1, 3, 5)).astype("f4")
    box = client.voxels(f"mesh_{name}", tier=tier)
    assert np.array_equal(box.values, field, equal_nan=True)
    assert box.spacing == pytest.approx(SPACING * MESHES[name].tree.shape / field.shape[::-1])
    plane = client.slice(f"mesh_{name}", "x", ORIGIN[0] + 17.3 * SPACING[0], tier=tier)
    assert np.array_equal(plane.values, field[:, :, int(17.3 * 2**tier)], equal_nan=True)


@each_mesh
def test_by_default_a_box_has_the_finest_tier_that_it_meets(client, cluster, tmp_path, name):
    finest = MESHES[name].tree.finest_tier
    assert client.voxels(f"mesh_{name}", high=ORIGIN + SPACING).tier == 0
    assert client.voxels(f"mesh_{name}").tier == finest
    report = json.loads(cluster.run("read", "--dataset", f"mesh_{name}", "-o", tmp_path / "box.npy", "--json").stdout)
    assert report["tier"] == finest
    assert np.array_equal(np.load(tmp_path / "box.npy"), MESHES[name].fine(finest), equal_nan=True)


def test_a_value_is_that_of_the_leaf_that_holds_the_point(client):
    for n in np.random.default_rng(1).choice(DEEP.value.size, 40):
        assert np.array_equal(client.value("mesh_deep", DEEP.centre[n]), DEEP.value[n], equal_nan=True)


@each_mesh
@pytest.mark.parametrize(("tier", "axis"), [(0, "z"), (1, "x"), (3, "y"), (3, "z")])
def test_a_projection_takes_in_every_leaf_whole(client, name, tier, axis):
    mesh, along = MESHES[name], 2 - "xyz".index(axis)
    cubes, summed = mesh.cubes(tier), (2 * along, 1, 3, 5)
    length = (SPACING * mesh.tree.shape)[2 - along]
    for kind, expected in (
        ("integral", np.nan_to_num(cubes).mean(axis=summed) * length),
        ("mean", np.nanmean(cubes, axis=summed)),
        ("min", np.nanmin(cubes, axis=summed)),
    ):
        found = client.project(f"mesh_{name}", axis, kind, tier=tier)
        assert found.values == pytest.approx(expected, rel=1e-11, nan_ok=True)


def test_a_projection_of_a_deep_mesh_keeps_its_mass(client):
    found = client.project("mesh_deep")
    left, right, bottom, top = found.extent
    assert found.values.shape == (1024, 1024) and found.tier == 6
    mass = found.values.mean() * (right - left) * (top - bottom)
    assert mass == pytest.approx(np.nansum(DEEP.value * DEEP.volume), rel=1e-11)


@pytest.mark.parametrize("axis", [(1, 2, 0.5), (0, 0, 1), (1, 1, 0)])
def test_rays_see_what_they_would_in_the_finest_tiers_grid(client, axis):
    client.upload("mesh_spread", MESHES["solid"].fine(3), origin=ORIGIN, spacing=SPACING / 8, progress=False)
    refined, spread = (client.project(name, axis, pixels=96).values for name in ("mesh_solid", "mesh_spread"))
    assert refined == pytest.approx(spread, rel=1e-7, abs=1e-7)
    refined, spread = (client.slice(name, axis, pixels=96, level=0).values for name in ("mesh_solid", "mesh_spread"))
    assert np.array_equal(refined, spread, equal_nan=True)


def test_a_series_follows_its_mesh_and_fields_need_the_same_one(client):
    first, later = MESHES["solid"], Mesh((24, 16, 10), 1, (2, 2, 2), seed=1)
    client.upload("mesh_moving", first.source(), later.source(), progress=False)
    client.upload("mesh_still", first.source(), first.source(), progress=False)
    masses = [np.nansum(mesh.value * mesh.volume) for mesh in (first, later)]
    assert client.statistics("mesh_moving", timesteps="all").integral == pytest.approx(masses)
    assert client.statistics("mesh_moving - mesh_still", timestep=0).max == 0
    with pytest.raises(dlvr.Refused, match="other leaves") as refusal:
        client.statistics("mesh_moving - mesh_still", timestep=1)
    assert refusal.value.status == 409
    with pytest.raises(dlvr.Refused, match="other leaves"):
        client.derive("mesh_change", "mesh_moving - mesh_still", progress=False)


@pytest.mark.parametrize("name", [*MESHES, "deep"])
def test_a_derived_dataset_has_the_bytes_that_an_upload_would(client, cluster, name):
    mesh = MESHES.get(name, DEEP)
    client.upload(f"other_{name}", mesh.source(), progress=False)  # On other holders.
    client.derive(f"derived_{name}", f"mesh_{name} * other_{name} + y", progress=False)
    leaves = [
        own.astype(float) ** 2 + (ORIGIN[1] + SPACING[1] * mesh.tree.centres(leaf)[1])
        for leaf, own in enumerate(mesh.leaves)
    ]
    # A copy takes an upload only of the very same blocks, margins included.
    cluster.run("dataset copy", f"derived_{name}", f"copy_{name}")
    client.upload(f"copy_{name}", dlvr.from_leaves(mesh.tree, leaves, origin=ORIGIN, spacing=SPACING), progress=False)


@pytest.mark.parametrize(
    ("query", "status"), [("tier=26", 413), ("tier=27", 400), ("tier=-1", 400), ("tier=26&max=4,4,4", 200)]
)
def test_tiers_have_their_limits(client, cluster, query, status):
    assert cluster.call("GET", f"/v1/datasets/mesh_deep/timesteps/0/voxels?{query}").status == status
