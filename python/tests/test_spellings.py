"""Every lawful way to write a fact means the same, and what would be misread is refused."""

from __future__ import annotations

import base64
import json
import subprocess
from pathlib import Path

import astropy.units
import dask.array
import h5py
import numpy as np
import pytest
import zarr
from astropy.io import fits

from dlvr import BadVolume, Volume, open_volume

CONDA = Path(__file__).parents[2] / "build-python" / "bin" / "python"


@pytest.fixture(autouse=True)
def in_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def cube_with(step, card="COMMENT"):
    cube = fits.PrimaryHDU(np.ones((4, 4, 4), "f4"))
    cube.header.update({f"CDELT{n}": 123456789.25 for n in (1, 2, 3)})
    cube.header["SPARE"] = 1
    cube.writeto("a.fits")
    text = Path("a.fits").read_bytes().replace(b"123456789.25".rjust(20).ljust(30), step.ljust(30))
    Path("a.fits").write_bytes(text.replace(cube.header.cards["SPARE"].image.encode(), card.ljust(80).encode()))
    return "a.fits"


def test_an_exponent_of_fits_may_have_a_d():
    assert list(open_volume(cube_with(b"3.086D+18")).spacing) == [3.086e18] * 3


@pytest.mark.parametrize("card", ["OBSERVER= John Doe", "DATAMAX = NAN", "CDELT4  ="])
def test_other_cards_may_be_sloppy_and_a_step_keeps_every_digit(card):
    assert list(open_volume(cube_with(b"3.0856775814913673E+18", card)).spacing) == [3.0856775814913673e18] * 3


@pytest.mark.parametrize("step", [b"'5.0'", b"2500,5", b"NaN"])
def test_a_step_of_fits_that_is_no_number_is_refused(step):
    with pytest.raises(BadVolume, match="CDELT1 is malformed"):
        open_volume(cube_with(step))


@pytest.mark.parametrize("inherits", [True, False])
def test_an_extension_inherits_if_it_says_so(inherits):
    primary, cube = fits.PrimaryHDU(), fits.ImageHDU(np.ones((4, 4, 4), "f4"))
    primary.header.update(BUNIT="kg/m3", TIME=2.0), cube.header.update(INHERIT=inherits, TIME=3.0)
    fits.HDUList([primary, cube]).writeto("a.fits")
    assert (open_volume("a.fits").units, open_volume("a.fits").time) == ("kg/m3" * inherits, 3)


@pytest.mark.skipif(not CONDA.exists(), reason="pynrrd is not installed")
@pytest.mark.parametrize(
    ("lines", "spacing"),
    [
        ("centers: NODE node node\naxismins: 0 0 0\nAxis Maxs: 3 3 3", [1, 1, 1]),
        ("Spacings: 2 3 4\nNote:=Kept: As It Is", [2, 3, 4]),
        ("Space Dimension: 3\nspacedirections: (2,0,0) (0,2,0) (0,0,5)", [2, 2, 5]),
    ],
)
def test_nrrds_names_ignore_case_and_spaces(lines, spacing):
    head = f"NRRD0005\ntype: FLOAT\ndimension: 3\nsizes: 4 4 4\nendian: little\nEncoding: RAW\n{lines}\n\n"
    Path("a.nrrd").write_bytes(head.encode() + np.arange(64, dtype="<f4").tobytes())
    script = "import dlvr; print([float(step) for step in dlvr.open_volume('a.nrrd').spacing])"
    said = subprocess.check_output([CONDA, "-c", script], env={"PYTHONPATH": str(Path(__file__).parents[1])})
    assert json.loads(said) == spacing


@pytest.mark.skipif(not CONDA.exists(), reason="pynrrd is not installed")
def test_nrrds_list_is_the_axis_of_timesteps():
    head = "NRRD0005\ntype: float\ndimension: 4\nsizes: 2 4 5 6\nendian: little\nencoding: raw\n"
    head += "kinds: list domain domain domain\nspacings: nan 1 2 3\n\n"
    Path("a.nrrd").write_bytes(head.encode() + np.arange(240, dtype="<f4").tobytes())
    script = "from dlvr.readers.assembled import open_files as of\n"
    script += "print([list(it.shape) for it in of(['a.nrrd'], None, first_axis_is_time=True)])"
    said = subprocess.check_output([CONDA, "-c", script], env={"PYTHONPATH": str(Path(__file__).parents[1])})
    assert json.loads(said) == [[6, 5, 4]] * 2


def test_a_value_on_a_float32_limit_is_valid():
    with h5py.File("a.h5", "w") as file:
        file.create_dataset("rho", data=[[[0.1, 0.7, 0.8]]]).attrs["valid_range"] = np.float32([0.1, 0.7])
    np.testing.assert_array_equal(open_volume("a.h5").read((slice(3),) * 3).ravel(), np.float32([0.1, 0.7, np.nan]))


@pytest.mark.parametrize("form", ["ascii", "binary", "appended"])
@pytest.mark.parametrize(
    ("kind", "place"), [("Float64", "PointData"), ("Float64", "CellData"), ("Float32", "PointData")]
)
def test_a_surplus_of_values_in_vtk_is_refused(form, kind, place):
    values = np.arange(125.0)
    packed = np.uint32(values.nbytes).tobytes() + values.tobytes()
    text = {"ascii": " ".join(map(str, values)), "binary": base64.b64encode(packed).decode()}.get(form, "")
    head = (
        '<VTKFile type="ImageData" byte_order="LittleEndian"><ImageData WholeExtent="0 4 0 4 0 4" Origin="0 0 0" '
        f'Spacing="1 1 1"><Piece Extent="0 4 0 4 0 4"><{place}><DataArray type="{kind}" Name="rho" format="{form}" '
        f"{'' if text else 'offset=' + repr('0')}>{text}</DataArray></{place}></Piece></ImageData>"
    )
    appended = b"" if text else b'<AppendedData encoding="raw">_' + packed + b"</AppendedData>"
    Path("a.vti").write_bytes(head.encode() + appended + b"</VTKFile>")
    if place == "PointData" and (kind == "Float64" or form == "ascii"):
        np.testing.assert_array_equal(open_volume("a.vti").read((slice(5),) * 3).ravel(), values)
    else:
        with pytest.raises(BadVolume, match="more than the"):
            open_volume("a.vti")


def test_nested_chunks_that_zarr_would_not_find_are_refused():
    zarr.array(np.ones((4, 4, 4)), chunks=2, store=zarr.NestedDirectoryStore("a.zarr"))
    assert open_volume("a.zarr").read((slice(4),) * 3).min() == 1
    facts = json.loads((path := Path("a.zarr/.zarray")).read_text())
    path.write_text(json.dumps({key: facts[key] for key in facts.keys() - {"dimension_separator"}}))
    for sparse in False, True:
        with pytest.raises(BadVolume, match="dimension_separator"):
            open_volume("a.zarr", sparse=sparse).read((slice(4),) * 3)


@pytest.mark.parametrize("wrap", [np.ma.masked_array, lambda values: dask.array.from_array(values, asarray=False)])
def test_a_wrapped_quantity_keeps_its_units(wrap):
    assert Volume(wrap(np.ones((4, 4, 4)) * astropy.units.km)).units == "km"
