"""How many outputs this machine, or the batch job on it, has room to load at once."""

from __future__ import annotations

import math
import os
import shutil
import tempfile
from collections.abc import Iterator
from pathlib import Path

import numpy as np

from .errors import BadVolume
from .tiers import MOST_BYTES_IN_MEMORY, block_shape
from .tree import Tree

_PROCESS_BYTES = 600 << 20  # For yt, its index and the calls.
_LEAST_PROCESS_BYTES = 150 << 20
_SHARE_OF_MEMORY = 0.5
_OWN_GROUPS, _GROUPS, _MOUNTS = Path("/proc/self/cgroup"), Path("/sys/fs/cgroup"), Path("/proc/self/mounts")


def _limits_of_job() -> Iterator[int]:
    """Those of this process's control group and the groups around it, in either version of Linux's."""
    for line in _OWN_GROUPS.read_text().splitlines() if _OWN_GROUPS.exists() else ():
        _, controllers, group = line.split(":", 2)
        if controllers not in ("", "memory"):
            continue
        own = Path(group.lstrip("/"))
        for folder in own, *own.parents:
            file = _GROUPS / controllers / folder / ("memory.limit_in_bytes" if controllers else "memory.max")
            if file.exists() and (text := file.read_text().strip()).isdigit():
                yield int(text)


def _memory_bytes() -> int:
    return min([os.sysconf("SC_PAGE_SIZE") * os.sysconf("SC_PHYS_PAGES"), *_limits_of_job()])


def _is_in_memory(folder: str) -> bool:
    rows = [line.split() for line in _MOUNTS.read_text().splitlines()] if _MOUNTS.exists() else []
    kinds = {point: kind for _, point, kind, *_ in rows if Path(folder).resolve().is_relative_to(point)}
    return bool(kinds) and kinds[max(kinds, key=len)] == "tmpfs"


def outputs_at_once(tree: Tree, fields: int) -> int:
    """Raises BadVolume if there is no room even for one."""
    voxels = math.prod(block_shape(tree))
    # Each field has four bytes a voxel. Averaging one takes sixteen more for the branches of two tiers.
    branches = np.append(np.bincount(tree.node_tiers[len(tree) :], minlength=1), 0)
    finer = int(np.argmax(branches[:-1] + branches[1:]))
    arrays = [4 * voxels * len(tree.node_tiers)] * fields + [16 * voxels * int(n) for n in branches[finer : finer + 2]]
    on_disk, folder = sum(size for size in arrays if size > MOST_BYTES_IN_MEMORY), tempfile.gettempdir()
    in_memory = sum(arrays) - (0 if _is_in_memory(folder) else on_disk)

    memory, disk = _memory_bytes(), shutil.disk_usage(folder).free
    cure = "Load fewer arrays at once, or fewer tiers with --max-tier (max_tier=)."
    if on_disk > disk:
        raise BadVolume(
            f"an output needs {on_disk / 1e9:.1f} GB of temporary files, and {folder} has {disk / 1e9:.1f} GB free. "
            f"Set TMPDIR to a folder with more room. {cure}"
        )
    if (least := _LEAST_PROCESS_BYTES + in_memory) > memory:
        raise BadVolume(
            f"an output needs {least / 1e9:.1f} GB of memory, and this machine or its batch job has "
            f"{memory / 1e9:.1f} GB. {cure}"
        )
    # The last output is kept meanwhile.
    by_memory, by_disk = _SHARE_OF_MEMORY * memory / (_PROCESS_BYTES + sum(arrays)), disk / max(on_disk, 1) - 1
    return max(int(min(by_memory, by_disk)), 1)
