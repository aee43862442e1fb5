"""Random meshes keep their mass: in every geometry, thin or long, with unequal ratios, ghost zones or offsets."""

from __future__ import annotations

import itertools

import numpy as np
import pytest
from patch_files import forgotten_offsets, mesh_blocks, patches  # noqa: F401
from test_mesh_leaves import DENSITY, Loaded
from test_proofs import saved

from dlvr import BadVolume, from_yt

GEOMETRIES = "cartesian", "cylindrical", "spherical"


def random_domain(random, geometry):
    """By axis, as x, y, z or r, z, phi or r, theta, phi."""
    if geometry == "cartesian":
        lows, widths = random.uniform(-3, 3, 3), 10 ** random.uniform(-1.5, 1.5, 3)
        return np.c_[lows, lows + widths] * 10.0 ** random.integers(-3, 9)
    radii, start = [random.choice([0, random.uniform(0.05, 0.8)]), 1], random.uniform(0, 2)
    phi = [0, 2 * np.pi] if random.random() < 0.6 else start + np.r_[0, random.uniform(0.5, 4)]
    if geometry == "cylindrical":
        return np.array([radii, random.uniform(-3, 3) + np.r_[0, 10 ** random.uniform(-1.5, 1.5)], phi])
    return np.array([radii, [0, np.pi] if random.random() < 0.4 else start + np.r_[0, random.uniform(0.3, 1)], phi])


def random_density(random, domain):
    slopes, waves = random.uniform(-3, 3, 3), random.uniform(0, 20, 3)

    def density(*places):
        shares = [(at - low) / (high - low) for at, (low, high) in zip(places, domain, strict=False)]
        return np.exp(sum(slopes[n] * share + np.sin(waves[n] * share) / 2 for n, share in enumerate(shares)))

    return density


def random_levels(random, shape):
    """Each lies within the last, and is cut in two boxes."""
    first, stop, levels = 0 * shape, shape, []
    for _ in range(random.integers(3)):
        ratios = random.choice([1, 2, 2, 3, 4], len(shape)) if random.random() < 0.6 else 0 * shape + 2
        ratios[0] = 4 if ratios[0] > 2 else 2  # The header has this one, and yt cannot mix 2 with 3.
        low = random.integers(first, stop - 1)
        high = random.integers(low + 2, np.minimum(low + 4, stop) + 1)
        first, stop = low * ratios, high * ratios
        middle = (low[0] + 1) * ratios[0]
        levels.append((ratios, [(first, np.r_[middle, stop[1:]]), (np.r_[middle, first[1:]], stop)]))
    return levels


def random_mesh(folder, seed, geometry):
    """Its path, and its mass and volume."""
    random = np.random.default_rng([seed, GEOMETRIES.index(geometry)])
    domain = random_domain(random, geometry)
    if seed % 2:
        shape = random.integers(3, 9, 3 if geometry == "cartesian" else 2)
        mesh = *domain[: len(shape)].T, shape, random_levels(random, shape), random_density(random, domain)
        return folder / "plt", patches(folder / "plt", *mesh, geometry, offset=random.choice([0, 5]))
    domain = domain[[0, 2, 1]] if geometry == "cylindrical" else domain
    block, growth = random.integers(4, 7, 3), random.choice([1, 1, 3])
    shares = [np.linspace(0, 1, count + 1) for count in block * random.integers(1, 3, 3)]
    shares[0] = shares[0] if growth == 1 else (growth ** shares[0] - 1) / (growth - 1)
    faces = [low + (high - low) * along for (low, high), along in zip(domain, shares, strict=True)]
    path = folder / "run.athdf"
    return path, mesh_blocks(path, faces, block, random_density(random, domain), geometry, random.choice([0, 2, 3]))


def tolerance(geometry):
    return 1e-4 if geometry == "cartesian" else 0.01  # Athena++ rounds its faces to float32.


@pytest.mark.parametrize(("geometry", "seed"), list(itertools.product(GEOMETRIES, range(8))))
def test_a_mesh_keeps_its_mass_and_its_volume(tmp_path, geometry, seed):
    path, totals = random_mesh(tmp_path, seed, geometry)
    _, sides, values = Loaded(str(path), periodic="").voxels()
    volumes = sides.prod(axis=1) * np.isfinite(values)
    assert [np.nansum(values * volumes), volumes.sum()] == pytest.approx(totals, rel=tolerance(geometry), abs=0)


@pytest.mark.parametrize(("geometry", "seed"), list(itertools.product(GEOMETRIES, range(8, 20))))
def test_so_it_does_on_coarse_voxels_or_it_is_refused(tmp_path, geometry, seed):
    path, (mass, _) = random_mesh(tmp_path, seed, geometry)

    def refined(**options):
        return Loaded(str(path), periodic="", max_tier=0, **options).integral()

    def uniform(**options):
        volume = from_yt(path, DENSITY, periodic="", **options)
        return np.nansum(saved(volume)) * np.prod(volume.spacing)

    for load in [refined] + [uniform] * (geometry != "cartesian" or seed % 2):
        try:
            found = load()
        except BadVolume as refusal:
            assert geometry != "cartesian" and "--edges dilute" in str(refusal)
            found = load(edges="dilute")
        assert found == pytest.approx(mass, rel=tolerance(geometry), abs=0)
