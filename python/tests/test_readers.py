"""Each format, written by its own library and read back."""

from __future__ import annotations

import gc
import locale
import os
import pickle
import subprocess
import sys
from pathlib import Path
from typing import Any

import h5netcdf.legacyapi
import h5py
import netCDF4
import numcodecs
import numpy as np
import pytest
import xarray
from astropy.io import fits
from test_volume import RAMP, whole
from vtkmodules import vtkCommonDataModel, vtkFiltersCore, vtkFiltersExtraction, vtkIOLegacy, vtkIOXML
from vtkmodules.util.numpy_support import numpy_to_vtk, vtk_to_numpy
from zarr_stores import new_group, save_array

from dlvr import BadVolume, Volume, open_volume
from dlvr.series import as_volumes

ROOT = Path(__file__).parents[2]
NEWER_PYTHON = ROOT / "build-python/bin/python"
needs_newer_libraries = pytest.mark.skipif(
    not NEWER_PYTHON.exists(), reason="Debian 12 has neither zarr 3 nor pynrrd: scripts/install-python-tools adds them"
)


@pytest.fixture(autouse=True)
def _restore_the_locale() -> Any:
    """VTK's legacy writer leaves the process in "C", in which later tests could decode only ASCII."""
    before = locale.setlocale(locale.LC_ALL)
    yield
    locale.setlocale(locale.LC_ALL, before)


