"""A dataset's periodic axes: how they are recorded, and how spheres and shells reach across those faces."""

from __future__ import annotations

import numpy as np
import pytest
import yt

import dlvr
from import_routes import Routes

VALUES = np.random.default_rng(0).random((24, 40, 48), "f4")
PLACE = {"origin": (-12, 0, 5), "spacing": (0.5, 1, 2), "block": 16}
CENTRE = -11.1, 38.2, 6.3


@pytest.fixture(scope="module")
def routes(start_module_cluster):
    return Routes(start_module_cluster(holders=3))


@pytest.fixture(scope="module")
def client(routes):
    return dlvr.Client.local(routes.cluster.dir)


def radii(periodic, centre=CENTRE):
    squares = 0
    for axis, index in enumerate(np.indices(VALUES.shape)[::-1]):
        step = PLACE["spacing"][axis]
        offset, period = PLACE["origin"][axis] + (index + 0.5) * step - centre[axis], VALUES.shape[2 - axis] * step
        squares += (offset - period * np.rint(offset / period) * ("xyz"[axis] in periodic)) ** 2
    return np.sqrt(squares)


@pytest.mark.parametrize("periodic", ["", "y", "xz", "xyz"])
def test_spheres_and_shells_wrap_along_the_periodic_axes(client, periodic):
    name = f"box-{periodic}"
    assert client.upload(name, VALUES, periodic=periodic, **PLACE).get("periodic", "") == periodic
    for radius in 7, 30:
        found, inside = client.statistics(name, sphere=(CENTRE, radius)), VALUES[radii(periodic) <= radius]
        assert (found.count, found.integral) == (inside.size, pytest.approx(inside.sum(dtype=float)))
    shells = client.profile(name, CENTRE, bins=20)
    np.testing.assert_array_equal(shells.count, np.histogram(radii(periodic), shells.edges)[0])
    assert shells.count.sum() == VALUES.size and shells.count[-1] > 0


def test_a_centre_may_be_any_image_and_a_picture_has_all_of_a_sphere(client):
    client.upload("images", VALUES, periodic="xyz", **PLACE)
    inside = VALUES[radii("xyz") <= 7]
    assert client.statistics("images", sphere=(np.add(CENTRE, (240, -40, 48e3)), 7)).count == inside.size
    assert client.project("images", sphere=(CENTRE, 7)).values.sum() * 0.5 == pytest.approx(inside.sum())
    tilted = client.project("images", (1, 1, 1), sphere=(CENTRE, 7), pixels=400)
    assert tilted.values.mean() * np.prod(tilted.plane["width"]) == pytest.approx(inside.sum(), rel=0.02)


def test_the_axes_pass_to_other_datasets_and_to_later_timesteps(client):
    client.upload("lender", VALUES, periodic="xy", times=[0], **PLACE)
    assert client.derive("doubled", "2 * lender")["periodic"] == "xy"
    assert client.upload("neighbour", VALUES, beside="lender")["periodic"] == "xy"
    assert client.append("lender", VALUES, time=1)["periodic"] == "xy"
    with pytest.raises(dlvr.Refused, match='periodic: the dataset has "xy"'):
        client.append("lender", VALUES, time=2, periodic="z")

    client.upload("unstated", VALUES, **PLACE)
    assert "periodic" not in client.move("unstated", beside="lender")
    assert client.statistics("unstated", weight="lender", sphere=(CENTRE, 7)).count == np.sum(radii("xy") <= 7)
    client.upload("other", VALUES, periodic="z", **PLACE)
    with pytest.raises(dlvr.Refused, match="same periodic axes"):
        client.statistics("other * lender")


def test_both_commands_record_the_axes(routes, tmp_path):
    np.save(path := tmp_path / "box.npy", VALUES)
    for result in routes.commands("--periodic", "yz", path):
        result.check(VALUES, periodic="yz")


def test_a_run_from_yt_has_yts_mass_in_a_sphere_at_its_corner(client):
    def run(time, refinement=1):
        density = VALUES.T.repeat(refinement, 0).astype(float), "g/cm**3"
        return yt.load_uniform_grid({"density": density}, density[0].shape, length_unit="km", sim_time=time)

    client.upload("from-yt", dlvr.from_yt(first := run(1), "density"))
    mass = first.sphere([0.02, 0.97, 0.1], 0.3)["gas", "mass"].sum().to_value("g")
    assert client.statistics("from-yt", sphere=((2e3, 97e3, 1e4), 3e4)).integral == pytest.approx(mass)
    assert client.append("from-yt", dlvr.from_yt(run(2), "density"))["times"] == [1, 2]
    with pytest.raises(dlvr.BadVolume, match="the same level="):
        client.append("from-yt", dlvr.from_yt(run(3, refinement=2), "density"))
