"""`anomalies` asks once whether a value is a count or an amount, and judges each label in its own unit."""

import numpy as np
import pytest

from elastic_cp import InputError, anomalies, fit
from tests.cli.test_anomalies_by_calendar import closed
from tests.cli.travellers import later, taps

pytestmark = pytest.mark.filterwarnings("error::elastic_cp.DaysLeftOut")

MODES = ["station", "time:hour-of-week"]
BY_DAY, BY_HOUR = ["station", "weekday"], ["station", "hour-of-week"]


def fares(week):
    """Those of two stops are nine times the others'."""
    rows = later(taps(seed=week), week)
    cents = np.random.default_rng(week).choice([100, 150, 250, 400], len(rows))
    return rows[["station", "time"]].assign(cents=cents * np.where(rows["station"] > "Stop 17", 9, 1))


def test_a_value_is_refused_until_its_kind_is_said_and_then_inherited(cluster):
    result = fit(fares(0), 3, modes=MODES, value="cents", cluster=cluster)
    with pytest.raises(InputError, match=r"'cents' is: say --value-is count .* --value-is amount"):
        anomalies(result, fares(1), BY_HOUR)
    assert anomalies(result, fares(1), BY_HOUR, value_is="amount") == []
    told = fit(fares(1), warm_start=result, value_is="amount", cluster=cluster)
    heir = fit(fares(2), warm_start=told, cluster=cluster)
    assert anomalies(heir, fares(3), BY_HOUR) == anomalies(heir, fares(3), BY_HOUR, cluster=cluster) == []
    other = fit(fares(2).assign(riders=1), warm_start=told, value="riders", cluster=cluster)
    assert other.summary.options["value_is"] is None


@pytest.mark.parametrize("is_kept", [True, False])
@pytest.mark.parametrize(("step", "worth"), [("s", 1), ("s", 1e-5), ("h", 1), ("D", 1)])
def test_an_outage_is_found_in_any_unit_and_in_rows_that_are_sums(cluster, step, worth, is_kept):
    def summed(rows):
        return (worth * rows.groupby(["station", rows["time"].dt.floor(step)])["cents"].sum()).reset_index()

    before, now = summed(fares(0)), summed(fares(1))
    result = fit(before, 3, modes=MODES, value="cents", value_is="amount", cluster=cluster)
    earlier = before if is_kept else None
    assert anomalies(result, now, BY_DAY, earlier=earlier) == []
    (found,) = anomalies(result, closed(now), BY_DAY, earlier=earlier)
    assert (found.labels, found.observed) == ({"station": "Stop 03", "weekday": 2}, 0)
    assert found.expected == pytest.approx(now["cents"].sum() - closed(now)["cents"].sum(), rel=0.3)
