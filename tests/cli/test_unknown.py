"""An outage is unknown and not zero, in the fit and in every command after it."""

import itertools
import json

import numpy as np
import pandas as pd
import pytest

import elastic_cp
from tests.cli.on_nodes import verify_on_nodes
from tests.cli.spread_cluster import spread_cluster
from tests.cli.test_docs import blocks, follow
from tests.model import masked

MODES = ["card", "station", "time:hour-of-week"]
MONDAY, HOUR, CARDS, STATIONS = np.datetime64("2025-03-03T00:00:00"), np.timedelta64(3600, "s"), 400, 24
OUTAGES = [(0, 0, 168), (1, 48, 72), (2, 7, 10), (3, 168, 288), (4, 168, 336), (5, 216, 240)]
"""Each one's station, and its first hour and its end within two weeks."""


def outages(rows=OUTAGES):
    return pd.DataFrame(
        [{"station": f"S{n}", "start": MONDAY + a * HOUR, "end": MONDAY + b * HOUR} for n, a, b in rows]
    )


def week(number):
    return {"since": f"2025-03-{3 + 7 * number:02}", "until": f"2025-03-{9 + 7 * number:02}"}


@pytest.fixture(scope="module")
def all_taps():
    random = np.random.default_rng(0)
    counts = random.poisson(np.tile(masked.planted(random, (CARDS, STATIONS, 168), 3, 0.04), 2))
    cards, stations, hours = np.repeat(np.argwhere(counts), counts[counts > 0], axis=0).T
    times = MONDAY + hours * HOUR + random.integers(0, 3600, len(hours))
    taps = pd.DataFrame({"card": cards, "station": [f"S{n}" for n in stations], "time": times})
    return taps.assign(
        is_lost=np.any([(stations == n) & (hours >= a) & (hours < b) for n, a, b in OUTAGES], 0)
    )


@pytest.fixture(scope="module")
def folder(tmp_path_factory, all_taps):
    folder = tmp_path_factory.mktemp("outages")
    (folder / "taps").mkdir()
    taps = all_taps[~all_taps.is_lost].drop(columns="is_lost")
    for half in (0, 1):
        taps[taps.card % 2 == half].to_parquet(folder / "taps" / f"{half}.parquet", index=False)
    outages().to_csv(folder / "outages.csv", index=False)
    return folder


@pytest.fixture(scope="module")
def nodes(folder):
    with spread_cluster(folder / "cluster", 3) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def fit(folder, nodes):
    def fit(data=folder / "taps", rank=3, **options):
        return elastic_cp.fit(data, rank, cluster=nodes, **{"modes": MODES, "unknown": outages()} | options)

    return fit


@pytest.fixture(scope="module")
def both_weeks(fit):
    return fit()


@pytest.fixture(scope="module")
def first_week(fit):
    return fit(**week(0), unknown=outages(OUTAGES[:3]))


def in_order(result):
    orders = (
        np.argsort([int(str(label).lstrip("S")) for label in result.labels(m).to_pylist()])
        for m in result.modes
    )
    first, *others = (result.matrix(mode)[order] for mode, order in zip(result.modes, orders, strict=True))
    return [first * result.weights, *others]


def counts_of(taps):
    x, hours = np.zeros((CARDS, STATIONS, 168)), (taps.time.to_numpy() - MONDAY) // HOUR % 168
    np.add.at(x, (taps.card, taps.station.str[1:].astype(int), hours), 1)
    return x


@pytest.mark.parametrize("grid", [None, (1, 2, 2)])
def test_the_factors_are_at_full_exposure_and_the_losses_are_the_weighted_ones(
    fit, both_weeks, all_taps, folder, grid
):
    result, w = fit(grid=grid) if grid else both_weeks, np.ones((STATIONS, 336))
    for station, start, end in OUTAGES:
        w[station, start:end] = 0
    x, m = counts_of(all_taps[~all_taps.is_lost]), masked.model_of(in_order(result))
    w = np.broadcast_to(w.reshape(STATIONS, 2, 168).mean(axis=1), x.shape)
    assert result.summary.loss == pytest.approx(masked.terms("poisson", x, w, m)[0].sum(), rel=1e-6)
    assert result.summary.null_loss == pytest.approx(
        masked.null_loss("poisson", x, w, masked.null_model(x, w))
    )
    true, seen = (each.sum(axis=(0, 2)) for each in (counts_of(all_taps), x))
    assert (abs(m.sum(axis=(0, 2)) - true) < 3 * np.sqrt((true - seen) * true / seen) + 0.005 * true).all()
    assert result.summary.converged == (grid is None)
    assert 0 < result.summary.fit - np.mean(result.predictive_interval) < 0.02
    assert elastic_cp.verify(result, folder / "taps").disagreements == []


def test_it_is_verified_on_the_nodes(both_weeks, folder, cluster):
    assert verify_on_nodes(both_weeks, folder / "taps", cluster).disagreements == []


