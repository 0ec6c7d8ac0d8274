"""A result's `dates` come from one mode, and are shown and shared only as that mode's column may be."""

import pandas as pd
import pytest

from elastic_cp import InputError, Result, fit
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
