"""What a file says in words that have two meanings is not guessed at."""

import sys

import h5py
import numpy as np
import pytest
from test_volume import RAMP, whole

from dlvr import BadVolume, Volume, from_spherical, open_volume
from dlvr.__main__ import main
from dlvr.units import factor


@pytest.mark.parametrize(("holder", "redshift", "scale"), [("rho", 3, 1), ("/", 3, 1), ("/", 9, 0.25)])
def test_the_universes_scale_factor_is_no_packing(tmp_path, holder, redshift, scale):
    with h5py.File(tmp_path / "a.h5", "w") as file:
        file.create_dataset("rho", data=RAMP, dtype="f4").attrs["scale_factor"] = 0.25
        file[holder].attrs["redshift"] = redshift
    np.testing.assert_array_equal(whole(open_volume(tmp_path / "a.h5")), scale * RAMP)


def test_a_disc_does_not_fill_the_sphere(tmp_path):
    def filled(theta, cells):
        with h5py.File(path := tmp_path / f"{len(theta)}-{cells}.h5", "w") as file:
            file.update(r=np.arange(9.0), theta=theta, phi=np.linspace(0, 2 * np.pi, cells + 1))
            file["rho"] = np.ones((cells, 1, 8))
        return np.isfinite(whole(from_spherical(path, r="r", theta="theta", phi="phi", axes="zyx"))).mean()

    with pytest.raises(BadVolume, match="two edges"):
        filled([np.pi / 2], 16)
    assert 0 < filled([1.5, 1.64], 16) < 0.05
    assert filled([np.pi / 2], 1) == pytest.approx(np.pi / 6, rel=0.02)


@pytest.mark.parametrize(
    ("own", "wanted"),
    [
        ("mpc", "kpc"),
        ("yr", "myr"),
        ("km/s/mpc", "1/s"),
        ("years since 2000-01-01 (noleap)", "days since 2000-01-01 (noleap)"),
    ],
)
def test_a_unit_of_unclear_size_is_not_converted(own, wanted):
    assert factor(own, wanted) is None
    assert factor(own, own) == 1 and factor("Mpc", "kpc") == 1000


def test_one_bare_voxel_states_no_place():
    assert Volume(np.ones((1, 1, 1))).origin is None


@pytest.mark.parametrize("option", ["--range=1", "--up=x"])
def test_a_slices_bad_option_is_named(monkeypatch, capsys, option):
    monkeypatch.setattr(sys, "argv", ["dlvr", "slice", "--dataset", "v", option])
    monkeypatch.setattr("warnings.formatwarning", None)  # So that it is put back.
    assert main() == 2
    assert option.partition("=")[0] in capsys.readouterr().err
