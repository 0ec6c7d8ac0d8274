"""An analyst may choose no few cards, and gets the anomalies that the keys get all the same."""

import pandas as pd

from elastic_cp import anomalies, fit
from tests.cli.alike_weeks import MODES, period, week
from tests.cli.test_what_is_compared import with_a_busy_card


def test_one_busy_card_is_no_anomaly_for_an_analyst(site):
    taps = pd.concat([week(0), with_a_busy_card(week(1))])
    site.cluster.dataset("busy").add(taps, modes=["card", "station", "time", "fare"], no_key=True)
    analyst = site.of("analyst")
    earlier = fit("dataset:busy", 1, modes=MODES, cluster=analyst, **period(0))
    assert not anomalies(earlier, "dataset:busy", ["station", "weekday"], cluster=analyst, **period(7))
