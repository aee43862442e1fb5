"""Arrays of each library, read as float32 voxels."""

from __future__ import annotations

from pathlib import Path
from typing import Any

import h5py
import numpy as np
import pytest
import xarray
from astropy import units
from astropy.nddata import CCDData, NDDataArray
from astropy.utils.masked import Masked

from dlvr import BadVolume, Volume
from dlvr.pieces import pieces_of
from dlvr.series import as_volumes, describe
from dlvr.snapshot import Snapshot

RAMP: Any = np.fromfunction(lambda z, y, x: x + 10 * y + 100 * z, (5, 4, 3))
NAN = float("nan")


def whole(volume: Volume) -> Any:
    return volume.read(tuple(slice(0, n) for n in volume.shape))


def row(*values: float, dtype: str = "f8") -> Any:
    return np.array(values, dtype).reshape(1, 1, -1)


@pytest.mark.parametrize("dtype", ["<f4", ">f4", ">f8", ">i2", "<u8"])
@pytest.mark.parametrize("order", ["C", "F"])
def test_byte_order_and_axis_order(dtype: str, order: Any) -> None:
    values = whole(Volume(RAMP.astype(dtype, order=order)))
    assert values.tobytes() == RAMP.astype("<f4").tobytes()
    assert values[3, 1, 2] == 312


def test_axes_by_option_by_name_and_with_extra_ones() -> None:
    named = xarray.DataArray(RAMP, dims=("z", "y", "x"), name="rho", attrs={"units": "K"}).transpose("y", "x", "z")
    series = np.stack([-RAMP, RAMP])
    for volume in Volume(RAMP.T, axes="xyz"), Volume(named), Volume(RAMP[None, :, None]), Volume(series, at=1):
        np.testing.assert_array_equal(whole(volume), RAMP)
    assert (Volume(named).field, Volume(named).units) == ("rho", "K")


@pytest.mark.parametrize(
    ("array", "words"), [(RAMP[0], "no volume"), (np.stack([RAMP, RAMP]), "at=t"), (RAMP * 1j, "complex")]
)
def test_what_is_no_volume_is_refused(array: Any, words: str) -> None:
    with pytest.raises(BadVolume, match=words):
        Volume(array)


def test_missing_and_packed_values(tmp_path: Path) -> None:
    np.testing.assert_array_equal(whole(Volume(row(1, 1e20, dtype="f4"), fill_values=[1e20])), row(1, NAN))
    with h5py.File(tmp_path / "packed.h5", "w") as file:
        file["t"] = row(10, -99, 5000, dtype="i2")
        file["t"].attrs.update(scale_factor=0.5, add_offset=100, _FillValue=-99, valid_range=[-100, 4000])
        np.testing.assert_array_equal(whole(Volume(file["t"], scale=2)), row(210, NAN, NAN))


@pytest.mark.parametrize(("factor", "cure"), [(1e45, "1e-45"), (1e-50, "1e50")])
def test_what_float32_would_lose_is_refused_with_a_cure_that_works(factor: float, cure: str) -> None:
    with pytest.raises(BadVolume, match=f"scale={cure}"):
        Snapshot(Volume(row(2, 3) * factor), 16)
    cured = Volume(row(2, 3) * factor, scale=float(cure))
    Snapshot(cured, 16)
    np.testing.assert_array_equal(whole(cured), row(2, 3))


def test_small_fields_and_vanishing_tails_fit() -> None:
    for values in row(1e-30, 0), row(1, 1e-200):
        Snapshot(Volume(values), 16)
    with pytest.warns(UserWarning, match="no data at all"):
        Snapshot(Volume(row(NAN, float("inf"))), 16)


def test_axes_with_no_common_unit_give_cubic_voxels_and_say_so() -> None:
    names = {"lev": "hPa", "lat": "degrees_north", "lon": "degrees_east"}
    coordinates = {
        name: (name, np.arange(n), {"units": names[name]}) for name, n in zip(names, RAMP.shape, strict=True)
    }
    with pytest.warns(UserWarning, match="no common unit"):
        assert Volume(xarray.DataArray(RAMP, coordinates)).spacing is None


def test_pieces_cover_every_block_once_with_a_margin_cut_off_at_the_faces() -> None:
    pieces = pieces_of((70, 33, 600), 32)
    assert sorted(block for piece in pieces for block in piece.blocks) == list(range(3 * 2 * 19))
    assert pieces[1].voxels == (slice(0, 70), slice(0, 33), slice(248, 520))
    assert (pieces[-1].blocks[0], pieces[-1].voxels) == (
        2 * 2 * 19 + 16,
        (slice(56, 70), slice(0, 33), slice(504, 600)),
    )


def test_timesteps_must_agree() -> None:
    assert describe("d", [Volume(RAMP, time=1), Volume(RAMP, time=2)], 0, {})["times"] == [1, 2]
    with pytest.raises(BadVolume, match="array 1"):
        describe("d", [Volume(RAMP), Volume(RAMP.T)], 0, {})


