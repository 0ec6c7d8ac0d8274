"""Later input is read as the result's was, or refused with words that work."""

import numpy as np
import pandas as pd
import pytest

from elastic_cp import InputError, anomalies, assign, fit, score, verify
from tests.cli.alike_weeks import MODES, at, period, week

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


def assigned(result, data, cluster, out, **options):
    return pd.read_parquet(assign(result, data, out=out, cluster=cluster, **options))["count"].sum()


def test_a_number_beside_single_events_is_no_count(cluster, tmp_path):
    result, taps = fit(week(0, cards=60), 1, cluster=cluster, modes=MODES), week(1, cards=60)
    later = taps.assign(rides_left=taps.index % 10)
    assert assigned(result, later, cluster, tmp_path / "out") == pytest.approx(len(taps))
    assert list(anomalies(result, later, ["station"])) == list(anomalies(result, taps, ["station"]))


@pytest.mark.parametrize("slot", ["min", "h"])
def test_a_number_beside_grouped_rows_may_be_one(cluster, slot):
    result, taps = fit(week(0, cards=60), 1, cluster=cluster, modes=MODES[1:3]), week(1)
    grouped = taps.groupby(["station", taps.time.dt.floor(slot)]).size().reset_index(name="rides")
    with pytest.raises(InputError, match="'rides' looks like a count"):
        anomalies(result, grouped, ["station"])


def test_a_later_period_goes_by_the_column_of_the_results_dates_and_hours(cluster, tmp_path):
    before, later = (week(number, cards=60).assign(issued=at(-40).date()) for number in (0, 1))
    result = fit(before, 1, cluster=cluster, modes=[*MODES[:3], "issued:month"])
    within = later.time.between(at(8), at(11), "left").sum()
    assert assigned(result, later, cluster, tmp_path / "a", **period(8, 3)) == pytest.approx(within)
    assert not anomalies(result, later, ["station"], earlier=before, **period(7))
    result = fit(before, 1, cluster=cluster, modes=["issued:month", *MODES[:3]])
    with pytest.raises(InputError, match="--dated-by"):
        assigned(result, later, cluster, tmp_path / "b", **period(8, 3))


def test_the_advice_for_a_file_with_indices_from_zero_works(cluster, tmp_path):
    tensor = np.einsum("i,j,k", [1, 5, 2, 9, 3, 7], [4, 1, 8], [1, 6])
    result, rows = fit(tensor, 1, cluster=cluster), np.c_[np.argwhere(tensor), tensor.ravel()]
    np.savetxt(path := tmp_path / "a.tns", rows, fmt="%d")
    with pytest.raises(InputError, match="with the columns mode1,mode2,mode3,value"):
        verify(result, path)
    pd.DataFrame(rows, columns=["mode1", "mode2", "mode3", "value"]).to_parquet(
        path := tmp_path / "a.parquet"
    )
    assert verify(result, path).agrees
    assert score(result, path, mode="mode1", cluster=cluster).fit == pytest.approx(result.fit, abs=1e-3)
