"""A warm start reports what changed, and no more."""

import numpy as np
import pytest

from elastic_cp import fit
from tests.cli.alike_weeks import MODES, Outage, at, week
from tests.client.handmade import add_sums, write_result

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


def test_a_small_new_station_redraws_no_pattern_at_a_generous_rank():
    taps = week(1)
    taps.loc[taps.sample(181, random_state=0).index, "station"] = "New"
    earlier = fit(week(0), 6, nodes=2, modes=MODES, seed=1)
    assert min(fit(taps, nodes=2, warm_start=earlier, seed=1).summary.similarities) > 0.6


@pytest.mark.parametrize("days", [4, 6])
def test_a_components_fall_is_told_though_its_main_station_was_mostly_dark(cluster, days):
    outage, earlier = Outage("Stop 00", at(7), at(7 + days)), fit(week(0), 3, cluster=cluster, modes=MODES)
    taps = outage.taken_from(week(1))
    taps = taps[(taps.card.str[1:].astype(int) % 3 > 0) | (taps.index % 10 >= 3)]
    changes = fit(taps, cluster=cluster, warm_start=earlier, unknown=outage.listed).summary.changes
    ratios = sorted(1 + each.change for each in changes)
    assert ratios == pytest.approx([0.7, 1, 1], abs=0.04)


def alike_patterns(tmp_path, count=40, scale=1.0):
    """Their counts, their weights, and their result."""
    stations = np.random.default_rng(0).uniform(0.5, 1.5, (count, 3)) * [3e4, 1e4, 4e4] * scale
    hours = np.array([[0.6, 0.55, 0.05], [0.35, 0.4, 0.05], [0.05, 0.05, 0.9]])
    fares = np.array([[0.9, 0.88, 0.1], [0.1, 0.12, 0.9]])
    counts, weights = np.einsum("ir,jr,kr->ijk", stations, hours, fares).round(), stations.sum(axis=0)
    labels = {f"mode{mode + 1}": list(range(size)) for mode, size in enumerate(counts.shape)}
    factors = [stations / weights, hours, fares]
    earlier = write_result(tmp_path / "earlier", labels, factors, weights.tolist(), value="value")
    add_sums(earlier.path, "own", labels, factors, weights)
    return counts, weights, earlier


@pytest.mark.parametrize("stations", [40, 20_000])
def test_the_same_counts_show_no_change_in_patterns_that_are_alike(cluster, tmp_path, stations):
    counts, _, earlier = alike_patterns(tmp_path, stations)
    changes = fit(counts, cluster=cluster, warm_start=earlier).summary.changes
    assert [each.change for each in changes] == pytest.approx([0] * 3, abs=0.001)


def test_the_noise_of_dividing_them_is_in_the_interval(cluster, tmp_path):
    counts, _, earlier = alike_patterns(tmp_path, scale=0.01)
    drawn = np.random.default_rng(1).poisson(counts)
    *alike, other = fit(drawn, cluster=cluster, warm_start=earlier).summary.changes
    for each in alike:
        assert each.low < -0.06 and each.high > 0.06 and not each.listed
    assert abs(other.change) < 0.03