def test_rows_inside_a_dark_range_are_left_out_and_counted(fit, both_weeks, all_taps):
    result = fit(taps := all_taps.drop(columns="is_lost"))
    assert (
        f"{all_taps.is_lost.sum():,} of the input's rows lie inside"
        in result.summary.notes_on_unknown_cells[0]
    )
    assert result.summary.null_loss == pytest.approx(both_weeks.summary.null_loss)
    assert elastic_cp.verify(result, taps).disagreements == []


def test_rows_in_part_of_a_quarter_of_an_hour_are_not_counted_twice(fit, all_taps, nodes):
    taps, hours = all_taps.drop(columns="is_lost"), MONDAY + np.arange(336) * HOUR
    listed = pd.DataFrame({"station": "S1", "start": hours + 301, "end": hours + 3299})
    (dataset := nodes.dataset("minutes")).add(taps, modes=MODES)
    of_table, stored = (fit(data, unknown=listed) for data in (taps, dataset))
    is_inside = (taps.station == "S1") & (60 * taps.time.dt.minute + taps.time.dt.second).between(301, 3298)
    assert stored.summary.total == of_table.summary.total
    assert len(taps) - stored.summary.total == pytest.approx(is_inside.sum(), rel=0.005)
    assert elastic_cp.verify(stored, dataset, cluster=nodes).disagreements == []


def test_a_datasets_outages_hold_without_a_mode_of_time(fit, all_taps, nodes):
    (dataset := nodes.dataset("undated")).add(all_taps.drop(columns="is_lost"), modes=MODES)
    asked = {"modes": MODES[:2], "where": ["time:weekday=mon..thu"], "unknown": outages(OUTAGES[1:2])}
    with pytest.raises(elastic_cp.InputError, match="--since and --until will do"):
        fit(dataset, **asked)
    result = fit(dataset, **asked, since=week(0)["since"], until=week(1)["until"])
    taps = all_taps[all_taps.time.dt.day_of_week < 4]
    own = taps[taps.station == "S1"]
    is_dark = own.time.dt.day < 10
    assert result.summary.total == len(taps) - is_dark.sum()
    cards, stations = in_order(result)
    assert (cards @ stations[1]).sum() == pytest.approx((~is_dark).sum() / 0.5, rel=0.01)
    assert elastic_cp.verify(result, dataset, cluster=nodes).disagreements == []


def test_a_small_table_is_sliced_along_a_mode_that_the_list_leaves_whole(fit):
    x = np.random.default_rng(3).poisson(5, (30, 8, 20))
    result = fit(x, 2, modes=None, unknown=[{"mode1": 3, "mode2": 2}])
    assert result.summary.slice_mode == 2 and elastic_cp.verify(result, x).agrees


def test_an_outage_that_was_given_with_a_zone_is_taken_back_by_the_local_clock(fit, all_taps, nodes):
    taps, dataset = all_taps.drop(columns="is_lost"), nodes.dataset("zones")
    declared = {"station": "S1", "start": "2025-03-05T13:00Z", "end": None}
    dataset.add(taps[taps.time.dt.day < 10], modes=MODES, timezone="America/New_York", unknown=[declared])
    dataset.add(taps[taps.time.dt.day >= 10], unknown=[declared | {"start": "2025-03-05 08:00", "weight": 1}])
    assert fit(dataset, unknown=None).summary.total == len(taps)


def test_a_list_that_matches_nothing_is_refused_unless_it_is_of_another_period(fit):
    with pytest.raises(elastic_cp.InputError, match="matches nothing: the input has no station 'S99'"):
        fit(unknown=outages([(99, 3, 9)]))
    (note,) = fit(unknown=outages([(1, 900, 909)])).summary.notes_on_unknown_cells
    assert "matches nothing from 2025-03-03 to 2025-03-16" in note


def test_a_date_may_lack_rows_only_if_the_list_names_it_for_every_label(fit, all_taps):
    taps = all_taps[all_taps.time.dt.day != 5].drop(columns="is_lost")
    period = week(0) | {"until": week(1)["until"]}
    with pytest.raises(elastic_cp.InputError, match="no rows on Wednesday 2025-03-05"):
        fit(taps, **period)
    result = fit(taps, **period, unknown=outages([(station, 48, 72) for station in range(STATIONS)]))
    assert result.weights.sum() == pytest.approx(len(all_taps), rel=0.01)
    assert result.summary.weekdays == [2] * 7


def test_an_outage_is_no_change(fit, first_week, tmp_path):
    def page(result):
        result.report(tmp_path / "report.html")
        return (tmp_path / "report.html").read_text()

    declared, undeclared = (fit(warm_start=first_week, **week(1), unknown=own) for own in (outages(), None))
    assert "Vanished stations" in page(undeclared) and "Vanished stations" not in page(declared)
    assert "count as unknown" in page(declared)
    assert min(1 + each.change for each in undeclared.summary.changes) < 0.96
    told = [1 + each.change for each in declared.summary.changes]
    assert min(told) > 0.97 and max(told) < 1.05


