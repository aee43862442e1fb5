"""Small outputs in the formats of simulation codes, opened with yt."""

from __future__ import annotations

import h5py
import numpy as np
import yt

yt.set_log_level("error")


def amrex(folder, ratios, patches):
    """A unit cube of 4³ root cells. Each level has one patch: its first cell along every axis, and its densities."""
    sides = 4 * np.cumprod([1, *ratios])

    def box(first, count):
        return "(({0},{0},{0}) ({1},{1},{1}) (0,0,0))".format(first, first + count - 1)

    header = f"HyperCLaw-V1.1\n1\ndensity\n3\n2.0\n{len(ratios)}\n0 0 0\n1 1 1\n{' '.join(map(str, ratios))}\n"
    header += " ".join(box(0, side) for side in sides) + "\n" + "0 " * len(sides) + "\n"
    header += "".join(f"{1 / side} {1 / side} {1 / side}\n" for side in sides) + "0\n0\n"
    for level, (side, (first, values)) in enumerate(zip(sides, patches, strict=True)):
        header += (
            f"{level} 1 2.0\n0\n" + f"{first / side} {(first + len(values)) / side}\n" * 3 + f"Level_{level}/Cell\n"
        )
        (cells := folder / f"Level_{level}").mkdir(parents=True)
        own = box(first, len(values))
        (cells / "Cell_H").write_text(f"1\n0\n1\n0\n(1 0\n{own}\n)\n1\nFabOnDisk: Cell_D_0 0\n")
        doubles = "((8, (64 11 52 0 1 12 0 1023)),(8, (8 7 6 5 4 3 2 1)))"
        (cells / "Cell_D_0").write_bytes(f"FAB {doubles}{own} 1\n".encode() + values.tobytes("F"))
    (folder / "Header").write_text(header)
    return yt.load(folder)


def athena(path, faces, fields, coordinates="cartesian", **options):
    """Two mesh blocks side by side along the first axis. The fields are indexed [x][y][z]."""
    counts = [len(each) - 1 for each in faces]
    half, widths = counts[0] // 2, np.diff(faces[0])
    with h5py.File(path, "w") as file:
        file["prim"] = [[values[:half].T, values[half:].T] for values in fields.values()]
        file["Levels"], file["LogicalLocations"] = np.zeros(2, int), [(0, 0, 0), (1, 0, 0)]
        for number, edges in enumerate(faces, 1):
            blocks = np.array([edges[: half + 1], edges[half:]] if number == 1 else [edges, edges])
            file[f"x{number}f"], file[f"x{number}v"] = blocks, blocks[:, :-1] + np.diff(blocks) / 2
            file.attrs[f"RootGridX{number}"] = (
                edges[0],
                edges[-1],
                round(widths[1] / widths[0], 9) if number == 1 else 1,
            )
        file.attrs.update(RootGridSize=counts, MeshBlockSize=[half, *counts[1:]], NumMeshBlocks=2, MaxLevel=0)
        file.attrs.update(DatasetNames=np.bytes_(["prim"]), VariableNames=np.bytes_(list(fields)), Time=3.0)
        file.attrs.update(NumVariables=[len(fields)], Coordinates=np.bytes_(coordinates), NumCycles=1)
    return yt.load(path, **options)


