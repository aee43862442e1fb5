"""Writes meshes with unequal ratios, offsets or ghost zones, and says what their own cells add up to."""

from __future__ import annotations

import h5py
import numpy as np
import pytest
from yt.data_objects.static_output import Dataset

COVERED = -1e30  # In ghost zones, and in cells that finer ones cover.


@pytest.fixture(autouse=True)
def forgotten_offsets():
    """Import it with patches(). yt would give a plotfile's offset to the datasets of all later tests."""
    yield
    Dataset.domain_offset[:] = 0


def volumes_of(geometry, edges):
    """Of cells whose axes are x, y, z or r, z, phi or r, theta, phi. A missing angle has its whole range."""
    whole = {"cartesian": (1, 1), "cylindrical": (1, 2 * np.pi), "spherical": (np.pi, 2 * np.pi)}[geometry]
    r, b, c = [*edges, *(np.array([0, end]) for end in whole[len(edges) - 1 :])]
    power = {"cartesian": 1, "cylindrical": 2, "spherical": 3}[geometry]
    sides = np.diff(r**power) / power, np.diff(-np.cos(b) if geometry == "spherical" else b), np.diff(c)
    return np.einsum("i,j,k", *sides).reshape([len(each) - 1 for each in edges])


def centres_of(edges):
    return np.broadcast_arrays(*np.ix_(*((each[1:] + each[:-1]) / 2 for each in edges)))


def patches(folder, low, high, shape, finer, density, geometry="cartesian", offset=0, job_info=""):
    """An AMReX plotfile. `finer` has each further level's ratios by axis, and its boxes' first cells and stops.

    Gives the mass and the volume of the cells that no finer ones cover.
    """

    def row(numbers):
        return " ".join(map(str, numbers))

    def box(first, stop, level):
        ends = np.add(first, offset * scales[level]), np.add(stop, offset * scales[level]) - 1, zero
        return "({})".format(" ".join(f"({','.join(map(str, it))})" for it in ends))

    low, zero = np.array(low, float), 0 * np.array(shape)
    levels = [(zero + 1, [(zero, shape)]), *finer, (zero + 1, [])]
    scales = np.cumprod([ratios for ratios, _ in levels[:-1]], axis=0)
    steps, totals = (high - low) / (scales * shape), np.zeros(2)
    lines = ["HyperCLaw-V1.1", 1, "density", len(shape), 0.0, len(finer), row(low), row(high)]
    lines += [row(ratios[0] for ratios, _ in finer), row(box(zero, it * shape, n) for n, it in enumerate(scales))]
    lines += [row(0 * scales[:, 0]), *map(row, steps), ["cartesian", "cylindrical", "spherical"].index(geometry), 0]
    for level, step in enumerate(steps):
        boxes, (ratios, covers), listing, data = levels[level][1], levels[level + 1], [], bytearray()
        is_leaf = np.ones(scales[level] * shape, bool)
        for ends in covers:
            is_leaf[tuple(map(slice, *np.floor_divide(ends, ratios)))] = False
        lines += [f"{level} {len(boxes)} 0.0", 0]
        for first, stop in boxes:
            edges = [low[n] + step[n] * np.arange(first[n], stop[n] + 1) for n in range(len(shape))]
            values, own = (
                density(*centres_of(edges)) + 0 * centres_of(edges)[0],
                is_leaf[tuple(map(slice, first, stop))],
            )
            totals += [np.nansum((volumes_of(geometry, edges) * it)[own]) for it in (values, np.isfinite(values))]
            lines += [row(each[[0, -1]]) for each in edges]
            listing.append(f"FabOnDisk: Cell_D_0 {len(data)}")
            data += f"FAB ((8, (64 11 52 0 1 12 0 1023)),(8, (8 7 6 5 4 3 2 1))){box(first, stop, level)} 1\n".encode()
            data += np.where(own, values, COVERED).tobytes("F")
        (cells := folder / f"Level_{level}").mkdir(parents=True)
        (cells / "Cell_D_0").write_bytes(data)
        head = [1, 0, 1, 0, f"({len(boxes)} 0", *(box(*ends, level) for ends in boxes), ")", len(boxes), *listing]
        (cells / "Cell_H").write_text("".join(f"{line}\n" for line in head))
        lines.append(f"Level_{level}/Cell")
    (folder / "Header").write_text("".join(f"{line}\n" for line in lines))
    if job_info:
        (folder / "job_info").write_text(job_info)
    return totals


def mesh_blocks(path, faces, block, density, geometry="cartesian", ghosts=0):
    """An output of Athena++, whose cylinders have r, phi, z. Gives the mass and the volume."""
    sizes = np.array([len(each) - 1 for each in faces])
    pads, values = np.where(sizes > 1, ghosts, 0), np.float32(density(*centres_of(faces)) + np.zeros(sizes))
    places = np.array(list(np.ndindex(*sizes // block)))
    cuts = [tuple(map(slice, place * block, (place + 1) * block)) for place in places]
    with h5py.File(path, "w") as file:
        file["prim"] = [[np.pad(values[cut], np.c_[pads, pads], constant_values=COVERED).T for cut in cuts]]
        file["Levels"], file["LogicalLocations"] = 0 * places[:, 0], places
        for axis, edges in enumerate(faces):
            padded, count = np.pad(edges, pads[axis], "reflect", reflect_type="odd"), block[axis] + 2 * pads[axis] + 1
            file[f"x{axis + 1}f"] = own = np.float32([padded[cut[axis].start :][:count] for cut in cuts])
            file[f"x{axis + 1}v"] = (own[:, 1:] + own[:, :-1]) / 2
            widths = np.diff(edges)
            file.attrs[f"RootGridX{axis + 1}"] = np.float32([edges[0], edges[-1], round(widths[-1] / widths[0], 6)])
        file.attrs.update(RootGridSize=sizes, MeshBlockSize=block + 2 * pads, NumMeshBlocks=len(places), MaxLevel=0)
        file.attrs.update(DatasetNames=np.bytes_(["prim"]), VariableNames=np.bytes_(["rho"]), NumVariables=[1])
        name = "spherical_polar" if geometry == "spherical" else geometry
        file.attrs.update(Coordinates=np.bytes_(name), NumCycles=1, Time=0.0)
    axes = [0, 2, 1] if geometry == "cylindrical" else [0, 1, 2]
    volumes = volumes_of(geometry, [faces[axis] for axis in axes]).transpose(axes)
    return np.array([np.nansum(volumes * values), volumes[np.isfinite(values)].sum()])
