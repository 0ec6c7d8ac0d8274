"""A warm start, `assign` and `anomalies` read as the result's job did, and refuse what does not fit it."""

from datetime import datetime, timedelta

import numpy as np
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from elastic_cp import InputError, anomalies, assign, fit
from tests.tensor.reading_support import write

STOPS = ("7", "8", "9", "10")


def week(stops=STOPS, header="card,stop", more=lambda number: ""):
    """Each of 40 cards has 10 taps: even cards at the first two stops, and odd ones at the others."""
    rows = (f"C{n % 40:02},{stops[n % 2 * 2 + n // 40 % 2]}{more(n)}\n" for n in range(400))
    return f"{header}\n" * bool(header) + "".join(rows)


@pytest.fixture(scope="module")
def first(cluster, tmp_path_factory):
    return fit(write(tmp_path_factory.mktemp("first") / "a.csv", week()), 2, cluster=cluster)


@pytest.fixture(params=["warm start", "assign", "anomalies"])
def later(request, cluster, first, tmp_path):
    return {
        "warm start": lambda data: fit(data, warm_start=first, cluster=cluster),
        "assign": lambda data: assign(first, data, out=tmp_path / "out", cluster=cluster),
        "anomalies": lambda data: anomalies(first, data, ["stop"]),
    }[request.param]


@pytest.mark.parametrize(
    ("name", "text", "cause"),
    [
        ("a (1).csv", week(), "the same file under two names"),
        ("a.tsv", week().replace(",", "\t"), "one table in two formats"),
        ("b.csv", week(("07", "08", "09", "10")), "--strip-zeros"),
        ("a.csv", week(header="card,line"), "has the modes"),
    ],
    ids=["copy", "conversion", "zeros", "columns"],
)
def test_every_command_refuses_alike(later, tmp_path, name, text, cause):
    write(tmp_path / "in/a.csv", week())
    write(tmp_path / "in" / name, text)
    with pytest.raises(InputError, match=cause):
        later(tmp_path / "in")


def test_input_with_none_of_the_labels_is_refused(later, tmp_path):
    with pytest.raises(InputError, match="no label of 'stop'"):
        later(write(tmp_path / "a.csv", week(("MIL", "QUA", "PIE", "PAR"))))


def test_new_dates_are_no_sign_of_other_codes(cluster, tmp_path):
    def days(start):
        text = week(header="card,stop,day", more=lambda n: f",2025-03-{start + n % 7}")
        return write(tmp_path / f"{start}.csv", text)

    result = fit(days(17), warm_start=fit(days(10), 2, cluster=cluster), cluster=cluster)
    assert result.weights.sum() == pytest.approx(400, rel=1e-3)


def test_a_padded_label_speaks_as_the_one_that_the_result_knows_even_beside_it(cluster, first, tmp_path):
    path = write(tmp_path / "a.csv", week() + "N1,07\n" * 10 + "N2,7\n" * 10 + "N3,55\n" * 10)
    rows = pq.read_table(assign(first, path, out=tmp_path / "out", cluster=cluster)).to_pylist()
    shares = {row["label"]: [row["c0"], row["c1"]] for row in rows}
    assert shares["N1"] == pytest.approx(shares["N2"], abs=0.01)
    assert shares["N3"] == pytest.approx([5, 5], abs=0.01) != shares["N1"]


def test_the_order_of_day_and_month_is_remembered(cluster, tmp_path):
    def dated(monday):
        text = week(header="card,stop,t", more=lambda n: f",{monday + timedelta(n % 7):%d/%m/%Y %H:%M}")
        return write(tmp_path / f"{monday:%m}.csv", text)

    earlier = fit(
        dated(datetime(2025, 2, 24, 8)), 2, cluster=cluster, modes=["card", "stop", "t:hour-of-week"]
    )
    path = dated(datetime(2025, 3, 3, 8))
    assert anomalies(earlier, path, ["stop", "hour-of-week"]) == []
    assert str(max(fit(path, warm_start=earlier, cluster=cluster).summary.dates)) == "2025-03-09"


@pytest.mark.parametrize(
    "options", [{"leave_out": {"card": ["Z00"]}}, {"leave_out": {"stop": ["7"], "card": ["Z00"]}}]
)
def test_a_list_that_leaves_nothing_out_is_refused_whatever_else_is_dropped(cluster, tmp_path, options):
    with pytest.raises(InputError, match="--leave-out card: none of the labels"):
        fit(write(tmp_path / "a.csv", week() + ",7\n"), 1, cluster=cluster, drop_incomplete=True, **options)


ZONED = week(header="card,stop,t", more=lambda n: ",2025-03-03T12:00:00Z")


@pytest.mark.parametrize(
    ("text", "options", "total"),
    [
        (week(), {"leave_out": {"card": ["C00", "C01"]}}, 380),
        (week(), {"missing": ["10"], "drop_incomplete": True}, 300),
        (week(header="card,stop,taps", more=lambda n: ",3"), {"value": "taps"}, 1200),
        (week(header="card,stop,count", more=lambda n: ",3"), {"count_rows": True}, 400),
        (week(header=""), {"columns": ["card", "stop"]}, 400),
        (ZONED, {"modes": ["card", "t:hour"], "timezone": "America/New_York"}, 400),
    ],
    ids=["leave-out", "missing", "value", "count-rows", "columns", "timezone"],
)
def test_a_warm_start_keeps_the_options(cluster, tmp_path, text, options, total):
    earlier = fit(path := write(tmp_path / "a.csv", text), 1, cluster=cluster, **options)
    result = fit(path, warm_start=earlier, cluster=cluster)
    borrowed = tuple(options.keys() & {"missing", "columns"})
    assert result.summary.reading() == replace(earlier.summary.reading(), borrowed=borrowed)
    assert result.weights.sum() == pytest.approx(total, rel=1e-3)


def test_what_a_warm_start_is_told_comes_first(cluster, tmp_path):
    path = write(tmp_path / "a.tns", "1 1 1\n2 2 3\n")
    earlier = fit(path, 1, cluster=cluster, first_index=1)
    path = write(tmp_path / "b.tns", "0 1 5\n1 1 1\n2 2 3\n")
    result = fit(path, warm_start=earlier, cluster=cluster, first_index=0)
    assert result.weights.sum() == pytest.approx(9, rel=1e-3)
    with pytest.raises(InputError, match="counts its indices from 0"):
        fit(path, warm_start=earlier, cluster=cluster, first_index=0, fix=["mode2"])


def test_a_record_array_has_the_labels_of_a_tns_file_as_any_table_has(cluster, tmp_path):
    result = fit(write(tmp_path / "a.tns", "1 1 1\n2 2 3\n"), 1, cluster=cluster, first_index=1)
    cells = dict(zip(result.modes, ([1, 2], [2, 2]), strict=True))
    records = np.rec.fromarrays(list(cells.values()), names=list(cells))
    assert (
        list(result.predict(records)) == list(result.predict(cells)) == pytest.approx([0.75, 2.25], rel=0.01)
    )
