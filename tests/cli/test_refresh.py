"""The weekly job as one command."""

import json
import subprocess
from collections import Counter
from datetime import date, timedelta

import pytest

from elastic_cp import InputError, LargeDrop, fit
from elastic_cp.client.api.refresh import divided, period
from elastic_cp.client.options import Options
from elastic_cp.tensor.source import InputOptions
from tests.cli.dataset_support import FITTED, KEY, as_columns, day, taps, voided, write
from tests.cli.running import COMMAND


@pytest.fixture
def feed(tmp_path):
    for number in range(21):
        write(tmp_path / f"feed/{day(number)}.csv", taps(number, 60))
    return tmp_path / "feed"


@pytest.mark.parametrize(("today", "sunday"), [(23, 16), (24, 23), (29, 23)])
def test_the_weeks_end_on_the_last_sunday_before_today(today, sunday):
    assert period(2, None, date(2025, 3, today)) == (date(2025, 3, sunday - 13), date(2025, 3, sunday))


@pytest.mark.parametrize(
    ("weeks", "until"), [(0, None), (1.5, None), (True, None), (2, "0001-01-03"), (1, "x")]
)
def test_a_bad_period_is_refused(weeks, until):
    with pytest.raises(InputError, match=r"--weeks|--until"):
        period(weeks, until)


def test_each_week_is_one_job_and_a_repeat_changes_nothing(cluster, feed, tmp_path):
    name, jobs = tmp_path.name, len(cluster.jobs())
    first = cluster.refresh(name, feed, 2, tmp_path / "1", until=day(13), modes=FITTED, key=KEY, rank=2)
    assert (first.summary.total, cluster.dataset(name).show().rows) == (14 * 60, 21 * 60)
    write(feed / "late.csv", voided(taps(8, 60)[:5]) + taps(20, 3, "late") + taps(2, 4, "dropped"))
    for _ in range(2):
        words = name, feed, "--weeks", 2, "--until", day(20), "--warm-start", tmp_path / "1"
        words += "--out", tmp_path / "2", "--json", "--cluster", cluster.config.path
        result = json.loads(subprocess.check_output([*COMMAND, "refresh", *map(str, words)]))
        assert (result["total"], result["shape"][-1], result["dataset"]["version"]) == (14 * 60 + 3, 4, 2)
        assert result["warm_start"]["job"] == first.summary.job
    shown = cluster.dataset(name).show()
    assert (shown.version, shown.dates, len(cluster.jobs())) == (2, (day(7), day(20)), jobs + 3)
    with pytest.raises(InputError, match="already holds a result"):
        cluster.refresh(name, feed, 2, tmp_path / "1", until=day(20), warm_start=first)


def test_a_refusal_changes_nothing_and_the_guards_of_a_drop_hold(cluster, feed, tmp_path):
    dataset, out = cluster.dataset(name := tmp_path.name), tmp_path / "out"
    options = {"modes": FITTED, "rank": 2}
    dataset.add(sorted(feed.iterdir())[:20], modes=FITTED, no_key=True)
    with pytest.raises(InputError, match=f"no rows.*{day(21)}"):
        cluster.refresh(name, feed, 2, out, until=day(27), yes=True, **options)
    with pytest.raises(LargeDrop):
        cluster.refresh(name, feed, 1, out, until=day(20), **options)
    with pytest.raises(InputError, match="no column"):
        cluster.refresh(name, feed, 3, out, until=day(20), modes=["card", "line"], rank=2)
    assert dataset.show().version == 1 and not out.exists()
    assert cluster.refresh(name, feed, 1, out, until=day(20), keep=True, **options).summary.total == 7 * 60
    assert dataset.show().dates == (day(0), day(20))
    assert cluster.refresh(name, feed, 1, out, until=day(20), yes=True, **options).summary.total == 7 * 60
    assert dataset.show().dates == (day(14), day(20))


def test_a_filter_is_the_fits_and_closed_days_are_remembered(cluster, tmp_path):
    rows, name = [row for number in range(1, 14) for row in taps(number, 60)], tmp_path.name
    options = {"modes": FITTED[:3], "where": "fare=adult", "closed": day(0), "no_key": True, "rank": 2}
    first = cluster.refresh(name, as_columns(rows), 2, tmp_path / "1", until=day(13), **options)
    assert first.summary.total == sum(row["fare"] == "adult" for row in rows)
    again = cluster.refresh(
        name, as_columns(rows), 2, tmp_path / "2", until=day(13), modes=FITTED[1:], rank=2
    )
    assert again.summary.total == cluster.dataset(name).show().rows == len(rows)


def test_a_result_of_files_begins_a_dataset(cluster, feed, tmp_path):
    job = cluster.submit(feed, 2, modes=FITTED, key=KEY, until=day(6))
    result = cluster.refresh(
        tmp_path.name,
        feed,
        1,
        tmp_path / "2",
        until=day(20),
        warm_start=job.finish(tmp_path / "1"),
        upload=True,
    )
    assert (result.summary.total, cluster.dataset(tmp_path.name).show().key) == (7 * 60, tuple(KEY))


def test_every_option_of_the_input_reaches_a_first_add_or_is_only_the_fits():
    of_the_fit = {"since", "until", "where", "leave_out", "lookup"}
    names = Options.__annotations__.keys() & {*InputOptions.__struct_fields__}
    assert divided(dict.fromkeys(names, ()), None, is_first=True)[0].keys() == names - of_the_fit


@pytest.mark.parametrize("is_warm", [False, True])
def test_a_first_refresh_gives_the_dataset_its_days(cluster, feed, tmp_path, is_warm):
    options = {"modes": FITTED, "key": KEY, "day_starts": "12:00", "rank": 1}
    warm = {"warm_start": fit(feed, cluster=cluster, **options)} if is_warm else options
    cluster.refresh(tmp_path.name, feed, 1, tmp_path / "out", until=day(13), keep=True, **warm)
    days = Counter(str(row["time"] - timedelta(hours=12))[:10] for at in range(21) for row in taps(at, 60))
    assert cluster.dataset(tmp_path.name).show().rows_by_day == days


def test_a_first_refresh_stores_the_column_that_dates_its_rows(cluster, tmp_path):
    rows = [row | {"service_day": day(at + 1)} for at in range(14) for row in taps(at, 60)]
    options = {
        "modes": FITTED,
        "key": KEY,
        "dated_by": "service_day",
        "rank": 1,
        "until": day(13),
        "keep": True,
    }
    cluster.refresh(tmp_path.name, write(tmp_path / "taps.csv", rows), 1, tmp_path / "out", **options)
    assert cluster.dataset(tmp_path.name).show().dates == (day(1), day(14))


def test_a_refresh_does_not_begin_a_dataset_that_was_deleted_under_it(cluster, feed, tmp_path, monkeypatch):
    """It has left out the options that only a first add takes."""
    (dataset := cluster.dataset(tmp_path.name)).add(feed, modes=FITTED, key=KEY)

    def then_deleted(*words, **more):
        dataset.delete()
        return divided(*words, **more)

    monkeypatch.setattr("elastic_cp.client.api.refresh.divided", then_deleted)
    with pytest.raises(InputError, match="the one that was meant has been deleted"):
        cluster.refresh(dataset.name, feed, 2, tmp_path / "out", until=day(20), modes=FITTED, key=KEY, rank=2)
