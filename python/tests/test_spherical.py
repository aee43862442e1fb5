"""A spherical grid's voxels are the means of its cells, whatever their sizes."""

from __future__ import annotations

import numpy as np
import pytest
import yt
from test_volume import whole
from test_yt import in_pieces

from dlvr import BadVolume, from_spherical, from_yt
from dlvr.readers.pasting import overlaps

R, PHI = np.geomspace(0.01, 10, 49), np.linspace(0, 2 * np.pi, 13)
THETA = np.pi / 2 + np.array([-np.pi / 2, -1, -0.4, -0.1, -0.02, -0.004, 0, 0.004, 0.02, 0.1, 0.4, 1, np.pi / 2])
VOLUMES = np.einsum("i,j,k", np.diff(R**3) / 3, -np.diff(np.cos(THETA)), np.diff(PHI))


def dense(cells):
    density = np.ones(VOLUMES.shape)
    density[cells] = 1e12
    return density


def from_arrays(density, **options):
    return from_spherical(density, r=R, theta=THETA, phi=PHI, axes="xyz", **options)


def through_yt(density, **options):
    edges = R, THETA, PHI
    place = {"bbox": np.array([each[[0, -1]] for each in edges]), "cell_widths": list(map(np.diff, edges))}
    run = yt.load_uniform_grid({"density": (density, "g/cm**3")}, density.shape, geometry="spherical", **place)
    return from_yt(run, ("gas", "density"), **options)


@pytest.mark.parametrize("load", [from_arrays, through_yt])
@pytest.mark.parametrize("side", [32, 45])
@pytest.mark.parametrize("cells", [np.s_[:10], np.s_[20], np.s_[:45, 5:7]], ids=["core", "shell", "disc"])
def test_mass_in_cells_that_hold_no_voxels_centre_is_kept(load, side, cells):
    volume = load(density := dense(cells), side=side)
    mass = np.nansum(whole(volume), dtype=float) * np.prod(volume.spacing)
    assert mass == pytest.approx(np.sum(density * VOLUMES), rel=0.02)


@pytest.mark.parametrize("side", [63, 64])
@pytest.mark.parametrize("cells", [np.s_[6], np.s_[12], np.s_[7, 15:17], np.s_[9, 15:17], np.s_[9:12, 15, 3]])
def test_so_is_that_of_cells_about_a_voxel_thick(side, cells):
    r, theta = np.linspace(0, 1, 33), np.linspace(0, np.pi, 33)
    volumes = np.einsum("i,j,k", np.diff(r**3) / 3, -np.diff(np.cos(theta)), np.diff(PHI))
    density = np.zeros(volumes.shape)
    density[cells] = 1
    volume = from_spherical(density, r=r, theta=theta, phi=PHI, axes="xyz", side=side)
    mass = np.nansum(whole(volume), dtype=float) * np.prod(volume.spacing)
    assert mass == pytest.approx(volumes[cells].sum(), rel=0.01)


ANGLES = np.linspace(0, np.pi, 9)
AT_THE_EDGE = {
    "a skin on the inner boundary": (np.r_[0.2, 0.205, 0.6, 1], ANGLES, PHI, np.s_[0]),
    "a skin on the outer one": (np.r_[0, 0.5, 0.995, 1], ANGLES, PHI, np.s_[2]),
    "a skin on a small hole": (np.r_[0.03, 0.032, 0.6, 1], ANGLES, PHI, np.s_[0]),
    "a disc": (np.linspace(0.5, 1, 9), np.pi / 2 + np.r_[-0.05, 0, 0.05], PHI, np.s_[:]),
    "a disc that is thinner than a voxel": (np.linspace(0.5, 1, 9), np.pi / 2 + np.r_[-0.004, 0, 0.004], PHI, np.s_[:]),
    "a thin wedge": (np.linspace(0.5, 1, 9), ANGLES, np.r_[-0.02, 0, 0.03], np.s_[:]),
}


def at_the_edge(case, **options):
    """The voxels' values and their mass, as a share of the cells'."""
    r, theta, phi, cells = AT_THE_EDGE[case]
    volumes = np.einsum("i,j,k", np.diff(r**3) / 3, -np.diff(np.cos(theta)), np.diff(phi))
    density = np.zeros(volumes.shape)
    density[cells] = 1
    volume = from_spherical(density, r=r, theta=theta, phi=phi, axes="xyz", **options)
    values = whole(volume)
    return values, np.nansum(values, dtype=float) * np.prod(volume.spacing) / volumes[cells].sum()


@pytest.mark.parametrize("side", [32, 45])
@pytest.mark.parametrize("case", AT_THE_EDGE)
def test_so_is_that_at_the_grids_own_edge_or_the_load_is_refused(case, side):
    try:
        assert at_the_edge(case, side=side)[1] == pytest.approx(1, rel=0.01)
    except BadVolume as refusal:
        assert "--side" in str(refusal) and "--edges dilute" in str(refusal)
    values, mass = at_the_edge(case, side=side, edges="dilute")
    assert mass == pytest.approx(1, rel=0.01) and np.nanmax(values) <= 1


