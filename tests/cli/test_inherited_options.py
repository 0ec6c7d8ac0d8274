"""What a dataset or a result hands on."""

import numpy as np
import pytest

from elastic_cp import InputError, anomalies, assign, fit, verify
from tests.cli.alike_weeks import MODES, Outage, at, period, week

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
COLUMNS = ["card", "station", "time", "fare"]


def test_a_fits_own_filter_holds_though_its_dataset_had_the_same(cluster):
    later, where = week(1), {"station": ["Stop 00", "Stop 01"]}
    (filtered := cluster.dataset("filtered")).add(week(0), modes=COLUMNS, where=where)
    (whole := cluster.dataset("whole")).add(later, modes=COLUMNS)
    first = fit(filtered, 1, cluster=cluster, modes=MODES, where=where)
    total = fit(whole, cluster=cluster, warm_start=first).summary.total
    assert total == later.station.isin(where["station"]).sum()


def test_an_outage_stays_on_its_day_in_a_fit_by_the_column_of_dates(cluster):
    def tuesdays_share(mode):
        result = fit(dataset, 1, cluster=cluster, modes=["card", "station", mode], **period(0))
        days = result.matrix(result.modes[2])[:, 0]
        return days[1] / days.sum()

    outage, taps = Outage("Stop 00", at(1), at(2)), week(0)
    taps = outage.taken_from(taps[taps.station.isin(["Stop 00", "Stop 01"])])
    (dataset := cluster.dataset("dated")).add(
        taps.assign(day=taps.time.dt.date), modes=[*COLUMNS, "day"], unknown=outage.listed, dated_by="time"
    )
    assert tuesdays_share("day") == pytest.approx(tuesdays_share("time:date"), rel=0.05)


def test_a_baseline_may_lack_a_long_mode_with_a_dark_label(cluster, tmp_path):
    def taps(number):
        rows = week(number)
        stations = np.arange(len(rows)) % 15_000
        return rows.assign(
            station=np.char.add("S", (stations * (stations < 12_000)).astype(str)),
            fare=np.char.add("F", (np.arange(len(rows)) % 19).astype(str)),
        )

    outage = Outage("S0", at(0), at(7))
    outage.taken_from(taps(0)).to_parquet(first := tmp_path / "0.parquet")
    taps(2).to_parquet(third := tmp_path / "2.parquet")
    result = fit(first, 1, cluster=cluster, modes=MODES, unknown=outage.listed, **period(0))
    baseline = fit(third, 1, cluster=cluster, modes=[mode for mode in MODES if mode != "station"])
    assert not anomalies(result, taps(1), ["fare"], baselines=[baseline], **period(7))


def test_count_rows_holds_only_for_the_columns_that_it_was_said_of(cluster, tmp_path):
    modes, words = ["card", "station"], {"cluster": cluster}
    first, later = (week(number)[modes].assign(passengers=2) for number in (0, 1))
    table = later.groupby(modes).size()
    result = fit(first, 1, modes=modes, count_rows=True, **words)
    assert fit(later, warm_start=result, **words).summary.total == len(later)
    summed = fit(table.reset_index(name="count"), warm_start=result, **words)
    assert summed.summary.total == len(later) and verify(summed, table.reset_index(name="count")).agrees
    (dataset := cluster.dataset(tmp_path.name)).add(first, modes=modes, count_rows=True, no_key=True)
    for use in (
        lambda data, **more: fit(data, warm_start=result, **words, **more),
        lambda data, **more: assign(result, data, summary=True, **words, **more),
        lambda data, **more: dataset.add(data, equal_rows_are_usual=True, **more),
    ):
        use(later)
        with pytest.raises(InputError, match="--count-rows"):
            use(table.reset_index(name="size"))
        use(table.reset_index(name="size"), count_rows=True)
