"""An option that names other units than the file's converts, or is refused."""

import h5py
import numpy as np
import pytest
import xarray
from astropy import units
from astropy.io import fits
from test_volume import RAMP, whole

from dlvr import BadVolume, Volume, open_volume
from dlvr.series import as_volumes, describe


def placed(lengths=("cm",) * 3, time_units="s", value_units="kg m-3"):
    along = zip("zyx", RAMP.shape, lengths, strict=True)
    lines = {name: (name, 2e5 * np.arange(size) - 15e5, {"units": unit}) for name, size, unit in along}
    array = xarray.DataArray(RAMP, lines, attrs={"units": value_units})
    return array.assign_coords(time=((), 0.07, {"units": time_units}))


def by_every_route(array, **stated):
    later = Volume(array)
    for name, value in stated.items():
        setattr(later, name, value)
    for given, description in (array, stated), (Volume(array), stated), (Volume(array, **stated), {}), (later, {}):
        (volume,) = as_volumes([given], description)
        yield describe("d", [volume], 0, description), whole(volume)


@pytest.mark.parametrize(
    "stated", [{"length_units": "km"}, {"spacing": [2, 2, 2] * units.km}, {"spacing": [2, 2, 2], "length_units": "km"}]
)
def test_the_origin_goes_with_the_spacing(stated):
    for dataset, _ in by_every_route(placed(), **stated):
        assert (dataset["origin"], dataset["spacing"], dataset["length_units"]) == ([-16] * 3, [2] * 3, "km")


@pytest.mark.parametrize(
    ("own", "wanted", "time"),
    [("s", "ms", 70), ("Gyr", "Myr", 70), ("days since 2000-01-01", "hours since 2000-1-1", 1.68), ("", "ms", 0.07)],
)
def test_times_are_converted(own, wanted, time):
    for dataset, _ in by_every_route(placed(time_units=own), time_units=wanted):
        assert (dataset["times"], dataset["time_units"]) == ([time], wanted)


@pytest.mark.parametrize(("own", "factor"), [("kg m-3", 1e-3), ("kg/m^3", 1e-3), ("g/cc", 1), ("unknown", 1)])
def test_values_are_converted(own, factor):
    for dataset, values in by_every_route(placed(value_units=own), units="g/cm3"):
        assert (dataset["units"], dataset["conversion"]["scale"]) == ("g/cm3", factor)
        np.testing.assert_allclose(values, factor * RAMP, rtol=1e-6)


@pytest.mark.parametrize(
    ("array", "stated", "cure"),
    [
        (placed(value_units="code_density"), {"units": "g/cm3"}, {"scale": 1}),
        (placed(value_units="dex(g/cm3)"), {"units": "g/cm3"}, {"scale": 1}),
        (placed(value_units="code"), {"units": "Pa", "offset": -1e5}, {"scale": 100}),
        (placed(value_units="K"), {"units": "deg_C"}, {"offset": -273.15}),
        (placed(["code_length"] * 3), {"length_units": "km"}, {"origin": [0] * 3, "spacing": [1] * 3}),
        (placed(time_units="days since 2000-01-01"), {"time_units": "days since 2001-01-01"}, {"time": 3}),
    ],
)
def test_what_no_factor_converts_is_refused_with_a_cure(array, stated, cure):
    with pytest.raises(BadVolume, match="Leave out"):
        Volume(array, **stated)
    assert describe("d", [Volume(array, **stated, **cure)], 0, {}).items() >= {
        it for it in stated.items() if it[0] != "offset"
    }


@pytest.mark.parametrize(
    ("name", "in_km"), [("meters", 1e-3), ("Metres", 1e-3), ("Mm", 1e3), ("micrometer", 1e-9), ("AU", 149597870.7)]
)
def test_lengths_may_be_spelt_out(name, in_km):
    volume = Volume(placed([name, "km", "kilometers"]))
    assert (volume.spacing, volume.length_units) == (pytest.approx([2e5, 2e5, 2e5 * in_km]), "kilometers")


def test_a_description_converts_the_units_that_a_volume_was_given():
    for given in Volume(RAMP, units="kg", scale=2, offset=1), Volume(2 * RAMP + 1, units="kg"):
        np.testing.assert_array_equal(whole(*as_volumes([given], {"units": "g"})), 2000 * RAMP + 1000)
        with pytest.raises(BadVolume, match="no known factor"):
            as_volumes([given], {"units": "K"})


def test_times_in_several_units_must_be_listed_in_order():
    late, early = Volume(RAMP, time=1, time_units="s"), Volume(RAMP, time=900, time_units="ms")
    assert len(as_volumes([early, late], {"times": [1, 2]})) == 2
    for volumes in [late, early], [late, RAMP, early]:
        with pytest.raises(BadVolume, match="out of order"):
            as_volumes(volumes, {"times": range(len(volumes))})


def test_units_in_attributes_of_their_own_count(tmp_path):
    fits.writeto(tmp_path / "a.fits", RAMP, fits.Header({"TIME": 2.0, "TIMEUNIT": "s"}))
    with h5py.File(tmp_path / "a.h5", "w") as file:
        file.attrs.update(
            time=2.0, time_units="s", axisLabels=list("zyx"), gridSpacing=[1] * 3, gridGlobalOffset=[0] * 3
        )
        file.create_dataset("rho", data=RAMP).attrs.update(unitSI=1e3, unitDimension=[-3, 1, 0, 0, 0, 0, 0])
    assert [open_volume(tmp_path / name, time_units="ms").time for name in ("a.fits", "a.h5")] == [2000] * 2
    np.testing.assert_array_equal(whole(open_volume(tmp_path / "a.h5", units="g/cm3")), RAMP)


def test_a_description_leaves_the_users_volume_as_it_was():
    volume = Volume(placed())
    as_volumes([volume], {"units": "g/cm3", "length_units": "km"})
    assert (volume.units, volume.spacing) == ("kg m-3", [2e5] * 3)
    np.testing.assert_array_equal(whole(volume), RAMP)