@pytest.mark.parametrize("by", [["station"], ["station", "weekday"], ["station", "hour-of-week"]])
def test_only_an_outage_that_is_not_declared_is_an_anomaly(first_week, folder, by):
    def stations(rows):
        found = elastic_cp.anomalies(first_week, folder / "taps", by, **week(1), unknown=outages(rows))
        return {each.labels["station"] for each in found} - {"S0"}  # The first week knows nothing of that.

    assert stations(OUTAGES) == set()
    assert stations(OUTAGES[:-1]) == {"S5"}


def test_assigned_counts_are_at_full_exposure(both_weeks, folder, nodes, tmp_path):
    own, again = (
        pd.read_parquet(elastic_cp.assign(both_weeks, data, out=tmp_path / name, cluster=nodes))
        .set_index("label")
        .sort_index()
        for name, data in (("own", None), ("again", folder / "taps"))
    )
    assert again["count"].to_numpy() == pytest.approx(own["count"].to_numpy(), rel=0.005)
    assert again[["c0", "c1", "c2"]].sum().to_numpy() == pytest.approx(both_weeks.weights, rel=0.01)


def test_a_stripped_result_has_neither_the_list_nor_its_labels(fit, tmp_path):
    result = fit(unknown=outages([*OUTAGES, (99, 3, 9)]))
    assert "S99" in result.summary.notes_on_unknown_cells[-1]
    result.strip(tmp_path / "shared")
    text = (tmp_path / "shared" / "result.json").read_text()
    assert "S99" not in text and result.summary.options["unknown"]["packed"] not in text


def test_a_dataset_keeps_the_outages_of_all_its_adds(fit, both_weeks, first_week, all_taps, nodes):
    taps, dataset = all_taps.drop(columns="is_lost"), nodes.dataset("taps")
    with pytest.raises(elastic_cp.InputError, match="'stop'"):
        dataset.add(taps[:99], modes=MODES, unknown=outages().rename(columns={"station": "stop"}))
    dataset.add(taps[taps.time.dt.day < 10], modes=MODES, unknown=outages(OUTAGES[:2]))
    dataset.add(taps[taps.time.dt.day >= 10], unknown=outages(OUTAGES[1:]))
    for period, of_files in (({}, both_weeks), (week(0), first_week)):
        summary = fit("dataset:taps", unknown=None, **period).summary
        assert (summary.nnz, summary.null_loss) == pytest.approx(
            (of_files.summary.nnz, of_files.summary.null_loss)
        )
    summary = fit("dataset:taps", unknown=None, modes=["card", "time:weekday", "time:hour"]).summary
    assert summary.total == len(taps) and "station is not a mode" in summary.notes_on_unknown_cells[0]
    result = fit("dataset:taps", unknown=None, modes=["station", "time:date", "time:hour"])
    assert result.weights.sum() == pytest.approx(len(taps), rel=0.01)


@pytest.mark.parametrize(
    ("loss", "absent"), list(itertools.product(["gaussian", "gamma", "bernoulli-odds"], ["zero", "unknown"]))
)
def test_other_losses_are_verified(fit, loss, absent):
    random, shape = np.random.default_rng(1), (30, 14, 12)
    w = masked.weights(random, shape, (0, 2)) if absent == "zero" else 1.0 * (random.random(shape) < 0.5)
    x = masked.drawn(random, loss, masked.planted(random, shape, 2, 1), w)
    names = {"modes": ["a", "b", "c"], "value": "value"}
    rows = pd.DataFrame(np.argwhere(w), columns=names["modes"]).assign(value=x[w > 0])
    listed = pd.DataFrame(np.argwhere(w[:, 0] < 1), columns=["a", "c"]).assign(weight=w[:, 0][w[:, 0] < 1])
    result = fit(rows, 2, **names, loss=loss, absent=absent, unknown=listed if absent == "zero" else None)
    own = masked.terms(loss, x, w, masked.model_of(in_order(result)))[0].sum()
    assert result.summary.loss == pytest.approx(own, rel=1e-5) and result.summary.converged
    assert elastic_cp.verify(result, rows).disagreements == []


def test_an_array_gives_its_zeros_and_not_its_nans(fit):
    random = np.random.default_rng(2)
    means = masked.planted(random, (30, 14, 12), 2, 1)
    x = np.where(random.random(means.shape) < 0.5, random.poisson(means), np.nan)
    result = fit(x, 2, modes=None, unknown=None, absent="unknown")
    assert result.summary.nnz == np.isfinite(x).sum() and elastic_cp.verify(result, x).agrees
    assert result.weights.sum() == pytest.approx(means.sum(), rel=0.05)


def test_the_manuals_recipe(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    answers = follow("".join(blocks("unknown.md", "sh")))
    assert "note: --unknown" in answers["fit"] and answers["verify"].startswith("verified")
    totals = json.loads((tmp_path / "taps" / "_totals.json").read_text())
    filled_in = pd.read_csv("demand.csv").expected.sum() - totals["taps"]
    assert filled_in == pytest.approx(totals["lost"], rel=0.25)
