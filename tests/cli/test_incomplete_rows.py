"""A dataset keeps incomplete rows, so each fit of it has what a fit of its files has."""

import numpy as np
import pandas as pd
import pytest

from elastic_cp import InputError, fit, verify
from tests.cli.alike_weeks import MODES, at, period, week

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")

WHOLE = pd.concat([week(number, cards=300) for number in range(2)], ignore_index=True).reset_index(names="tx")
TAPS = WHOLE.mask((np.random.default_rng(0).random(WHOLE.shape) < 0.1) & (WHOLE.columns != "tx"))
IS_FIRST = WHOLE.time < at(7)
COLUMNS = ["card", "station", "time", "fare"]
QUESTIONS = {
    "no fares": {"modes": MODES[:3]},
    "no times": {"modes": ["card", "station"]},
    "no cards": {"modes": MODES[1:], **period(7)},
    "a filter": {"modes": MODES[:3], "where": "fare=student", **period(0)},
    "all but some": {"modes": MODES[1:3], "where": ["fare!=student", "card!=C1"]},
}


@pytest.fixture(scope="module", params=[None, ["card", "tx"]], ids=["no key", "key"])
def feed(request, cluster, tmp_path_factory):
    folder = tmp_path_factory.mktemp("incomplete")
    options = {"key": request.param, "drop_incomplete": True}
    dataset = cluster.dataset(folder.name)
    for number, rows in TAPS.groupby(WHOLE.tx % 2):
        rows.drop(columns=[] if request.param else "tx").to_parquet(folder / f"{number}.parquet", index=False)
        dataset.add(folder, modes=COLUMNS, **options)
    yield folder, dataset, options
    dataset.delete()


@pytest.mark.parametrize("asked", QUESTIONS.values(), ids=QUESTIONS)
def test_a_dataset_gives_what_its_files_give(cluster, feed, asked):
    folder, dataset, options = feed
    results = [fit(data, 1, cluster=cluster, **options, **asked) for data in (folder, dataset)]
    of_files, of_dataset = (
        (own.total, own.nnz, own.shape, own.dates, own.incomplete_rows, own.incomplete)
        for own in (result.summary for result in results)
    )
    assert of_dataset == of_files and verify(results[1], dataset, cluster=cluster).agrees
    if "where" not in asked:
        needed = {mode.partition(":")[0] for mode in asked["modes"]} | {*(options["key"] or ())}
        rows = TAPS[TAPS.time >= at(7)] if "since" in asked else TAPS
        complete = len(rows.dropna(subset=needed))
        assert (of_files[0], of_files[4]) == (complete, len(rows) - complete)


def test_a_periods_incomplete_rows_do_not_depend_on_how_the_files_were_added(cluster, tmp_path):
    dataset, options = cluster.dataset(tmp_path.name), {"modes": MODES, "drop_incomplete": True}
    for number, rows in TAPS.drop(columns="tx").groupby(~IS_FIRST):
        rows.to_parquet(tmp_path / f"{number}.parquet", index=False)
        dataset.add(tmp_path / f"{number}.parquet", **options)
    found = [fit(own, 1, cluster=cluster, **options, **period(7)).summary for own in (tmp_path, dataset)]
    lacking = TAPS[TAPS.time >= at(7)].isna().any(axis=1).sum()
    assert [own.incomplete_rows for own in found] == [lacking] * 2


def test_an_add_counts_the_rows_that_lack_its_filters_cell_until_their_days_are_dropped(cluster, tmp_path):
    taps = WHOLE.assign(fare=TAPS.fare).drop(columns="tx")
    (dataset := cluster.dataset(tmp_path.name)).add(taps, modes=COLUMNS[:3], where="fare=student")
    dataset.drop(at(7).date())
    found = fit(dataset, 1, cluster=cluster).summary.incomplete
    lacking = taps[taps.fare.isna() & (taps.time >= at(7))]
    assert list(found.by_day.values()) == lacking.groupby(lacking.time.dt.date).size().tolist()


def test_an_incomplete_row_is_left_out_and_erased_as_any_other(cluster, tmp_path):
    taps = WHOLE.assign(fare=WHOLE.fare.mask(WHOLE.card.isin(["C1", "C2"]))).drop(columns="tx")
    dataset = cluster.dataset(tmp_path.name)
    dataset.add(taps, modes=COLUMNS, drop_incomplete=True, leave_out={"card": ["C1"]})
    assert dataset.erase({"card": ["C2"]}).erased == (taps.card == "C2").sum()
    assert fit(dataset, 1, cluster=cluster, modes=MODES[:3]).summary.total == taps.fare.count()


def test_a_later_marker_is_held_against_incomplete_rows_too(cluster, tmp_path):
    taps = WHOLE.assign(fare=WHOLE.fare.mask(WHOLE.station == "Stop 03")).drop(columns="tx")
    (dataset := cluster.dataset(tmp_path.name)).add(taps, modes=COLUMNS, drop_incomplete=True)
    assert fit(dataset, 1, cluster=cluster, missing=["?"]).summary.total == taps.fare.count()
    with pytest.raises(InputError, match="whose station would count as missing"):
        fit(dataset, 1, cluster=cluster, missing=["Stop 03"])


def test_an_empty_cell_is_not_the_label_zero(cluster, tmp_path):
    taps = TAPS.assign(card=TAPS.card.str[1:], fare=TAPS.fare.replace("pass", "0")).drop(columns="tx")
    (dataset := cluster.dataset(tmp_path.name)).add(taps[IS_FIRST], modes=COLUMNS, drop_incomplete=True)
    dataset.erase({"card": ["0"]})
    dataset.add(taps[~IS_FIRST])
    total = fit(dataset, 1, cluster=cluster, modes=MODES[1:3], where="fare!=0").summary.total
    assert total == len(taps.dropna(subset=["station", "time"]).query("card != '0' and fare != '0'"))


@pytest.mark.parametrize("suffix", ["csv", "parquet"])
@pytest.mark.parametrize(("column", "blank"), [("fare", 0), ("fare", 1), ("card", 1), ("time", 1)])
def test_a_file_may_lack_a_whole_column(cluster, tmp_path, suffix, column, blank):
    dataset = cluster.dataset(tmp_path.name)
    for number, (_, taps) in enumerate(WHOLE.drop(columns="tx").groupby(~IS_FIRST)):
        taps = taps.assign(**{column: None}) if number == blank else taps
        getattr(taps, f"to_{suffix}")(tmp_path / f"{number}.{suffix}", index=False)
        dataset.add(tmp_path, modes=COLUMNS, drop_incomplete=True)
    others = [mode for mode in MODES if not mode.startswith(column)]
    assert fit(dataset, 1, cluster=cluster, modes=others).summary.total == len(WHOLE)
    assert fit(dataset, 1, cluster=cluster).summary.incomplete_rows == (blank != IS_FIRST).sum()
