"""A voxel that a reader computes has the same bits in every piece, or the margins of its blocks would differ."""

import numpy as np
import pytest
import yt
from test_yt import in_pieces

from dlvr import from_spherical, from_yt
from dlvr.readers import yt_particles
from dlvr.readers.yt_field import Field
from dlvr.readers.yt_levels import Mesh

RANDOM = np.random.default_rng(1)


@pytest.fixture(autouse=True)
def small_tiles(monkeypatch):
    monkeypatch.setattr(yt_particles, "_TILE_SHAPE", np.array([8, 8, 8]))
    monkeypatch.setattr(yt_particles, "_TILE_SHIFT", 3)
    monkeypatch.setattr(yt_particles, "_MOST_TILES_KEPT", 4)


def particles(places, side, **fields):
    data = {f"particle_position_{axis}": places[n] for n, axis in enumerate("xyz")} | fields
    return yt.load_particles(data | {"particle_mass": np.ones(places.shape[1])}, bbox=np.array([[0, side]] * 3))


@pytest.mark.parametrize("name", [("deposit", "io_cic"), ("io", "density")])
def test_particles_give_the_same_doubles_in_any_piece(name):
    """In float32, only one shared voxel in 10^8 would show it."""
    smoothed = {"smoothing_length": np.full(2000, 0.9), "density": 1 + RANDOM.random(2000)} if name[0] == "io" else {}
    dataset = particles(RANDOM.uniform(0, 7.1, (3, 2000)), 7.1, **smoothed)
    field, sizes = Field(Mesh(dataset, None), name, None, {}), np.full(3, 16)
    whole = yt_particles.ParticleGrid(field, sizes, 0 * sizes, sizes).read(0 * sizes, sizes)
    part = yt_particles.ParticleGrid(field, sizes, 0 * sizes, sizes).read(np.array([5, 3, 10]), np.array([16, 12, 13]))
    np.testing.assert_array_equal(part, whole[5:, 3:12, 10:13])
    if smoothed:
        assert whole.mean() * 7.1**3 == pytest.approx(2000)
    else:
        np.testing.assert_allclose(whole, dataset.arbitrary_grid([0] * 3, [7.1] * 3, sizes)[name].d, rtol=1e-5)


@pytest.mark.parametrize("side", [67.77, 142.857, 0.1, 147.6])
def test_particles_on_faces_fall_into_one_tile_each(side):
    volume = from_yt(particles(np.indices((32,) * 3).reshape(3, -1) / 32 * side, side), ("deposit", "io_count"), 5)
    np.testing.assert_array_equal(in_pieces(volume, side=32), 1)


def test_a_spherical_grid_gives_the_same_bits_in_any_piece():
    r, theta, phi = np.geomspace(0.01, 3, 65), np.linspace(0, np.pi, 33), np.linspace(0, 2 * np.pi, 49)
    volume = from_spherical(RANDOM.normal(size=(64, 32, 48)), r=r, theta=theta, phi=phi, side=48)
    np.testing.assert_array_equal(in_pieces(volume, side=13), in_pieces(volume, side=48))
