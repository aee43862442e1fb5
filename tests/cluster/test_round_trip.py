"""One random physical field, written in every format and loaded by every route, comes back the same or is refused."""

import itertools
import locale
import os
import pickle
import subprocess
from dataclasses import dataclass, replace
from pathlib import Path
from unittest import mock

import h5py
import numpy as np
import pytest
import xarray
from astropy.io import fits
from vtkmodules import vtkCommonDataModel, vtkIOLegacy, vtkIOXML
from vtkmodules.util.numpy_support import numpy_to_vtk

import dlvr
from import_routes import Routes

LENGTHS = {"m": 1, "km": 1e3, "cm": 1e-2, "Mm": 1e6}
TIMES = {"s": 1, "ms": 1e-3, "minutes": 60}
DENSITIES = {"kg m-3": 1, "g/cm^3": 1e3, "g/m3": 1e-3}
NEWER_PYTHON = Path(__file__).parents[2] / "build-python/bin/python"


@dataclass(frozen=True)
class Piece:
    """In the units of its file. Its array has its axes in any order, and each may descend."""

    array: xarray.DataArray
    time: float
    time_units: str

    @property
    def upright(self):
        return self.array.sortby(list("xyz")).transpose(*"zyx")

    def lines(self, names):
        """The first centres, the steps and the units along these axes."""
        lines = (self.array[name] for name in names)
        return map(list, zip(*((float(it[0]), float(it[1] - it[0]), it.units) for it in lines), strict=True))

    def dated(self):
        return self.array.assign_coords(time=((), self.time, {"units": self.time_units}))


def write_hdf5(piece, path):
    with h5py.File(path, "w") as file:
        for name, array in {"rho": piece.array, **piece.dated().coords}.items():
            file.create_dataset(name, data=array.values).attrs["unit"] = array.units
        for axis, name in zip(file["rho"].dims, piece.array.dims, strict=True):
            axis.label = name


def write_fits(piece, path):
    names, header = piece.array.dims[::-1], fits.Header({"BUNIT": piece.array.units})
    axes = *zip(names, *piece.lines(names), strict=True), ("TIME", piece.time, 1, piece.time_units)
    for n, axis in enumerate(axes, 1):
        header.update(
            zip((f"{key}{n}" for key in ("CRPIX", "CTYPE", "CRVAL", "CDELT", "CUNIT")), (1, *axis), strict=True)
        )
    fits.writeto(path, piece.array.values[None], header)


def write_nrrd(piece, path):
    firsts, steps, units = piece.lines("xyz")
    directions = np.diag(steps)[["xyz".index(name) for name in piece.array.dims[::-1]]].tolist()
    header = {"space dimension": 3, "space origin": firsts, "space directions": directions, "space units": units}
    contents = pickle.dumps((path, piece.array.values.tolist(), header | {"sample units": piece.array.units}))
    script = "import nrrd, numpy, pickle, sys\npath, values, header = pickle.load(sys.stdin.buffer)\n"
    script += "nrrd.write(path, numpy.array(values), header, index_order='C')"
    subprocess.run([NEWER_PYTHON, "-c", script], input=contents, check=True)


def write_vtk(piece, path):
    is_xml = path.endswith("vti")
    piece = replace(piece, array=piece.array.transpose(*"zyx") if is_xml else piece.upright)
    image, (firsts, steps, _) = vtkCommonDataModel.vtkImageData(), piece.lines("xyz")
    image.SetDimensions(piece.array.shape[::-1])
    image.SetOrigin(firsts)
    image.SetSpacing(np.abs(steps))
    image.SetDirectionMatrix(np.diag(np.sign(steps)).ravel())
    for data, name, values in (image.GetPointData(), "rho", piece.array), (image.GetFieldData(), "TIME", piece.time):
        stored = numpy_to_vtk(np.ravel(values), deep=True)
        stored.SetName(name)
        data.AddArray(stored)
    writer = vtkIOXML.vtkXMLImageDataWriter() if is_xml else vtkIOLegacy.vtkDataSetWriter()
    writer.SetInputData(image)
    writer.SetFileName(path)
    before = locale.setlocale(locale.LC_ALL)  # The legacy writer leaves the whole process in "C".
    writer.Write()
    locale.setlocale(locale.LC_ALL, before)


def write_bov(piece, path):
    firsts, steps, _ = replace(piece, array=piece.upright).lines("xyz")
    sizes = np.array(piece.upright.shape[::-1])
    piece.upright.values.tofile(f"{path}.raw")
    header = {"DATA_FILE": f"{path}.raw", "DATA_SIZE": sizes, "DATA_FORMAT": "DOUBLE", "TIME": piece.time}
    header |= {"BRICK_ORIGIN": firsts, "BRICK_SIZE": steps * (sizes - 1)}
    Path(path).write_text("".join(f"{key}: {' '.join(map(str, np.ravel(it)))}\n" for key, it in header.items()))