def cut_in_half(path: Path) -> Path:
    path.write_bytes(path.read_bytes()[: path.stat().st_size // 2])
    return path


def test_zarr_v2_lists_its_arrays_when_the_choice_is_unclear(tmp_path: Path) -> None:
    save_array(tmp_path, RAMP, "gas/rho", chunks=(2, 3, 2), order="F", dtype=">i2")
    save_array(tmp_path, -RAMP, "gas/vx")
    with pytest.raises(BadVolume, match=r"--array NAME:\n  gas/rho  \(5, 4, 3\)\n  gas/vx"):
        open_volume(tmp_path)
    np.testing.assert_array_equal(whole(open_volume(tmp_path, "rho")), RAMP)


def test_fits_with_scaling_blanks_and_a_degenerate_axis(tmp_path: Path) -> None:
    cube = fits.ImageHDU(RAMP[None].astype("i2"), name="SCI")
    cube.header.update(BSCALE=0.5, BZERO=7, BLANK=312, BUNIT="Jy/beam")
    fits.HDUList([fits.PrimaryHDU(), cube]).writeto(tmp_path / "cube.fits")
    volume = open_volume(tmp_path / "cube.fits")
    np.testing.assert_array_equal(whole(volume), np.where(RAMP == 312, np.nan, RAMP * 0.5 + 7))
    assert volume.units == "Jy/beam"

    fits.writeto(tmp_path / "cut.fits", np.ones((20, 20, 20)))
    with pytest.raises(BadVolume, match="truncated"):
        open_volume(cut_in_half(tmp_path / "cut.fits"))


@pytest.mark.parametrize("model", ["NETCDF3_CLASSIC", "NETCDF4"])
def test_netcdf_with_packed_and_missing_values_over_time(tmp_path: Path, model: str) -> None:
    path = tmp_path / "ocean.nc"
    with netCDF4.Dataset(path, "w", format=model) as file:
        for name, size in {"t": 9, "depth": 5, "lat": 4, "lon": 3}.items():
            file.createDimension(name, size)
        variable = file.createVariable("tos", "i2", tuple(file.dimensions), fill_value=-1)
        variable.setncatts({"scale_factor": 0.5, "units": "K"})
        variable[1, 1:] = RAMP[1:]
    volume = open_volume(path, at=1)
    np.testing.assert_array_equal(whole(volume), np.where(RAMP < 100, np.nan, RAMP))
    assert (volume.field, volume.units) == ("tos", "K")
    cut = tmp_path / "cut.nc"
    cut.write_bytes(path.read_bytes())
    with pytest.raises(BadVolume):
        open_volume(cut_in_half(cut), at=1)


def write_vtk(writer: Any, grid: Any, data: Any, path: Path) -> Path:
    for name, values in {"rho": RAMP.ravel(), "v": np.stack([RAMP.ravel(), -RAMP.ravel(), RAMP.ravel()], 1)}.items():
        array = numpy_to_vtk(values, deep=True)
        array.SetName(name)
        data.AddArray(array)
    writer.SetFileName(str(path))
    writer.SetInputData(grid)
    writer.Write()
    return path


def test_vtk_image_with_values_at_points(tmp_path: Path) -> None:
    image = vtkCommonDataModel.vtkImageData()
    image.SetExtent(1, 3, 0, 3, 0, 4)
    image.SetSpacing(2, 1, 4)
    path = write_vtk(vtkIOXML.vtkXMLImageDataWriter(), image, image.GetPointData(), tmp_path / "a.vti")
    volume = open_volume(path, "rho")
    np.testing.assert_array_equal(whole(volume), RAMP)
    np.testing.assert_array_equal(whole(open_volume(path, "v/1")), -RAMP)
    assert (volume.origin, volume.spacing) == ([1, -0.5, -2], [2, 1, 4])
    with pytest.raises(BadVolume, match="VTK cannot read it"):
        open_volume(cut_in_half(path), "rho")


def test_legacy_vtk_with_values_in_cells(tmp_path: Path) -> None:
    def write(xs: list[float]) -> Path:
        grid = vtkCommonDataModel.vtkRectilinearGrid()
        grid.SetDimensions(4, 5, 6)
        grid.SetXCoordinates(numpy_to_vtk(np.array(xs), deep=True))
        grid.SetYCoordinates(numpy_to_vtk(np.arange(5.0), deep=True))
        grid.SetZCoordinates(numpy_to_vtk(np.arange(6.0), deep=True))
        return write_vtk(vtkIOLegacy.vtkRectilinearGridWriter(), grid, grid.GetCellData(), tmp_path / "a.vtk")

    volume = open_volume(write([-3.0, -1, 1, 3]), "rho")
    np.testing.assert_array_equal(whole(volume), RAMP)
    assert (volume.origin, volume.spacing) == ([-3, 0, 0], [2, 1, 1])
    with pytest.raises(BadVolume, match="VTK cannot read it"):
        open_volume(cut_in_half(write([-3.0, -1, 1, 3])), "rho")
    with pytest.raises(BadVolume, match="stretched"):
        open_volume(write([1.0, 2, 4, 8]), "rho")


def test_vtk_goes_by_content_and_gives_directions_and_time(tmp_path: Path) -> None:
    image = vtkCommonDataModel.vtkImageData()
    image.SetDimensions(3, 4, 5)
    time = numpy_to_vtk(np.array([2.5]), deep=True)
    time.SetName("TimeValue")
    image.GetFieldData().AddArray(time)

    def write(*directions: float) -> Path:
        image.SetDirectionMatrix(*directions)
        return write_vtk(vtkIOXML.vtkXMLImageDataWriter(), image, image.GetPointData(), tmp_path / "out.0001")

    volume = open_volume(write(0, -1, 0, 1, 0, 0, 0, 0, 1), "rho")
    np.testing.assert_array_equal(whole(volume), RAMP.transpose(0, 2, 1)[:, :, ::-1])
    assert (volume.origin, volume.time) == ([-3.5, -0.5, -0.5], 2.5)
    with pytest.raises(BadVolume, match="turned"):
        open_volume(write(0.6, -0.8, 0, 0.8, 0.6, 0, 0, 0, 1), "rho")


def test_legacy_vtk_with_descending_coordinates_hidden_cells_and_a_time_in_its_title(tmp_path: Path) -> None:
    (tmp_path / "a").write_text(
        "# vtk DataFile Version 2.0\nAthena++ data at time=3.0e+02 cycle=3\nASCII\nDATASET RECTILINEAR_GRID\n"
        "DIMENSIONS 4 2 2\nX_COORDINATES 4 float\n6 4 2 0\nY_COORDINATES 2 float\n0 1\nZ_COORDINATES 2 float\n0 1\n"
        "CELL_DATA 3\nFIELD f 2\nrho 1 3 float\n9999 3 1\nvtkGhostType 1 3 unsigned_char\n32 1 0\n"
    )
    locale.setlocale(locale.LC_CTYPE, "C.UTF-8")
    volume = open_volume(tmp_path / "a")
    assert locale.setlocale(locale.LC_CTYPE) == "C.UTF-8"
    np.testing.assert_array_equal(whole(volume), [[[1, 3, np.nan]]])
    assert (volume.origin, volume.spacing, volume.time) == ([0, 0, 0], [2, 1, 1], 300)


@pytest.mark.parametrize("dropped", ["vtkGhostType", "vtkValidPointMask"])
def test_points_that_resample_to_image_marks_invalid_have_no_data(tmp_path: Path, dropped: str) -> None:
    image = vtkCommonDataModel.vtkImageData()
    image.SetDimensions(3, 4, 5)
    writer = vtkIOXML.vtkXMLImageDataWriter()
    write_vtk(writer, image, image.GetPointData(), tmp_path / "a.vti")
    filters = vtkFiltersCore if hasattr(vtkFiltersCore, "vtkExtractCells") else vtkFiltersExtraction  # It has moved.
    with_a_corner_cut_out = filters.vtkExtractCells()
    with_a_corner_cut_out.SetInputData(image)
    with_a_corner_cut_out.AddCellRange(1, image.GetNumberOfCells() - 1)
    resampling = vtkFiltersCore.vtkResampleToImage()
    resampling.SetInputConnection(with_a_corner_cut_out.GetOutputPort())
    resampling.SetSamplingDimensions(3, 4, 5)
    resampling.Update()
    is_valid = vtk_to_numpy(resampling.GetOutput().GetPointData().GetArray("vtkValidPointMask")).reshape(5, 4, 3) != 0
    assert not is_valid[0, 0, 0] and is_valid[2:].all()
    resampling.GetOutput().GetPointData().RemoveArray(dropped)
    writer.SetInputData(resampling.GetOutput())
    writer.Write()
    values = whole(open_volume(tmp_path / "a.vti", "rho"))
    np.testing.assert_allclose(values, np.where(is_valid, RAMP, np.nan), atol=0.01)


def test_vtkhdf(tmp_path: Path) -> None:
    with h5py.File(tmp_path / "a", "w") as file:
        file["VTKHDF/PointData/rho"] = RAMP
        place = {"WholeExtent": [0, 2, 0, 3, 0, 4], "Origin": [1.0, 1, 1], "Spacing": [2.0, 1, 4]}
        file["VTKHDF"].attrs.update(place, Version=[1, 0], Type=np.bytes_("ImageData"), Direction=np.eye(3).ravel())
    volume = open_volume(tmp_path / "a")
    np.testing.assert_array_equal(whole(volume), RAMP)
    assert (volume.origin, volume.spacing) == ([0, 0.5, -1], [2, 1, 4])


@pytest.mark.parametrize("name", ["cube.fit.gz", "cube.fits.bz2"])
def test_compressed_fits_under_any_name(tmp_path: Path, name: str) -> None:
    fits.writeto(tmp_path / name, RAMP)
    path = (tmp_path / name).rename(tmp_path / "cube")
    np.testing.assert_array_equal(whole(open_volume(path)), RAMP)
    with pytest.raises(BadVolume):
        open_volume(cut_in_half(path))


def test_fits_keeps_the_small_values_of_uint64(tmp_path: Path) -> None:
    fits.writeto(tmp_path / "a.fits", RAMP.astype("u8"))
    np.testing.assert_array_equal(whole(open_volume(tmp_path / "a.fits")), RAMP)


def test_fits_is_placed_by_linear_axes_only(tmp_path: Path) -> None:
    def read(*kinds: str) -> Any:
        header = fits.Header()
        for n, kind, step in zip((1, 2, 3), kinds, (-2.0, 1.0, 4.0), strict=True):
            header.update({f"CTYPE{n}": kind, f"CDELT{n}": step, f"CRPIX{n}": 1, f"CRVAL{n}": 10})
        fits.writeto(tmp_path / "a.fits", RAMP, header, overwrite=True)
        return open_volume(tmp_path / "a.fits")

    volume = read("LINEAR", "LINEAR", "LINEAR")
    np.testing.assert_array_equal(whole(volume), RAMP[:, :, ::-1])
    assert (volume.origin, volume.spacing) == ([5, 9.5, 8], [2, 1, 4])
    with pytest.warns(UserWarning, match="no common unit"):
        np.testing.assert_array_equal(whole(read("RA---SIN", "DEC--SIN", "VRAD")), RAMP)


@pytest.mark.parametrize("model", ["NETCDF3_CLASSIC", "NETCDF3_64BIT_OFFSET", "NETCDF3_64BIT_DATA"])
@pytest.mark.parametrize("names", [["rho"], ["other", "rho"]])
def test_classic_netcdf_needs_the_last_byte_of_its_last_record(tmp_path: Path, model: str, names: list[str]) -> None:
    path = tmp_path / "a.nc"
    with netCDF4.Dataset(path, "w", format=model) as file:
        file.title = "seven.."
        for name, size in zip("zyx", (None, 3, 3), strict=True):
            file.createDimension(name, size)
        for name in names:
            file.createVariable(name, "i2", tuple("zyx"))[:] = np.full((5, 3, 3), 0x1234)
    values_end = path.read_bytes().rindex(b"\x12\x34") + 2
    os.truncate(path, values_end)
    assert (whole(open_volume(path, "rho")) == 0x1234).all()
    os.truncate(path, values_end - 1)
    with pytest.raises(BadVolume, match="incomplete"):
        open_volume(path, "rho")


def test_ome_zarr_and_a_path_that_leads_into_a_store(tmp_path: Path) -> None:
    group = new_group(tmp_path / "store")
    save_array(tmp_path / "store", RAMP.T, "0")
    level = {"path": "0", "coordinateTransformations": [{"type": "scale", "scale": [2, 1, 4]}]}
    group.attrs["multiscales"] = [{"axes": [{"name": name} for name in "xyz"], "datasets": [level]}]
    for path in tmp_path / "store", tmp_path / "store/0":
        volume = open_volume(path)
        np.testing.assert_array_equal(whole(volume), RAMP)
        assert volume.spacing == [2, 1, 4]


def read_with_newer_libraries(folder: Path, writing: str, stderr: int | None = None, **options: Any) -> Any:
    """`writing` saves the array `ramp` as "volume"."""
    np.save(folder / "ramp.npy", RAMP)
    script = f"""
import dlvr, nrrd, numpy as np, zarr
ramp = np.load("ramp.npy")
{writing}
volume = dlvr.open_volume("volume", **{options})
np.savez("read", values=volume.read(tuple(slice(0, n) for n in volume.shape)), spacing=volume.spacing or [],
         origin=volume.origin or [])
"""
    environment = os.environ | {"PYTHONPATH": str(ROOT / "python")}
    subprocess.run([NEWER_PYTHON, "-c", script], cwd=folder, env=environment, check=True, stderr=stderr)
    return np.load(folder / "read.npz")


@needs_newer_libraries
def test_sharded_zarr_v3(tmp_path: Path) -> None:
    writing = 'zarr.create_array("volume", data=ramp, chunks=(1, 2, 1), shards=(2, 4, 2))'
    np.testing.assert_array_equal(read_with_newer_libraries(tmp_path, writing)["values"], RAMP)


@needs_newer_libraries
@pytest.mark.parametrize("layout", ["chunks=(2, 4, 3)", "chunks=(1, 2, 3), shards=(2, 4, 3)"])
def test_zarr_v3_needs_the_users_word_for_any_absent_chunk(tmp_path: Path, layout: str) -> None:
    writing = f'zarr.create_array("volume", data=ramp * (ramp > 310), {layout})'
    np.testing.assert_array_equal(
        read_with_newer_libraries(tmp_path, writing, sparse=True)["values"], RAMP * (RAMP > 310)
    )
    with pytest.raises(subprocess.CalledProcessError) as failure:
        read_with_newer_libraries(tmp_path, "", subprocess.PIPE)
    assert b"zarr 3 by itself leaves out" in failure.value.stderr
    writing = (
        f'zarr.create_array("volume", data=ramp + 1, {layout}, overwrite=True); import os; os.remove("volume/c/1/0/0")'
    )
    with pytest.raises(subprocess.CalledProcessError) as failure:
        read_with_newer_libraries(tmp_path, writing, subprocess.PIPE)
    assert b"it is incomplete" in failure.value.stderr


@needs_newer_libraries
def test_compressed_nrrd(tmp_path: Path) -> None:
    writing = 'nrrd.write("volume", ramp.T.astype(">i2"), {"encoding": "gzip", "spacings": [1, 2, 3]})'
    read = read_with_newer_libraries(tmp_path, writing)
    np.testing.assert_array_equal(read["values"], RAMP)
    assert list(read["spacing"]) == [1, 2, 3]


@needs_newer_libraries
def test_zarr_v3_as_xarray_writes_it(tmp_path: Path) -> None:
    writing = """
import base64, struct
group, marks = zarr.open_group("volume", mode="w"), {"_FillValue": base64.b64encode(struct.pack("<d", 312)).decode()}
group.create_array("rho", data=ramp.T, dimension_names=tuple("xyz"), attributes=marks)
for name, size in zip("xyz", (3, 4, 5)):
    group.create_array(name, data=np.arange(size) * 2.0, dimension_names=(name,))"""
    read = read_with_newer_libraries(tmp_path, writing)
    np.testing.assert_array_equal(read["values"], np.where(RAMP == 312, np.nan, RAMP))
    assert list(read["spacing"]) == [2, 2, 2]


@needs_newer_libraries
@pytest.mark.parametrize(
    "header",
    [
        {"space dimension": 3, "space directions": [[0, 0, -4], [0, 1, 0], [2, 0, 0]], "space origin": [1, 0.5, 18]},
        {"labels": ["z", "y", "x"], "axis mins": [20, 0, 0], "axis maxs": [0, 4, 6]},
    ],
)
def test_nrrd_with_axes_in_another_order_and_direction(tmp_path: Path, header: dict[str, Any]) -> None:
    read = read_with_newer_libraries(tmp_path, f'nrrd.write("volume", ramp[::-1], {header})')
    np.testing.assert_array_equal(read["values"], RAMP)
    assert (list(read["origin"]), list(read["spacing"])) == ([0, 0, 0], [2, 1, 4])


def test_an_unknown_file_is_refused(tmp_path: Path) -> None:
    (tmp_path / "rho.dbl").write_bytes(RAMP.tobytes())
    with pytest.raises(BadVolume, match="use `dlvr ingest`"):
        open_volume(tmp_path / "rho.dbl")


def test_one_flipped_bit_in_fits_is_caught_by_its_checksum(tmp_path: Path) -> None:
    values = np.random.default_rng(1).random((20, 20, 20), "f4")
    for name, has_datasum in ("a.fits.gz", False), ("a.fits", True):
        fits.writeto(path := tmp_path / name, values, checksum=has_datasum)
        np.testing.assert_array_equal(whole(open_volume(path)), values)
        damaged = bytearray(path.read_bytes())
        damaged[len(damaged) // 2] ^= 16
        path.write_bytes(damaged)
        with pytest.raises(BadVolume, match="Copy it again"):
            open_volume(path)


def test_fits_in_tiles_with_a_checksum(tmp_path: Path) -> None:
    fits.CompImageHDU(RAMP.astype("i4")).writeto(tmp_path / "a.fits", checksum=True)
    np.testing.assert_array_equal(whole(open_volume(tmp_path / "a.fits")), RAMP)


def test_fits_extensions_that_share_a_name_must_be_chosen_by_number(tmp_path: Path) -> None:
    cubes = [fits.ImageHDU(sign * RAMP, name="SCI") for sign in (1, -1)]
    fits.HDUList([fits.PrimaryHDU(), *cubes]).writeto(path := tmp_path / "a.fits")
    with pytest.raises(BadVolume, match="not the name of just one array"):
        open_volume(path, "SCI")
    np.testing.assert_array_equal(whole(open_volume(path, "2")), -RAMP)


def test_a_falling_spectrum_is_made_to_rise(tmp_path: Path) -> None:
    fits.writeto(tmp_path / "a.fits", RAMP[::-1], fits.Header({"CTYPE3": "VRAD", "CDELT3": -1000.0}))
    with pytest.warns(UserWarning, match="no common unit"):
        np.testing.assert_array_equal(whole(open_volume(tmp_path / "a.fits")), RAMP)


def test_a_falling_spectrum_behind_an_axis_of_polarisation_is_made_to_rise(tmp_path: Path) -> None:
    header = fits.Header({"CTYPE1": "RA---SIN", "CTYPE3": "STOKES", "CTYPE4": "FREQ", "CDELT4": -1000.0})
    fits.writeto(tmp_path / "a.fits", RAMP[::-1, None], header)
    with pytest.warns(UserWarning, match="no common unit"):
        np.testing.assert_array_equal(whole(open_volume(tmp_path / "a.fits")), RAMP)


def test_fits_that_is_turned_by_a_whole_turn_is_not_turned(tmp_path: Path) -> None:
    for degrees in 360.0, -360.0, 30.0:
        header = fits.Header({"CDELT1": 2.0, "CDELT2": 1.0, "CDELT3": 1.0, "CROTA2": degrees})
        fits.writeto(tmp_path / f"{degrees}.fits", RAMP, header)
    for name in "360.0.fits", "-360.0.fits":
        np.testing.assert_array_equal(whole(open_volume(tmp_path / name)), RAMP)
    with pytest.raises(BadVolume, match="turned"):
        open_volume(tmp_path / "30.0.fits")


def test_a_damaged_zarr_chunk_is_bad_input(tmp_path: Path) -> None:
    save_array(tmp_path, np.random.default_rng(1).random((20, 20, 20)), chunks=(10, 10, 10))
    (tmp_path / "1.0.0").write_bytes(b"no chunk" * 20)
    with pytest.raises(BadVolume, match="cannot be read"):
        whole(open_volume(tmp_path))


def test_zarr_with_no_fill_value_needs_every_chunk(tmp_path: Path) -> None:
    save_array(tmp_path, RAMP, chunks=(3, 4, 3), fill_value=None)
    np.testing.assert_array_equal(whole(open_volume(tmp_path)), RAMP)
    (tmp_path / "1.0.0").unlink()
    with pytest.raises(BadVolume, match="incomplete"):
        whole(open_volume(tmp_path))


def test_zarr_with_nested_chunks_is_whole_until_one_goes(tmp_path: Path) -> None:
    save_array(tmp_path, RAMP, chunks=(3, 4, 3), fill_value=None, dimension_separator="/")
    np.testing.assert_array_equal(whole(open_volume(tmp_path)), RAMP)
    (tmp_path / "1/0/0").unlink()
    with pytest.raises(BadVolume, match="incomplete"):
        whole(open_volume(tmp_path))


def write_raw_vti(path: Path, values: Any) -> Path:
    image, writer = vtkCommonDataModel.vtkImageData(), vtkIOXML.vtkXMLImageDataWriter()
    image.SetDimensions(*values.shape[::-1])
    array = numpy_to_vtk(values.ravel(), deep=True)
    array.SetName("rho")
    image.GetPointData().AddArray(array)
    writer.SetCompressorTypeToNone()
    writer.EncodeAppendedDataOff()
    writer.SetFileName(str(path))
    writer.SetInputData(image)
    writer.Write()
    return path


def test_vtk_with_raw_appended_values_must_be_whole_and_so_must_its_pieces(tmp_path: Path) -> None:
    values = np.random.default_rng(1).random((20, 20, 20), "f4")
    (listing := tmp_path / "a.pvti").write_text(
        '<VTKFile type="PImageData"><PImageData WholeExtent="0 19 0 19 0 19" Origin="0 0 0" Spacing="1 1 1">'
        '<PPointData><PDataArray type="Float32" Name="rho"/></PPointData>'
        '<Piece Extent="0 19 0 19 0 19" Source="a.vti"/></PImageData></VTKFile>'
    )
    piece = write_raw_vti(tmp_path / "a.vti", values)
    for path in piece, listing:
        np.testing.assert_array_equal(whole(open_volume(path)), values)
    for path in cut_in_half(piece), listing:
        with pytest.raises(BadVolume, match="incomplete"):
            open_volume(path)
    write_raw_vti(piece, values.astype("f8"))
    with pytest.raises(BadVolume, match="has no rho of type Float32"):
        open_volume(listing)


def write_classic_netcdf(path: Path, values: Any) -> None:
    with netCDF4.Dataset(path, "w", format="NETCDF3_CLASSIC") as file:
        for name, size in zip("zyx", values.shape, strict=True):
            file.createDimension(name, size)
        file.createVariable("rho", "f4", tuple("zyx"))[:] = values


def write_hdf5(path: Path, values: Any) -> None:
    with h5py.File(path, "w") as file:
        file["rho"] = values


@pytest.mark.parametrize("write", [np.save, fits.writeto, write_classic_netcdf, write_hdf5])
def test_a_series_keeps_one_file_open(tmp_path: Path, write: Any) -> None:
    paths = [tmp_path / f"{step}.npy" for step in range(20)]
    for step, path in enumerate(paths):
        write(path, RAMP + step)
    gc.disable()
    try:
        volumes = [open_volume(path) for path in paths]
        for step, volume in enumerate(volumes):
            np.testing.assert_array_equal(whole(volume), RAMP + step)
        open_files = {entry.resolve() for entry in Path("/proc/self/fd").iterdir()}
    finally:
        gc.enable()
    assert len(open_files.intersection(paths)) <= 1


def test_a_file_that_is_written_again_is_refused(tmp_path: Path) -> None:
    np.save(path := tmp_path / "a.npy", RAMP)
    os.utime(path, (0, 0))
    volume = open_volume(path)
    np.save(path, -RAMP)
    with pytest.raises(BadVolume, match="has changed"):
        whole(volume)


@needs_newer_libraries
@pytest.mark.parametrize(
    "writing",
    [
        'nrrd.write("volume", ramp.T, {"axis mins": [0, 0, 0], "spacings": [2, 1, 4]})',
        'nrrd.write("volume", ramp.T[None], {"space dimension": 3, "space origin": [1, 0.5, 2], '
        '"space directions": [[np.nan] * 3, [2, 0, 0], [0, 1, 0], [0, 0, 4]]})',
    ],
    ids=["mins and spacings", "one component"],
)
def test_nrrd_keeps_its_place(tmp_path: Path, writing: str) -> None:
    read = read_with_newer_libraries(tmp_path, writing)
    assert (list(read["origin"]), list(read["spacing"])) == ([0, 0, 0], [2, 1, 4])


def test_fits_with_a_matrix_for_two_axes_or_an_angle(tmp_path: Path) -> None:
    fits.writeto(tmp_path / "a.fits", RAMP, fits.Header({"CD1_1": 2.0, "CD2_2": 3.0, "CDELT3": 4.0}))
    assert open_volume(tmp_path / "a.fits").spacing == [2, 3, 4]
    fits.writeto(tmp_path / "b.fits", RAMP, fits.Header({"CDELT1": 2.0, "CROTA2": 30.0}))
    with pytest.raises(BadVolume, match="turned"):
        open_volume(tmp_path / "b.fits")


def test_volumes_can_be_handed_to_other_processes(tmp_path: Path) -> None:
    write_hdf5(tmp_path / "a.h5", RAMP)
    for volume in Volume(RAMP), open_volume(tmp_path / "a.h5"):
        np.testing.assert_array_equal(whole(pickle.loads(pickle.dumps(volume))), RAMP)


@pytest.mark.parametrize("order", ["C", "F"])
def test_any_box_of_a_npy_file(tmp_path: Path, order: Any) -> None:
    values = np.random.default_rng(1).random((9, 11, 1, 13, 40)).astype(">f4", order=order)
    np.save(tmp_path / "a.npy", values)
    for box in np.s_[0:11, 0:13, 0:40], np.s_[2:7, 1:2, 3:30], np.s_[10:11, 4:13, 37:40]:
        np.testing.assert_array_equal(open_volume(tmp_path / "a.npy", at=4).read(box), values[4, :, 0][box])


@pytest.mark.parametrize("write", ["np.save", "fits.writeto"])
def test_a_file_that_shrinks_within_a_read_does_not_kill_the_process(tmp_path: Path, write: str) -> None:
    script = f"""
import os, numpy as np, pytest, dlvr
from astropy.io import fits
{write}("a.npy", np.ones((20, 20, 20), "f4"))
volume = dlvr.open_volume("a.npy")
volume.survey()
dlvr.readers.FileArray.require_unchanged = lambda self: os.truncate("a.npy", 0)
with pytest.raises(dlvr.BadVolume, match="shorter"):
    volume.read(np.s_[0:20, 0:20, 0:20])
"""
    subprocess.run([sys.executable, "-c", script], cwd=tmp_path, env={"PYTHONPATH": str(ROOT / "python")}, check=True)


def ascii_vtk(path: Path, words: str) -> Path:
    extent = 'Extent="0 2 0 3 0 4"'
    path.write_text(
        f'<VTKFile type="ImageData" version="0.1"><ImageData Whole{extent} Origin="0 0 0" Spacing="1 1 1">'
        f'<Piece {extent}><PointData><DataArray type="Float64" Name="rho" format="ascii">{words}</DataArray>'
        "</PointData></Piece></ImageData></VTKFile>"
        if path.suffix == ".vti"
        else "# vtk DataFile Version 3.0\nrun 1.5-100\nASCII\nDATASET STRUCTURED_POINTS\nDIMENSIONS 3 4 5\n"
        f"ORIGIN 0 0 0\nSPACING 1 1 1\nPOINT_DATA 60\nSCALARS rho double\nLOOKUP_TABLE default\n{words}"
    )
    return path


@pytest.mark.parametrize("name", ["a.vtk", "a.vti"])
def test_vtk_as_text_needs_no_last_newline_but_all_its_numbers(tmp_path: Path, name: str) -> None:
    words = [f"{value:.4E}" for value in RAMP.ravel()]
    np.testing.assert_array_equal(whole(open_volume(ascii_vtk(tmp_path / name, " ".join(words)))), RAMP)
    with pytest.raises(BadVolume, match="VTK cannot read it"):
        open_volume(ascii_vtk(tmp_path / name, " ".join(words[:30])))
    with pytest.raises(BadVolume, match="exponent has no E"):
        open_volume(ascii_vtk(tmp_path / name, " ".join(["0.1234-100", *words[1:]])))


def test_legacy_vtk_that_is_cut_within_its_last_number_is_refused(tmp_path: Path) -> None:
    with pytest.raises(BadVolume, match="cut short"):
        open_volume(ascii_vtk(tmp_path / "a.vtk", " ".join(f"{value:.4E}" for value in RAMP.ravel())[:-4]))


def test_vtkhdf_with_several_steps_is_not_cut_down_to_its_first(tmp_path: Path) -> None:
    with h5py.File(tmp_path / "a", "w") as file:
        file["VTKHDF/PointData/rho"] = np.stack([RAMP, -RAMP])
        file.create_group("VTKHDF/Steps").attrs["NSteps"] = 2
    with pytest.raises(BadVolume, match="2 timesteps"):
        open_volume(tmp_path / "a")


def test_ome_zarr_whose_level_is_in_a_group(tmp_path: Path) -> None:
    group = new_group(tmp_path)
    levels = [
        {"path": f"scale{n}/image", "coordinateTransformations": [{"type": "scale", "scale": [5 << n, 1, 2]}]}
        for n in (0, 1)
    ]
    group.attrs["multiscales"] = [{"axes": [{"name": name} for name in "zyx"], "datasets": levels}]
    for n in 0, 1:
        save_array(tmp_path, RAMP, f"scale{n}/image")
        assert open_volume(tmp_path, f"scale{n}/image").spacing == [2, 1, 5 << n]


@needs_newer_libraries
@pytest.mark.parametrize("place", ["start", "end"])
def test_a_shard_that_was_only_begun_is_refused(tmp_path: Path, place: str) -> None:
    shards = {"shape": (6, 4, 3), "index_location": place}
    making = f'z = zarr.create_array("volume", shape=ramp.shape, dtype="f4", chunks=(2, 2, 3), shards={shards}); '
    with pytest.raises(subprocess.CalledProcessError) as failure:
        read_with_newer_libraries(tmp_path, making + "z[:4] = ramp[:4] + 1", subprocess.PIPE)
    assert b"it is incomplete" in failure.value.stderr
    read = read_with_newer_libraries(tmp_path, 'zarr.open_array("volume")[4:] = ramp[4:] + 1')
    np.testing.assert_array_equal(read["values"], RAMP + 1)


@needs_newer_libraries
def test_zarr_3_leaves_out_zeros_where_there_is_no_fill_value(tmp_path: Path) -> None:
    mask = 'data=(ramp > 310).astype("i4")'
    writing = f'zarr.create_array("volume", {mask}, chunks=(2, 4, 3), fill_value=None, zarr_format=2)'
    read = read_with_newer_libraries(tmp_path, writing, sparse=True)
    assert not (tmp_path / "volume/0.0.0").exists()
    np.testing.assert_array_equal(read["values"], RAMP > 310)


@needs_newer_libraries
@pytest.mark.parametrize("chunks", [(2, 4, 3), (5, 4, 3)])
def test_zarr_3_with_no_fill_value_needs_every_chunk_too(tmp_path: Path, chunks: tuple[int, ...]) -> None:
    writing = f'zarr.create_array("volume", data=ramp.astype("i4"), chunks={chunks}, fill_value=None, zarr_format=2)'
    np.testing.assert_array_equal(read_with_newer_libraries(tmp_path, writing)["values"], RAMP)
    max((tmp_path / "volume").glob("*.0.0")).unlink()
    with pytest.raises(subprocess.CalledProcessError) as failure:
        read_with_newer_libraries(tmp_path, "", subprocess.PIPE)
    assert b"it is incomplete" in failure.value.stderr


@pytest.mark.parametrize("lost", [1, 100, -5])
def test_a_blosc_chunk_that_is_cut_short_is_refused(tmp_path: Path, lost: int) -> None:
    save_array(tmp_path, RAMP, chunks=(3, 4, 3), compressor=numcodecs.Blosc())
    (chunk := tmp_path / "1.0.0").write_bytes(chunk.read_bytes()[:-lost])
    with pytest.raises(BadVolume, match="cut short"):
        whole(open_volume(tmp_path))


@needs_newer_libraries
@pytest.mark.parametrize("layout", ["zarr.codecs.BloscCodec()", "numcodecs.Blosc(), zarr_format=2"])
def test_zarr_3_refuses_such_a_chunk_too(tmp_path: Path, layout: str) -> None:
    writing = f'import numcodecs; zarr.create_array("volume", data=ramp, overwrite=True, compressors={layout})'
    np.testing.assert_array_equal(read_with_newer_libraries(tmp_path, writing)["values"], RAMP)
    chunk = next(path for path in (tmp_path / "volume").rglob("*0") if path.is_file())
    chunk.write_bytes(chunk.read_bytes()[:-1])
    with pytest.raises(subprocess.CalledProcessError) as failure:
        read_with_newer_libraries(tmp_path, "", subprocess.PIPE)
    assert b"cut short" in failure.value.stderr


@needs_newer_libraries
@pytest.mark.parametrize("place", ["start", "end"])
@pytest.mark.parametrize("codec", ["zarr.codecs.BloscCodec()", "None"])
def test_a_shard_that_is_cut_short_anywhere_is_refused(tmp_path: Path, place: str, codec: str) -> None:
    shards = {"shape": (6, 4, 3), "index_location": place}
    writing = f"""
import pathlib
zarr.create_array("volume", data=ramp, chunks=(2, 4, 3), shards={shards}, compressors={codec}, fill_value=np.nan)
shard = pathlib.Path("volume/c/0/0/0")
stored = shard.read_bytes()
for length in *range(0, len(stored), 4), len(stored) - 1:
    shard.write_bytes(stored[:length])
    try:
        dlvr.open_volume("volume").read(np.s_[0:5, 0:4, 0:3])
        raise SystemExit(f"it loaded with {{length}} bytes")
    except dlvr.BadVolume as error:
        assert "cut short" in str(error), (length, error)
shard.write_bytes(stored)"""
    np.testing.assert_array_equal(read_with_newer_libraries(tmp_path, writing)["values"], RAMP)


@needs_newer_libraries
@pytest.mark.parametrize("text", ["a.nrrd", "a.txt"], ids=["attached", "detached"])
def test_nrrd_as_text_that_is_cut_within_its_last_number_is_refused(tmp_path: Path, text: str) -> None:
    name = "a.nrrd" if text == "a.nrrd" else "a.nhdr"
    writing = f'nrrd.write("{name}", ramp.T, {{"encoding": "ascii"}}); import os; os.symlink("{name}", "volume")'
    np.testing.assert_array_equal(read_with_newer_libraries(tmp_path, writing)["values"], RAMP)
    os.truncate(tmp_path / text, (tmp_path / text).stat().st_size - 2)
    with pytest.raises(subprocess.CalledProcessError) as failure:
        read_with_newer_libraries(tmp_path, "", subprocess.PIPE)
    assert b"cut short" in failure.value.stderr


def test_legacy_vtk_with_numbers_of_many_lengths_that_is_cut_within_its_last_is_refused(tmp_path: Path) -> None:
    with pytest.raises(BadVolume):
        open_volume(ascii_vtk(tmp_path / "a.vtk", " ".join(f"{value:g}" for value in RAMP.ravel())[:-1]))


def test_the_name_of_a_vtk_array_is_no_number(tmp_path: Path) -> None:
    path = ascii_vtk(tmp_path / "a.vtk", "".join(f"{value}\n" for value in RAMP.ravel()))
    path.write_text(path.read_text().replace("rho", "flux_0.1-100GeV"))
    np.testing.assert_array_equal(whole(open_volume(path)), RAMP)


def test_a_fits_axis_of_time_gives_the_times(tmp_path: Path) -> None:
    header = fits.Header({"CTYPE4": "TIME", "CRPIX4": 1, "CRVAL4": 10.0, "CDELT4": 2.0})
    fits.writeto(tmp_path / "a.fits", np.stack([RAMP, -RAMP]), header)
    assert open_volume(tmp_path / "a.fits", at=1).time == 12


def test_fits_files_that_count_time_from_their_own_days_keep_their_order(tmp_path: Path) -> None:
    for day, seconds in enumerate([80000.0, 600]):
        header = fits.Header({"CTYPE4": "UTC", "CRPIX4": 1, "CRVAL4": seconds, "MJDREF": 60000 + day})
        fits.writeto(tmp_path / f"{day}.fits", RAMP[None] + day, header)
    first, _ = as_volumes([open_volume(tmp_path / f"{day}.fits") for day in (0, 1)], {})
    np.testing.assert_array_equal(whole(first), RAMP)


@needs_newer_libraries
def test_a_shard_with_a_big_endian_index(tmp_path: Path) -> None:
    index = '[zarr.codecs.BytesCodec(endian="big"), zarr.codecs.Crc32cCodec()]'
    codecs = f"[zarr.codecs.ShardingCodec(chunk_shape=(2, 4, 3), index_codecs={index})]"
    writing = f'zarr.create(store="volume", shape=ramp.shape, dtype="f4", chunks=(4, 4, 3), codecs={codecs})[:] = ramp'
    np.testing.assert_array_equal(read_with_newer_libraries(tmp_path, writing)["values"], RAMP)


def test_the_file_behind_an_array_of_xarray_is_not_opened_by_its_path_again(tmp_path: Path, monkeypatch: Any) -> None:
    """With some releases of NetCDF, closing a second handle that has read strings makes the first one crash."""
    rho = xarray.DataArray(RAMP, {"z": ("z", np.arange(5), {"bounds": "edges"})}, tuple("zyx"))
    xarray.Dataset({"rho": rho, "species": ["H", "He"]}).to_netcdf(tmp_path / "a.nc")
    rho = xarray.load_dataset(tmp_path / "a.nc").rho
    monkeypatch.delattr("netCDF4.Dataset")
    drivers, open_file = [], h5py.h5f.open

    def noting_driver(name: bytes, flags: int, fapl: Any) -> Any:
        drivers.append(fapl.get_driver())
        return open_file(name, flags, fapl)

    monkeypatch.setattr("h5py.h5f.open", noting_driver)
    for array in rho, rho + 1:
        np.testing.assert_array_equal(whole(Volume(array, spacing=(1, 1, 1))), array)
        assert set(drivers) == {h5py.h5fd.fileobj_driver}


@pytest.mark.parametrize(("number", "gap"), [("{:g} ", "\n"), ("{:.3f}", " ")], ids=["as VTK writes", "fixed point"])
def test_the_layout_of_a_legacy_vtk_text_shows_a_cut_in_its_last_number(tmp_path: Path, number: str, gap: str) -> None:
    text = gap.join(map(number.format, RAMP.ravel()))
    np.testing.assert_array_equal(whole(open_volume(ascii_vtk(tmp_path / "a.vtk", text))), RAMP)
    with pytest.raises(BadVolume, match="cut short"):
        open_volume(ascii_vtk(tmp_path / "b.vtk", text[:-2]))


def test_legacy_vtk_that_ends_in_its_shortest_number_loads_once_it_has_a_last_newline(tmp_path: Path) -> None:
    words = " ".join(["0.25"] * 59 + ["0"])
    with pytest.raises(BadVolume, match="add the newline"):
        open_volume(ascii_vtk(tmp_path / "a.vtk", words))
    assert whole(open_volume(ascii_vtk(tmp_path / "b.vtk", words + "\n"))).ravel().tolist() == [0.25] * 59 + [0]


@needs_newer_libraries
def test_nrrd_as_text_loads_once_it_has_a_last_newline(tmp_path: Path) -> None:
    nrrd = "NRRD0004\ntype: float\ndimension: 3\nsizes: 2 1 1\nencoding: ascii\n\n1 2"
    (tmp_path / "volume").write_text(nrrd)
    with pytest.raises(subprocess.CalledProcessError) as failure:
        read_with_newer_libraries(tmp_path, "", subprocess.PIPE)
    assert b"add the newline" in failure.value.stderr
    (tmp_path / "volume").write_text(nrrd + "\n")
    assert read_with_newer_libraries(tmp_path, "")["values"].tolist() == [[[1, 2]]]


@needs_newer_libraries
def test_nested_or_transposed_shards_that_were_only_begun_are_refused(tmp_path: Path) -> None:
    writing = """
import pytest
from zarr.codecs import ShardingCodec as Shards, TransposeCodec
nested = [Shards(chunk_shape=(6, 4, 3), codecs=[Shards(chunk_shape=(2, 2, 3))])]
for codecs in nested, [TransposeCodec(order=(1, 0, 2)), Shards(chunk_shape=(2, 2, 3))]:
    z = zarr.create(store="volume", shape=ramp.shape, dtype="f4", chunks=(6, 4, 3), codecs=codecs, overwrite=True)
    z[2:], z[:2, 2:] = ramp[2:], ramp[:2, 2:]
    with pytest.raises(dlvr.BadVolume, match="--sparse"):
        dlvr.open_volume("volume").survey()
    z[:] = ramp"""
    np.testing.assert_array_equal(read_with_newer_libraries(tmp_path, writing)["values"], RAMP)


@pytest.mark.parametrize("open_file", [h5netcdf.File, h5netcdf.legacyapi.Dataset])
def test_a_variable_of_h5netcdf_keeps_its_coordinates(tmp_path: Path, open_file: Any) -> None:
    lines = {"z": [8.0, 6, 4, 2, 0], "y": np.arange(4), "x": np.arange(3)}
    xarray.DataArray(RAMP[::-1], lines, name="rho").to_netcdf(tmp_path / "a.nc")
    with open_file(tmp_path / "a.nc", "r") as file:
        np.testing.assert_array_equal(whole(volume := Volume(file["rho"])), RAMP)
    assert volume.spacing == [1, 1, 2]


def test_a_zarr_store_loads_through_xarray_once_its_attributes_are_mended(tmp_path: Path) -> None:
    xarray.Dataset({"rho": (tuple("zyx"), RAMP, {"valid_range": "0 1000"})}).to_zarr(tmp_path)
    rho = xarray.open_zarr(tmp_path, chunks=None)["rho"]
    rho.attrs.clear()
    np.testing.assert_array_equal(whole(Volume(rho)), RAMP)


def test_a_stores_valid_range_takes_no_values_that_dask_has_made(tmp_path: Path) -> None:
    xarray.Dataset({"rho": (tuple("zyx"), RAMP, {"valid_max": 400.0})}).to_zarr(tmp_path)
    rho, box = xarray.open_zarr(tmp_path)["rho"], np.s_[0:5, 0:4, 0:3]
    Volume(rho.where(rho <= 400)).survey([box])
    for changed in rho.copy(data=2 * rho.data), xarray.concat([rho, 2 * rho.compute()], "time")[1]:
        with pytest.raises(BadVolume, match="valid_max"):
            Volume(changed).survey([box])


@pytest.mark.parametrize("keys", [("CDELT1", "CDELT2"), ("CD1_1", "CD2_2"), ("PC1_1", "PC2_2")])
def test_fits_that_gives_only_some_axes_a_step_has_cubic_voxels(tmp_path: Path, keys: tuple[str, str]) -> None:
    unturned = {f"PC{n}_{n}": 1.0 for n in (1, 2, 3)} if "CDELT1" in keys else {"CTYPE1": "LINEAR"}
    fits.writeto(tmp_path / "a.fits", RAMP, fits.Header(dict.fromkeys(keys, 1e-4) | unturned))
    with pytest.warns(UserWarning, match="cube of side 1"):
        assert open_volume(tmp_path / "a.fits").spacing is None


@pytest.mark.parametrize("step", [5.0, -5.0])
def test_fits_may_give_one_axis_its_step_in_the_matrix(tmp_path: Path, step: float) -> None:
    fits.writeto(tmp_path / "a.fits", RAMP, fits.Header({"CDELT1": 2, "CDELT2": 2, "PC3_3": step}))
    volume = open_volume(tmp_path / "a.fits")
    assert volume.spacing == [2, 2, abs(step)]
    np.testing.assert_array_equal(whole(volume), RAMP if step > 0 else RAMP[::-1])


def test_fits_may_give_all_its_steps_in_the_matrix(tmp_path: Path) -> None:
    fits.writeto(tmp_path / "a.fits", RAMP, fits.Header({"PC1_1": 2.0, "PC2_2": 2.0, "PC3_3": -5.0}))
    volume = open_volume(tmp_path / "a.fits")
    assert volume.spacing == [2, 2, 5]
    np.testing.assert_array_equal(whole(volume), RAMP[::-1])
    fits.writeto(tmp_path / "b.fits", RAMP, fits.Header({f"PC{n}_{n}": 1.0 for n in (1, 2, 3)}))
    assert open_volume(tmp_path / "b.fits").origin is None


@pytest.mark.parametrize("turn", [{"PC3_3": -1.0}, {"PC3_3": 1 - 1e-16, "PC3_1": 6e-17}])
def test_a_fits_matrix_that_only_mirrors_gives_no_step(tmp_path: Path, turn: dict[str, float]) -> None:
    fits.writeto(tmp_path / "a.fits", RAMP, fits.Header({"CDELT1": 1e-4, "CDELT2": 1e-4} | turn))
    with pytest.warns(UserWarning, match="cube of side 1"):
        volume = open_volume(tmp_path / "a.fits")
    assert volume.spacing is None
    np.testing.assert_array_equal(whole(volume), RAMP if turn["PC3_3"] > 0 else RAMP[::-1])


@pytest.mark.parametrize("model", ["NETCDF4", "NETCDF3_CLASSIC"])
def test_an_unwritten_time_can_be_given_by_hand_or_by_another_coordinate(tmp_path: Path, model: str) -> None:
    with netCDF4.Dataset(path := tmp_path / "a.nc", "w", format=model) as file:
        for name, size in zip(("time", *"zyx"), (None, *RAMP.shape), strict=True):
            file.createDimension(name, size)
        for name, times in {"time": [3, 4], "valid_time": [3, 4, 6]}.items():
            file.createVariable(name, "f8", ("time",))[: len(times)] = times
            file[name].units = "ms"
        for name in "rho", "vx":
            file.createVariable(name, "f4", ("time", *"zyx"))[:] = np.stack([RAMP] * 3)
        file["vx"].coordinates = "valid_time"
    volumes = [open_volume(path, "rho", at=at) for at in range(3)]
    volumes[2].time = 5
    assert [(volume.time, volume.time_units) for volume in as_volumes(volumes, {})] == [(n, "ms") for n in (3, 4, 5)]
    assert open_volume(path, "vx", at=2).time == 6


def test_an_empty_attribute_names_no_units(tmp_path: Path) -> None:
    with h5py.File(tmp_path / "a.h5", "w") as file:
        file.create_dataset("rho", data=RAMP).attrs["units"] = h5py.Empty("S1")
    assert open_volume(tmp_path / "a.h5").units == ""


def test_an_array_in_the_order_y_x_z_is_put_in_order(tmp_path: Path) -> None:
    with h5py.File(tmp_path / "a.h5", "w") as file:
        file.update(rho=np.ones((4, 5, 8)), x=np.arange(5), y=np.arange(4), z=np.arange(8))
    assert open_volume(tmp_path / "a.h5", "rho").shape == (8, 4, 5)


def test_times_in_double_precision_complete_those_in_single() -> None:
    array = xarray.DataArray(np.stack([RAMP] * 3), {"time": np.float32([0.1, 0.2, np.nan])}, ("time", *"zyx"))
    assert Volume(array.assign_coords(valid_time=("time", [0.1, 0.2, 0.3])), at=2).time == 0.3


def test_a_surveys_place_on_a_map_is_not_its_grid() -> None:
    array = xarray.DataArray(RAMP, dims=("depth", "iline", "xline"))
    array = array.assign_coords({name: 10.0 * np.arange(size) for name, size in array.sizes.items()})
    y, x = np.meshgrid(array.iline, array.xline, indexing="ij")
    for name, values in ("easting", x - y / 3), ("northing", y + x / 3), ("upward", 2 * x):
        array[name] = ("iline", "xline"), values
    np.testing.assert_array_equal(whole(volume := Volume(array, axes="zyx")), RAMP[::-1])
    assert volume.spacing == [10, 10, 10]


@pytest.mark.parametrize("kind", ["NETCDF3_CLASSIC", "NETCDF4"])
def test_an_unwritten_time_does_not_make_a_wall_time_the_others(tmp_path: Path, kind: str) -> None:
    with netCDF4.Dataset(tmp_path / "a.nc", "w", format=kind) as file:
        for name, size in zip(("time", *"zyx"), (None, *RAMP.shape), strict=True):
            file.createDimension(name, size)
        file.createVariable("time", "f8", ("time",))[:2] = 3, 4
        file.createVariable("walltime", "f8", ("time",))[:3] = 120, 250, 390
        field = file.createVariable("rho", "f4", ("time", *"zyx"))
        field[:3], field.coordinates = [RAMP] * 3, "walltime"
    assert [open_volume(tmp_path / "a.nc", "rho", at=at).time for at in (0, 1)] == [3, 4]


@pytest.mark.parametrize("names", [("easting", "northing", "upward"), ("xu", "y", "zw"), ("a", "b", "c")])
def test_axes_are_known_by_more_names_and_by_standard_names(names: tuple[str, ...]) -> None:
    array = xarray.DataArray(RAMP.T, dims=names)
    if "a" in names:
        for name, role in zip("ab", "xy", strict=True):
            array[name] = name, np.arange(array.sizes[name]), {"standard_name": f"projection_{role}_coordinate"}
        array["c"] = "c", np.arange(array.sizes["c"]), {"standard_name": "altitude"}
    for stored in array, array.T:
        np.testing.assert_array_equal(whole(Volume(stored)), RAMP)
