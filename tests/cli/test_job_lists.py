"""`jobs` tells one question from another, and `delete` takes several."""

import datetime
import time

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from elastic_cp import InputError
from elastic_cp.client.options import parse_age
from tests.cli.running import ENDLESS, run, taps

MODES = ["card", "station", "tapped_at:hour"]


def test_a_listing_has_modes_filters_and_the_period_but_no_private_label(cluster, tmp_path):
    rows = taps()
    pq.write_table(
        pa.concat_tables([rows, rows[:1].set_column(3, "fare", [["Ann Lee"]])]), tmp_path / "t.parquet"
    )
    questions = (
        {"where": ["fare=pass", "card!=C000007"], "since": "2025-03-03", "until": "2025-03-05"},
        {"where": ["fare!=Ann Lee", "tapped_at:hour=7,8"], "leave_out": {"card": ["C000009"]}},
    )
    jobs = [cluster.submit(tmp_path / "t.parquet", 2, modes=MODES, **each) for each in questions]
    for job in jobs:
        job.wait()
    first, second = cluster.jobs()
    assert first.filters == ("fare=pass", "card!=...") and first.since == datetime.date(2025, 3, 3)
    assert second.filters == ("fare!=...", "tapped_at:hour=7,8", "card!=...") and second.until is None
    at = "--cluster", cluster.config.path
    table = run("jobs", *at).stdout
    assert all(
        text in table for text in ("card,station,hour", "fare=pass card!=...", "2025-03-03..2025-03-05")
    )
    assert not any(label in table + run("jobs", "--json", *at).stdout for label in ("C00000", "Ann"))

    done = run("delete", jobs[0].id, "mistyped", jobs[1].id, *at, status=2)
    assert "there is no job mistyped" in done.stderr and not cluster.jobs()


def test_only_jobs_that_ended_long_enough_ago_are_deleted_by_age(cluster, taps_csv, monkeypatch):
    mine, other = (cluster.submit(taps_csv, 2, modes=MODES, submitter=name) for name in (None, "another"))
    mine.wait(), other.wait()
    running, at = cluster.submit(taps_csv, 2, modes=MODES, **ENDLESS), ("--cluster", cluster.config.path)
    assert "deleted" not in run("delete", "--older-than", "7d", *at).stdout
    monkeypatch.setattr(cluster._control, "wall_clock", lambda: time.time() + 8 * 86400)
    assert cluster.delete_older_than("7d", mine=True) == [mine.id]
    assert run("delete", "--older-than", "0s", *at).stdout == f"job {other.id}: deleted\n"
    for wrong in ((), ("--mine",), (running.id, "--mine"), (running.id, "--older-than", "0s")):
        run("delete", *wrong, *at, status=2)
    assert [each.job for each in cluster.jobs()] == [running.id]
    running.delete()


@pytest.mark.parametrize("age", ["7", "-1d", "d", "nand", "1 month", "1M", datetime.timedelta(-1), 7])
def test_an_age_needs_its_unit(age):
    with pytest.raises(InputError, match="7d"):
        parse_age(age)