WRITERS = {
    "nc": lambda piece, path: piece.dated().to_netcdf(path),
    "cdf": lambda piece, path: piece.dated().to_netcdf(path, format="NETCDF3_64BIT"),
    "zarr": lambda piece, path: piece.dated().to_dataset().to_zarr(path),
    "hdf": write_hdf5,
    "fits": write_fits,
    "nrrd": write_nrrd,
    "vti": write_vtk,
    "vtk": write_vtk,
    "bov": write_bov,
    "npy": lambda piece, path: np.save(path, piece.upright.transpose(*piece.array.dims)),
    "raw": lambda piece, path: piece.upright.transpose(*piece.array.dims).values.tofile(path),
}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(holders=3)


def by_every_route(routes, kind, paths, reading, described, is_joined):
    options = (reading | described).items()
    words = [f"--{key.replace('_', '-')}={','.join(map(str, np.ravel(value)))}" for key, value in options]
    words += ["--join"] * is_joined + paths
    if kind in ("raw", "nrrd"):
        with mock.patch.dict(os.environ, DLVR_PYTHON=str(NEWER_PYTHON)):
            return [routes.native(*words)]
    volumes = dlvr.join_parts(paths, **reading) if is_joined else [dlvr.open_volume(it, **reading) for it in paths]
    return [*routes.commands(*words), routes.upload(*volumes, **described)]


@pytest.mark.parametrize("seed", range(int(os.environ.get("ROUND_TRIPS", "3"))))
@pytest.mark.parametrize("kind", WRITERS)
def test_every_route_gives_the_same_physical_field(cluster, tmp_path, monkeypatch, kind, seed):
    if kind == "nrrd" and not NEWER_PYTHON.exists():
        pytest.skip("scripts/install-python-tools has not installed pynrrd")
    monkeypatch.chdir(tmp_path)
    random = np.random.default_rng(seed)
    sizes, spacing = random.integers(4, 20, 3), random.integers(1, 40, 3) * 12.5
    origin, times = random.integers(-99, 99, 3) * 25.0, np.cumsum(random.integers(1, 99, random.integers(1, 3))) * 0.75
    field = random.uniform(1, 9, (len(times), *sizes[::-1]))
    own, wanted = ([str(random.choice(list(units))) for units in (LENGTHS, TIMES, DENSITIES)] for _ in range(2))
    order, signs, ranks = "".join(random.permutation(list("xyz"))), random.choice([-1, 1], 3), random.integers(1, 3, 3)
    cuts = [int(random.integers(2, size - 1)) for size in sizes]
    lengths = [str(random.choice(list(LENGTHS))) for _ in "xyz"]
    if kind in ("vti", "vtk", "bov", "npy", "raw"):  # They state no units.
        own, lengths = wanted, [wanted[0]] * 3
    if kind == "nrrd":  # Its Python has no astropy.
        own[2] = wanted[2]
    ranks = np.minimum(ranks, 1 if kind == "raw" else 2)

    centres = [(origin[n] + spacing[n] * (np.arange(sizes[n]) + 0.5)) / LENGTHS[lengths[n]] for n in range(3)]
    lines = {name: (name, centres[n], {"units": lengths[n]}) for n, name in enumerate("xyz")}
    halves = [
        [slice(cut), slice(cut, None)] if count > 1 else [slice(None)] for cut, count in zip(cuts, ranks, strict=True)
    ]
    paths = []
    for step, *box in itertools.product(range(len(times)), *halves[::-1]):
        array = xarray.DataArray(field[step] / DENSITIES[own[2]], lines, tuple("zyx"), "rho", {"units": own[2]})
        array = array[tuple(box)][tuple(slice(None, None, int(sign)) for sign in signs)].transpose(*order)
        paths.append(f"f{len(paths)}.{kind}")
        WRITERS[kind](Piece(array, times[step] / TIMES[own[1]], own[1]), paths[-1])

    reading, described = {}, dict(zip(("length_units", "time_units", "units"), wanted, strict=True))
    if kind in ("npy", "raw", "nrrd"):  # They state no times, so their parts are of one moment.
        count = len(times) if ranks.max() == 1 else 1
        paths, times, field = paths[: count * ranks.prod()], times[:count], field[:count]
        described["times"] = list(times / TIMES[wanted[1]])
    else:
        random.shuffle(paths)
    if kind in ("npy", "raw"):
        reading = {"axes": order, "origin": origin / LENGTHS[wanted[0]], "spacing": spacing / LENGTHS[wanted[0]]}
        reading |= {"shape": sizes, "type": "f8"} if kind == "raw" else {"ranks": ranks} if ranks.max() > 1 else {}
    elif ranks.max() > 1:
        reading = {"part_count": int(ranks.prod())}

    results = by_every_route(Routes(cluster), kind, paths, reading, described, bool(ranks.max() > 1))
    assert not [result.said for result in results if not result.dataset]
    for dataset, values in ((result.dataset, result.timesteps) for result in results):
        np.testing.assert_allclose(np.multiply(values, DENSITIES[dataset["units"]]), field, rtol=1e-6)
        np.testing.assert_allclose(np.multiply(dataset["times"], TIMES[dataset["time_units"]]), times)
        place = np.multiply([dataset["origin"], dataset["spacing"]], LENGTHS[dataset["length_units"]])
        np.testing.assert_allclose(place, [origin, spacing], atol=1e-6)
