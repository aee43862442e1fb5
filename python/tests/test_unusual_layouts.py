"""Units, axes and gaps in less usual forms load rightly, or are refused."""

import h5py
import numpy as np
import pytest
import xarray
import yt
from astropy.io import fits
from test_readers import needs_newer_libraries, read_with_newer_libraries
from test_volume import RAMP, whole
from zarr_stores import new_group, save_array

from dlvr import BadVolume, Volume, from_yt, join_parts, open_volume
from dlvr.readers import open_timesteps
from dlvr.series import as_volumes, describe
from dlvr.snapshot import Snapshot
from dlvr.units import factor


def dataset_of(*volumes, **stated):
    return describe("run", as_volumes(volumes, stated), 0, stated)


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


def test_a_small_store_that_changes_is_noticed(tmp_path):
    stores = [save_array(tmp_path / f"rank{n}", RAMP) for n in range(2)]
    (volume,) = join_parts([tmp_path / "rank0", tmp_path / "rank1"], ranks=(1, 1, 2))
    snapshot, voxels = Snapshot(volume, 16), tuple(slice(0, n) for n in volume.shape)
    stores[1][:] = RAMP + 1
    with pytest.raises(BadVolume, match="has changed"):
        snapshot.read(0, voxels)
    stores[1][:] = RAMP + 2
    np.testing.assert_array_equal(Snapshot(volume, 16).read(0, voxels)[5:], RAMP + 2)


@pytest.mark.parametrize("way", ["coordinates", "names", "option"])
def test_origin_and_delta_do_not_overrule_the_axes(tmp_path, way):
    marks = {"origin": [10, 20, 30], "delta": [0.5, 2, 3]}
    with h5py.File(tmp_path / "a.h5", "w") as file:
        file.create_dataset("rho", data=RAMP.T).attrs.update(marks)
    along = zip("xyz", *marks.values(), RAMP.T.shape, strict=True)
    places = {name: (name, first + step * np.arange(n), {"units": "km"}) for name, first, step, n in along}
    named = xarray.DataArray(RAMP.T, places if way == "coordinates" else None, tuple("xyz"), attrs=marks)
    volume = open_volume(tmp_path / "a.h5", axes="xyz") if way == "option" else Volume(named)
    np.testing.assert_array_equal(whole(volume), RAMP)
    assert (volume.origin, volume.spacing) == ([9.75, 19, 28.5], [0.5, 2, 3])
    assert (volume.length_units, volume.transposed) == ("km" * (way == "coordinates"), True)


def test_an_axis_without_units_is_in_the_datasets():
    places = {name: (name, np.arange(n) * 2.0 + 3, {"units": "km"}) for name, n in zip("yx", (4, 3), strict=True)}
    array = xarray.DataArray(RAMP, {"z": np.arange(5) * 250.0 + 375} | places)
    found = dataset_of(array, length_units="m")
    assert (found["origin"], found["spacing"]) == ([2000, 2000, 250], [2000, 2000, 250])
    assert dataset_of(Volume(array, length_units="m"), length_units="km")["spacing"] == [2, 2, 0.25]


def test_yts_axes_in_another_order_are_refused():
    run = yt.load_uniform_grid({"density": RAMP}, RAMP.shape, geometry=("cartesian", tuple("zyx")))
    with pytest.raises(BadVolume, match="order"):
        from_yt(run, ("gas", "density"))


def test_a_unit_that_is_spelt_like_none_is_converted():
    assert (float(factor("nA", "A")), factor("A.U.", "km")) == (1e-9, None)
    assert factor("N/A", "A") == factor("NA", "A") == factor("a.u.", "A") == 1


