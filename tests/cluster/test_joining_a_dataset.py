"""One rule says what may join a dataset: in one series, by appending, or with --first-timestep."""

from pathlib import Path

import numpy as np
import pytest
from astropy.io import fits

import dlvr
from import_routes import NAMES, RAMP, Routes, field, hdf5
from read_back import read_back

WAYS = {
    "append": lambda n: ("--append", "--first-timestep", n),
    "fill": lambda n: ("--timesteps", 2, "--first-timestep", n),
}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(holders=3)


@pytest.fixture(params=["run_native", "run_python"])
def ingest(request, cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    return getattr(Routes(cluster), request.param)


@pytest.mark.parametrize(
    ("first", "second", "is_one_field"),
    [
        ("gas/density", "dust/density", False),
        ("fluid1/rho", "fluid2/rho", False),
        ("rho_0000", "rho_0001", True),
        ("timelevel_0/rho", "timelevel_1/rho", True),
    ],
)
def test_every_way_draws_the_same_line_between_fields(ingest, first, second, is_one_field):
    files = hdf5("a.h5", {first: RAMP}), hdf5("b.h5", {second: -RAMP})
    assert (ingest(next(NAMES), *files)[0] == 0) == is_one_field
    for way in WAYS.values():
        name = next(NAMES)
        assert ingest(name, *way(0), "a.h5")[0] == 0
        status, said = ingest(name, *way(1), "b.h5")
        assert (status == 0, "the dataset holds" not in said) == (is_one_field,) * 2, said
        if not is_one_field:
            assert ingest(name, *way(1), "--field", first.rpartition("/")[2], "b.h5")[0] == 0


@pytest.mark.parametrize("way", WAYS.values(), ids=WAYS)
def test_a_cube_keeps_its_order_of_axes(ingest, way):
    np.save("a.npy", RAMP[:3, :3])
    name = next(NAMES)
    assert ingest(name, *way(0), "--axes", "xyz", "a.npy")[0] == 0
    assert "another order" in ingest(name, *way(1), "--axes", "yxz", "a.npy")[1]
    assert ingest(name, *way(1), "--axes", "xyz", "a.npy")[0] == 0


@pytest.mark.parametrize("way", WAYS.values(), ids=WAYS)
def test_a_file_in_other_units_joins_bare_values_converted(cluster, ingest, way):
    np.save("a.npy", RAMP)
    field(1000 * RAMP).assign_attrs(units="kg/m^3").to_netcdf("b.nc")
    name = next(NAMES)
    for timestep, path in enumerate(["a.npy", "b.nc"]):
        assert ingest(name, *way(timestep), "--field", "rho", "--units", "g/cm^3", path)[0] == 0
        np.testing.assert_allclose(read_back(cluster, name, timestep), RAMP, rtol=1e-6)


@pytest.mark.parametrize("way", WAYS.values(), ids=WAYS)
def test_units_may_be_spelt_otherwise(ingest, way):
    np.save("a.npy", RAMP)
    name = next(NAMES)
    for timestep, (values, lengths) in enumerate([("g/cm^3", "km"), ("g/cm**3", "kilometers")]):
        assert ingest(name, *way(timestep), "--units", values, "--length-units", lengths, "a.npy")[0] == 0


@pytest.mark.parametrize("way", WAYS.values(), ids=WAYS)
def test_bare_values_join_converted_ones_once_their_units_are_stated(cluster, ingest, way):
    field(1000 * RAMP).assign_attrs(units="kg/m^3").to_netcdf("a.nc")
    np.save("b.npy", RAMP)
    name = next(NAMES)
    assert ingest(name, *way(0), "--units", "g/cm^3", "a.nc")[0] == 0
    assert "units: the dataset" in ingest(name, *way(1), "--field", "rho", "b.npy")[1]
    assert ingest(name, *way(1), "--field", "rho", "--units", "g/cm^3", "b.npy")[0] == 0
    np.testing.assert_allclose([read_back(cluster, name, n) for n in range(2)], [RAMP] * 2, rtol=1e-6)


def test_a_title_that_may_give_a_time_of_day_needs_a_time_or_a_number(cluster, ingest):
    for time in 800, 900:
        Path(f"{time}.vtk").write_text(
            f"# vtk DataFile Version 3.0\nwritten at time={time}\nASCII\nDATASET STRUCTURED_POINTS\nDIMENSIONS 2 2 2\n"
            "ORIGIN 0 0 0\nSPACING 1 1 1\nPOINT_DATA 8\nSCALARS rho float\nLOOKUP_TABLE default\n1 2 3 4 5 6 7 8\n"
        )
    name = next(NAMES)
    assert "time of day" in ingest(name, "--append", "800.vtk")[1]
    assert ingest(name, "--append", "--times", "8,9", "800.vtk", "900.vtk")[0] == 0
    assert cluster.call("GET", f"/v1/datasets/{name}").json()["times"] == [8, 9]
    assert ingest(next(NAMES), "--append", "--first-timestep", 0, "800.vtk")[0] == 0


@pytest.mark.parametrize("marks", [({}, {}), ({}, {"BTYPE": "error"}), ({"BTYPE": "flux"}, {}), ({"BTYPE": "I"},) * 2])
def test_no_extension_of_fits_is_appended_to_the_primary_array(ingest, marks):
    units = fits.PrimaryHDU(RAMP, fits.Header(marks[0])), fits.ImageHDU(RAMP, fits.Header(marks[1]))
    fits.HDUList(list(units)).writeto("a.fits")
    assert ingest(name := next(NAMES), "--append", "--time", 0, "--array", 0, "a.fits")[0] == 0
    assert "--field" in ingest(name, "--append", "--time", 1, "--array", 1, "a.fits")[1]
    assert ingest(name, "--append", "--time", 1, "--array", 0, "a.fits")[0] == 0


@pytest.mark.parametrize("places", [("--times", "1", "1,9"), ("--first-timestep", "0", "0")], ids=["times", "numbers"])
def test_an_append_of_other_values_adds_none_of_its_timesteps(cluster, ingest, places):
    option, first, both = places
    for n in range(3):
        np.save(f"{n}.npy", RAMP + n)
    name = next(NAMES)
    assert ingest(name, "--append", option, first, "0.npy")[0] == 0
    before = cluster.call("GET", f"/v1/datasets/{name}").json()
    assert ingest(name, "--append", option, both, "--fill", -9, "1.npy", "2.npy")[0] == 1
    assert cluster.call("GET", f"/v1/datasets/{name}").json() == before
    assert ingest(name, "--append", option, both, "0.npy", "2.npy")[0] == 0
    np.testing.assert_array_equal([read_back(cluster, name, n) for n in range(2)], [RAMP, RAMP + 2])


@pytest.mark.parametrize(
    ("units", "time"),
    [("hours", np.timedelta64(90, "m")), ("days since 2000-01-01", np.datetime64("2000-01-02T12", "ns"))],
)
def test_a_time_of_numpy_is_appended_in_the_datasets_units(cluster, units, time):
    with dlvr.Client.local(cluster.dir) as client:
        client.append(name := next(NAMES), RAMP, time=1, time_units=units)
        assert client.append(name, RAMP, time=time)["times"] == [1, 1.5]


def test_other_units_excuse_no_forgotten_offset(ingest):
    for units in "Pa", "hPa":
        field().assign_attrs(units=units).to_netcdf(units)
    options = next(NAMES), "--append", "--units", "Pa"
    assert ingest(*options, "--time", 0, "--offset=-1e3", "Pa")[0] == 0
    assert "the offset -1000" in ingest(*options, "--time", 1, "hPa")[1]
    assert ingest(*options, "--time", 1, "--offset=-1e3", "hPa")[0] == 0


@pytest.mark.parametrize(
    ("units", "option", "values"),
    [("hPa", "--offset=-5", 100 * RAMP - 5), ("hPa", "--scale=1", RAMP), ("code", "--scale=1", RAMP)],
)
def test_the_scale_and_the_offset_lead_to_the_stated_units(cluster, ingest, units, option, values):
    field().assign_attrs(units=units).to_netcdf("a.nc")
    ingest(name := next(NAMES), "--units", "Pa", option, "a.nc")
    np.testing.assert_array_equal(read_back(cluster, name), values)


def test_a_converted_run_takes_an_append_that_spells_its_units_otherwise(ingest):
    name = next(NAMES)
    for time, units in enumerate(["kg/m3", "kg m-3"]):
        field().assign_attrs(units=units).to_netcdf(f"{time}.nc")
        assert ingest(name, "--append", "--time", time, "--units", "g/cm3", f"{time}.nc")[0] == 0


@pytest.mark.parametrize(
    ("first", "second", "are_alike"),
    [("erg/s/cm^2", "erg cm-2 s-1", True), ("m/s", "ms-1", False), ("W/m2 K", "W m-2 K", False), ("g/g", "m/m", False)],
)
def test_only_the_same_factors_are_the_same_units(ingest, first, second, are_alike):
    np.save("a.npy", RAMP)
    assert ingest(name := next(NAMES), "--append", "--time", 0, "--units", first, "a.npy")[0] == 0
    assert (ingest(name, "--append", "--time", 1, "--units", second, "a.npy")[0] == 0) == are_alike


def test_a_file_never_lands_under_another_time(cluster, ingest):
    files = [hdf5(f"s{n}.h5", {"rho": RAMP + n}, time=time) for n, time in enumerate([0.1, 0.2, 0.3])]
    assert "out of order" in ingest(next(NAMES), "--times", "100,200,300", *files[::-1])[1]
    first = next(NAMES)
    assert ingest(first, *files)[0] == 0
    options = (name := next(NAMES)), "--beside", first, "--timesteps", 3, "--first-timestep", 1
    assert "has 0.2 for that timestep" in ingest(*options, files[2])[1]
    assert ingest(*options, files[1])[0] == 0
    dataset = cluster.call("GET", f"/v1/datasets/{name}").json()
    assert (dataset["times"], dataset["ready"]) == ([0.1, 0.2, 0.3], [1])


def test_a_number_is_read_to_the_bit(cluster, ingest):
    np.save("a.npy", RAMP)
    ingest(name := next(NAMES), "--append", "--time", "0.781472", "--spacing", "1,0.783387,1", "a.npy")
    dataset = cluster.call("GET", f"/v1/datasets/{name}").json()
    assert (dataset["times"], dataset["spacing"]) == ([0.781472], [1, 0.783387, 1])


def test_numbers_that_were_once_read_a_bit_off_still_match(cluster, ingest):
    np.save("a.npy", RAMP)
    name, misread = next(NAMES), float(np.nextafter(0.002877, 1))
    for spacing, time in (misread, misread), (0.002877, 0.002877), (0.002877, 1):
        assert ingest(name, "--append", "--time", time, "--spacing", f"1,1,{spacing}", "a.npy")[0] == 0
    assert cluster.call("GET", f"/v1/datasets/{name}").json()["times"] == [misread, 1]
    np.testing.assert_array_equal(read_back(cluster, name, 1), RAMP)
