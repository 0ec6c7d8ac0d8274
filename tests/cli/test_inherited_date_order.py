"""An order that was only found in one week's dates says nothing about dates with points."""

import pandas as pd
import pytest

from elastic_cp import fit, verify


def week(path, first, spelling):
    times = pd.date_range(first, periods=120, freq="h").strftime(spelling)
    pd.DataFrame({"card": ["a", "b", "c"] * 40, "time": times}).to_csv(path, index=False)
    return path


@pytest.mark.parametrize(
    ("stated", "spelling"),
    [(None, "%d.%m.%Y %H:%M"), ("mdy", "%m.%d.%Y %H:%M")],
)
def test_dates_with_points_follow_only_an_order_that_was_stated(cluster, tmp_path, stated, spelling):
    first = week(tmp_path / "1.csv", "2025-03-17", "%m/%d/%Y %H:%M")
    result = fit(first, 1, modes=["card", "time:hour-of-week"], date_order=stated, cluster=cluster)
    for number, each in enumerate([spelling, "%m/%d/%Y %H:%M", spelling]):
        later = week(tmp_path / f"later-{number}.csv", "2025-04-07", each)
        result = fit(later, 1, warm_start=result, cluster=cluster)
        assert list(map(str, result.summary.dates)) == [f"2025-04-{day:02}" for day in range(7, 12)]
        verify(result, later)
