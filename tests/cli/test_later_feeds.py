"""Later input is read as the result's was, or refused with words that work."""

import numpy as np
import pandas as pd
import pytest

from elastic_cp import InputError, anomalies, assign, expected, fit, score, verify
from tests.cli.alike_weeks import MODES, at, period, week

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


def assigned(result, data, cluster, out, **options):
    return pd.read_parquet(assign(result, data, out=out, cluster=cluster, **options))["count"].sum()


def test_a_number_beside_single_events_is_no_count_once_that_is_said(cluster, tmp_path):
    result, taps = fit(week(0, cards=60), 1, cluster=cluster, modes=MODES), week(1, cards=60)
    later, said = taps.assign(rides_left=taps.index % 10), {"count_rows": True}
    assert assigned(result, later, cluster, tmp_path / "out", **said) == pytest.approx(len(taps))
    assert list(anomalies(result, later, ["station"], **said)) == list(anomalies(result, taps, ["station"]))
    assert sum(expected(result, "station", beside=later, **said)["observed"].to_pylist()) == len(taps)
    assert score(result, later, cluster=cluster, **said).total == len(taps)
    warm = fit(later, cluster=cluster, warm_start=result, **said)
    assert assigned(warm, later, cluster, tmp_path / "again") == pytest.approx(len(taps))


def test_rows_are_counted_beside_a_result_of_counts_but_not_of_amounts(cluster, tmp_path):
    before, taps = week(0, cards=60), week(1, cards=60)
    result = fit(before.assign(count=1), 1, cluster=cluster, modes=MODES)
    assert not anomalies(result, taps, ["station"], count_rows=True)
    assert assigned(result, taps, cluster, tmp_path / "out", count_rows=True) == pytest.approx(len(taps))
    result = fit(before.assign(cents=250), 1, cluster=cluster, modes=MODES, value="cents", value_is="amount")
    with pytest.raises(InputError, match="sums of 'cents'"):
        anomalies(result, taps, ["station"], count_rows=True)


def test_a_dataset_remembers_that_a_new_number_is_no_count(cluster, tmp_path):
    weeks, dataset = [week(number, cards=20) for number in range(3)], cluster.dataset(tmp_path.name)
    dataset.add(weeks[0], modes=["card", "station", "time", "fare"])
    dataset.add(weeks[1].assign(rides_left=weeks[1].index % 10), count_rows=True)
    dataset.add(weeks[2].assign(rides_left=weeks[2].index % 10))
    assert fit(dataset, 1, cluster=cluster).summary.total == sum(map(len, weeks))


def test_a_new_number_beside_exact_times_is_refused_with_words_that_work(cluster, tmp_path):
    result, taps = fit(week(0, cards=60), 1, cluster=cluster, modes=MODES), week(1, cards=60)
    later = taps.assign(n_taps=1 + taps.index % 10)
    with pytest.raises(InputError, match=r"rename it to `count`.*--count-rows"):
        assigned(result, later, cluster, tmp_path / "refused")
    renamed = later.rename(columns={"n_taps": "count"})
    assert assigned(result, renamed, cluster, tmp_path / "sums") == pytest.approx(later.n_taps.sum())
    result = fit(week(0, cards=60), 1, cluster=cluster, modes=MODES, count_rows=True)
    assert assigned(result, later, cluster, tmp_path / "rows") == pytest.approx(len(taps))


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
