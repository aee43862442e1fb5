"""Each format, written by its own library and read back."""

from __future__ import annotations

import os
import subprocess
from pathlib import Path
from typing import Any

import netCDF4
import numpy as np
import pytest
import zarr
from astropy.io import fits
from test_volume import RAMP, whole
from vtkmodules import vtkCommonDataModel, vtkIOLegacy, vtkIOXML
from vtkmodules.util.numpy_support import numpy_to_vtk

from dlvr import BadVolume, open_volume

ROOT = Path(__file__).parents[2]
NEWER_PYTHON = ROOT / "build-python/bin/python"
needs_newer_libraries = pytest.mark.skipif(
    not NEWER_PYTHON.exists(), reason="Debian 12 has neither zarr 3 nor pynrrd: scripts/install-python-tools adds them"
)


def cut_in_half(path: Path) -> Path:
    path.write_bytes(path.read_bytes()[: path.stat().st_size // 2])
    return path


def test_zarr_v2_lists_its_arrays_when_the_choice_is_unclear(tmp_path: Path) -> None:
    group = zarr.open_group(str(tmp_path), mode="w")
    group.array("gas/rho", RAMP, chunks=(2, 3, 2), order="F", dtype=">i2")
    group.array("gas/vx", -RAMP)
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


def read_with_newer_libraries(folder: Path, writing: str) -> Any:
    """`writing` saves the array `ramp` as "volume"."""
    np.save(folder / "ramp.npy", RAMP)
    script = f"""
import dlvr, nrrd, numpy as np, zarr
ramp = np.load("ramp.npy")
{writing}
volume = dlvr.open_volume("volume")
np.savez("read", values=volume.read(tuple(slice(0, n) for n in volume.shape)), spacing=volume.spacing or [])
"""
    environment = os.environ | {"PYTHONPATH": str(ROOT / "python")}
    subprocess.run([NEWER_PYTHON, "-c", script], cwd=folder, env=environment, check=True)
    return np.load(folder / "read.npz")


@needs_newer_libraries
def test_sharded_zarr_v3(tmp_path: Path) -> None:
    writing = 'zarr.create_array("volume", data=ramp, chunks=(1, 2, 1), shards=(2, 4, 2))'
    np.testing.assert_array_equal(read_with_newer_libraries(tmp_path, writing)["values"], RAMP)


@needs_newer_libraries
def test_compressed_nrrd(tmp_path: Path) -> None:
    writing = 'nrrd.write("volume", ramp.T.astype(">i2"), {"encoding": "gzip", "spacings": [1, 2, 3]})'
    read = read_with_newer_libraries(tmp_path, writing)
    np.testing.assert_array_equal(read["values"], RAMP)
    assert list(read["spacing"]) == [1, 2, 3]


def test_an_unknown_file_is_refused(tmp_path: Path) -> None:
    (tmp_path / "rho.dbl").write_bytes(RAMP.tobytes())
    with pytest.raises(BadVolume, match="use `dlvr ingest`"):
        open_volume(tmp_path / "rho.dbl")
