"""`--public` from a job to everything that is made of its result."""

import json

import pandas as pd
import pytest

from elastic_cp import InputError, Result, fit, inspect
from tests.cli.running import run
from tests.cli.travellers import BY_HOUR, later, taps, text_of
from tests.client.test_privacy import shared

BY_DATE = ["card", "origin", "time:date"]


@pytest.fixture(scope="module")
def trips():
    return taps(scale=0.2).rename(columns={"station": "origin"})


def test_the_commands_say_what_to_type_and_obey_it(cluster, tmp_path, trips):
    trips.to_parquet(tmp_path / "a.parquet")
    options = ["--modes", ",".join(BY_DATE), "--rank", 2, "--cluster", cluster.config.path]
    run("fit", "a.parquet", *options, "--public", "origin", "--out", "r", cwd=tmp_path)
    assert json.loads((tmp_path / "r/result.json").read_text())["public"] == ["origin"]
    for words in (["report", "r"], ["strip", "r", "--out", "s", "--overwrite"]):
        said = run(*words, cwd=tmp_path).stderr
        assert "--public date" in said and "origin" not in said
        assert "--public date" not in run(*words, "--public", "origin,date", cwd=tmp_path).stderr
    assert "2025-03-05" in (tmp_path / "r/report.html").read_text()
    assert Result(tmp_path / "s").exported_modes == ("origin", "date")


def test_a_warm_start_inherits_the_names_but_not_for_another_column(cluster, trips):
    first = fit(trips, 2, modes=BY_DATE, public="time:date", cluster=cluster)
    second = fit(later(trips), warm_start=first, public=["Origin"], cluster=cluster)
    assert second.summary.public == ["origin", "date"]
    born = trips.rename(columns={"time": "joined"})
    third = fit(born, warm_start=second, modes=["card", "origin", "joined:date"], cluster=cluster)
    assert third.summary.public == ["origin"]


def test_a_wrong_name_is_refused_or_else_noted(cluster, trips):
    with pytest.raises(InputError, match="--public orign: there is no such mode"):
        cluster.submit(trips, 2, modes=BY_DATE, public=["orign"])
    summary = fit(trips[["card", "origin"]], 2, public=["orign"], cluster=cluster).summary
    assert summary.public == [] and summary.events[0].text == "--public orign names no mode"


@pytest.mark.parametrize(("part", "step"), [("date", 1), ("weekday", 1), ("hour", 7), ("hour-of-week", 5)])
def test_peoples_dates_are_kept_back_whatever_part_is_taken(cluster, tmp_path, part, step):
    rows = taps(scale=0.2)
    rows["time"] = pd.Timestamp("1980-01-01 09:00") + pd.to_timedelta(rows["card"] % 50 * step, "D")
    options = {"modes": ["card", "station", f"time:{part}"]}
    result = fit(rows, 2, cluster=cluster, **options)
    assert "1980-" not in shared(result, tmp_path) + str(inspect(rows, **options))
    assert f"--public {part}" in text_of(result)
    assert "1980-01-01" in text_of(result, public=part)
    assert "1980-01-01" in inspect(rows, public=part, **options).rows_by_day


@pytest.mark.parametrize("parts", [["time:weekday", "time:hour"], ["time:hour-of-week"]])
def test_a_period_is_shown_also_beside_a_reset_clock_and_a_mode_as_long(cluster, tmp_path, parts):
    rows = taps(scale=0.2).assign(operator=lambda rows: rows.index % 8)
    rows = pd.concat([rows[:1].assign(time=pd.Timestamp("2000-01-01 00:03")), rows])
    result = fit(rows, 2, modes=["card", "operator", "station", *parts], cluster=cluster)
    assert "2025-03-05" in (result.strip(tmp_path / "stripped").path / "result.json").read_text()


def test_inspect_shows_labels_by_the_same_rule_whatever_the_sizes():
    rows = {"uid_day": ["P1", "P2"] * 3, "station": list("abcdea"), "hour": [8, 8, 8, 9, 9, 8]}
    found = inspect(rows, 1, modes=list(rows))
    assert [mode.busiest[:1] for mode in found.modes] == [(), (), ("8",)]
    for longest, shown in (("uid", ("a",)), ("service_day", ())):  # Ten days may be one rider's.
        crowd = {longest: list(range(12)), "station": list("a" * 10 + "bc")}
        assert [mode.busiest for mode in inspect(crowd, 1, modes=list(crowd)).modes] == [(), shown]
    assert inspect(rows, 1, modes=list(rows), public="uid_day").modes[0].busiest == ("P1", "P2")


def test_the_same_version_without_a_mode_is_another_result(cluster, tmp_path):
    result = fit(taps(scale=0.2), 2, tmp_path / "result", modes=BY_HOUR, cluster=cluster)
    Result(result.path).strip(result.path, omit=["station"], overwrite=True)
    for read in (result.check_unchanged, result.report, lambda: result.previous_factor("station")):
        with pytest.raises(InputError, match="overwritten"):
            read()
    assert not (result.path / "report.html").exists()


@pytest.mark.parametrize("part", ["hour", "date"])
def test_the_warm_starts_dates_stay_private_beside_a_public_period(cluster, tmp_path, part):
    rows = taps(scale=0.2)
    rows["born"] = rows["time"] - pd.to_timedelta(16_400 + rows["card"] % 5 * 14, "D")
    rows["born"] -= pd.to_timedelta(rows["born"].dt.day_of_week, "D")
    first = fit(rows, 2, modes=["card", "station", f"born:{part}"], cluster=cluster)
    modes = ["card", "station", f"time:{part}"]
    text = shared(fit(rows, warm_start=first, modes=modes, public=part, cluster=cluster), tmp_path)
    assert first.summary.dates[0].year == 1980 and "2025-03-03" in text and "1980-" not in text


def test_a_report_that_names_the_dates_gives_the_warm_starts_too(cluster, trips):
    second = fit(later(trips), warm_start=fit(trips, 2, modes=BY_DATE, cluster=cluster), cluster=cluster)
    assert "against Mon 2025-03-03" in text_of(second, public="date")


@pytest.mark.parametrize(("loss", "visits"), [("gaussian", 0), ("poisson", 1)])
def test_staff_who_were_only_in_the_warm_start_are_not_shared(cluster, tmp_path, loss, visits):
    """With everybody's visits, the depot is as concentrated as 14 riders, though five have 60% of it."""
    rides = [(card, f"S{stop}", 8, 3) for card in range(200) for stop in range(4)]
    depot = [(card, "Depot", 3, visits if card < 200 else 60) for card in range(205)]
    weeks = [
        pd.DataFrame(rows, columns=["card", "station", "hour", "count"]) for rows in (rides + depot, rides)
    ]
    first = fit(weeks[0], 2, loss=loss, value="count", cluster=cluster)
    assert "Depot" not in shared(
        fit(weeks[1], warm_start=first, cluster=cluster).strip(tmp_path / "s"), tmp_path
    )
