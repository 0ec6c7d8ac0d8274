from datetime import date, datetime

import numpy as np
import pandas as pd
import pytest

from elastic_cp import InputError
from elastic_cp.client.options import checked


@pytest.mark.parametrize("pull", [0, 1.5])
def test_a_tied_pull_is_a_fraction_of_the_way(pull):
    with pytest.raises(InputError, match="--pull is a fraction"):
        checked(1, {"method": "tied", "pull": pull})


@pytest.mark.parametrize(
    "given",
    [
        *("2025-03-04", date(2025, 3, 4), datetime(2025, 3, 4)),
        *(pd.Timestamp("2025-03-04", tz=zone) for zone in (None, "UTC", "Asia/Tokyo", "America/Lima")),
        *(np.datetime64("2025-03-04", unit) for unit in ("D", "h", "s", "ns")),
    ],
)
def test_a_midnight_stands_for_its_date(given):
    values = checked(1, {"since": given, "until": given})
    assert values["since"] == values["until"] == date(2025, 3, 4)


@pytest.mark.parametrize("kind", [str, datetime.fromisoformat, pd.Timestamp, np.datetime64])
def test_a_time_of_day_is_not_dropped_unsaid(kind):
    with pytest.raises(InputError, match="without a time of day, such as 2025-03-04"):
        checked(1, {"since": kind("2025-03-04T08:30")})


@pytest.mark.parametrize("given", [pd.NaT, np.datetime64("NaT"), 20250304])
def test_what_is_no_date_is_no_limit_either(given):
    with pytest.raises(InputError, match="--until cannot be"):
        checked(1, {"until": given})
