#!/usr/bin/env python3
"""Checks what the compiler cannot in src/: includes run one way, names are unique, decisions read no clock."""

from __future__ import annotations

import re
import sys
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

SRC = Path(__file__).parents[1] / "src"
FOLDERS = {path.name: path for path in sorted(SRC.glob("*/*"))}
CLOCKLESS = {
    "view",
    "volume",
    "render",
    "composite",
    "score",
    "placement",
    "plan",
    "queue",
    "schedule",
    "sharing",
    "sim",
}
TYPE_DEFINITION = re.compile(
    r"^(?:struct|class|enum class) (?:alignas\(\d+\) )?(\w+)(?: final)?(?: : [^{;]+)? \{", re.M
)
OWN_NAMESPACE = re.compile(r"^namespace dlvr \{", re.M)
INNER_NAMESPACE = re.compile(r"^namespace (?!dlvr \{).*?^\}  // namespace", re.M | re.S)


def declared(folder: str, keyword: str) -> set[str]:
    text = (FOLDERS[folder] / "CMakeLists.txt").read_text()
    found = re.search(rf"\b{keyword}((?:\s+[a-z_]+(?=[\s)]))*)", text)
    return set(found[1].split()) if found else set()


def reachable(folders: set[str], path: tuple[str, ...] = ()) -> set[str]:
    reached = set(folders)
    for folder in folders:
        if folder in path:
            sys.exit(f"folders use each other: {' -> '.join((*path, folder))}")
        reached |= reachable(declared(folder, "USES"), (*path, folder))
    return reached


def problems() -> Iterator[str]:
    definitions = defaultdict(list)
    for folder, path in FOLDERS.items():
        allowed = reachable({folder})
        allowed_in_tests = allowed | reachable(declared(folder, "TEST_USES"))
        for file in sorted([*path.glob("*.h"), *path.glob("*.cpp")]):
            text, is_test = file.read_text(), "test" in file.stem.split("_")
            for used in re.findall(r'^#include "\w+/(\w+)/', text, re.M):
                if used in FOLDERS and used not in (allowed_in_tests if is_test else allowed):
                    yield f"{file}: includes {used}/, which its CMakeLists.txt does not list under USES"
            if folder in CLOCKLESS and not is_test and "Clock::now" in text:
                yield f"{file}: reads the clock; have the time passed in"
            if OWN_NAMESPACE.search(text) and not is_test:
                for name in TYPE_DEFINITION.findall(INNER_NAMESPACE.sub("", text)):
                    definitions[name].append(str(file.relative_to(SRC)))
    for name, files in definitions.items():
        if len(files) > 1:
            yield f"dlvr::{name} is defined in {' and '.join(files)}"


if __name__ == "__main__":
    sys.exit("\n".join(problems()) or None)
