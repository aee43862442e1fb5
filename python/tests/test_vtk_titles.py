"""The title of a legacy VTK file is free text, which may state its time."""

import pytest

from dlvr import open_volume

BODY = (
    "ASCII\nDATASET STRUCTURED_POINTS\nDIMENSIONS 2 2 2\nORIGIN 0 0 0\nSPACING 1 1 1\nPOINT_DATA 8\n"
    "SCALARS rho float\nLOOKUP_TABLE default\n1 2 3 4 5 6 7 8\n"
)


@pytest.mark.parametrize(
    ("title", "time"),
    [
        ("written at time=14:05", None),
        ("time = 2020-01-31T14:05", None),
        ("time=31.01.2020", None),
        ("time=1/31/2020", None),
        ("time=14h05", None),
        ("time=1,5", None),
        ("time=2.5e-03,100", None),
        ("time=1.e-3,5", None),
        ("time=2.e+3/4", None),
        ("time=1.e-3", 1e-3),
        ("time=14:05, time=2.5", 2.5),
        ("CONSERVED vars at time= 1.500000e+01, level= 0, domain= 0", 15),
        ("time=1.5,cycle=3", 1.5),
        ("time=1.5 100 steps", 1.5),
        ("time=12ms", 12),
        ("at time=-2.5.", -2.5),
        ("wall time=12 time=3", 3),
        ("simulation time=3, cpu time=12", 3),
        ("firewall time=3", 3),
        ("time=5 Marker field", 5),
        ("time=5 dec=30", 5),
        ("time=2.5 Jan 5 2020", 2.5),
        ("time=5 s", 5),
        ("Shock hitting a wall - time=10", 10),
        ("time=10 PM2.5 concentration", 10),
    ],
)
def test_the_start_of_a_date_or_a_time_of_day_is_no_time(tmp_path, title, time):
    (tmp_path / "a.vtk").write_text(f"# vtk DataFile Version 3.0\n{title}\n{BODY}")
    assert open_volume(tmp_path / "a.vtk").time == time


@pytest.mark.parametrize(
    "title",
    [
        "wall time=12",
        "Wall-clock time = 12",
        "CPU time=1.5",
        "time=5 Jan",
        "time=15-March-2020",
        "time=5th of May",
        "time=2 pm",
    ],
)
def test_a_wall_time_or_a_day_is_no_time(tmp_path, title):
    (tmp_path / "a.vtk").write_text(f"# vtk DataFile Version 3.0\n{title}\n{BODY}")
    assert open_volume(tmp_path / "a.vtk").time is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a dump at t = 1405 has the same bytes")
def test_a_bare_time_of_day_is_no_time(tmp_path):
    (tmp_path / "a.vtk").write_text(f"# vtk DataFile Version 3.0\ntime=1405\n{BODY}")
    volume = open_volume(tmp_path / "a.vtk")
    assert volume.time is None or volume.doubt_of_time
