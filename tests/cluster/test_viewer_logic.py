"""The tests in tests/web, of the viewer's modules that need no browser."""

from __future__ import annotations

import subprocess
from pathlib import Path

import pytest


@pytest.mark.parametrize("file", sorted((Path(__file__).parents[1] / "web").glob("*.test.mjs")), ids=lambda f: f.name)
def test_in_node(file: Path) -> None:
    result = subprocess.run(["node", file], capture_output=True, text=True, check=False)
    assert result.returncode == 0, result.stdout + result.stderr
