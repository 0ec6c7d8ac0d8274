"""With two columns of dates, neither a drop nor a period goes by a guess."""

from collections import Counter
from datetime import date, timedelta

import pytest

from elastic_cp import InputError, fit, verify
from tests.tensor.reading_support import save

MONDAY, SECOND_WEEK = date(2025, 3, 3), "2025-03-10"
ISSUED_FIRST, TIME_FIRST = ["card", "issued", "station", "time"], ["card", "station", "time", "issued"]


def taps(days, issued=lambda card: date(2024, 1, 1) + timedelta(9 * card)):
    rows = [
        (f"C{card}", str(issued(card)), f"S{card % 3}", f"{MONDAY + timedelta(day)} 08:{card:02}:07", day)
        for day in days
        for card in range(20)
    ]
    return dict(zip([*ISSUED_FIRST, "trip"], map(list, zip(*rows, strict=True)), strict=True))


def by_day(days, rows=20):
    return {str(MONDAY + timedelta(day)): rows for day in days}


@pytest.fixture
def dataset(cluster, tmp_path):
    save(tmp_path / "a.csv", taps(range(14)))
    return cluster.dataset(tmp_path.name)


@pytest.mark.parametrize("key", [None, ["card", "trip"]])
def test_a_drop_asks_once_which_column_is_meant(dataset, cluster, tmp_path, key):
    dataset.add(tmp_path, modes=ISSUED_FIRST, key=key, no_key=not key, where="station!=S0")
    with pytest.raises(InputError, match="--dated-by issued or --dated-by time"):
        dataset.drop(SECOND_WEEK)
    assert dataset.show().rows == 13 * 14

    assert dataset.drop(SECOND_WEEK, dated_by="time").dropped == 13 * 7
    save(tmp_path / "b.csv", taps([2, 14]))
    dataset.add(tmp_path, drop_before="2025-03-11")
    assert (dataset.show().dated_by, dataset.show().rows_by_day) == ("time", by_day(range(8, 15), 13))
    for modes in (["card", "station"], ["issued:month", "station"], ["issued:month", "time:hour"]):
        result = fit(
            dataset, 1, cluster=cluster, modes=modes, since="2025-03-16", where="issued:weekday=0..6"
        )
        assert result.summary.total == 26
    with pytest.raises(InputError, match="has --dated-by time"):
        dataset.drop(SECOND_WEEK, dated_by="issued")


def test_a_drop_that_is_right_by_every_column_needs_no_word(dataset, tmp_path):
    dataset.add(tmp_path, modes=TIME_FIRST, no_key=True)
    dataset.drop(SECOND_WEEK)
    assert dataset.show().rows_by_day == by_day(range(7, 14))
    save(tmp_path / "b.csv", taps([2], issued=lambda _: date(2025, 4, 1)))
    with pytest.raises(InputError, match="by 'time', but not by 'issued'"):
        dataset.add(tmp_path)
    assert dataset.add(tmp_path, dated_by="time").dropped == 20


def test_naming_another_column_drops_nothing_by_itself(dataset, tmp_path):
    dataset.add(tmp_path, modes=TIME_FIRST, drop_before=SECOND_WEEK, no_key=True)
    with pytest.raises(InputError, match="say the first date to keep again"):
        dataset.add(tmp_path, dated_by="issued")
    assert dataset.show().rows == 140


def test_an_add_without_new_files_names_the_column(dataset, cluster, tmp_path):
    dataset.add(tmp_path, modes=ISSUED_FIRST, no_key=True)
    assert dataset.show().rows_by_day == Counter(taps(range(14))["issued"])
    with pytest.raises(InputError, match="its weeks are those of 'issued'"):
        dataset.unload(SECOND_WEEK)
    with pytest.raises(InputError, match="--dated-by tiem"):
        dataset.add(tmp_path, dated_by="tiem")
    dataset.add(tmp_path, dated_by="time")
    assert dataset.show().rows_by_day == by_day(range(14))
    assert dataset.unload(SECOND_WEEK).rows == 140
    assert dataset.add(tmp_path).rows == 280


@pytest.mark.parametrize("is_stored", [False, True])
def test_a_period_asks_which_column_is_meant(dataset, cluster, tmp_path, is_stored):
    dataset.add(tmp_path, modes=ISSUED_FIRST, no_key=True)
    data = dataset if is_stored else tmp_path
    asked = {"cluster": cluster, "since": SECOND_WEEK}
    modes = ["issued:month", "station", "time:hour-of-week"]
    with pytest.raises(InputError, match="--dated-by issued or --dated-by time"):
        fit(data, 1, modes=modes, **asked)
    result = fit(data, 1, modes=modes, dated_by="time", **asked)
    assert result.summary.total == 140
    assert verify(result, tmp_path).agrees
    assert fit(data, warm_start=result, **asked).summary.total == 140


def test_a_list_is_of_the_mode_with_its_name(cluster, tmp_path):
    rows = taps(range(7))
    dates, times = zip(*map(str.split, rows["time"]), strict=True)
    save(tmp_path / "a.csv", {"card": rows["card"], "date": list(dates), "time": list(times)})
    modes, holidays = ["card", "date+time:hour", "date"], {"date": ["2025-03-05"]}
    assert fit(tmp_path, 1, cluster=cluster, modes=modes, leave_out=holidays).summary.total == 120


def test_columns_that_agree_on_a_period_need_no_word(cluster, tmp_path):
    rows = taps(range(14))
    save(tmp_path / "a.csv", rows | {"day": [time[:10] for time in rows["time"]]})
    assert (
        fit(tmp_path, 1, cluster=cluster, modes=["day", "time:hour"], since=SECOND_WEEK).summary.total == 140
    )
