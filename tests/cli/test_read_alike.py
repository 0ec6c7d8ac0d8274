"""What was read otherwise is never a change."""

import warnings

import pandas as pd
import pytest

from elastic_cp import InputError, anomalies, fit, track
from tests.cli.alike_weeks import MODES, listed_changes, period, week
from tests.client.test_report import what_changed

BY = ["station", "weekday"]


@pytest.fixture
def fitted(cluster, tmp_path):
    def fitted(number, taps=None, **options):
        (week(number) if taps is None else taps).to_parquet(file := tmp_path / f"{number}.parquet")
        start = {} if "warm_start" in options else {"rank": 3, "modes": MODES}
        return fit(file, cluster=cluster, **start, **options)

    return fitted


def cards(count):
    return [f"C{number}" for number in range(count)]


def test_a_baseline_that_was_read_otherwise_is_refused(fitted):
    result = fitted(1)
    for option in ({"where": "fare=student"}, {"leave_out": {"card": cards(300)}}, {"day_starts": "04:00"}):
        with pytest.raises(InputError, match="say --read-alike"):
            anomalies(result, week(2), BY, baselines=[fitted(0, **option)])
    with pytest.raises(InputError, match="--where fare=student keeps 3"):
        anomalies(fitted(0, where="fare=student"), week(2), BY, baselines=[result])


def test_so_is_one_that_lacks_a_small_station(fitted):
    weeks = [pd.concat([week(number), week(number, 1)[:300].assign(station="Depot")]) for number in range(3)]
    baseline, result = fitted(0, weeks[0], where="station!=Depot"), fitted(1, weeks[1])
    with pytest.raises(InputError, match="keeps 0% of one station"):
        anomalies(result, weeks[2], BY, baselines=[baseline])
    assert not anomalies(result, weeks[2], ["fare"], baselines=baseline)


def test_a_list_that_grows_by_a_rider_is_not(fitted, tmp_path):
    results = [fitted(number, leave_out={"card": cards(300 + number)}) for number in range(2)]
    for _ in range(2):
        assert not anomalies(results[0], week(2), BY, baselines=results[1].path)
        assert not anomalies(results[1], week(2), BY, baselines=results[0])
        (tmp_path / "0.parquet").unlink(missing_ok=True)


def test_a_wider_filter_is_refused_until_the_user_vouches_for_it(fitted):
    result = fitted(0, where="fare=student")
    for where in ("fare=student,pass", [""]):
        with pytest.raises(InputError, match="was fitted with --where fare=student"):
            anomalies(result, week(1), BY, where=where)
    renamed = week(1).replace("student", "youth")
    assert not anomalies(result, renamed, BY, where="fare=youth", read_alike=True)


def test_a_stripped_copy_tells_whether_its_list_has_changed(fitted, tmp_path):
    def but(count):
        (file := tmp_path / f"{count}.txt").write_text("\n".join(cards(count)))
        return f"card!=@{file}"

    fitted(0, where=but(300)).strip(copy := tmp_path / "copy")
    for where in ([""], but(600)):
        later = fitted(1, warm_start=copy, where=where)
        assert "read differently" in what_changed(later) and not listed_changes(later)
        with pytest.warns(UserWarning, match="read differently"):
            track([copy, later])
    same = fitted(1, warm_start=copy, where=but(300))
    assert "were read differently" not in what_changed(same) and "--read-alike" in what_changed(same)
    vouched = fitted(1, warm_start=copy, where=but(300), read_alike=True)
    assert "read differently" not in what_changed(vouched) and "None of these" in what_changed(vouched)
    with warnings.catch_warnings(action="error", category=UserWarning):
        track([copy, vouched])


def test_a_list_that_only_the_later_result_omits_is_checked(fitted):
    later = fitted(1, warm_start=fitted(0, where="card!=C1"), omit=["card"])
    assert "read differently" not in what_changed(later)


@pytest.mark.parametrize("every", [8, 5000])
def test_rows_that_only_one_period_drops_are_no_fall(fitted, every):
    taps = week(1)
    taps.loc[taps.index % every == 0, "fare"] = None
    later = fitted(1, taps, warm_start=fitted(0), drop_incomplete=True)
    assert "read differently" in what_changed(later) and not listed_changes(later)
    assert ("whole input" in what_changed(later)) == (every > 100)


