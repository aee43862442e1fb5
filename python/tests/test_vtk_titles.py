"""The title of a legacy VTK file is free text, so only Athena's is known to state its time."""

import pytest

from dlvr import BadVolume, open_volume
from dlvr.series import as_volumes

BODY = (
    "ASCII\nDATASET STRUCTURED_POINTS\nDIMENSIONS 2 2 2\nORIGIN 0 0 0\nSPACING 1 1 1\nPOINT_DATA 8\n"
    "SCALARS rho float\nLOOKUP_TABLE default\n1 2 3 4 5 6 7 8\n"
)


def titled(folder, title, body=BODY, **options):
    (folder / "a.vtk").write_text(f"# vtk DataFile Version 3.0\n{title}\n{body}")
    return [open_volume(folder / "a.vtk", **options)]


@pytest.mark.parametrize(
    ("title", "time"),
    [
        ("CONSERVED vars at time= 1.500000e+01, level= 0, domain= 0", 15),
        ("# Athena++ data at time=3.000000e+14  cycle=3  variables=prim ", 3e14),
        ("# Athena++ data at time= 1405  level= 0  nranks= 1", 1405),
        ("vtk output", None),
        ("density over time", None),
    ],
)
def test_only_athenas_title_gives_a_time(tmp_path, title, time):
    assert as_volumes(titled(tmp_path, title), {})[0].time == time


@pytest.mark.parametrize("title", ["time=1405", "written at time=14:05", "wall time = 12", "Shock, Time=2.5e-3 s"])
def test_the_user_says_the_time_if_any_other_title_seems_to(tmp_path, title):
    with pytest.raises(BadVolume, match=r"time of day.*--times"):
        as_volumes(titled(tmp_path, title), {})
    assert as_volumes(titled(tmp_path, title, time=3), {})[0].time == 3
    assert as_volumes(titled(tmp_path, title), {"times": [3]})[0].time is None
    assert as_volumes(titled(tmp_path, title), {}, needs_times=False)[0].time is None


def test_a_stated_time_leaves_no_doubt_of_the_title(tmp_path):
    body = BODY.replace("DIMENSIONS", "FIELD FieldData 1\nTIME 1 1 double\n2.5\nDIMENSIONS")
    assert as_volumes(titled(tmp_path, "time=1405", body), {})[0].time == 2.5
