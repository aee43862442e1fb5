"""The forked processes of a load."""

from __future__ import annotations

import os
import signal
import subprocess
import sys
import warnings

import pytest

from dlvr import BadVolume, DlvrError
from dlvr.processes import in_processes

ORPHANS = """
import time
from dlvr.processes import in_processes
def wait(_):
    print(end=".", flush=True)
    time.sleep(600)
in_processes(lambda _: in_processes(wait, range(2), 2), range(2), 2)
"""


def test_results_warnings_and_errors_come_back():
    def job(number):
        if number == 7:
            raise BadVolume("seven")
        warnings.warn(f"number {number}", stacklevel=1)
        return 2 * number

    with pytest.warns(UserWarning, match="number"):
        assert in_processes(job, range(5), 2) == [0, 2, 4, 6, 8]
    with pytest.raises(BadVolume, match="seven"):
        in_processes(job, [7, 7], 2)


def test_a_killed_one_is_reported():
    with pytest.raises(DlvrError, match="--threads"):
        in_processes(lambda _: os.kill(os.getpid(), signal.SIGKILL), range(2), 2)


def test_they_end_with_their_parent():
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
    with subprocess.Popen([sys.executable, "-c", ORPHANS], stdout=subprocess.PIPE, env=environment) as parent:
        assert parent.stdout.read(4) == b"...."
        parent.kill()
        assert parent.communicate(timeout=120)[0] == b""  # The pipe closes only when all have ended.