def test_astropys_masks_and_units() -> None:
    mask = RAMP > 300
    in_kelvin = Masked(RAMP * units.K, mask=mask), CCDData(RAMP, unit="K", mask=mask)
    for array in Masked(RAMP, mask=mask), NDDataArray(RAMP, mask=mask), *in_kelvin:
        np.testing.assert_array_equal(whole(Volume(array)), np.where(mask, NAN, RAMP))
    assert [Volume(array).units for array in (RAMP * units.K, *in_kelvin)] == ["K"] * 3


def test_a_coordinate_named_mask_is_no_mask() -> None:
    array = xarray.DataArray(RAMP, dims=tuple("zyx"), coords={"mask": ("x", [True, False, True])})
    np.testing.assert_array_equal(whole(Volume(array)), RAMP)


def test_a_pieces_parts_have_just_the_wanted_blocks() -> None:
    (piece,) = pieces_of((40, 33, 70), 16)
    for wanted in set(), {0}, set(range(44)), set(range(0, 45, 7)):
        assert sorted(block for part in piece.parts(wanted) for block in part.blocks) == sorted(wanted)


def test_timesteps_have_one_scale_unless_it_brings_them_to_one_unit() -> None:
    with pytest.raises(BadVolume, match="another scale"):
        describe("d", [Volume(RAMP, scale=1e-44), Volume(RAMP, scale=1e-45)], 0, {})
    mixed = [Volume(RAMP * units.g), Volume(RAMP * units.kg, scale=1000, units="g")]
    assert describe("d", mixed, 0, {})["units"] == "g"


def test_the_key_of_a_dask_graph_is_no_field() -> None:
    class Lazy(np.ndarray):
        name = "mul-06cbef5c1d2e4f7a8b9c0d1e2f3a4b5c"

    assert Volume(RAMP.view(Lazy)).field == Volume(xarray.DataArray(RAMP, name=Lazy.name)).field == ""
    assert Volume(xarray.DataArray(RAMP, name="rho-06")).field == "rho-06"


@pytest.mark.parametrize("axes", ["XYZ", ("x", "y", "z"), "xxz", ""])
def test_an_unknown_order_of_axes_is_refused(axes: Any) -> None:
    with pytest.raises(BadVolume, match="axes must be"):
        Volume(RAMP, axes=axes)


def test_an_option_that_is_set_later_counts_as_if_given_at_first() -> None:
    array = xarray.DataArray(RAMP, dims=tuple("zyx"), name="rho", attrs={"units": "kg"})
    options = {"fill_values": [11], "scale": 1e3, "offset": 2.0, "spacing": (1, 1, -2), "time": 4.0}
    volume, given = Volume(array), {}
    for name, value in options.items():
        setattr(volume, name, value)
        given[name] = value
        np.testing.assert_array_equal(whole(volume), whole(Volume(array, **given)))
        assert describe("d", [volume], 0, {}) == describe("d", [Volume(array, **given)], 0, {})
    with pytest.raises(BadVolume):
        volume.scale = 0
    assert volume.scale == 1e3
    for name, value in {"axes": "xyz", "at": 0, "sparse": True, "array": RAMP}.items():
        with pytest.raises(BadVolume, match="cannot be set later"):
            setattr(volume, name, value)
    with pytest.raises(AttributeError):
        volume.fill_values.append(12)
    with pytest.raises(BadVolume, match=r"volume\.scale ="):
        Volume(volume, scale=2)


def test_setting_one_option_leaves_the_others_as_they_stand() -> None:
    lines = {name: np.arange(size) for name, size in zip("zyx", RAMP.shape, strict=True)}
    volume: Any = Volume(xarray.DataArray(RAMP, lines).assign_coords(time=((), 5.0, {"units": "Myr"})))
    volume.spacing[2] *= -10
    volume.time -= 2
    volume.units, volume.origin, volume.scale = "g", None, 2
    assert (volume.spacing, volume.origin, volume.units) == ([1, 1, -10], None, "g")
    assert (volume.time, volume.time_units) == (3, "Myr")
    np.testing.assert_array_equal(whole(volume), 2 * RAMP[::-1])


@pytest.mark.parametrize("stated", [{}, {"spacing": [3, 3, 3]}])
@pytest.mark.parametrize(
    "names", [["spacing"], ["length_units"], ["spacing", "length_units"], ["length_units", "spacing"]]
)
def test_the_files_unit_of_length_goes_with_its_own_spacing(names: list[str], stated: dict[str, Any]) -> None:
    lines = {name: (name, np.arange(size), {"units": "m"}) for name, size in zip("zyx", RAMP.shape, strict=True)}
    volume = Volume(xarray.DataArray(RAMP, lines))
    assert volume.length_units == "m"
    for name in names:
        setattr(volume, name, {"spacing": (2, 2, 2), "length_units": "km"}[name])
    dataset = describe("d", as_volumes([volume], stated), 0, stated)
    assert dataset.get("length_units") == ("km" if "length_units" in names else None)
    assert dataset["spacing"] == stated.get("spacing", [2 if "spacing" in names else 0.001] * 3)


def test_a_spacing_of_the_same_lengths_keeps_the_files_unit() -> None:
    lines = {name: (name, np.arange(size), {"units": "m"}) for name, size in zip("zyx", RAMP.shape, strict=True)}
    volume = Volume(xarray.DataArray(RAMP, lines))
    volume.spacing = (1, 1, -1)
    assert (volume.length_units, volume.flipped) == ("m", "z")
