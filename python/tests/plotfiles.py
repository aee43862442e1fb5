"""Writes refined meshes of any size as AMReX and Athena++ do. A field is a function of x, y and z."""

from __future__ import annotations

from dataclasses import dataclass

import h5py
import numpy as np


@dataclass
class Blocks:
    """Mesh blocks of `edge` cells a side, level by level. One is refined if is_refined(level, low, high) says so.

    The domain begins at `low`, and a cell of level 0 is `step` wide along each axis.
    """

    base: tuple[int, ...]
    ratios: list[int]
    is_refined: object
    edge: int = 8
    low: float = -1.0
    step: object = 0.125

    def __post_init__(self):
        self.dimensions, self.scales = len(self.base), np.cumprod([1, *self.ratios])
        firsts = self._cube(np.array(self.base) // self.edge)
        self.firsts, self.are_leaves = [], []
        for level, ratio in enumerate([*self.ratios, 1]):
            corners = (self.place(level, firsts + end) for end in (0, self.edge))
            is_split = np.array(
                [ratio > 1 and bool(self.is_refined(level, *ends)) for ends in zip(*corners, strict=True)]
            )
            self.firsts.append(firsts)
            self.are_leaves.append(~is_split)
            firsts = (ratio * firsts[is_split, None] + self._cube([ratio] * self.dimensions)).reshape(
                -1, self.dimensions
            )

    def _cube(self, counts):
        return self.edge * np.indices(counts).reshape(self.dimensions, -1).T

    def place(self, level, cells):
        return self.low + np.multiply(cells, self.step) / self.scales[level]

    def values(self, field, level, first):
        """Indexed [x][y][z]."""
        centres = self.place(level, first + np.arange(self.edge)[:, None] + 0.5).T
        along = [*np.ix_(*centres), *[0.0] * (3 - self.dimensions)]
        return np.broadcast_to(field(*along), [self.edge] * self.dimensions).astype(float)


def around(point):
    """Refines the blocks that touch a point."""
    return lambda level, low, high: np.all((low <= point[: len(low)]) & (high >= point[: len(low)]))


def plotfile(folder, blocks, fields, time=0.0, coordinates=0):
    """Cells that finer ones cover hold -7, which must never be seen. Coordinates 1 are r and z, and 2 r and theta."""

    def row(numbers):
        return " ".join(map(str, numbers))

    def box(first, counts):
        return "({})".format(" ".join(f"({','.join(map(str, it))})" for it in (first, first + counts - 1, 0 * first)))

    base, zero = np.array(blocks.base), np.zeros(blocks.dimensions, int)
    lines = ["HyperCLaw-V1.1", len(fields), *fields, blocks.dimensions, time, len(blocks.ratios)]
    lines += [row(blocks.place(0, zero)), row(blocks.place(0, base)), row(blocks.ratios)]
    lines += [row(box(zero, base * scale) for scale in blocks.scales), row(0 * blocks.scales)]
    lines += [*(row(np.add(zero, blocks.step) / scale) for scale in blocks.scales), coordinates, 0]
    for level, firsts in enumerate(blocks.firsts):
        lines += [f"{level} {len(firsts)} {time}", 0]
        (own := folder / f"Level_{level}").mkdir(parents=True)
        listing, data = [], [bytearray(), bytearray()]
        for number, (first, is_leaf) in enumerate(zip(firsts, blocks.are_leaves[level], strict=True)):
            lines += map(row, blocks.place(level, [first, first + blocks.edge]).T)
            listing.append(f"FabOnDisk: Cell_D_{number % 2} {len(written := data[number % 2])}")
            doubles = "((8, (64 11 52 0 1 12 0 1023)),(8, (8 7 6 5 4 3 2 1)))"
            written += f"FAB {doubles}{box(first, blocks.edge)} {len(fields)}\n".encode()
            for field in fields.values():
                written += np.where(is_leaf, blocks.values(field, level, first), -7).tobytes("F")
        boxes = [box(first, blocks.edge) for first in firsts]
        cell_header = [1, 0, len(fields), 0, f"({len(firsts)} 0", *boxes, ")", len(firsts), *listing]
        (own / "Cell_H").write_text("".join(f"{line}\n" for line in cell_header))
        for rank, written in enumerate(data):
            (own / f"Cell_D_{rank}").write_bytes(written)
        lines.append(f"Level_{level}/Cell")
    (folder / "Header").write_text("".join(f"{line}\n" for line in lines))
    return folder


def athdf(path, blocks, fields, time=0.0):
    """It has only the blocks that are not refined, in three dimensions."""
    leaves = [(level, first) for level, all_ in enumerate(blocks.firsts) for first in all_[blocks.are_leaves[level]]]
    faces = np.array([blocks.place(level, first + np.arange(blocks.edge + 1)[:, None]) for level, first in leaves])
    with h5py.File(path, "w") as file:
        file["prim"] = np.float32([[blocks.values(field, *leaf).T for leaf in leaves] for field in fields.values()])
        file["Levels"] = [level for level, _ in leaves]
        file["LogicalLocations"] = [first // blocks.edge for _, first in leaves]
        for axis, high in enumerate(blocks.place(0, blocks.base)):
            file[f"x{axis + 1}f"] = edges = faces[..., axis]
            file[f"x{axis + 1}v"] = (edges[:, 1:] + edges[:, :-1]) / 2
            file.attrs[f"RootGridX{axis + 1}"] = blocks.low, high, 1
        file.attrs.update(RootGridSize=blocks.base, MeshBlockSize=[blocks.edge] * 3, NumMeshBlocks=len(leaves))
        file.attrs.update(DatasetNames=np.bytes_(["prim"]), VariableNames=np.bytes_(list(fields)), Time=time)
        file.attrs.update(NumVariables=[len(fields)], Coordinates=np.bytes_("cartesian"), NumCycles=1)
        file.attrs["MaxLevel"] = len(blocks.ratios)
    return path
