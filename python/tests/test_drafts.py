"""Saving over a file obeys its rights, and leaves them as they are."""

import os
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

import pytest

import dlvr
from dlvr.drafts import replacing

# It gives up its effective capabilities first, as seteuid does, so that modes bind root too.
SAVE = """
import ctypes, sys
from dlvr.drafts import replacing
libc, header, sets = ctypes.CDLL(None), (ctypes.c_uint32 * 2)(0x20080522, 0), (ctypes.c_uint32 * 6)()
assert libc.capget(header, sets) == 0
sets[0] = sets[3] = 0
assert libc.capset(header, sets) == 0
with replacing(sys.argv[1]) as draft:
    draft.write_text("new")
"""


def save_without_privilege(path: Path) -> subprocess.CompletedProcess[str]:
    environment = os.environ | {"PYTHONPATH": str(Path(dlvr.__file__).parents[1])}
    return subprocess.run([sys.executable, "-c", SAVE, path], env=environment, capture_output=True, text=True)


@pytest.fixture
def folder() -> Iterator[Path]:
    """The way to tmp_path may lead through another user's folder."""
    with tempfile.TemporaryDirectory() as name:
        yield Path(name)


def test_a_write_protected_file_is_not_replaced(folder: Path) -> None:
    (file := folder / "a.png").write_text("old")
    file.chmod(0o444)
    assert "PermissionError" in save_without_privilege(file).stderr
    assert (file.read_text(), os.listdir(folder)) == ("old", ["a.png"])


def test_a_file_in_a_closed_folder_is_saved(folder: Path) -> None:
    (file := folder / "a.png").write_text("old")
    folder.chmod(0o500)
    done = save_without_privilege(file)
    folder.chmod(0o700)
    assert (done.returncode, file.read_text()) == (0, "new"), done.stderr


def test_a_file_with_two_names_keeps_them_and_outlasts_a_failure(tmp_path: Path) -> None:
    (file := tmp_path / "a.png").write_text("old")
    os.link(file, other := tmp_path / "b.png")
    with pytest.raises(ValueError, match="failed"), replacing(file) as draft:
        draft.write_text("half")
        raise ValueError("failed")
    assert other.read_text() == "old"
    with replacing(file) as draft:
        draft.write_text("new")
    assert (other.read_text(), sorted(os.listdir(tmp_path))) == ("new", ["a.png", "b.png"])
