"""Figures at the edges of what a result can tell. Each expected failure has an entry in journal/bugs/."""

import numpy as np
import pandas as pd
import pytest
from msgspec.structs import replace

from elastic_cp import InputError, anomalies, expected, fit, inspect, track
from elastic_cp.client.monitor import dashboard
from tests.cli.alike_weeks import MODES, Outage, at, week
from tests.client.handmade import even_matrices, write_result

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


@pytest.fixture(scope="module")
def first(cluster):
    return fit(week(0), 3, cluster=cluster, modes=MODES)


def test_new_cards_with_no_habits_are_not_growth_of_the_old_patterns(cluster, first):
    taps, random = week(1), np.random.default_rng(0)
    thin = pd.DataFrame({name: random.choice(taps[name], 4500) for name in taps})
    thin["card"] = [f"N{number % 3000}" for number in range(len(thin))]
    later = fit(pd.concat([taps, thin], ignore_index=True), cluster=cluster, warm_start=first)
    assert len(later.summary.changes) == 3 and not any(each.listed for each in later.summary.changes)


def test_numbered_days_that_overlap_in_part_are_no_drift(tmp_path):
    results = []
    for start in (0, 5):
        labels = {"card": list(range(50)), "station": ["a", "b", "c"], "day": list(range(start, start + 7))}
        results.append(write_result(tmp_path / f"{start}", labels, even_matrices(labels, 1), [99.0]))
    assert not any(track(results)["drifted"].to_pylist())


def test_a_baseline_in_dollars_is_refused_beside_cents(cluster):
    taps = week(0).assign(cents=250, dollars=2.5)
    cents, dollars = (
        fit(taps, 3, cluster=cluster, modes=MODES, value=own, value_is="amount")
        for own in ("cents", "dollars")
    )
    with pytest.raises(InputError):
        anomalies(cents, taps, ["station"], baselines=[dollars])


def test_late_rows_before_five_days_are_no_whole_day(cluster):
    late = week(0).query("time >= '2025-03-09'")[::4]
    taps = pd.concat([late, week(1).query("time < '2025-03-15'")], ignore_index=True)
    assert fit(taps, 3, cluster=cluster, modes=MODES).summary.has_partial_days


def test_a_rarely_observed_station_reaches_its_level_under_a_ridge(cluster):
    before = week(0).query("station != 'Stop 00' or index % 2 == 0")
    earlier, lost = (
        fit(before, 3, cluster=cluster, modes=MODES, ridge=1e-6),
        Outage("Stop 00", at(7, 9), at(14)),
    )
    later = fit(
        lost.taken_from(week(1)), cluster=cluster, warm_start=earlier, ridge=1e-6, unknown=lost.listed
    )
    assert expected(later, ["station"])["expected"][0].as_py() == pytest.approx(6000, rel=0.15)


@pytest.mark.parametrize("shape", [(400, 6, 8), (12, 400, 8)], ids=["a short mode", "the longest"])
def test_huber_gives_no_level_for_a_label_that_is_under_half_observed(cluster, shape):
    rates, weights = np.full(shape, 1.5), [1 / 8, 0.45, 0.75]
    rates[:, :3] *= np.array(weights)[:, None]
    listed = [{"mode2": label, "weight": weight} for label, weight in enumerate(weights)]
    result = fit(
        np.random.default_rng(0).poisson(rates), 1, cluster=cluster, loss="huber:0.25", unknown=listed
    )
    levels = expected(result, ["mode2"])["expected"].to_pylist()
    assert levels[:2] == [None, None] and None not in levels[2:]


def test_negative_values_are_laid_beside_a_result_by_the_nodes_too(cluster):
    values = np.random.default_rng(0).normal(size=(30, 5, 4))
    result = fit(values, 1, cluster=cluster, loss="gaussian")
    observed = expected(result, ["mode2"], beside=values, cluster=cluster)["observed"].to_numpy()
    assert observed.sum() == pytest.approx(values.sum())


def test_inspect_shows_no_dates_of_a_time_that_each_rider_has_once():
    taps = week(0).assign(
        signed_up=lambda own: at(-900) + pd.to_timedelta(own.card.str[1:].astype(int), unit="h")
    )
    assert not inspect(taps, modes=["card", "station", "signed_up:hour"]).rows_by_day


def test_the_weekly_job_shows_its_time_left_after_the_last_was_deleted(cluster, monkeypatch):
    (job := cluster.submit(week(0), 3, modes=MODES, name="weekly")).wait()
    next_week = replace(job.status(), job="next", ended=False, state="running", fit_seconds=0.0)
    job.delete()
    kept = cluster.jobs()
    monkeypatch.setattr(cluster, "jobs", lambda: [*kept, next_week])
    assert "next" in dashboard.take_snapshot(cluster).fits_left
