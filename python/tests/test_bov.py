"""BOV headers, as people and VisIt write them."""

import os

import numpy as np
import pytest
from test_volume import RAMP, whole

from dlvr import BadVolume, open_volume

LEAST = "DATA_FILE: the values\nDATA_SIZE: 3 4 5\nDATA_FORMAT: FLOAT\n"
VALUES = RAMP.astype("f4").tobytes()


@pytest.fixture
def bov(tmp_path):
    def write_and_open(header, values=VALUES, name="a.bov"):
        (tmp_path / "the values").write_bytes(values)
        (tmp_path / name).write_bytes(header.encode())
        return open_volume(tmp_path / name)

    return write_and_open


def test_a_header_as_people_save_it(bov):
    volume = bov(
        '\ufeff# by hand\r\n\r\ntime: 1.5D+01\r\nDATA_FILE:\t"the values"\r\n  DATA_SIZE :  3  4\t5 # cells\r\n'
        "DATA_FORMAT: double\r\nDATA_ENDIAN: Big\r\nVARIABLE: gas density\r\nCENTERING: zonal\r\n"
        "BRICK_ORIGIN: -1. 0 +2\r\nBRICK_SIZE: 3 8 .5",
        RAMP.astype(">f8").tobytes(),
    )
    np.testing.assert_array_equal(whole(volume), RAMP)
    assert (volume.field, volume.time, volume.origin, volume.spacing) == ("gas density", 15, [-1, 0, 2], [1, 2, 0.1])


def test_what_visit_exports_is_nodal_under_any_name(bov):
    volume = bov(
        '#BOV version: 1.0\nDATA_FILE: the values\nDATA SIZE: 3 4 5\nDATA FORMAT: FLOATS\nVARIABLE: "rho"\n'
        "VARIABLE PALETTE MIN: 0\nVARIABLE PALETTE MAX: 432\nBRICK ORIGIN: 0 0 0\nBRICK SIZE: 2 3 8\n"
        "BRICK X_AXIS: 1.000 0.000 0.000\nBRICK Y_AXIS: 0.000 1.000 0.000\nBRICK Z_AXIS: 0.000 0.000 1.000\n",
        name="header.txt",
    )
    np.testing.assert_array_equal(whole(volume), RAMP)
    assert (volume.origin, volume.spacing) == ([-0.5, -0.5, -1], [1, 1, 2])


def test_a_fortran_record(bov):
    with pytest.raises(BadVolume, match="BYTE_OFFSET: 4"):
        bov(LEAST, record := b"size" + VALUES + b"size")
    np.testing.assert_array_equal(whole(bov(LEAST + "BYTE_OFFSET: 4", record)), RAMP)


@pytest.mark.parametrize(
    ("header", "words"),
    [
        (LEAST + "DATA_ENDAIN: BIG", "line 4"),
        (LEAST + "DATA_ENDIAN: MIDDLE", "DATA_ENDIAN is 'MIDDLE'"),
        (LEAST + "BRICK_SIZE: 1,5 1,5 1,5", "BRICK_SIZE"),
        (LEAST + "DATA_COMPONENTS: 3", "one scalar field"),
        (LEAST + "DATA_SIZE: 5 4 3", "a second value"),
        (LEAST + "DATA_BRICKLETS: 3 4 1", "several files"),
        (LEAST + "BRICK X_AXIS: 0 1 0", "turned"),
        (LEAST.replace("FLOAT", "BYTE") + "VARIABLE PALETTE MAX: 9", "--scale"),
        (LEAST.replace("the values", "a.bof.gz"), "gunzip"),
        ("DATA_FILE: x\nDATA_SIZE: 3 4 5\n", "no DATA_FORMAT"),
    ],
)
def test_what_could_be_misread_is_refused(bov, header, words):
    with pytest.raises(BadVolume, match=words):
        bov(header)


def test_values_that_change_after_their_header_was_read_are_refused(bov, tmp_path):
    volume = bov(LEAST)
    os.utime(tmp_path / "the values", (0, 0))
    with pytest.raises(BadVolume, match="has changed"):
        whole(volume)
