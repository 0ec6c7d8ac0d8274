"""A warm start reports what changed, and no more."""

import pandas as pd
import pytest

from elastic_cp import fit
from tests.cli.alike_weeks import MODES, Outage, at, week

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


@pytest.mark.xfail(strict=True, reason="a new label shortens the head start")
def test_a_small_new_station_redraws_no_pattern_at_a_generous_rank(cluster):
    taps = week(1)
    taps.loc[taps.sample(181, random_state=0).index, "station"] = "New"
    for seed in (1, 2):
        earlier = fit(week(0), 6, cluster=cluster, modes=MODES, seed=seed)
        assert min(fit(taps, cluster=cluster, warm_start=earlier, seed=seed).summary.similarities) > 0.6


@pytest.mark.xfail(strict=True, reason="all of the station is taken as doubt")
@pytest.mark.parametrize("days", [4, 6])
def test_a_components_fall_is_told_though_its_main_station_was_mostly_dark(cluster, days):
    outage, earlier = Outage("Stop 00", at(7), at(7 + days)), fit(week(0), 3, cluster=cluster, modes=MODES)
    taps = outage.taken_from(week(1))
    taps = taps[(taps.card.str[1:].astype(int) % 3 > 0) | (taps.index % 10 >= 3)]
    changes = fit(taps, cluster=cluster, warm_start=earlier, unknown=outage.listed).summary.changes
    ratios = sorted((each.after or 0) / each.expected for each in changes)
    assert ratios == pytest.approx([0.7, 1, 1], abs=0.04)
