"""from_yt, which reads in pieces, against what yt gives for the whole domain."""

from __future__ import annotations

import numpy as np
import pytest
import yt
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


@pytest.mark.parametrize("field", [("io", "density"), ("deposit", "io_density"), ("deposit", "io_cic")])
def test_particles(field):
    count = 300
    data = {f"particle_position_{axis}": RANDOM.random(count) for axis in "xyz"}
    data["particle_mass"] = np.ones(count)
    if field == ("io", "density"):
        data |= {"smoothing_length": np.full(count, 0.2), "density": 1 + RANDOM.random(count)}
    dataset = yt.load_particles(data, bbox=np.array([[0, 1.0]] * 3))
    expected = dataset.arbitrary_grid([0, 0, 0], [1, 1, 1], [16] * 3)[field].d
    np.testing.assert_allclose(in_pieces(from_yt(dataset, field, level=4), side=8), expected, rtol=1e-5)


def test_a_list_of_particles_is_refused():
    data = {f"particle_position_{axis}": RANDOM.random(9) for axis in "xyz"} | {"particle_mass": np.ones(9)}
    with pytest.raises(BadVolume, match="deposit"):
        from_yt(yt.load_particles(data), ("io", "particle_mass"), level=3)


@pytest.mark.parametrize(
    ("options", "words"),
    [
        ({"geometry": "spherical"}, "spherical"),
        ({"geometry": "cylindrical"}, "cylindrical"),
        ({"cell_widths": [np.array([0.1, 0.2, 0.7]), np.full(4, 0.25), np.full(5, 0.2)]}, "stretched"),
    ],
)
def test_grids_that_are_no_box_of_equal_cells_are_refused(options, words):
    with pytest.raises(BadVolume, match=words):
        from_yt(yt.load_uniform_grid({"f": RAMP.T}, (3, 4, 5), **options), ("stream", "f"))


def test_snapshots_are_put_in_the_order_of_their_own_times():
    snapshots = [yt.load_uniform_grid({"f": RAMP.T}, (3, 4, 5), sim_time=time) for time in (2, 1, 0)]
    volumes = [from_yt(snapshot, ("stream", "f")) for snapshot in snapshots]
    assert [(volume.time, volume.time_units) for volume in as_volumes(volumes, {})] == [
        (n, "code_time") for n in (0, 1, 2)
    ]
    for volume in volumes:
        volume.time += 10  # The user's own times may fall.
    assert [volume.time for volume in as_volumes(volumes, {})] == [12, 11, 10]
