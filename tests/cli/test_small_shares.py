"""What has a small share of the counts is still counted."""

import numpy as np
import pandas as pd
import pytest

from elastic_cp import anomalies, assign, expected, fit
from tests.cli.alike_weeks import MODES, Outage, at, period, week
from tests.client.handmade import write_result

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


def test_assign_keeps_a_cards_pattern_beside_a_giant_station(cluster, tmp_path):
    stations = np.vstack([[1, 0, 0, 0], np.repeat(np.eye(4)[1:] / 3, 3, axis=0)])
    hours = np.column_stack([np.full(6, 1 / 6), np.repeat(np.eye(3) / 2, 2, axis=0)])
    cards = np.column_stack([np.full(300, 6e5), np.tile(20 * np.eye(3), (100, 1))])
    counts = np.random.default_rng(0).poisson(np.einsum("ir,jr,kr->ijk", cards, stations, hours))
    labels = {f"mode{mode + 1}": list(range(size)) for mode, size in enumerate(counts.shape)}
    weights = cards.sum(axis=0)
    result = write_result(
        tmp_path / "result", labels, [cards / weights, stations, hours], weights.tolist(), value="value"
    )
    found = pd.read_parquet(assign(result, counts, out=tmp_path / "out", cluster=cluster))
    others = found.sort_values("label")[["c1", "c2", "c3"]].sum(axis=1).to_numpy()
    assert others == pytest.approx(counts[:, 1:].sum(axis=(1, 2)), rel=0.1)


@pytest.mark.parametrize("by", [["station", "weekday"], ["station", "hour-of-week"]])
def test_a_day_on_which_only_the_chosen_stations_had_no_rows_is_an_anomaly(cluster, by):
    result = fit(week(0), 1, cluster=cluster, modes=MODES, where="station=Stop 00", **period(0))
    found = anomalies(result, Outage("Stop 00", at(9), at(10)).taken_from(week(1)), by, **period(7))
    assert found
    assert not any(each.observed for each in found)


@pytest.mark.parametrize(
    "how",
    [{"ridge": 1e-6}, {"grid": [1, 1, 2, 1]}, {"grid": [1, 2, 1, 1]}],
    ids=["ridge", "split hours", "split stations"],
)
def test_a_station_that_was_observed_for_a_fiftieth_reaches_its_level(cluster, how):
    before, taps = week(0).query("station != 'Stop 00' or index % 2 == 0"), week(1)
    taps = taps.query("station != 'Stop 00' or index % 50 == 0")
    earlier, listed = (
        fit(before, 3, cluster=cluster, modes=MODES, **how),
        [{"station": "Stop 00", "weight": 0.02}],
    )
    later = fit(taps, cluster=cluster, warm_start=earlier, unknown=listed, **how)
    level = expected(later, ["station"])["expected"][0].as_py()
    assert level == pytest.approx(50 * (taps.station == "Stop 00").sum(), rel=0.1)


@pytest.mark.parametrize("grid", [None, [1, 2, 2, 1]])
def test_a_station_that_was_observed_for_a_morning_reaches_its_level_unless_the_fit_is_stopped(cluster, grid):
    before, outage = (
        week(0).query("station != 'Stop 00' or index % 2 == 0"),
        Outage("Stop 00", at(7, 8), at(14)),
    )
    earlier, how = fit(before, 3, cluster=cluster, modes=MODES), {"grid": grid, "cluster": cluster}
    later = fit(outage.taken_from(week(1)), warm_start=earlier, unknown=outage.listed, **how)
    if grid:
        assert not later.converged and any("omit --grid" in event.text for event in later.summary.events)
    else:
        level = expected(later, ["station"])["expected"][0].as_py()
        assert later.converged and level == pytest.approx(6100, rel=0.05)


def test_a_new_fare_of_six_cards_is_put_on_those_cards(cluster):
    taps, cards = week(1), [f"C{3 * number}" for number in range(6)]
    taps.loc[taps.card.isin(cards), "fare"] = "new"
    later = fit(taps, cluster=cluster, warm_start=fit(week(0), 4, cluster=cluster, modes=MODES))
    counts = later.to_pandas("card") @ (later.to_pandas("fare").loc["new"] * later.weights)
    assert counts[cards].sum() > 0.5 * counts.sum()


def test_thinned_stations_do_not_raise_the_rank_that_huber_keeps(cluster):
    random = np.random.default_rng(0)
    means = 2 * np.einsum("ir,jr,kr->ijk", *(random.gamma(1, 1, (size, 3)) for size in (30, 12, 14)))
    means[:, :4] /= 8
    listed = [{"mode2": station, "weight": 1 / 8} for station in range(4)]
    assert fit(random.poisson(means), [3, 5], cluster=cluster, loss="huber", unknown=listed).rank == 3
