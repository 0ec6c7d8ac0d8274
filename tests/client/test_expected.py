"""`expected` against sums over the dense model."""

import contextlib
import datetime
import itertools

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from elastic_cp import InputError
from elastic_cp.client.api import expectations
from elastic_cp.client.api.expectations import expected
from elastic_cp.client.results import sums
from elastic_cp.client.results.factor import Factor
from tests.client.handmade import dense_model, even_matrices, random_matrices, write_result

LABELS = {"card": list(range(200)), "station": ["=1+1", "Bank", "Zoo"], "hour-of-week": list(range(168))}
WEIGHTS = [900.0, 300.0]
FILTERED = {"where": [{"name": "fare", "keeps": True, "listed": None}]}
MEANS = {
    "poisson": lambda m: m,
    "negative-binomial:3": lambda m: 3 * m,
    "bernoulli-odds": lambda m: m / (1 + m),
    "gaussian": lambda m: m,
    "poisson-log": np.exp,
    "bernoulli-logit": lambda m: 1 / (1 + np.exp(-m)),
}


def made(folder, loss="poisson", days=0, **changes):
    matrices = random_matrices(LABELS, 2)
    if loss in ("gaussian", "poisson-log", "bernoulli-logit"):
        matrices = [2 * (each - each.mean() / 2) for each in matrices]
    dates = [datetime.date(2025, 3, 3) + datetime.timedelta(day) for day in range(days)]
    backwards = {mode: own[::-1] for mode, own in LABELS.items()}, [each[::-1] for each in matrices]
    changes |= {"loss_name": loss, "dates": dates, "total": sum(WEIGHTS)}
    return write_result(folder / "r", *backwards, WEIGHTS, loss="gaussian", **changes), MEANS[loss](
        dense_model(WEIGHTS, matrices)
    )


@pytest.mark.parametrize("loss", MEANS)
def test_it_is_the_mean_summed_over_the_other_modes(tmp_path, monkeypatch, loss):
    monkeypatch.setattr(sums, "CELLS_A_PART", 700)
    (result, means), modes = made(tmp_path, loss), list(LABELS)
    for by in (by for count in (1, 2, 3) for by in itertools.permutations(range(3), count)):
        table = expected(result, names := [modes[mode] for mode in by])
        assert table.column_names == [*names, "expected"]
        np.testing.assert_allclose(table["expected"], np.einsum(means, range(3), by).ravel(), 1e-4, 1e-6)


def test_weekdays_and_hours_come_of_the_hours_of_the_week(tmp_path):
    result, means = made(tmp_path)
    week = means.sum(axis=0).reshape(3, 7, 24)
    table = expected(result, ["hour", "station", "weekday"])
    np.testing.assert_allclose(table["expected"], week.transpose(2, 0, 1).ravel(), 1e-5)
    assert table.drop(["expected"])[29:30].to_pylist() == [{"hour": 1, "station": "Bank", "weekday": 1}]
    np.testing.assert_allclose(expected(result, "weekday")["expected"], week.sum(axis=(0, 2)), 1e-5)


@pytest.mark.parametrize("loss", ["poisson", "poisson-log"])
@pytest.mark.parametrize("days", [14, 17])
def test_an_average_week_allows_for_the_number_of_each_weekday(tmp_path, loss, days):
    result, means = made(tmp_path, loss, days)
    means /= np.bincount(np.arange(days) % 7).repeat(24)
    for mode, name in enumerate(LABELS):
        table = expected(result, [name], per_week=True)
        np.testing.assert_allclose(table["expected"], np.einsum(means, range(3), [mode]), 1e-5)


@pytest.mark.parametrize("loss", ["poisson", "gaussian", "poisson-log"])
def test_a_long_mode_is_never_read_whole(tmp_path, monkeypatch, loss):
    (result, means), whole = made(tmp_path, loss), Factor.empty_matrix

    def only_short(factor):
        matrix = whole(factor)
        assert len(matrix) < 200
        return matrix

    monkeypatch.setattr(Factor, "empty_matrix", only_short)
    for module in (sums, expectations):
        monkeypatch.setattr(module, "MOST_SORTED", 199)
    np.testing.assert_allclose(expected(result, ["station"])["expected"], means.sum(axis=(0, 2)), 1e-4)
    table = pq.read_table(expected(result, ["station", "card"], out=tmp_path / "e.parquet"))
    table = table.sort_by([("card", "ascending"), ("station", "ascending")])
    np.testing.assert_allclose(table["expected"], means.sum(axis=2).ravel(), 1e-4, 1e-6)


def test_a_filtered_result_needs_no_dates_for_an_average_week(tmp_path):
    result, model = made(tmp_path, options=FILTERED, weekday_counts=[2] * 7, dated_by="hour-of-week")
    found = expected(result, ["station"], per_week=True)["expected"]
    np.testing.assert_allclose(found, model.sum(axis=(0, 2)) / 2, rtol=1e-5)


def test_other_input_stands_beside_it(tmp_path):
    rows = {"card": [1, 2, 3, 4], "station": ["Zoo", "Zoo", "New", "Bank"], "hour-of-week": [3, 4, 5, 30]}
    with pytest.warns(UserWarning, match="leaves out 7 at labels of station"):
        table = expected(made(tmp_path)[0], ["station", "weekday"], beside=rows | {"count": [2, 3, 7, 11]})
    seen = {(row["station"], row["weekday"]): row["observed"] for row in table.to_pylist() if row["observed"]}
    assert len(table) == 21 and seen == {("Zoo", 0): 5, ("Bank", 1): 11}


def test_a_label_is_no_formula_and_only_an_earlier_table_is_replaced(tmp_path):
    result, _ = made(tmp_path)
    for _ in range(2):
        table = pyarrow.csv.read_csv(expected(result, ["station"], out=tmp_path / "e.csv"))
    assert table["station"].to_pylist() == ["'=1+1", "Bank", "Zoo"]
    pq.write_table(pa.table({"card": [1]}), tmp_path / "taps.parquet")
    with pytest.raises(InputError, match="exists and is not an earlier table"):
        expected(result, ["station"], out=tmp_path / "taps.parquet")


@pytest.mark.parametrize(
    ("changes", "asked", "cause"),
    [
        ({}, {"by": ["gate"]}, "no mode 'gate'"),
        ({}, {"by": ["station", "Station"]}, "different modes"),
        ({}, {"out": "e.xlsx"}, "ends in .csv or .parquet"),
        ({}, {"per_week": True}, "how many whole days"),
        ({}, {"since": "2025-03-03"}, "--beside"),
        ({"omitted_components": [2]}, {}, "strip left out"),
        ({"omitted_modes": ["station"]}, {}, "without the mode 'station'"),
    ],
)
def test_refusals(tmp_path, changes, asked, cause):
    with pytest.raises(InputError, match=cause):
        expected(made(tmp_path, **changes)[0], **{"by": ["station"]} | asked)


@pytest.mark.parametrize(("total", "is_refused"), [(102.0, False), (170.0, True)])
def test_sums_that_a_ridge_has_shrunk_are_refused(tmp_path, total, is_refused):
    labels, options = {"card": list(range(30)), "fare": ["a", "b", "c"]}, {"ridge": 0.01}
    result = write_result(tmp_path, labels, even_matrices(labels, 1), [100.0], total=total, options=options)
    with pytest.raises(InputError, match="--ridge") if is_refused else contextlib.nullcontext():
        assert sum(expected(result, ["fare"])["expected"].to_pylist()) == pytest.approx(100)
