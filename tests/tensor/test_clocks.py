"""A margin with a clock, against sums made with pandas."""

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

from elastic_cp.errors import InputError
from elastic_cp.tensor.margins import Clock, Margin
from elastic_cp.tensor.source import Batch

FORMS = [
    ("hour-of-week", lambda times: 24 * times.day_of_week + times.hour),
    ("weekday", lambda times: times.day_of_week),
    ("weekday", lambda times: times.strftime("%a")),
    ("date", lambda times: times.strftime("%Y-%m-%d")),
    ("date", lambda times: times.strftime("%Y%m%d").astype(int)),
]


@pytest.mark.parametrize("seed", range(20))
def test_any_form_of_the_time_gives_the_same_sums_by_weekday_and_hour(seed):
    random, (time, labels_of) = np.random.default_rng(seed), FORMS[seed % len(FORMS)]
    times = pd.Timestamp("1969-12-01") + pd.to_timedelta(random.integers(2000, size=500), "h")
    stops, values = random.integers(4, size=500), random.integers(1, 9, 500)
    clock = Clock(("stop",), "day", time, None if time == "hour-of-week" else "hour", 7)
    columns = [pa.array(each.tolist()) for each in (stops, labels_of(times), times.hour)]
    seconds = times.to_numpy().astype("datetime64[s]").astype(np.int64)
    parts = [Margin.empty(1, clock) for _ in range(4)]
    for part, rows in zip(
        parts, np.split(np.arange(500), np.sort(random.integers(500, size=3))), strict=True
    ):
        stamps = {"day": seconds[rows]} if seed % 2 else {}
        part.add_batches([Batch([each.take(rows) for each in columns], values[rows], seconds=stamps)])
    total = Margin.total(parts)
    found = pd.DataFrame(total.sums, *(each.to_list() for each in total.labels)).stack()
    assert found[found > 0].to_dict() == pd.Series(values).groupby([stops, times.day_of_week]).sum().to_dict()
    hours = np.bincount(total.hours.labels[0].values % 168, total.hours.sums, 168)
    assert (hours == np.bincount(24 * times.day_of_week + times.hour, values, 168)).all()


def test_a_label_that_is_no_such_time_is_named():
    margin = Margin.empty(0, Clock((), "weekday", "weekday", None, 7))
    with pytest.raises(InputError, match="the weekday 7"):
        margin.add_batches([Batch([pa.array([1, 7])], np.ones(2))])