def test_yts_fluids_are_told_apart():
    def density(fluid, time):
        run = yt.load_uniform_grid({"density": (RAMP, "g/cm**3")}, RAMP.shape, sim_time=time)
        run.fluid_types += ("dust",)
        run.add_field(("dust", "density"), lambda field, data: data["gas", "density"], "cell", units="g/cm**3")
        return from_yt(run, (fluid, "density"))

    gas, own, dust = density("gas", 0), density("stream", 1), density("dust", 2)
    assert dataset_of(gas, own)["conversion"]["field"] == "gas/density"
    assert (dataset_of(dust)["field"], dataset_of(dust)["conversion"]["field"]) == ("density", "dust/density")
    with pytest.raises(BadVolume, match="'gas' and another in 'dust'"):
        dataset_of(own, dust)


@needs_newer_libraries
@pytest.mark.parametrize("version", [2, 3])
def test_zarr_that_has_changed_since_it_was_consolidated(tmp_path, version):
    writing = f"""
group = zarr.open_group("volume", mode="w", zarr_format={version}).create_group("gas")
rho = group.create_array("rho", data=ramp[:3], fill_value=np.nan, attributes={{"_ARRAY_DIMENSIONS": list("zyx")}})
z, *_ = [group.create_array(name, data=np.arange(1, n + 1) * 2.0) for name, n in zip("zyx", rho.shape)]
zarr.consolidate_metadata("volume", "gas")
zarr.consolidate_metadata("volume")
rho.append(ramp[3:])
z.append(np.array([8.0, 10]))"""
    read = read_with_newer_libraries(tmp_path, writing)
    np.testing.assert_array_equal(read["values"], RAMP)
    assert list(read["spacing"]) == [2, 2, 2]


SPACE = [("X", 10, 2, "pc"), ("Y", 20, 3, "pc"), ("Z", 30, -4, "pc")]


def write_fits(path, values, axes, **more):
    for n, axis in enumerate(axes, 1):
        more |= dict(
            zip((f"{key}{n}" for key in ("CRPIX", "CTYPE", "CRVAL", "CDELT", "CUNIT")), (1, *axis), strict=False)
        )
    fits.writeto(path, values, fits.Header(more))
    return path


@pytest.mark.parametrize("place", range(4))
@pytest.mark.parametrize("kind", ["TIME", "UTC", "TT(TAI)"])
def test_fits_of_four_axes_keeps_its_place_and_times(tmp_path, kind, place):
    axes = [*SPACE[:place], (kind, 100, 5, "s"), *SPACE[place:]]
    volumes = open_timesteps(write_fits(tmp_path / "a.fits", np.stack([-RAMP, RAMP], 3 - place), axes))
    np.testing.assert_array_equal(whole(volumes[1]), RAMP[::-1])
    found = dataset_of(*volumes)
    assert (found["origin"], found["spacing"], found["length_units"]) == ([9, 18.5, 12], [2, 3, 4], "pc")
    assert (found["times"], found["time_units"]) == ([100, 105], "s")


def test_fits_keeps_its_matrix_beside_an_axis_of_one_value(tmp_path):
    axes = [("STOKES",), ("X", 10), ("Y", 20), ("Z", 30)]
    volume = open_volume(write_fits(tmp_path / "a.fits", RAMP[..., None], axes, CD1_1=1, CD2_2=2, CD3_3=3, CD4_4=-4))
    np.testing.assert_array_equal(whole(volume), RAMP[::-1])
    assert (volume.origin, volume.spacing) == ([9, 18.5, 12], [2, 3, 4])


def test_fits_keeps_an_origin_without_steps(tmp_path):
    header = fits.Header({f"CRVAL{n}": 10 * n for n in (1, 2, 3)} | {f"CRPIX{n}": 0.5 for n in (1, 2, 3)})
    fits.writeto(tmp_path / "a.fits", RAMP, header)
    assert open_volume(tmp_path / "a.fits").origin == [10, 20, 30]


