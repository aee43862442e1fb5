"""The outputs of simulation codes become leaves with the same cells, or for curved grids the same mass."""

from __future__ import annotations

import mesh_files
import numpy as np
import pytest
import yt
from plotfiles import Blocks, around, athdf, plotfile

from dlvr import BadVolume, from_spherical, from_yt
from dlvr.leaves import tiers_of
from dlvr.readers.outputs import are_meshes, later_ones, listed
from dlvr.readers.yt_run import Header, Output, Reading

POINT = np.array([0.3, 0.55, -0.2])
DENSITY, MASS = ("gas", "density"), ("gas", "mass")


def peak(x, y, z):
    return 1 / (0.01 + (x - 0.3) ** 2 + (y - 0.55) ** 2 + (z + 0.2) ** 2) + x + 2


class Loaded:
    def __init__(self, run, arrays=(DENSITY,), block=None, processes=1, units=None, **options):
        reading = Reading(list(arrays), units or [None] * len(arrays), **options)
        self.output = Output(run, Header.of(run, reading), reading)
        self.tree = self.output.tree(block)
        self.fields = self.output.read(self.tree, processes)
        self.volume = self.output.volumes(self.tree.block)[0]

    def voxels(self, field=0):
        return voxels_of(self.volume, self.fields[field])

    def integral(self, field=0):
        sums = [np.nansum(self.fields[field].own(leaf), dtype=float) for leaf in range(len(self.tree))]
        return np.sum(
            sums * np.prod(self.volume.spacing * (self.tree.shape / self.tree.shape_at(self.tree.tiers)), axis=1)
        )


def voxels_of(volume, tiers):
    """Every leaf voxel's centre, sides and value."""
    tree, found = tiers.tree, []
    for leaf, tier in enumerate(tree.tiers):
        centres = np.column_stack([it.ravel() for it in np.broadcast_arrays(*tree.centres(leaf))])
        sides = np.broadcast_to(np.divide(tree.shape, tree.shape_at(tier)) * volume.spacing, centres.shape)
        found.append((volume.origin + centres * volume.spacing, sides, tiers.own(leaf).ravel().astype(float)))
    return [np.concatenate(each) for each in zip(*found, strict=True)]


def written(kind, folder):
    if kind == "athena":
        return yt.load(athdf(folder / "a.athdf", Blocks((24, 16, 8), [2, 2, 2], around(POINT)), {"rho": peak}))
    if kind == "ramses":
        return mesh_files.ramses(folder)
    base, ratios = {"2, 4": ((24, 16, 8), [2, 4]), "4": ((16, 24, 8), [4]), "flat": ((40, 24), [2, 4, 2])}[kind]
    return yt.load(plotfile(folder / "plt", Blocks(base, ratios, around(POINT)), {"density": peak}))


KINDS = "2, 4", "4", "flat", "athena", "ramses"


