"""A dataset through the commands: its page as printed, and every answer beside that of the same files."""

import shlex
import subprocess
from datetime import date

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from elastic_cp import InputError, anomalies, assign, fit, inspect, verify
from elastic_cp.protocol.query import census
from tests.cli.running import COMMAND, TAP_MODES, run, run_json, taps, with_outage
from tests.cli.test_docs import blocks, desk  # noqa: F401

COLUMNS = ["card", "station", "tapped_at", "fare"]
NEXT_WEEK = {"since": "2025-03-10", "until": "2025-03-16"}


def numbered(table, first=0):
    return table.append_column("id", pa.array(range(first, first + len(table))))


@pytest.fixture(scope="module")
def feed(cluster, tmp_path_factory):
    """The second add corrects rows of the first."""
    folder = tmp_path_factory.mktemp("feed")
    pq.write_table(first := numbered(taps()), folder / "a.parquet")
    cluster.dataset("feed").add(folder, modes=COLUMNS, key=["card", "id"])
    corrected = first[:20].set_column(1, "station", pa.array(["Zoo"] * 20))
    pq.write_table(pa.concat_tables([corrected, numbered(with_outage(taps(1)), 10**6)]), folder / "b.parquet")
    changed = cluster.dataset("feed").add(folder)
    assert (changed.files_added, changed.files_passed_over, changed.superseded) == (1, 1, 20)
    return folder


def test_every_command_answers_as_for_the_files(cluster, feed, tmp_path):
    asked = {"modes": TAP_MODES[:3], "where": "fare=pass", "until": "2025-03-09"}
    stored, keyed = cluster.dataset("feed"), asked | {"key": ["card", "id"]}
    result, plain = fit(stored, 2, cluster=cluster, **asked), fit(feed, 2, cluster=cluster, **keyed)
    assert (result.summary.dataset.name, result.summary.dataset.version) == ("feed", 2)
    assert all(
        verify(each, data, cluster=cluster).agrees for each in (result, plain) for data in (stored, feed)
    )

    ours, theirs = inspect(stored, cluster=cluster, **asked), inspect(feed, **keyed)
    assert (ours.modes, ours.rows, ours.rows_by_day) == (theirs.modes, theirs.rows, theirs.rows_by_day)

    wanted = anomalies(plain, feed, ["station", "weekday"], **NEXT_WEEK)
    assert wanted[0].labels == {"station": "Mill Lane", "weekday": 2}
    for each in (result, plain):
        found = anomalies(each, stored, ["station", "weekday"], cluster=cluster, **NEXT_WEEK)
        assert [(a.labels, a.observed, a.expected) for a in found] == [
            (a.labels, a.observed, a.expected) for a in wanted
        ]

    total = fit(feed, warm_start=result, cluster=cluster, **NEXT_WEEK).summary.total
    assert fit(stored, warm_start=plain, cluster=cluster, **NEXT_WEEK).summary.total == total
    cards = pq.read_table(assign(result, stored, out=tmp_path / "cards", cluster=cluster, **NEXT_WEEK))
    assert sum(cards["count"].to_pylist()) == pytest.approx(total, rel=1e-4)


@pytest.mark.parametrize("where", ["", "fare=pass", "card=C000300"])
def test_a_sample_of_the_riders_estimates_the_whole(cluster, feed, where, monkeypatch):
    whole = inspect("dataset:feed", cluster=cluster, where=where)
    monkeypatch.setattr(census, "ROWS_READ", 12_000)
    found = inspect("dataset:feed", cluster=cluster, where=where)
    assert found.complete == where.startswith("card") and (where or found.rows == whole.rows)
    assert (found.rows, found.modes[0].size) == pytest.approx((whole.rows, whole.modes[0].size), rel=0.2)


def test_a_dataset_from_its_first_table_to_its_deletion(cluster, tmp_path, monkeypatch):
    def says(*words, status=0):
        done = run(*words, status=status)
        return done.stdout + done.stderr

    assert "name that with --cluster" in says("inspect", "dataset:life", status=2)
    monkeypatch.setenv("ELASTIC_CP_CLUSTER", str(cluster.config.path))
    life, rows = cluster.dataset("life"), taps().to_pandas()
    added = life.add(rows)
    assert life.add(rows).version == added.version == 1
    assert "life" in [each.name for each in cluster.datasets()]
    assert "version 1 has 18,000 rows" in says("wait", added.job)
    assert "dataset add life" in says("jobs") and "done" in says("cancel", added.job)
    assert "fits nothing" in says("export", added.job, "--out", tmp_path / "no", status=2)
    job = run_json("fit", "dataset:life", "--rank", 3, "--out", tmp_path / "result")["job"]

    (listed := tmp_path / "gone.txt").write_text("C000007\n")
    told = says("dataset", "erase", "life", "--labels", f"card={listed}")
    assert job in told and "elastic-cp erase RESULT_DIR" in told
    assert "it is of version 1, and life is now at 2" in says(
        "verify", tmp_path / "result", "dataset:life", status=1
    )
    run("dataset", "drop", "life", "--before", "2025-03-05")
    shown = run_json("dataset", "show", "life")
    assert shown["rows"] == ((rows.card != "C000007") & (rows.tapped_at >= "2025-03-05")).sum()
    assert (shown["version"], shown["dates"]) == (3, ["2025-03-05", "2025-03-09"]) and shown["bytes"] > 0

    run("dataset", "delete", "life")
    for use in (life.show, lambda: life.drop(date(2025, 3, 6)), lambda: cluster.submit(life, 1)):
        with pytest.raises(InputError, match="there is no dataset life"):
            use()
    with pytest.raises(InputError, match="--since is for a fit"):
        life.add(rows, since="2025-03-05")


def test_a_time_from_two_columns_is_kept_whole(cluster):
    rows = {"card": ["a", "b"], "day": ["2025-03-03"] * 2, "clock": ["08:20", "25:10"]}
    (stored := cluster.dataset("joined")).add(rows, modes=["card", "day+clock"])
    found = inspect(stored, cluster=cluster, modes=["card", "day+clock:15min"], day_starts="04:00")
    assert (set(found.modes[1].busiest), found.rows_by_day) == ({"33", "4"}, {"2025-03-03": 2})


def shell(script, **how):
    program = f'set -e\nelastic-cp() {{ {shlex.join(COMMAND)} "$@"; }}\n'
    return subprocess.run(
        ["bash", "-c", program + script], stdout=subprocess.PIPE, text=True, check=True, **how
    )


def test_the_pages_examples(desk):  # noqa: F811
    assert shell(*blocks("datasets.md", "console")).stdout.splitlines()[-1].split()[:4] == [
        "Mill",
        "Lane",
        "Wed",
        "0",
    ]
    names = {}
    exec(*blocks("datasets.md", "python"), names)
    assert names["by_week"].shape[2:] == (24, 2)