def flash_uniform(path, density, ranks):
    """As FLASH's uniform grid saves all its ranks' cells in one block. The cells are cubes of 1 cm."""
    counts, kinds = density.shape, {int: "i4", float: "f8", bytes: "S80"}
    whole = {f"{axis}procs": count for axis, count in zip("ijk", ranks, strict=True)}
    tables = {
        "integer scalars": whole | {"dimensionality": 3, "globalnumblocks": 1},
        "integer runtime parameters": whole,
        "real scalars": {"time": 0.0},
        "real runtime parameters": {},
        "string scalars": {"geometry": b"cartesian"},
    }
    for axis, index, count in zip("xyz", "ijk", counts, strict=True):
        tables["integer scalars"][f"n{axis}b"] = tables["integer runtime parameters"][f"{index}gridsize"] = count
        tables["real runtime parameters"] |= {f"{axis}min": 0.0, f"{axis}max": float(count)}
    with h5py.File(path, "w") as file:
        for name, rows in tables.items():
            columns = [("name", "S80"), ("value", kinds[type(next(iter(rows.values())))])]
            file[name] = np.array([(f"{key:80}", value) for key, value in rows.items()], columns)
        file["sim info"] = np.array([9], [("file format version", "i4")])
        file["unknown names"], file["dens"] = np.bytes_([["dens"]]), [density.T]
        file["bounding box"] = [[(0.0, count) for count in counts]]
        file["refine level"], file["node type"], file["gid"] = [1], [1], np.full((1, 15), -1)
    return yt.load(path)


def ramses(folder, number=1, a=None, coarse_cells=(1, 1, 1)):
    """An octree of 4³ root cells, whose lowest corner is refined twice. Every cell has another density.

    With an expansion factor `a` it is cosmological. Its own number for the time then rises, but times its unit falls.
    """
    octs = [np.full((3, 1), 0.5), (np.indices((2, 2, 2)).reshape(3, 8) + 0.5) / 2, np.full((3, 1), 1 / 8)]
    octs.append(np.full((3, 1), 3 / 16))
    counts, scale = np.int32([centres.shape[1] for centres in octs]), a or 1.0
    facts = {"ncpu": 1, "ndim": 3, "levelmin": 2, "levelmax": 4, "ngridmax": 99, "nstep_coarse": number}
    moment = {"boxlen": 1.0, "time": -1 / a if a else 1.0, "aexp": scale, "H0": 68.0 if a else 1.0}
    moment |= {"omega_m": 0.31 if a else 1.0, "omega_l": 0.69 if a else 0.0, "omega_k": 0.0, "omega_b": 0.05}
    moment |= {"unit_l": 1.1e25 * scale, "unit_d": 1e-29 / scale**3, "unit_t": 4.5e17 * scale**2}
    lines = [*(f"{key:12}={value}" for key, value in facts.items()), ""]
    lines += [*(f"{key:12}={value}" for key, value in moment.items()), ""]
    (folder := folder / f"output_{number:05}").mkdir()
    (info := folder / f"info_{number:05}.txt").write_text(
        "\n".join([*lines, "ordering type=hilbert", "", "1 0 32768\n"])
    )

    def whole(*numbers):
        return [np.int32(each) for each in numbers]

    tree = [*whole(1, 3, coarse_cells, 4, 99, 0, counts.sum()), 1.0, *whole([1, 1, 1]), 0.0, 0.0, 0.0]
    tree += [np.zeros(4), np.zeros(4), *whole([0, 0]), *map(np.zeros, (3, 7, 5, 1))]
    tree += [*whole(0 * counts, 0 * counts, counts, [0] * 40, [0] * 5), np.bytes_(f"{'hilbert':128}"), [0.0, 1.0]]
    tree += whole(1, 1, 1)
    gas, densities = [*whole(1, 5, 3, 4, 0), 1.4], iter(np.arange(1.0, 99))
    for level, centres in enumerate(octs):
        links = [np.zeros(counts[level], np.int32)]
        tree += [*links * 3, *centres + (np.c_[list(coarse_cells)] - 1) / 2, *links * 31]
        gas += whole(level + 1, counts[level])
        for _ in range(8):
            gas += [np.fromiter(densities, float, counts[level]), *np.ones((4, counts[level]))]
    for name, records in ("amr", tree), ("hydro", gas):
        with open(folder / f"{name}_{number:05}.out00001", "wb") as file:
            for record in records:
                length = np.int32(len(data := np.asarray(record).tobytes())).tobytes()
                file.write(length + data + length)
    return yt.load(info)