def test_nor_are_the_repeats_that_a_new_key_takes_out(fitted):
    first = fitted(0, pd.concat([week(0), week(0)[::10].assign(fare="pass")]), allow_overlap=True)
    later = fitted(1, week(1).reset_index(names="tap"), warm_start=first, key=["card", "tap"])
    assert "read differently" in what_changed(later) and not listed_changes(later)


def test_nor_are_more_incomplete_rows_than_before(fitted):
    taps = week(1)
    taps.loc[taps.index % 8 == 0, "fare"] = None
    assert not listed_changes(fitted(1, taps, warm_start=fitted(0, drop_incomplete=True)))


@pytest.mark.parametrize("column", ["fare", "time"])
def test_a_dataset_knows_them_by_date_and_as_many_as_before_hide_no_fall(cluster, tmp_path, column):
    weeks, dataset = [week(0), week(1)[::2].copy(), week(2)], cluster.dataset(f"without-a-{column}")
    for number, (taps, every) in enumerate(zip(weeks, (25, 25, 5), strict=True)):
        taps.loc[taps.index % every == 0, column] = None
        taps.to_parquet(file := tmp_path / f"{number}.parquet")
        dataset.add(file, modes=MODES, drop_incomplete=True)
    first = fit(dataset, 3, cluster=cluster, modes=MODES, **period(0))
    fewer, flawed = (fit(dataset, cluster=cluster, warm_start=first, **period(day)) for day in (7, 14))
    lost = [
        (each.summary.incomplete_rows, each.summary.incomplete.undated) for each in (first, fewer, flawed)
    ]
    assert lost == [(taps.fare.isna().sum(), taps.time.isna().sum()) for taps in weeks]
    assert listed_changes(fewer) and not listed_changes(flawed)
    assert "--drop-incomplete" in what_changed(flawed)


def test_a_stripped_filter_is_not_taken_for_another_of_its_size(fitted, tmp_path):
    before, later = (week(n).assign(op=lambda own: own.index.map(lambda at: "ABBB"[at % 4])) for n in (0, 1))
    copy = (whole := fitted(0, before, where="op=B")).strip(tmp_path / "copy")
    with pytest.raises(InputError, match=r"--where op.*say --read-alike"):
        anomalies(copy, later, ["station"], where="op=A")
    assert not anomalies(copy, later, ["station"], where="op=B", read_alike=True)
    other = fitted(2, before, where="op=A").strip(tmp_path / "other")
    with pytest.warns(UserWarning, match=r"--where op, whose labels were stripped.*so it is left out"):
        assert not anomalies(whole, later, ["station"], baselines=[copy, other, other, other])


def test_nor_by_a_warm_start(fitted, tmp_path):
    before, later = (week(n).assign(op=lambda own: own.index.map(lambda at: "ABBB"[at % 4])) for n in (0, 1))
    copy = fitted(0, before, where="op=B").strip(tmp_path / "copy")
    other = fitted(1, later, warm_start=copy, where="op=A")
    assert not listed_changes(other)
    with pytest.warns(UserWarning, match="may have been read differently"):
        track([copy, other])


def test_a_later_datasets_filter_is_refused_once_the_earlier_input_is_gone(fitted, cluster, tmp_path):
    alike, result = fitted(0, where="fare=student"), fitted(0)
    (tmp_path / "0.parquet").unlink()
    week(1).to_parquet(file := tmp_path / "later.parquet")
    (dataset := cluster.dataset("only-students")).add(file, modes=MODES, where="fare=student")
    with pytest.raises(InputError, match=r"without --where fare=student.*say --read-alike"):
        anomalies(result, dataset, BY, cluster=cluster)
    assert not anomalies(alike, dataset, BY, cluster=cluster)


def test_so_is_its_list_if_the_earlier_model_has_much_of_it(fitted, cluster, tmp_path):
    result = fitted(0)
    (tmp_path / "0.parquet").unlink()
    week(1).to_parquet(file := tmp_path / "later.parquet")
    slight, long = (cluster.dataset(f"without-{count}-cards") for count in (3, 600))
    for dataset, count in ((slight, 3), (long, 600)):
        dataset.add(file, modes=MODES, leave_out={"card": cards(count)})
    assert not anomalies(result, slight, BY, cluster=cluster)
    with pytest.raises(InputError, match=r"may take much.*say --read-alike"):
        anomalies(result, long, BY, cluster=cluster)
