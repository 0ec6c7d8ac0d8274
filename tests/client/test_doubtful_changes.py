"""A warm report gives no figure that the calendar or scaled noise may have made."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from elastic_cp import Result
from elastic_cp.client.results.summary import Change, Origin
from elastic_cp.errors import InputError
from tests.cli.travellers import what_changed
from tests.client.handmade import write_result

HOURS = np.arange(168)
LABELS = {"card": list("abcd"), "station": ["North", "South", "Zoo"], "hour-of-week": HOURS.tolist()}
STATIONS = np.array([[0.7, 0.29, 0.01], [0.29, 0.7, 0.01]]).T
TIMES = np.stack([np.isin(HOURS % 24, range(6, 10)), np.isin(HOURS % 24, range(15, 20))], axis=1)
BEFORE = np.array([20_000.0, 20_000.0])


def warm(folder, after, stations=STATIONS, times=TIMES, weekdays=(1,) * 7, weights=None):
    """The nodes counted `after` in the earlier patterns, which were of one week."""
    origin = Origin("", "a", 1, BEFORE.tolist(), total=40_000.0, weekdays=[1] * 7)
    write_result(
        folder,
        LABELS,
        [np.full((4, 2), 0.25), stations, times / times.sum(axis=0)],
        list(map(float, weights or after)),
        warm_start=origin,
        total=float(sum(after)),
        weekday_counts=list(weekdays),
        changes=[Change(number, 20_000.0, float(count)) for number, count in enumerate(after)],
    )
    (folder / "previous").mkdir()
    for mode, rows in (("station", STATIONS), ("hour-of-week", TIMES / TIMES.sum(axis=0))):
        table = pa.table({"label": LABELS[mode], "c0": rows[:, 0], "c1": rows[:, 1]})
        pq.write_table(table, folder / "previous" / f"{mode}.parquet")
    return Result(folder)


@pytest.mark.parametrize("after", [26_000, 14_000])
def test_a_pattern_that_has_grown_or_shrunk_as_a_whole_keeps_its_figure(tmp_path, after):
    opening = what_changed(warm(tmp_path, [after, 20_000]))
    assert "in its earlier pattern, has 6,000" in opening and "cannot be told" not in opening


def test_what_another_calendar_moves_between_patterns_is_no_change(tmp_path):
    weekdays = [2, 2, 2, 1, 1, 1, 1]
    times, usual = TIMES * np.repeat(weekdays, 24)[:, None], 20_000 * 10 / 7
    result = warm(tmp_path, [usual + 3000, usual - 3000], times=times, weekdays=weekdays, weights=[usual] * 2)
    opening = what_changed(result)
    assert "c0, c1 cannot be told" in opening and "than the calendar gives" not in opening
    assert [change.after for change in result.summary.changes] == [None, None]


@pytest.mark.parametrize(("share", "is_listed"), [(0.0115, False), (0.014, True)])
def test_an_earlier_counts_noise_is_scaled_with_it(tmp_path, share, is_listed):
    """The zoo had 400 taps, so 15% is three of its deviations, however many weeks follow."""
    stations = STATIONS + np.array([[0.01 - share], [0], [share - 0.01]])
    opening = what_changed(warm(tmp_path, [260_000, 260_000], stations, weekdays=[13] * 7))
    assert ("Zoo has" in opening) == is_listed


def test_a_stored_result_with_a_damaged_factor_opens_and_has_no_figures(tmp_path):
    warm(tmp_path, [26_000, 20_000])
    (tmp_path / "previous" / "hour-of-week.parquet").write_bytes(b"")
    assert [change.after for change in Result(tmp_path).summary.changes] == [None, None]


def test_a_result_without_its_mode_of_days_gives_the_earlier_counts_as_they_were(tmp_path):
    weekdays = [2, 2, 2, 1, 1, 1, 1]
    times = TIMES * np.repeat(weekdays, 24)[:, None]
    result = warm(tmp_path / "whole", [14_000, 28_571], times=times, weekdays=weekdays)
    assert "than the calendar gives: 14,000 against 28,571" in what_changed(result)
    with pytest.raises(InputError, match="no component"):  # A handful of cards make each.
        result.strip(tmp_path / "plain", omit=["card"])
    kept = result.strip(tmp_path / "kept", omit=["card"], all_components=True)
    assert kept.summary.changes == result.summary.changes
    stripped = result.strip(tmp_path / "stripped", omit=["card", "hour-of-week"], all_components=True)
    assert [change.expected for change in stripped.summary.changes] == [20_000, 20_000]
    assert "from 20,000 to 14,000" in what_changed(stripped)