@pytest.mark.parametrize(
    "start", [{"MJDREF": 60001}, {"MJDREFI": 60000, "MJDREFF": 1.0}, {"JDREF": 2460001.5}, {"DATEREF": "2023-02-26"}]
)
def test_fits_files_that_count_from_their_own_days_get_one_clock(tmp_path, start):
    early = write_fits(tmp_path / "a.fits", RAMP[None], [*SPACE, ("UTC", 80000, 1, "s")], MJDREF=60000)
    late = write_fits(tmp_path / "b.fits", RAMP[None], [*SPACE, ("UTC", 10, 1, "min")], **start)
    found = dataset_of(open_volume(early), open_volume(late))
    assert (found["times"], found["time_units"]) == ([80000, 87000], "s since MJDREF 60000")


def test_fits_files_that_count_from_unstated_days_keep_their_order(tmp_path):
    files = [write_fits(tmp_path / f"{n}.fits", RAMP[None], [*SPACE, ("UTC", t)]) for n, t in enumerate([80000, 600])]
    volumes = as_volumes(list(map(open_volume, files)), {})
    assert [(volume.path, volume.time) for volume in volumes] == [(str(file), None) for file in files]


def ome(path, count, step, start=0, unit="second"):
    group = new_group(path)
    save_array(path, np.stack([RAMP] * count), "0")
    axes = [{"name": "frame", "type": "time", "unit": unit}, *({"name": x, "type": "space"} for x in "zyx")]
    changes = [{"type": "scale", "scale": [step, 4, 2, 2]}, {"type": "translation", "translation": [start, 0, 0, 0]}]
    group.attrs["multiscales"] = [{"axes": axes, "datasets": [{"path": "0", "coordinateTransformations": changes}]}]
    return open_timesteps(path)


@pytest.mark.parametrize(
    ("files", "times"),
    [
        ([(2, 5, 100)], [100, 105]),
        ([(2, 5)], [0, 5]),
        ([(1, 5), (1, 5, 5)], [0, 5]),
        ([(2, 5, 100), (2, 5, 10)], [10, 15, 100, 105]),
        ([(1, 5, 10), (1, 5), (1, 5, 20)], [0, 10, 20]),
        ([(2, 1, 0, "")], None),
        ([(1, 1)], None),
        ([(1, 1), (1, 1)], None),
        ([(2, 5), (2, 5)], None),
    ],
)
def test_ome_zarr_has_times_unless_they_only_count_within_each_file(tmp_path, files, times):
    volumes = [volume for n, file in enumerate(files) for volume in ome(tmp_path / str(n), *file)]
    found = dataset_of(*volumes)
    assert (found.get("times"), found.get("time_units"), found["spacing"]) == (times, times and "second", [2, 2, 4])
    given = list(range(7, 7 + len(volumes)))
    if not times:
        assert dataset_of(*volumes, times=given)["times"] == given


def test_a_given_time_of_zero_is_no_placeholder(tmp_path):
    ome(tmp_path, 1, 1)
    assert dataset_of(open_volume(tmp_path, time=0))["times"] == [0]


IN_SPACE_AND_TIME = {"space": "right-anterior-superior-time", "space units": ["mm", "mm", "mm", "s"]}
STEPS = [[2, 0, 0, 0], [0, 2, 0, 0], [0, 0, 2, 0], [0, 0, 0, 5]]
KINDS = {"kinds": ["domain", "domain", "domain", "time"], "units": ["", "", "", "s"]}


