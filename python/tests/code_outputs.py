"""Writes small outputs of Chombo, MPI-AMRVAC and Gadget, at the time 3. Each function gives the file's path."""

from __future__ import annotations

import struct

import h5py
import numpy as np
import pytest
import yt


def chombo(path, shape, step, **attributes):
    """A density of 2, whose middle is refined. Cells that finer ones cover hold -7. Each level gets the attributes."""
    axes, shape = "ijk"[: len(shape)], np.array(shape)
    box = np.dtype([(f"{end}_{axis}", "i4") for end in ("lo", "hi") for axis in axes])
    with h5py.File(path, "w") as file:
        file.attrs.update(num_levels=2, num_components=1, component_0=np.bytes_("rho"), time=3.0)
        file.create_group("Chombo_global").attrs["SpaceDim"] = len(shape)
        for number, first in enumerate([0 * shape, shape // 2]):
            level, values = file.create_group(f"level_{number}"), np.full(shape, 2.0)
            values[tuple(map(slice, shape // 4, 3 * shape // 4))] = 2 if number else -7
            level.attrs.update(dx=step / 2**number, ref_ratio=2, **attributes)
            level.attrs["prob_domain"] = np.array((*0 * shape, *(shape << number) - 1), box)
            level["boxes"] = np.array([(*first, *first + shape - 1)], box)
            level["data:datatype=0"], level["data:offsets=0"] = values.ravel("F"), [0, values.size]
            ghosts = np.zeros((), [(f"intvect{axis}", "i4") for axis in axes])
            level.create_group("data_attributes").attrs["outputGhost"] = ghosts
    return str(path)


def amrvac(path, density, ghosts=0):
    """A cube of side 2 in eight blocks, which have so many more cells beyond the domain's faces."""
    if yt.version_info >= (4, 2):
        pytest.importorskip("f90nml")

    def words(*texts):
        return b"".join(text.ljust(16).encode() for text in texts)

    places, records = np.array([place[::-1] for place in np.ndindex(2, 2, 2)]), []
    for place in places:
        below, above = ghosts * (1 - place), ghosts * place
        centres = (np.mgrid[tuple(map(slice, 8 * place - below, 8 * place + 8 + above))] + 0.5) / 8
        fields = np.zeros_like(centres[0]), density(*centres) + 0 * centres[0]
        records.append(struct.pack("=6i", *below, *above) + b"".join(it.tobytes("F") for it in fields))
    header = struct.pack("=6d9i", 0, 0, 0, 2, 2, 2, 16, 16, 16, 8, 8, 8, 0, 0, 0) + words("Cartesian_3D") + bytes(4)
    header += words("trc1", "rho", "rho") + struct.pack("=4i", 0, 1, 1, 1)
    blocks_at = (tree_at := 48 + len(header)) + 28 * len(places)
    tree = np.ones(16, "i4"), np.int32(places + 1), blocks_at + np.cumsum([0, *map(len, records[:-1])], dtype="i8")
    start = struct.pack("=10id", 5, tree_at, blocks_at, 2, 3, 3, 1, len(places), 0, 1, 3.0)
    path.write_bytes(start + header + b"".join(it.tobytes() for it in tree) + b"".join(records))
    return str(path)


def gadget(path, **parameters):
    """64 particles of mass 1 in a box of side 4."""
    counts = np.int32([0, 64, 0, 0, 0, 0])
    with h5py.File(path, "w") as file:
        header = file.create_group("Header").attrs
        header.update(NumPart_ThisFile=counts, NumPart_Total=counts, MassTable=np.zeros(6), NumFilesPerSnapshot=1)
        header.update(BoxSize=4.0, Time=3.0, Redshift=0.0, Omega0=0.0, OmegaLambda=0.0, HubbleParam=1.0)
        file.create_group("Parameters").attrs.update(parameters)
        file["PartType1/Coordinates"] = np.indices((4, 4, 4)).reshape(3, -1).T + 0.5
        file["PartType1/Masses"], file["PartType1/ParticleIDs"] = np.ones(64), np.arange(64)
    return str(path)
