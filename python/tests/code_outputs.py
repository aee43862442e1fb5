"""Writes small outputs of several codes, at the time 3. Each function gives the file's path."""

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
    """A cube of side 2 and temperature 5, in eight blocks. They have so many more cells beyond the domain's faces."""
    if yt.version_info >= (4, 2):
        pytest.importorskip("f90nml")

    def words(*texts):
        return b"".join(text.ljust(16).encode() for text in texts)

    places, records = np.array([place[::-1] for place in np.ndindex(2, 2, 2)]), []
    for place in places:
        below, above = ghosts * (1 - place), ghosts * place
        centres = (np.mgrid[tuple(map(slice, 8 * place - below, 8 * place + 8 + above))] + 0.5) / 8
        fields = np.full_like(centres[0], 5), density(*centres) + 0 * centres[0]
        records.append(struct.pack("=6i", *below, *above) + b"".join(it.tobytes("F") for it in fields))
    header = struct.pack("=6d9i", 0, 0, 0, 2, 2, 2, 16, 16, 16, 8, 8, 8, 0, 0, 0) + words("Cartesian_3D") + bytes(4)
    header += words("Te", "rho", "rho") + struct.pack("=4i", 0, 1, 1, 1)
    blocks_at = (tree_at := 48 + len(header)) + 28 * len(places)
    tree = np.ones(16, "i4"), np.int32(places + 1), blocks_at + np.cumsum([0, *map(len, records[:-1])], dtype="i8")
    start = struct.pack("=10id", 5, tree_at, blocks_at, 2, 3, 3, 1, len(places), 0, 1, 3.0)
    path.write_bytes(start + header + b"".join(it.tobytes() for it in tree) + b"".join(records))
    return str(path)


def gadget(path, header=(), **parameters):
    """64 particles of mass 1 in a box of side 4."""
    counts = np.int32([0, 64, 0, 0, 0, 0])
    with h5py.File(path, "w") as file:
        own = file.create_group("Header").attrs
        own.update(NumPart_ThisFile=counts, NumPart_Total=counts, MassTable=np.zeros(6), NumFilesPerSnapshot=1)
        own.update(BoxSize=4.0, Time=3.0, Redshift=0.0, Omega0=0.0, OmegaLambda=0.0, HubbleParam=1.0)
        own.update(header)
        file.create_group("Parameters").attrs.update(parameters)
        file["PartType1/Coordinates"] = np.indices((4, 4, 4)).reshape(3, -1).T + 0.5
        file["PartType1/Masses"], file["PartType1/ParticleIDs"] = np.ones(64), np.arange(64)
    return str(path)


def enzo(path, **parameters):
    """One grid of side 2 with a density and an energy of 2, which is periodic along x."""
    lines = {"VersionNumber": 2.6, "InitialTime": 3.0, "RefineBy": 2, "TopGridRank": 3, "TopGridDimensions": "8 8 8"}
    lines |= {"DomainLeftEdge": "0 0 0", "DomainRightEdge": "2 2 2", "LeftFaceBoundaryCondition": "3 1 1"}
    lines |= {"Gamma": 1.4, "ComovingCoordinates": 0, "HydroMethod": 0, "DualEnergyFormalism": 1, "MultiSpecies": 0}
    lines |= {"NumberOfParticles": 0, "CurrentTimeIdentifier": 1} | parameters
    grid = {"Grid": 1, "GridStartIndex": "3 3 3", "GridEndIndex": "10 10 10", "GridLeftEdge": "0 0 0"}
    grid |= {"GridRightEdge": "2 2 2", "NumberOfBaryonFields": 2, "BaryonFileName": f"{path}.cpu0000"}
    for name, rows in (path, lines), (path.with_suffix(".hierarchy"), grid | {"NumberOfParticles": 0}):
        name.write_text("".join(f"\n{key} = {value}" for key, value in rows.items()) + "\n")
    with h5py.File(f"{path}.cpu0000", "w") as file:
        file["Grid00000001/Density"] = file["Grid00000001/GasEnergy"] = np.full((8, 8, 8), 2.0)
    return str(path)


def gamer(path, **parameters):
    """Sixteen patches with a density of 1 in a box of 4 by 2 by 2, which is periodic along x."""
    facts = {"Model": 1, "BoxSize": [4.0, 2, 2], "NX0": [16, 8, 8], "FormatVersion": 2400, "Comoving": 0, "Time": [3.0]}
    facts |= {"Opt__BC_Flu": [1, 1, 2, 2, 2, 2], "Gamma": 1.4, "NPatch": [16], "PatchSize": 4, "NLevel": 1}
    facts |= {"CellScale": [1], "Opt__Unit": 0} | parameters
    columns = [(key, np.asarray(value).dtype, np.shape(value)) for key, value in facts.items()]
    with h5py.File(path, "w") as file:
        file["Info/KeyInfo"] = np.array(tuple(facts.values()), columns)
        file["Tree/Corner"], file["Tree/Son"] = 4 * np.array(list(np.ndindex(4, 2, 2))), np.full(16, -1)
        file["Tree/Corner"].attrs["Cvt2Phy"] = 0.25
        for name, value in {"Dens": 1, "Engy": 5, "MomX": 0, "MomY": 0, "MomZ": 0}.items():
            file[f"GridData/{name}"] = np.full((16, 4, 4, 4), float(value))
    return str(path)


def parthenon(path, **parameters):
    """One block with a density of 2 in a cube of side 2, which is periodic along x."""
    pytest.importorskip("yt.frontends.parthenon")
    with h5py.File(path, "w") as file:
        file.create_group("Params").attrs.update(parameters)
        info = file.create_group("Info").attrs
        info.update(RootGridDomain=[0.0, 2, 1] * 3, RootGridSize=[8] * 3, MeshBlockSize=[8] * 3, NumMeshBlocks=1)
        info.update(Coordinates="UniformCartesian", OutputFormatVersion=3, Time=3.0, MaxLevel=0, NumComponents=[1])
        info.update(OutputDatasetNames=["prim"], ComponentNames=["prim_density"])
        info["BoundaryConditions"] = ["periodic"] * 2 + ["outflow"] * 4
        file["prim"], file["Levels"] = np.full((1, 1, 8, 8, 8), 2.0), [0]
        for axis in "xyz":
            file[f"Locations/{axis}"] = [np.linspace(0, 2, 9)]
    return str(path)