@needs_newer_libraries
@pytest.mark.parametrize(
    ("values", "header", "found"),
    [
        ("[ramp] * 2", IN_SPACE_AND_TIME | {"space directions": STEPS, "space origin": [1, 1, 1, 9]}, [9, 14]),
        ("ramp", IN_SPACE_AND_TIME | {"space directions": STEPS[:3], "space origin": [1, 1, 1, 9]}, [9]),
        ("[ramp] * 2", KINDS | {"axis 3 index type": "numeric", "axis 3 index values": "1.5 4"}, [1.5, 4]),
        ("[ramp]", KINDS | {"axis mins": [0, 0, 0, 9]}, [9]),
        ("ramp", {"date": "20230225", "time": "235010"}, [None]),
        ("[ramp] * 2", {"axis mins": [0, 0, 0, 0]}, [None, None]),
        ("[ramp] * 2", {"space dimension": 4, "space directions": STEPS, "space origin": [1, 2, 3, 0]}, [None, None]),
    ],
)
def test_nrrd_keeps_its_times(tmp_path, values, header, found):
    writing = f"""
nrrd.write("volume", values := np.array({values}), {header}, index_order="C")
volumes = dlvr.readers.open_timesteps("volume") if values.ndim == 4 else [dlvr.open_volume("volume")]
assert [volume.time for volume in volumes] == {found}
assert volumes[0].time_units == {"" if None in found else "s"!r}"""
    read = read_with_newer_libraries(tmp_path, writing, **({} if values == "ramp" else {"at": 0}))
    np.testing.assert_array_equal(read["values"], RAMP)


@needs_newer_libraries
@pytest.mark.parametrize("header", [{"axis mins": [7, 8, 9]}, {"space dimension": 3, "space origin": [7.5, 8.5, 9.5]}])
def test_nrrd_keeps_an_origin_without_steps(tmp_path, header):
    read = read_with_newer_libraries(tmp_path, f'nrrd.write("volume", ramp.T, {header})')
    assert (list(read["origin"]), list(read["spacing"])) == ([7, 8, 9], [1, 1, 1])


def test_halves_of_two_dumps_are_no_timesteps():
    def part(start, time):
        places = {"z": np.arange(5.0), "y": np.arange(4.0), "x": start + np.arange(3.0), "time": time}
        return xarray.DataArray(RAMP, places, tuple("zyx"))

    parts = [part(0, 1), part(3, 1), part(6, 2), part(9, 2)]
    with pytest.raises(BadVolume, match=r"4 ranks.*2 parts"):
        join_parts(parts, part_count=4)
    assert [volume.time for volume in join_parts(parts, part_count=2)] == [1, 2]


@pytest.mark.parametrize(("units_in", "units"), [("/", "s"), ("Header", "s"), ("/", ["s"])])
@pytest.mark.parametrize("time_in", ["/", "Header", "a number", "an array"])
def test_a_files_units_of_time_hold_wherever_its_time_is(tmp_path, time_in, units_in, units):
    with h5py.File(tmp_path / "a.h5", "w") as file:
        file.create_group("Header")
        file["rho"], file[units_in].attrs["time_units"] = RAMP[None], units
        (file[time_in].attrs if time_in in file else file)["time"] = [5.0] if time_in == "an array" else 5.0
    volume = open_volume(tmp_path / "a.h5", at=0 if time_in == "an array" else None)
    assert dataset_of(volume, time_units="ms")["times"] == [5000]


def test_extensions_of_fits_are_told_apart(tmp_path):
    names = "STEP1", "STEP2", "B1", "B2"
    fits.HDUList([fits.PrimaryHDU(), *(fits.ImageHDU(RAMP, name=name) for name in names)]).writeto(tmp_path / "a.fits")
    volumes = [open_volume(tmp_path / "a.fits", name) for name in names]
    assert dataset_of(*volumes[:2])["timesteps"] == dataset_of(*volumes, field="B")["timesteps"] / 2 == 2
    with pytest.raises(BadVolume, match="one field"):
        dataset_of(*volumes[2:])


