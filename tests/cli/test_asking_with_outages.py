"""`expected`, `score` and `--fix` beside cells that were not observed."""

import numpy as np
import pyarrow as pa
import pytest

import elastic_cp
from tests.cli.running import TAP_MODES, taps

OUTAGES = [
    {"station": "Mill Lane", "start": "2025-03-04", "end": "2025-03-07"},
    {"station": None, "start": "2025-03-14", "end": "2025-03-15"},
]


@pytest.fixture(scope="module")
def weeks():
    whole = pa.concat_tables([taps(0), taps(1)]).to_pandas()
    days = whole.tapped_at.dt.day
    return whole, whole[~((whole.station == "Mill Lane") & days.between(4, 6) | (days == 14))]


def test_an_average_week_counts_the_days_that_were_filled_in(cluster, weeks):
    whole, seen = weeks
    result = elastic_cp.fit(seen, 3, modes=TAP_MODES, unknown=OUTAGES, cluster=cluster)
    table = elastic_cp.expected(result, ["station", "weekday"], per_week=True)
    truth = whole.groupby([whole.station, whole.tapped_at.dt.day_of_week]).size().unstack(fill_value=0)
    np.testing.assert_allclose(table["expected"], truth.to_numpy().ravel() / 2, rtol=0.12, atol=1)


def test_a_declared_outage_does_not_count_against_fixed_patterns(cluster, weeks):
    whole, seen = weeks
    result = elastic_cp.fit(whole, 3, modes=TAP_MODES, cluster=cluster)
    untold, told = (elastic_cp.score(result, seen, cluster=cluster, unknown=each) for each in (None, OUTAGES))
    np.testing.assert_allclose(told.weights, result.weights, rtol=0.02)
    assert sum(untold.weights) == pytest.approx(len(seen), rel=1e-3) and told.fit > untold.fit
    held = elastic_cp.fit(seen, warm_start=result, fix=["station"], unknown=OUTAGES, cluster=cluster)
    np.testing.assert_allclose(held.matrix("station"), result.matrix("station"), atol=1e-5)
    np.testing.assert_allclose(held.weights, result.weights, rtol=0.02)
    assert held.converged and elastic_cp.verify(held, seen).agrees


def test_a_mode_of_dates_has_no_row_for_a_dark_one_so_that_does_not_count(cluster, weeks):
    whole, _ = weeks
    seen, modes = whole[whole.tapped_at.dt.day != 14], ["station", "tapped_at:date"]
    result = elastic_cp.fit(seen, 1, modes=modes, unknown=OUTAGES[1:], cluster=cluster)
    friday = elastic_cp.expected(result, ["weekday"], per_week=True)["expected"][4].as_py()
    assert friday == pytest.approx((seen.tapped_at.dt.day == 7).sum(), rel=1e-4)


@pytest.mark.parametrize(
    ("by_date", "mondays"), [([], 2), (["tapped_at:weekday=0,1"], 2), (["tapped_at:date!=2025-03-10"], 1)]
)
def test_a_date_that_where_has_emptied_counts_as_a_zero(cluster, weeks, by_date, mondays):
    whole, _ = weeks
    rows = whole.assign(station=whole.station.mask(is_first := whole.tapped_at.dt.day == 3, "Quiet"))
    asked = {"where": ["station=Quiet", *by_date], "since": "2025-03-03", "until": "2025-03-16"}
    result = elastic_cp.fit(rows, 1, modes=TAP_MODES, cluster=cluster, **asked)
    (found,) = elastic_cp.expected(result, ["station"], per_week=True)["expected"].to_pylist()
    assert found == pytest.approx(is_first.sum() / mondays, rel=1e-4)
