"""Python objects in a table are read as the same cells in a file would be."""

import uuid
from datetime import date, datetime

import numpy as np
import pandas as pd
import polars as pl
import pytest

from elastic_cp import Coordinates, InputError, fit, inspect

ZONE = "America/New_York"
LOCAL, ZONED = datetime(2025, 3, 3, 8, 15), pd.Timestamp("2025-03-03 08:15", tz=ZONE)


def test_polars_objects_are_not_read_as_their_addresses(cluster):
    ids = [uuid.UUID(int=2**100 + n % 3) for n in range(12)]
    frame = pl.DataFrame({"card": ids, "stop": [1, 2] * 6})
    assert set(fit(frame, 1, cluster=cluster).labels("card").to_pylist()) == set(map(str, ids))


@pytest.mark.parametrize("table", [pd.DataFrame, dict])
@pytest.mark.parametrize("times", [[LOCAL, ZONED], [ZONED, LOCAL], [None, LOCAL, ZONED]])
def test_zoned_beside_local_times_are_refused(table, times):
    data = table({"card": ["A"] * len(times), "t": np.array(times, object)})
    with pytest.raises(InputError, match="with and without a zone"):
        inspect(data, modes=["card", "t:hour"], timezone=ZONE, drop_incomplete=True)


@pytest.mark.parametrize("table", [pd.DataFrame, dict])
def test_a_date_does_not_cost_the_times_after_it_their_hours(cluster, table):
    data = table({"card": ["A", "B", "B"], "t": np.array([date(2025, 3, 3), LOCAL, LOCAL], object)})
    try:
        result = fit(data, 1, cluster=cluster, modes=["card", "t:hour"])
    except InputError as error:
        assert "row 1" in str(error)
    else:
        assert result.matrix("hour")[result.labels("hour").to_pylist().index(8)] > 0.6


@pytest.mark.parametrize(("kind", "size"), [(np.uint8, 300), (np.int8, 129), (np.int16, 40_000)])
def test_a_shape_beyond_the_indices_type(cluster, kind, size):
    indices = np.array([[0, 0], [1, 1], [127, 1]], kind)
    result = fit(Coordinates(indices, np.ones(3), shape=(size, 2)), 1, cluster=cluster)
    assert sorted(result.labels("mode1").to_pylist()) == list(range(size))
