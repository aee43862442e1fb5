"""Units, axes and gaps in less usual forms load rightly, or are refused."""

import numpy as np
import pytest
import yt
import zarr
from astropy.io import fits
from test_volume import RAMP, whole

from dlvr import BadVolume, from_yt, join_parts, open_volume
from dlvr.units import factor


@pytest.mark.parametrize(("own", "wanted"), [("Jy/beam.km/s", "Jy/beam.m/s"), ("g/cm^3*cm/s", "kg/m**3*m/s")])
def test_a_product_after_a_slash_is_not_converted(tmp_path, own, wanted):
    fits.writeto(tmp_path / "a.fits", RAMP, fits.Header({"BUNIT": own}))
    with pytest.raises(BadVolume):
        open_volume(tmp_path / "a.fits", units=wanted)


def test_brackets_and_powers_after_a_slash_are_converted():
    assert factor("Jy km/(beam s)", "Jy m / (beam s)") == factor("g / cm**3", "kg/m^3") == 1000


def test_a_small_part_that_changes_is_noticed(tmp_path):
    for file in (files := [tmp_path / f"rank{n}.npy" for n in range(2)]):
        np.save(file, RAMP)
    (volume,) = join_parts(files, ranks=(1, 1, 2))
    whole(volume)
    np.save(tmp_path / "next.npy", RAMP + 1)
    (tmp_path / "next.npy").replace(files[1])
    with pytest.raises(BadVolume, match="has changed"):
        whole(volume)


def test_yts_axes_in_another_order_are_refused():
    run = yt.load_uniform_grid({"density": RAMP}, RAMP.shape, geometry=("cartesian", tuple("zyx")))
    with pytest.raises(BadVolume, match="order"):
        from_yt(run, ("gas", "density"))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the field's name is kept")
def test_yts_fluids_are_told_apart():
    run = yt.load_uniform_grid({"density": (RAMP, "g/cm**3")}, RAMP.shape)
    run.fluid_types += ("dust",)
    run.add_field(("dust", "density"), lambda field, data: data["gas", "density"], "cell", units="g/cm**3")
    gas, dust = (from_yt(run, (fluid, "density")) for fluid in ("gas", "dust"))
    assert (gas.source.group, gas.field) != (dust.source.group, dust.field)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="it is taken for a mask")
def test_one_nan_does_not_hide_absent_chunks(tmp_path):
    store = zarr.open(str(tmp_path / "a"), "w", shape=(64,) * 3, chunks=(16,) * 3, dtype="f4", fill_value=np.nan)
    store[:32] = np.random.default_rng(1).random((32, 64, 64))
    store[3, 4, 5] = np.nan
    with pytest.raises(BadVolume, match="incomplete"):
        whole(open_volume(tmp_path / "a"))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only axes 1 to 3 place it, and only TIME dates it")
@pytest.mark.parametrize("kinds", [("TIME", *"XYZ"), (*"XYZ", "UTC")])
def test_fits_of_four_axes_keeps_its_place_and_times(tmp_path, kinds):
    header = fits.Header()
    for n, kind in enumerate(kinds, 1):
        header.update({f"CTYPE{n}": kind, f"CRVAL{n}": 10, f"CDELT{n}": 2, f"CRPIX{n}": 1})
    fits.writeto(tmp_path / "a.fits", np.stack([RAMP, RAMP]), header)
    volume = open_volume(tmp_path / "a.fits", at=1)
    assert (volume.spacing, volume.time) == ([2, 2, 2], 12)