def test_smaller_voxels_keep_the_mass_at_the_edge():
    with pytest.raises(BadVolume, match=r"integral 32\.\d% too high"):
        at_the_edge("a disc", side=32)
    assert at_the_edge("a disc", side=256, low=(-1, -1, -0.0625), high=(1, 1, 0.0625))[1] == pytest.approx(1, rel=0.01)


def test_filled_edges_have_the_cells_values_wherever_there_is_mass():
    filled, diluted = (at_the_edge("a thin wedge", side=32, edges=edges)[0] for edges in ("fill", "dilute"))
    np.testing.assert_array_equal(filled, np.where(diluted > 0, 1, np.nan))


def test_diluting_changes_only_the_voxels_that_lack_data():
    values = np.ones(VOLUMES.shape)
    values[:, :, 6:] = np.nan
    diluted = whole(from_arrays(values, side=33, edges="dilute"))
    assert np.all(diluted[9:24, 18:24, 9:24] == 1)
    np.testing.assert_allclose(diluted[9:24, 16, 9:24], 0.5, atol=0.06)


def test_points_may_lie_on_the_centre_the_poles_and_both_sides_of_the_seam():
    points = {"r": np.linspace(0, 0.95, 10), "theta": np.linspace(0, np.pi, 7), "phi": np.linspace(0, 2 * np.pi, 9)}
    volume = from_spherical(np.ones((10, 7, 9)), **points, axes="xyz")
    assert np.nansum(whole(volume)) * np.prod(volume.spacing) == pytest.approx(
        4 / 3 * np.pi * (0.95 * 19 / 18) ** 3, rel=0.01
    )


def test_rings_misplace_a_24th_of_a_jump_on_average_and_an_eighth_at_most():
    """The bounds of check_means() follow from these. See journal/small-spherical-cells.md."""
    r, errors = 990 + np.r_[0, 12 + 4.05 * np.arange(10), 70], []
    values, angles = np.arange(11.0) % 2, {"theta": np.pi / 2 + np.r_[-0.01, 0.01], "phi": np.r_[-0.01, 0.01]}
    for low in 1000 + (np.arange(20) + 0.5) / 20:
        box = {"low": (low, -0.5, -0.5), "high": (low + 44, 0.5, 0.5), "side": 44}
        found = whole(from_spherical(values[:, None, None], r=r, **angles, axes="xyz", **box))
        errors.append(abs(found - overlaps(low + np.arange(45), r) @ values))
    assert np.sum(errors) / 200 == pytest.approx(1 / 24, rel=0.05) and np.max(errors) <= 1 / 8


def test_a_voxel_is_the_same_in_every_piece():
    volume = from_arrays(np.random.default_rng(0).random(VOLUMES.shape), side=20)
    np.testing.assert_array_equal(in_pieces(volume).T, whole(volume))


@pytest.mark.parametrize("load", [from_arrays, through_yt])
def test_the_default_box_says_which_shells_it_averages(load):
    with pytest.warns(UserWarning, match=r"from r = 0\.01 to 0\.75.* averaged.*--min"):
        load(dense(0))


def test_a_fill_value_is_not_averaged():
    values = np.full(VOLUMES.shape, 7, "i2")
    values[:12] = -999
    volume = from_arrays(values, side=16, fill_values=[-999], scale=2, edges="fill")
    assert set(whole(volume)[np.isfinite(whole(volume))]) == {14}
    with pytest.raises(BadVolume, match="cannot be set later"):
        volume.fill_values = [7]


def test_a_refined_patch_counts_in_place_of_the_cells_that_it_covers():
    bounds = np.array([[0, 2], [0, np.pi], [0, 2 * np.pi]])
    grids = [
        {"left_edge": bounds[:, 0], "right_edge": bounds[:, 1] / [2**level, 1, 1], "level": level}
        | {
            "dimensions": [8, 8 << level, 8 << level],
            "density": (np.full((8, 8 << level, 8 << level), value), "g/cm**3"),
        }
        for level, value in enumerate([1.0, 1.0, 1.0])
    ]
    grids[0]["density"][0][:4] = grids[1]["density"][0][:4] = 1e9
    grids[2]["density"][0][0] = 1e6
    run = yt.load_amr_grids(grids, [8] * 3, bounds, geometry="spherical")
    volume = from_yt(run, ("gas", "density"), side=12)
    mass = np.nansum(whole(volume), dtype=float) * np.prod(volume.spacing)
    assert mass == pytest.approx(4 / 3 * np.pi * (8 + 1e6 / 16**3), rel=0.05)