@pytest.mark.parametrize("block", [16, 32])
@pytest.mark.parametrize("kind", KINDS)
def test_each_voxel_has_the_finest_cell_that_holds_it(tmp_path, kind, block):
    run = written(kind, tmp_path)
    loaded = Loaded(run, block=block)
    centres, sides, values = loaded.voxels()
    cells, axes = run.all_data(), slice(run.dimensionality)
    units = loaded.volume.length_units
    middles, widths = (it.to_value(units)[:, axes] for it in (cells.fcoords, cells.fwidth))
    origin, found = np.array(loaded.volume.origin)[axes], np.zeros(len(values), int)
    for width in np.unique(widths, axis=0):
        own = np.all(widths == width, axis=1)
        table = np.full(np.rint(run.domain_width.to_value(units)[axes] / width).astype(int), np.nan)
        table[tuple(((middles[own] - origin) // width).astype(int).T)] = cells[DENSITY].to_value(loaded.volume.units)[
            own
        ]
        expected = table[tuple(((centres[:, axes] - origin) // width).astype(int).T)]
        is_here = np.isfinite(expected)
        np.testing.assert_array_equal(values[is_here], np.float32(expected[is_here]))
        assert np.all(sides[is_here, 0] < 1.001 * width[0])
        found += is_here
    assert np.all(found == 1)


def test_a_block_is_split_only_if_it_holds_a_finer_cell(tmp_path):
    run = plotfile(tmp_path / "plt", Blocks((48, 16, 16), [2, 2], around(POINT)), {"density": peak})
    tree = Loaded(str(run), block=16).tree
    assert tree.split == "1" + "000" + "1" + "0" * 8 + "0000" + "00"


@pytest.mark.parametrize("max_tier", [None, 0, 1])
@pytest.mark.parametrize("kind", KINDS)
def test_the_mass_is_kept_at_any_depth(tmp_path, kind, max_tier):
    run = written(kind, tmp_path)
    loaded = Loaded(run, [DENSITY, MASS], max_tier=max_tier, processes=2, units=[None, "Msun" * (kind == "ramses")])
    mass = run.all_data()[MASS].sum()
    depth = loaded.volume.spacing[2] if kind == "flat" else 1
    assert loaded.integral() / depth == pytest.approx(mass.to_value("g"), rel=1e-6)
    assert loaded.voxels(1)[2].sum() == pytest.approx(mass.to_value(loaded.output.volumes(16)[1].units), rel=1e-6)
    assert loaded.tree.finest_tier == max_tier or max_tier is None


def test_a_field_that_needs_neighbours(tmp_path):
    blocks = Blocks((16, 16, 16), [2], around(POINT))
    fields = {"density": lambda x, y, z: 3 * x}
    blocks.are_leaves[0][:] = True  # yt takes neighbours from the covered cells.
    values = Loaded(str(plotfile(tmp_path / "plt", blocks, fields)), ["density_gradient_x"]).voxels()[2]
    assert np.isnan(values).any() and np.nanmedian(values) == pytest.approx(3)


@pytest.mark.parametrize(
    ("base", "ratios", "block"), [((64, 64, 64), [], 32), ((64, 64, 64), [2, 2], 16), ((256, 256), [], 128)]
)
def test_the_block_suits_the_mesh(tmp_path, base, ratios, block):
    blocks = Blocks(base, ratios, lambda level, low, high: not np.any((low + 1) * 2**level % 4))
    assert Loaded(str(plotfile(tmp_path / "plt", blocks, {"density": peak}))).tree.block == block


@pytest.mark.parametrize(
    ("ratios", "field", "options", "words"),
    [
        ([2], lambda x, y, z: 1e50 * x, {}, "float32.*--scale"),
        ([2], peak, {"arrays": ["densty"]}, "no field 'densty'. Is it density"),
        ([2], peak, {"low": (0, 0, 0)}, "loaded whole"),
        ([2], peak, {"max_tier": -1}, "whole number"),
        ([2] * 27, peak, {}, "--max-tier 26"),
    ],
)
def test_what_cannot_be_kept_is_refused(tmp_path, ratios, field, options, words):
    run = plotfile(tmp_path / "plt", Blocks((16, 16, 8), ratios, around(POINT + 1e-3)), {"density": field})
    with pytest.raises(BadVolume, match=words):
        Loaded(str(run), **options)


@pytest.mark.parametrize("max_tier", [None, 0])
def test_a_mesh_that_refines_by_three_is_averaged(max_tier):
    grids = [
        {"left_edge": [0] * 3, "right_edge": [3.0**-level] * 3, "level": level, "dimensions": [18] * 3}
        | {"density": (np.random.default_rng(level).random((18,) * 3) + 10**level, "g/cm**3")}
        for level in range(3)
    ]
    run = yt.load_amr_grids(grids, [18] * 3, refine_by=3)
    loaded = Loaded(run, max_tier=max_tier, processes=2)
    assert loaded.tree.finest_tier == (4 if max_tier is None else 0)
    assert loaded.integral() == pytest.approx(float(run.all_data()[MASS].sum()), rel=1e-6)
    with pytest.raises(BadVolume, match="load its density"):
        Loaded(run, [MASS])


@pytest.mark.parametrize("depth", [1, 6])
def test_so_is_a_stretched_one(tmp_path, depth):
    faces = np.geomspace(1, 101, 41), np.linspace(-1, 1, 21), np.linspace(0, 3, depth + 1)
    density = np.random.default_rng(0).random((40, 20, depth)) + (np.arange(40) == 0)[:, None, None]
    loaded = Loaded(mesh_files.athena(tmp_path / "a.athdf", faces, {"rho": density}))
    centres, sides, values = loaded.voxels()
    assert loaded.integral() == pytest.approx(np.einsum("i,j,k,ijk", *map(np.diff, faces), density), rel=1e-6)
    assert np.all(sides[:, 0] <= np.diff(faces[0])[np.searchsorted(faces[0], centres[:, 0]) - 1] * 1.01)
    assert values.max() == np.float32(density.max())


def test_a_plotfile_may_name_both_castro_and_amrex(tmp_path):
    run = plotfile(tmp_path / "plt", Blocks((8, 8, 8), [], None), {"density": lambda x, y, z: 3.0})
    rule = "=" * 78
    lines = (
        rule,
        " Castro Job Information",
        rule,
        "-x: open",
        "-y: open",
        "-z: open",
        "AMReX git describe: 1",
        rule,
        " Inputs File Parameters",
        rule,
    )
    lines += ("geometry.is_periodic = 0 0 0",)
    (run / "job_info").write_text("\n".join(lines) + "\n")
    assert Loaded(str(run)).integral() == pytest.approx(3)


def test_a_truncated_file_is_named(tmp_path):
    run = plotfile(tmp_path / "plt7", Blocks((16, 16, 8), [2], around(POINT)), {"density": peak})
    (cells := run / "Level_1" / "Cell_D_0").write_bytes(cells.read_bytes()[:-100])
    with pytest.raises(BadVolume, match="plt7: yt cannot read it"):
        Loaded(str(run))


def test_gaps_are_refused_unless_they_are_meant(tmp_path):
    blocks = Blocks((16, 16, 8), [2], around(POINT))
    blocks.are_leaves[1][3] = False
    run = str(athdf(tmp_path / "a.athdf", blocks, {"rho": peak}))
    with pytest.raises(BadVolume, match="--allow-gaps"):
        Loaded(run)
    assert np.isnan(Loaded(run, allow_gaps=True).voxels()[2]).sum() == 8**3


def curved(geometry, edges, density):
    """With yt's order of axes: r, theta, phi or r, z, theta."""
    shape = [len(each) - 1 for each in edges]
    places = np.ix_(*((each[1:] + each[:-1]) / 2 for each in edges))
    data = {"density": (np.broadcast_to(density(*places), shape).copy(), "g/cm**3")}
    data["temperature"] = (np.full(shape, 5.0), "K")
    place = {"bbox": np.array([each[[0, -1]] for each in edges]), "cell_widths": list(map(np.diff, edges))}
    r, polar, phi = edges
    sizes = (
        (np.diff(r**3) / 3, -np.diff(np.cos(polar))) if geometry == "spherical" else (np.diff(r**2) / 2, np.diff(polar))
    )
    mass = np.einsum("i,j,k,ijk", *sizes, np.diff(phi), data["density"][0])
    return yt.load_uniform_grid(data, shape, geometry=geometry, **place), mass


ROUND, POLES = np.array([0, 2 * np.pi]), np.linspace(0, np.pi, 13)
CURVED = {
    "a star": (
        "spherical",
        (np.geomspace(1e-2, 10, 25), POLES, np.linspace(0, 2 * np.pi, 9)),
        lambda r, t, p: r**-4 * (2 + np.sin(p)),
    ),
    "a flat star": ("spherical", (np.geomspace(1e-2, 1, 21), POLES, ROUND), lambda r, t, p: r**-3 * t),
    "a wedge": ("spherical", (np.linspace(0.5, 1, 9), POLES[3:7], np.r_[-0.5, 0, 0.7]), lambda r, t, p: r + t + p),
    "a jet": (
        "cylindrical",
        (np.r_[0, np.geomspace(0.01, 1, 9)], np.linspace(-0.2, 0.1, 4), ROUND),
        lambda r, z, t: (1 + z) / r**3,
    ),
    "half a disc": ("cylindrical", (np.geomspace(0.1, 1, 17), np.r_[0, 0.1, 0.2], POLES), lambda r, z, t: z * t / r**2),
}


@pytest.mark.parametrize("case", CURVED)
def test_a_curved_grid_keeps_its_mass_and_its_cells(case):
    geometry, edges, density = CURVED[case]
    run, mass = curved(geometry, edges, density)
    loaded = Loaded(run, [DENSITY, "temperature"], processes=2)
    assert loaded.integral() == pytest.approx(mass, rel=0.01)
    centres, sides, values = loaded.voxels()
    assert np.nanmax(values) == pytest.approx(run.index.grids[0][DENSITY].d.max(), rel=0.01)
    assert set(loaded.voxels(1)[2][np.isfinite(values)]) == {5}
    radii = np.linalg.norm(centres[np.isfinite(values), : 3 if geometry == "spherical" else 2], axis=1)
    assert np.all(sides[np.isfinite(values), 0] <= np.diff(edges[0])[np.searchsorted(edges[0][1:-1], radii)])


def test_from_yt_puts_a_cylinder_on_equal_voxels():
    run, mass = curved(*CURVED["half a disc"])
    volume = from_yt(run, DENSITY, side=100)
    values = volume.read(tuple(map(slice, volume.shape)))
    assert values.shape == (10, 100, 100) and np.isnan(values[:, :50]).all()
    assert np.nansum(values, dtype=float) * np.prod(volume.spacing) == pytest.approx(mass, rel=0.01)


def test_a_refined_run_in_r_and_z_is_turned_about_its_axis(tmp_path):
    blocks = Blocks((16, 24), [2, 2], around(np.array([0.1, 1.5])), low=0.0)
    fields = {"density": lambda r, z, _: 1 / (0.01 + r**2 + (z - 1.5) ** 2) ** 2}
    run = yt.load(plotfile(tmp_path / "plt", blocks, fields, coordinates=1))
    loaded, cells = Loaded(run), run.all_data()
    rings = 2 * np.pi * cells["index", "r"] * cells["index", "dr"] * cells["index", "dz"]
    assert loaded.integral() == pytest.approx(float((cells[DENSITY] * rings).sum().d), rel=0.01)
    centres, _, values = loaded.voxels()
    assert np.linalg.norm(centres[np.nanargmax(values)] - [0, 0, 1.5]) < 0.04 and np.nanmin(values) > 0


def test_so_is_one_in_r_and_theta(tmp_path):
    blocks = Blocks((16, 16), [2], around(np.array([0.6, 0.6])), low=0.5, step=[1 / 16, 1 / 8])
    loaded = Loaded(str(plotfile(tmp_path / "plt", blocks, {"density": lambda r, t, _: r < 1}, coordinates=2)))
    assert loaded.integral() == pytest.approx(2 * np.pi * 0.875 / 3 * (np.cos(0.5) - np.cos(2.5)), rel=0.01)
    assert np.nanmin(loaded.voxels()[2]) == 0


def test_a_run_in_r_and_phi_is_a_slab(tmp_path):
    faces = np.linspace(0.5, 1, 9), np.linspace(0, 2 * np.pi, 257), np.r_[-0.5, 0.5]
    loaded = Loaded(mesh_files.athena(tmp_path / "a.athdf", faces, {"rho": np.full((8, 256, 1), 2.0)}, "cylindrical"))
    assert loaded.tree.shape == (64, 64, 1) and loaded.tree.finest_tier > 0
    assert loaded.integral() / loaded.volume.spacing[2] == pytest.approx(2 * np.pi * 0.75, rel=0.01)


def test_a_density_keeps_its_mass_even_at_the_edge():
    edges = np.r_[0.5, 0.53, 0.75, 1], np.pi / 2 + np.r_[-0.04, 0.04], np.r_[0, 0.5, 1]
    run, mass = curved("spherical", edges, lambda r, t, p: r**-30)
    assert Loaded(run, [DENSITY, "temperature"]).integral() == pytest.approx(mass, rel=0.01)
    with pytest.raises(BadVolume, match=r"density would make its integral .* too high.*--edges dilute"):
        Loaded(run, [DENSITY, "temperature"], max_tier=0)
    loaded = Loaded(run, [DENSITY, "temperature"], max_tier=0, edges="dilute")
    assert loaded.integral() == pytest.approx(mass, rel=0.01)
    np.testing.assert_array_equal(loaded.voxels(1)[2], np.where(loaded.voxels()[2] > 0, 5, np.nan))


def test_too_many_leaves_are_refused_with_a_tier_that_fits():
    run, mass = curved("spherical", (np.linspace(0, 1, 5001), POLES, ROUND), lambda r, t, p: 2 - r)
    with pytest.raises(BadVolume, match=r"262,144\. Limit its depth with --max-tier 5"):
        Loaded(run)
    assert Loaded(run, max_tier=0).integral() == pytest.approx(mass, rel=0.01)


def test_an_array_on_a_spherical_grid_can_be_refined():
    r, theta, phi = CURVED["a flat star"][1]
    run, mass = curved(*CURVED["a flat star"])
    series = np.stack([0 * (cells := run.index.grids[0][DENSITY].d), cells])
    volume = from_spherical(series, r=r, theta=theta, phi=phi, axes="xyz", refined=True, at=1, scale=2)
    _, sides, values = voxels_of(volume, tiers_of(volume, 16))
    assert np.nansum(values * sides.prod(axis=1)) == pytest.approx(2 * mass, rel=0.01)
    assert np.nanmax(values) == pytest.approx(2 * cells.max(), rel=0.01)


def test_outputs_are_told_from_plain_arrays(tmp_path):
    for kind in "4", "athena", "ramses":
        assert are_meshes([written(kind, tmp_path).parameter_filename])
    assert listed(tmp_path / "plt" / "Header") == [str(tmp_path / "plt")]
    np.save(tmp_path / "a.npy", np.ones((2, 2, 2)))
    (tmp_path / "raw").write_bytes(bytes(100))
    assert not any(are_meshes([tmp_path / name]) for name in ("a.npy", "raw", "absent", "."))


def test_an_output_stands_for_those_that_count_on_from_it(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    later = ["b.out2.00010.h5", "b.out2.100000.h5"]
    for name in *later, "b.out2.00009.h5", "b.out3.00011.h5", "b.out2.00010.h5.xdmf", "DD07/DD07", "DD08/DD08":
        (tmp_path / name).parent.mkdir(exist_ok=True)
        (tmp_path / name).touch()
    assert sorted(later_ones(later[0], [])) == later == listed("b.out2.*0.h5*")
    assert sorted(later_ones("DD07/DD07", [])) == ["DD07/DD07", "DD08/DD08"]
