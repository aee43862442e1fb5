"""Loads one file by every route: both commands, and the arrays of each library."""

from __future__ import annotations

import contextlib
import gc
import io
import itertools
import shutil
import sys
import warnings
from dataclasses import dataclass
from unittest import mock

import h5py
import netCDF4
import numpy as np
import pytest
import xarray
import zarr

import dlvr
from dlvr.__main__ import main
from read_back import read_back

RAMP = np.fromfunction(lambda z, y, x: x + 10 * y + 100 * z, (5, 4, 3), dtype="f4")
NAMES = (f"d{n}" for n in itertools.count())


@dataclass
class Result:
    said: str
    dataset: dict | None = None
    timesteps: list | None = None

    def check(self, *timesteps, **facts):
        assert self.dataset, self.said
        np.testing.assert_allclose(self.timesteps, timesteps, rtol=1e-6)
        for key, value in facts.items():
            assert self.dataset[key] == pytest.approx(value), key

    def check_refused(self, *words):
        assert self.dataset is None
        assert all(word in self.said for word in words), self.said


class Routes:
    def __init__(self, cluster):
        self.cluster = cluster

    def _result(self, name, status, said):
        answer = self.cluster.call("GET", f"/v1/datasets/{name}")
        if status:
            assert (status, answer.status) == (2, 404), said
            gc.collect(0)  # On Debian 13, files stay open until a refusal's garbage is collected.
            return Result(said)
        dataset = answer.json()
        return Result(said, dataset, [read_back(self.cluster, name, t) for t in range(dataset["timesteps"])])

    def native(self, *arguments):
        return self._result(name := next(NAMES), *self.run_native(name, *arguments))

    def python(self, *arguments):
        return self._result(name := next(NAMES), *self.run_python(name, *arguments))

    def run_native(self, name, *arguments):
        done = self.cluster.run("ingest", "--dataset", name, "--wait", 0, *arguments, check=False)
        return done.returncode, done.stderr

    def run_python(self, name, *arguments):
        words = ["dlvr", "ingest", "--dir", self.cluster.dir, "--dataset", name, *arguments]
        with (
            mock.patch.object(sys, "argv", list(map(str, words))),
            mock.patch.object(warnings, "formatwarning"),
            warnings.catch_warnings(record=True) as caught,
            contextlib.redirect_stderr(io.StringIO()) as said,
        ):
            warnings.simplefilter("always")
            status = main()
        return status, said.getvalue() + " ".join(str(warning.message) for warning in caught)

    def upload(self, *arrays, **description):
        name = next(NAMES)
        try:
            with dlvr.Client.local(self.cluster.dir) as client:
                client.upload(name, *arrays, progress=False, **description)
        except dlvr.BadVolume as error:
            return self._result(name, 2, str(error))
        return self._result(name, 0, "")

    def commands(self, *arguments):
        """Where both load a file, they agree to the bit, so that either can resume what the other began."""
        native, python = self.native(*arguments), self.python(*arguments)
        if native.dataset and python.dataset:
            assert np.array(native.timesteps).tobytes() == np.array(python.timesteps).tobytes()
            for key in "shape", "origin", "spacing", "times", "field", "units", "length_units":
                assert native.dataset.get(key) == python.dataset.get(key), key
        return [native, python]

    def libraries(self, path, name="rho"):
        with netCDF4.Dataset(path) as file, xarray.open_dataset(path) as decoded:
            results = [self.upload(file[name]), self.upload(decoded[name])]
        with xarray.open_dataset(path, decode_cf=False) as stored:
            results += [self.upload(stored[name])] * ("coordinates" not in stored[name].attrs)
        if h5py.is_hdf5(path):
            with h5py.File(path) as file:
                results.append(self.upload(file[name]))
        return results

    def python_routes(self, field):
        """An xarray array: as it is, in both kinds of NetCDF and in Zarr. Leaves a.nc."""
        field.to_netcdf("a.nc", format="NETCDF4")
        field.to_netcdf("classic", format="NETCDF3_64BIT")
        field.to_dataset().to_zarr("store", mode="w")
        shutil.copy("a.nc", "no_suffix")
        results = [self.upload(field), self.upload(zarr.open("store", mode="r")["rho"]), *self.libraries("a.nc")]
        return results + [self.python("--array", "rho", path) for path in ("no_suffix", "classic", "store")]

    def every(self, field):
        return [*self.python_routes(field), *self.commands("--array", "rho", "a.nc")]


def field(values=RAMP, dims=("z", "y", "x"), **coordinates):
    return xarray.DataArray(values, dims=dims, coords=coordinates, name="rho")


def hdf5(path, arrays, **attributes):
    with h5py.File(path, "w") as file:
        file.update(arrays)
        file.attrs.update(attributes)
    return path
