"""NumPy's durations and dates carry their units, as quantities do."""

import numpy as np
import pytest
import xarray
from test_volume import RAMP

from dlvr import BadVolume, Volume
from dlvr.gateways import to_json
from dlvr.series import as_volumes, describe, describe_appended

DURATIONS = np.array([70, 2500], "m8[ms]").astype("m8[ns]")


def times_sent(**stated):
    volumes = as_volumes([RAMP, RAMP], stated)
    whole, appended = describe("run", volumes, 0, stated), describe_appended(volumes, None, stated)
    assert whole["times"] == appended["times"]
    return whole["times"], whole["time_units"]


@pytest.mark.parametrize("form", [np.asarray, list, xarray.DataArray])
def test_durations_and_dates_are_converted(form):
    assert times_sent(times=form(DURATIONS)) == ([0.07, 2.5], "seconds")
    assert times_sent(times=form(DURATIONS), time_units="ms") == ([70, 2500], "ms")
    dates = form(np.datetime64("1970-01-02") + DURATIONS)
    assert times_sent(times=dates) == ([86400.07, 86402.5], "seconds since 1970-01-01")
    with pytest.raises(BadVolume, match="bare numbers"):
        times_sent(times=dates, time_units="s")


def test_so_is_a_volumes_own():
    assert Volume(RAMP, time=DURATIONS[1], time_units="ms").time == 2500


def test_none_reaches_a_gateway_as_a_count_of_nanoseconds():
    with pytest.raises(TypeError):
        to_json({"limit_ms": DURATIONS[1]})