@pytest.mark.parametrize(
    ("seconds", "marks", "times"),
    [
        ((80000, 600), [{"MJDREF": 0.0}] * 2, None),
        ((0, 0), [{"MJDREF": 0.0}] * 2, None),
        ((60, 600), [{"MJDREF": 0.0, "DATE-OBS": f"2023-02-2{n}"} for n in (5, 6)], None),
        ((80000, 600), [{"MJDREF": 0.0, "DATEREF": f"2023-02-2{n}"} for n in (5, 6)], [80000, 87000]),
        ((80000, 600), [{"MJDREF": 60000, "TIMEOFFS": n} for n in (0, 86400)], [80000, 87000]),
        ((0, 0), [{"TIME": 1.0}, {"TIME": 2.0}], [1, 2]),
    ],
)
def test_an_axis_of_utc_keeps_a_series_in_order(tmp_path, seconds, marks, times):
    files = [write_fits(tmp_path / f"{n}.fits", RAMP[None], [*SPACE, ("UTC", seconds[n])], **marks[n]) for n in (0, 1)]
    volumes = as_volumes(list(map(open_volume, files)), {})
    assert [(it.path, it.time) for it in volumes] == list(zip(map(str, files), times or [None] * 2, strict=True))


def test_a_dataset_records_a_flip_that_earlier_releases_missed(tmp_path):
    volume = open_volume(write_fits(tmp_path / "a.fits", RAMP[..., None], [("STOKES",), *SPACE]))
    assert dataset_of(volume)["conversion"]["flipped"] == "z"


@pytest.mark.parametrize(("firsts", "step"), [((30, 20, 10), 1), ((0, 0, 0), 1), ((0, 0, 0), 2)])
def test_a_cut_keeps_its_place_beside_origin_and_delta(firsts, step):
    places = {name: first + np.arange(n) for name, first, n in zip("zyx", firsts, RAMP.shape, strict=True)}
    array = xarray.DataArray(RAMP, places, attrs={"origin": [10, 20, 30], "delta": [step] * 3})
    volume = Volume(array.isel(x=slice(2 * any(firsts), None), z=slice(None, None, -1)))
    np.testing.assert_array_equal(whole(volume), RAMP[..., 2 * any(firsts) :])
    assert volume.origin == [10 + 2 * any(firsts) - step / 2, 20 - step / 2, 30 - step / 2]


def test_origin_and_delta_settle_no_doubt_of_the_order(tmp_path):
    with h5py.File(tmp_path / "a.h5", "w") as file:
        (rho := file.create_dataset("rho", data=RAMP.T)).attrs.update(origin=[0, 0, 0], delta=[2, 2, 2], axes="xyz")
        with pytest.raises(BadVolume, match="--axes"):
            Volume(rho)
        file.update({name: 2.0 * np.arange(n) for name, n in zip("xyz", rho.shape, strict=True)})
        np.testing.assert_array_equal(whole(Volume(rho)), RAMP)


@pytest.mark.parametrize("own", [(80000, 600), (0, 0), (600, 900)])
def test_the_keyword_time_may_count_from_its_files_date_or_from_the_runs_start(tmp_path, own):
    files = [write_fits(tmp_path / f"{n}.fits", RAMP, [], TIME=own[n], MJDREF=60000 + n) for n in (0, 1)]
    with pytest.raises(BadVolume, match=r"different dates.*--times"):
        dataset_of(*map(open_volume, files))
    assert dataset_of(*map(open_volume, files), times=[1, 2])["times"] == [1, 2]
    assert dataset_of(open_volume(files[0], time=1), open_volume(files[1], time=2))["times"] == [1, 2]


def test_the_keyword_time_counts_among_files_of_one_date(tmp_path):
    files = [write_fits(tmp_path / f"{time}.fits", RAMP, [], TIME=time, MJDREF=60000) for time in (900, 600)]
    assert dataset_of(*map(open_volume, files))["times"] == [600, 900]


