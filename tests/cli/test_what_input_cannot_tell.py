"""Figures for which the input does not say enough. Each has a proof in journal/bugs/."""

import pytest

from elastic_cp import anomalies, fit
from tests.cli.alike_weeks import MODES, Outage, at, week

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


def test_a_last_day_that_a_filter_has_emptied_is_partial_until_it_is_named(cluster):
    taps, asked = (
        Outage("Stop 00", at(6), at(7)).taken_from(week(0)),
        {"modes": MODES, "where": "station=Stop 00"},
    )
    unnamed = fit(taps, 1, cluster=cluster, **asked).summary
    assert unnamed.has_partial_days and unnamed.weekday_bounds[6] == (0, 1)
    named = fit(taps, 1, cluster=cluster, until=at(6).date(), **asked).summary
    assert len(named.dates) == 7 and not named.has_partial_days


def test_a_stray_row_that_a_filter_leaves_out_is_no_day(cluster):
    taps = week(0)
    taps.loc[len(taps)] = ["C1", "Stop 01", at(7, 9), "pass"]
    assert len(fit(taps, 1, cluster=cluster, modes=MODES, where="station=Stop 00").summary.dates) == 7


def test_cents_in_a_column_called_count_give_no_anomalies_once_they_are_declared(cluster):
    before, after = (week(number).assign(count=250) for number in (0, 1))
    result = fit(before, 3, cluster=cluster, modes=MODES, value="count", value_is="amount")
    assert len(anomalies(result, after, ["station", "hour-of-week"], earlier=before)) == 0
