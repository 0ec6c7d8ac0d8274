"""A result's `dates` come from one mode, and are shown and shared only as that mode's column may be."""

import numpy as np
import pandas as pd
import pytest

from elastic_cp import InputError, Result, fit
from elastic_cp.client.results.dates import may_be_peoples
from tests.cli.travellers import BY_HOUR, taps, text_of


def files_of(result):
    return text_of(result) + (result.path / "result.json").read_text()


@pytest.mark.parametrize("part", ["date", "weekday"])
@pytest.mark.parametrize("column", ["date_of_birth", "customer_since"])
def test_peoples_dates_are_kept_back_whatever_part_is_taken(cluster, tmp_path, column, part):
    rows = taps(scale=0.2)
    rows[column] = pd.Timestamp("1980-01-01") + pd.to_timedelta(rows["card"] % 50, "D")
    result = fit(rows, 2, modes=["card", "station", f"{column}:{part}"], cluster=cluster)
    stripped = result.strip(tmp_path / "stripped")
    assert "1980-" not in text_of(result) + files_of(stripped) and "date" not in stripped.exported_modes
    assert "1980-" not in files_of(result.strip(tmp_path / "named", omit=["card", part]))
    assert part != "date" or "1980-01-01" in text_of(result, show=["date"])


def test_the_hours_of_a_column_that_is_named_after_cards_are_shown(cluster):
    rows = taps(scale=0.2).rename(columns={"time": "card_tap_time"})
    result = fit(rows, 3, modes=["card", "station", "card_tap_time:hour-of-week"], cluster=cluster)
    assert list(result.hidden_modes()) == ["card"]


def test_a_hidden_mode_with_as_many_labels_as_dates_takes_none_with_it(cluster, tmp_path):
    rows = taps(scale=0.2).assign(operator=lambda rows: rows.index % 6)
    rows = rows[rows["time"].dt.day_of_week != 2]
    result = fit(rows, 2, modes=["card", "operator", "station", "time:hour"], cluster=cluster)
    for each in (result, result.strip(tmp_path / "stripped")):
        assert "nothing on Wed 2025-03-05" in text_of(each)


def test_the_same_version_without_a_mode_is_another_result(cluster, tmp_path):
    result = fit(taps(scale=0.2), 2, tmp_path / "result", modes=BY_HOUR, cluster=cluster)
    Result(result.path).strip(result.path, omit=["station"], overwrite=True)
    for read in (result.check_unchanged, result.report, lambda: result.previous_factor("station")):
        with pytest.raises(InputError, match="overwritten"):
            read()
    assert not (result.path / "report.html").exists()


@pytest.mark.parametrize("parts", [["time:date", "time:hour"], ["time:hour-of-week"]])
def test_a_row_from_a_reset_clock_does_not_hide_a_weeks_dates(cluster, tmp_path, parts):
    rows = taps(scale=0.2)
    stray = pd.concat([rows[:1].assign(time=pd.Timestamp("2000-01-01 00:03")), rows])
    first = fit(stray, 2, modes=["card", "station", *parts], cluster=cluster)
    second = fit(rows, warm_start=first, cluster=cluster)
    for name, result in {"first": first, "second": second}.items():
        assert list(result.hidden_modes()) == ["card"]
        assert "2025-03-05" in (result.strip(tmp_path / name).path / "result.json").read_text()


@pytest.mark.parametrize("seed", range(20))
def test_peoples_dates_do_not_pass_for_a_run_with_strays(seed):
    draw = np.random.default_rng(seed)
    for people in (8, 30, 300, 3_000, 300_000):
        born = {0, 1, 2, *draw.integers(0, 60 * 365, people).tolist()}
        assert may_be_peoples("date", born, has_hours=False)
    students = {*range(6 * 365), *draw.integers(0, 60 * 365, 1_500).tolist()}
    assert may_be_peoples("date", students, has_hours=False)
    assert may_be_peoples("date_of_birth", [0, *range(9_000, 9_007)], has_hours=True)
