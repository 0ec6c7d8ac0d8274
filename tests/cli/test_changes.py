"""`changes`, against a count that is made here from the earlier result's files."""

import numpy as np
import pandas as pd
import pytest

from elastic_cp import fit

MOVED = 0.04
"""Of each component's count, where they have doubled or lost most. Sums without cards cannot tell better."""


def week(seed, shares=(1, 1, 1, 1)):
    """Four kinds of card whose stations and hours overlap, so that a fit of rank 3 has a choice."""
    random = np.random.default_rng(seed)
    card = np.repeat(np.arange(800), random.poisson(20 * np.resize(shares, 800)))
    kind = np.where(random.random(len(card)) < 0.8, card % 4, random.integers(4, size=len(card)))
    station, hour = (step * kind + random.integers(2 * step, size=len(card)) for step in (6, 4))
    return pd.DataFrame({"card": card + 1000 * seed, "station": station, "hour": hour})


def counted(result, taps):
    """By EM on each card. A station that the result lacks speaks for no component."""
    rows = [
        result.factor(mode).to_pandas().set_index("label").reindex(taps[mode]).fillna(1).to_numpy(float)
        for mode in ("station", "hour")
    ]
    patterns = split = pd.DataFrame(np.prod(rows, axis=0) + 1e-12, taps["card"])
    for _ in range(100):
        split = patterns * split.groupby("card").transform("sum").to_numpy()
        split = split.div(split.sum(axis=1).to_numpy(), axis=0)
    return split.sum().to_numpy()


@pytest.fixture(scope="module")
def earlier(cluster):
    return fit(week(0), 3, cluster=cluster)


def test_the_same_input_shows_no_change(earlier, cluster):
    again = fit(week(0), warm_start=earlier, cluster=cluster, seed=5)
    assert [each.before for each in again.summary.changes] == pytest.approx(earlier.weights)
    assert [each.after for each in again.summary.changes] == pytest.approx(earlier.weights, rel=0.005)
    assert [each.change for each in again.summary.changes] == pytest.approx([0] * 3, abs=1e-9)
    assert "None of these changed" in again.report().read_text()


@pytest.mark.parametrize("grid", [None, [1, 2, 2]])
def test_new_taps_are_counted_in_the_earlier_patterns_on_any_grid(cluster, grid):
    """Growth, a renamed station and a closed one are no new patterns."""
    earlier, taps = fit(week(0), 4, cluster=cluster), week(1, shares=(2, 1, 0.3, 1))
    taps = taps[taps["station"] != 14].replace({"station": {3: 99}})
    warm = fit(taps, warm_start=earlier, cluster=cluster, grid=grid)
    assert warm.summary.unexplained == 0
    assert [each.after for each in warm.summary.changes] == pytest.approx(counted(earlier, taps), rel=MOVED)


def test_a_steady_week_is_divided_as_its_cards_would_be_and_with_narrow_intervals(earlier, cluster):
    taps = week(1).replace({"station": {3: 99}})
    found = fit(taps, warm_start=earlier, cluster=cluster).summary.changes
    assert [each.after for each in found] == pytest.approx(counted(earlier, taps), rel=0.005)
    assert all(-0.1 < each.low < 0 < each.high < 0.1 for each in found)


@pytest.fixture(scope="module")
def half_doubled(earlier, cluster):
    """One kind doubles, which rank 3 has merged with another. Gives the taps, and a summary for each grid."""
    taps = week(1, shares=(2, 1, 0.3, 1)).replace({"station": {3: 99, 14: 15}})
    return taps, [
        fit(taps, warm_start=earlier, cluster=cluster, grid=grid).summary for grid in (None, [1, 2, 2])
    ]


def test_grids_agree_on_a_merged_component_and_lose_no_tap(half_doubled):
    taps, summaries = half_doubled
    first, second = ([*(each.after for each in own.changes), own.unexplained] for own in summaries)
    assert first == pytest.approx(second, rel=0.005) and sum(first) == pytest.approx(len(taps), rel=1e-4)


def test_all_growth_of_a_part_of_a_component_is_counted_in_it(earlier, half_doubled):
    taps, (summary, _) = half_doubled
    assert [each.after for each in summary.changes] == pytest.approx(counted(earlier, taps), rel=MOVED)


def test_a_new_pattern_is_set_apart_beside_a_part_that_grew(earlier, half_doubled, cluster):
    taps, _ = half_doubled
    new = taps.sample(1500, random_state=0).assign(station=20, hour=1)
    summary = fit(pd.concat([taps, new]), warm_start=earlier, cluster=cluster).summary
    assert [each.after for each in summary.changes] == pytest.approx(counted(earlier, taps), rel=MOVED)
    assert summary.unexplained == pytest.approx(len(new), rel=0.05)


def test_weights_that_were_not_counts_give_no_changes(cluster):
    warm = fit(week(0), warm_start=fit(week(0), 3, cluster=cluster), ridge=0.1, cluster=cluster)
    assert warm.summary.changes == [] and "not compared for <bdi>components" in warm.report().read_text()
