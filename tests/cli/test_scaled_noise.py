"""An earlier count's noise is scaled with it, when one week is held against many."""

import pandas as pd
import pytest

from elastic_cp import fit
from tests.cli.alike_weeks import MODES, period, week
from tests.client.test_report import what_changed


@pytest.mark.parametrize(("rise", "is_listed"), [(0.15, False), (0.4, True)])
def test_a_small_stations_rise_is_judged_by_the_one_earlier_week(cluster, rise, is_listed):
    """It had about 400 taps, so 15% is three of its deviations, however many weeks follow."""
    before = week(0, cards=400)
    more = before[before.station == "Stop 17"].sample(frac=rise, random_state=0)
    each = pd.concat([before, more.assign(time=more.time.dt.floor("h"))])
    later = pd.concat(each.assign(time=each.time + pd.Timedelta(weeks=1 + at)) for at in range(13))
    earlier = fit(before, 3, modes=MODES, cluster=cluster, **period(0))
    result = fit(later, warm_start=earlier, cluster=cluster, **period(7, 13 * 7))
    assert ("Stop 17 has" in what_changed(result)) == is_listed