@pytest.mark.parametrize(
    ("axes", "marks"),
    [
        ([*SPACE, ("UTC", 4000)], {"DATE-OBS": "2023-02-25"}),
        ([*SPACE, ("UTC", 400)], {"MJDREF": 60000, "TIMEOFFS": 3600}),
        ([], {"MJDREF": 60000, "TIME": 4000}),
    ],
)
def test_an_append_on_a_clock_that_datasets_do_not_record_needs_its_time(tmp_path, axes, marks):
    file = write_fits(tmp_path / "a.fits", RAMP[None], axes, **marks)
    assert [as_volumes([open_volume(file)], {}, earlier.copy)[0].time for earlier in ([], [4000])] == [4000, 4000]
    with pytest.raises(BadVolume, match=r"dataset's clock with --times"):
        as_volumes([open_volume(file)], {}, [600].copy)
    assert as_volumes([open_volume(file, time=7)], {}, [6].copy)[0].time == 7


@pytest.mark.parametrize("beside", [np.arange(8, dtype="f4") / 10, np.random.default_rng(0).random((8, 8, 8))])
def test_carpets_own_attributes_outrank_arrays_named_x_y_and_z(tmp_path, beside):
    with h5py.File(tmp_path / "a.h5", "w") as file:
        rho = file.create_dataset("rho", data=np.ones((8, 8, 8)))
        rho.attrs.update(origin=[1.0, 2, 3], delta=[0.1] * 3, iorigin=[0, 0, 0])
        file.update({name: n + beside for n, name in enumerate("xyz", 1)})
        assert Volume(rho).origin == [0.95, 1.95, 2.95]


@pytest.mark.parametrize("marks", [({}, {}), ({}, {"BTYPE": "error"}), ({"BTYPE": "flux"}, {}), ({"BTYPE": "I"},) * 2])
@pytest.mark.parametrize("name", ["ERR", ""])
def test_no_extension_follows_the_primary_array(tmp_path, name, marks):
    units = fits.PrimaryHDU(RAMP, fits.Header(marks[0])), fits.ImageHDU(RAMP, fits.Header(marks[1]), name or None)
    fits.HDUList(list(units)).writeto(tmp_path / "a.fits")
    volumes = [open_volume(tmp_path / "a.fits", array) for array in ("0", name or "1")]
    with pytest.raises(BadVolume, match=r"one field.*--field"):
        dataset_of(*volumes)
    assert dataset_of(*volumes, field="flux")["timesteps"] == 2


def test_a_files_one_cube_may_be_its_primary_array_or_be_compressed(tmp_path):
    fits.writeto(tmp_path / "a.fits", RAMP)
    fits.CompImageHDU(RAMP.astype("i4")).writeto(tmp_path / "b.fits")
    assert dataset_of(open_volume(tmp_path / "a.fits"), open_volume(tmp_path / "b.fits"))["timesteps"] == 2


def test_extensions_name_fields_where_btype_does_not(tmp_path):
    def cubes(*names, **marks):
        units = [fits.ImageHDU(RAMP, fits.Header(marks), name) for name in names]
        fits.HDUList([fits.PrimaryHDU(), *units]).writeto(path := tmp_path / f"{names[0]}.fits")
        return [open_volume(path, name) for name in names]

    assert dataset_of(*cubes("FE52"), cubes("ERR", "FE52")[1])["timesteps"] == 2
    lone = [*cubes("DENSITY"), *cubes("PRESSURE")], [*cubes("NI56"), *cubes("NI57")], cubes("CUBE1", "CUBE2")
    for volumes in cubes("SCI", "ERR", BTYPE="Intensity"), *lone:
        with pytest.raises(BadVolume, match="one field"):
            dataset_of(*volumes)


@pytest.mark.parametrize("name", [None, "SCI"])
def test_fields_in_extensions_of_one_name_or_none_are_told_apart(tmp_path, name):
    units = [fits.ImageHDU(factor * RAMP, name=name) for factor in (1, 1000)]
    fits.HDUList([fits.PrimaryHDU(), *units]).writeto(tmp_path / "a.fits")
    with pytest.raises(BadVolume, match="one field"):
        dataset_of(*(open_volume(tmp_path / "a.fits", name) for name in "12"))
