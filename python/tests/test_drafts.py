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

ENVIRONMENT = os.environ | {"PYTHONPATH": str(Path(dlvr.__file__).parents[1])}
# It gives up its effective capabilities first, as seteuid does, so that modes bind root too.
START = """
import ctypes, os, sys
from PIL import Image
Image.init()
from dlvr import save_movie
from dlvr.drafts import replacing
libc, header, sets = ctypes.CDLL(None), (ctypes.c_uint32 * 2)(0x20080522, 0), (ctypes.c_uint32 * 6)()
assert libc.capget(header, sets) == 0
sets[0] = sets[3] = 0
assert libc.capset(header, sets) == 0
"""
REPLACE = 'with replacing(sys.argv[1]) as draft: draft.write_text("new")'


def save_without_privilege(path: Path, saving: str = REPLACE) -> subprocess.CompletedProcess[str]:
    return subprocess.run([sys.executable, "-c", START + saving, path], env=ENVIRONMENT, capture_output=True, text=True)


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


def test_a_umask_without_the_right_to_search_is_no_obstacle(folder: Path) -> None:
    done = save_without_privilege(file := folder / "a.png", "os.umask(0o177)\n" + REPLACE)
    assert done.returncode == 0, done.stderr
    assert (file.read_text(), file.stat().st_mode & 0o777) == ("new", 0o600)


def test_a_movies_write_protected_frames_are_not_replaced(folder: Path) -> None:
    for name in (names := ["00000.png", "00001.png"]):
        (folder / name).write_text("old")
    (folder / names[1]).chmod(0o444)
    saving = 'frame = Image.new("RGB", (2, 2)); frame.info["manifest"] = {}; save_movie([frame] * 2, sys.argv[1])'
    assert "PermissionError" in save_without_privilege(folder, saving).stderr
    assert {file.name: file.read_bytes() for file in folder.iterdir()} == dict.fromkeys(names, b"old")


def test_a_draft_gives_up_its_room_before_a_shared_file_is_written(tmp_path: Path) -> None:
    (file := tmp_path / "a.png").write_text("old")
    os.link(file, tmp_path / "b.png")
    watching = f"""
def watch(event, details):
    if event == "open" and str(details[0]).endswith({file.name!r}) and details[2] & os.O_TRUNC:
        print(draft.exists())
sys.addaudithook(watch)
"""
    done = subprocess.run(
        [sys.executable, "-c", "import os, sys\nfrom dlvr.drafts import replacing" + watching + REPLACE, file],
        env=ENVIRONMENT,
        capture_output=True,
        text=True,
        check=True,
    )
    assert (done.stdout.split()[-1], file.read_text()) == ("False", "new")
