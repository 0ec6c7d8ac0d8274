"""A result's sums by day and label: what it keeps, hands on, shares and erases."""

import pandas as pd
import pytest

import elastic_cp
from elastic_cp.errors import InputError
from tests.cli.alike_weeks import MODES, Outage, at, period, week

RARE = "Farm gate"


def sums_in(result, whose="own"):
    return [pd.read_parquet(path) for path in sorted(result.path.glob(f"sums/{whose}/*.parquet"))]


def by_day(table, mode):
    sums = table.groupby([pd.to_datetime(table["%day"]), table[mode].astype(str)])["%sum"].sum()
    return sums[sums > 0].to_dict()


def counted(taps, mode):
    return taps.groupby([taps.time.dt.floor("D"), mode]).size().to_dict()


def with_rare(number):
    taps = week(number)
    taps.loc[taps.card == "C7", "station"] = RARE
    return taps


@pytest.fixture(scope="module")
def chain(cluster, tmp_path_factory):
    folder, results = tmp_path_factory.mktemp("chain"), [None]
    for number in range(3):
        options = {"modes": MODES, "warm_start": results[-1], "out": folder / str(number)}
        results.append(elastic_cp.fit(with_rare(number), 3, cluster=cluster, **options, **period(7 * number)))
    return results[1:]


def test_a_result_has_its_own_sums_and_those_of_the_weeks_before(chain):
    ((own,), (earlier,)) = sums_in(chain[2]), sums_in(chain[2], "earlier")
    assert list(own.columns) == ["label", "%day", "%hour", "station", "fare", "%sum", "%unknown"]
    assert by_day(own, "station") == counted(with_rare(2), "station")
    assert by_day(earlier, "fare") == counted(pd.concat([with_rare(0), with_rare(1)]), "fare")


def test_a_window_of_a_dataset_needs_no_earlier_sums(cluster, tmp_path):
    taps, outage = pd.concat(map(week, range(3))), Outage("Stop 00", at(15, 6), at(15, 9))
    (dataset := cluster.dataset("windows")).add(taps, modes=["card", "station", "time", "fare"])
    first = elastic_cp.fit(dataset, 3, cluster=cluster, modes=MODES, **period(0, 14))
    second = elastic_cp.fit(
        dataset, cluster=cluster, warm_start=first, unknown=outage.listed, **period(7, 14)
    )
    (own,) = sums_in(second)
    assert by_day(own, "station") == counted(outage.taken_from(taps[taps.time >= at(7)]), "station")
    dark = own[own["%unknown"]]
    assert {*zip(dark["%day"], dark["%hour"], dark.station, strict=True)} == {
        (at(15).date(), hour, "Stop 00") for hour in (6, 7, 8)
    }
    assert not sums_in(second, "earlier")


def test_a_stripped_copy_has_one_public_mode_in_each_table(chain, tmp_path):
    copy = chain[1].strip(tmp_path / "copy")
    for whose, taps in (("own", with_rare(1)), ("earlier", with_rare(0))):
        tables = {tuple(own.columns[1:-2]): own for own in sums_in(copy, whose)}
        assert {("%day", "station"), ("%day", "fare")} <= tables.keys() and max(map(len, tables)) == 2
        sizes = taps[taps.station != RARE].station.value_counts()
        covers = set(sizes.index) - set(tables["%day", "station"].station)  # Or the rest would be RARE's.
        assert 0 < sizes[list(covers)].sum() < sizes.sum() / 5
        shown = taps[~taps.station.isin([RARE, *covers])]
        assert by_day(tables["%day", "station"], "station") == counted(shown, "station")
    assert all("fare" not in own for own in sums_in(chain[1].strip(tmp_path / "less", omit="fare")))
    assert not sums_in(chain[1].strip(tmp_path / "undated", omit="hour-of-week"))


def test_neither_a_copy_nor_an_erased_result_has_the_busiest_cards_counts(cluster, tmp_path):
    taps = week(0)
    busy = taps.sample(700, random_state=0).assign(card="X", station=["Stop 01"] * 400 + ["Stop 02"] * 300)
    result = elastic_cp.fit(pd.concat([taps, busy]), 1, tmp_path / "out", modes=MODES, cluster=cluster)
    assert result.sums("own").busiest["station"] == {"Stop 01": 400, "Stop 02": 300}
    copy = result.strip(tmp_path / "copy")
    elastic_cp.erase(result.path, labels={"card": ["X"]})
    for own in (copy, elastic_cp.Result(result.path)):
        assert {most for axis in own.sums("own").busiest.values() for most in axis.values()} <= {
            256,
            512,
            1024,
        }


def test_a_copy_without_dates_has_no_days_of_erased_rows(cluster, tmp_path):
    (dataset := cluster.dataset("dated")).add(week(0), modes=["card", "station", "time"])
    dataset.erase({"card": [f"C{number}" for number in range(12)]})
    for name, time in (("private", "time:date"), ("none", "station")):
        result = elastic_cp.fit(
            dataset, 1, modes=list(dict.fromkeys(["card", "station", time])), cluster=cluster
        )
        whole, shown = (own.summary.dataset.erased_rows for own in (result, result.strip(tmp_path / name)))
        assert whole.by_day and not shown.by_day and shown.rows == whole.rows


def test_an_erased_label_leaves_the_sums(cluster, chain, tmp_path):
    result = elastic_cp.fit(week(1), cluster=cluster, warm_start=chain[0], out=tmp_path / "out")
    elastic_cp.erase(result.path, labels={"station": [RARE, "Stop 01"]})
    tables = sums_in(result) + sums_in(result, "earlier")
    assert [{RARE, "Stop 01", "Stop 02"}.intersection(own.station) for own in tables] == [{"Stop 02"}] * 2


def test_a_label_that_is_left_out_or_erased_from_the_dataset_is_not_handed_on(cluster, chain):
    (dataset := cluster.dataset("erased")).add(with_rare(1), modes=["card", "station", "time", "fare"])
    dataset.erase({"station": [RARE]})
    result = elastic_cp.fit(dataset, cluster=cluster, warm_start=chain[0], leave_out={"station": ["Stop 01"]})
    (earlier,) = sums_in(result, "earlier")
    assert {RARE, "Stop 01", "Stop 02"}.intersection(earlier.station) == {"Stop 02"}


def test_damaged_sums_are_named(chain, tmp_path):
    copy = chain[0].strip(tmp_path / "copy")
    (copy.path / "sums/own/part-000001.parquet").unlink()
    with pytest.raises(InputError, match="sums is damaged"):
        copy.sums("own")


@pytest.mark.parametrize("days_later", [0, 7])
def test_a_vast_amount_and_its_reversal_raise_no_alarm(cluster, days_later):
    """They cancel in their cell, and the sums have added the other rows to them in another order."""
    taps = week(0).assign(amount=lambda rows: 0.01 * (1 + rows.index % 97))
    wrong = taps[:1].assign(amount=4929123456789012.0)
    reversal = wrong.assign(amount=-wrong.amount, time=wrong.time + pd.Timedelta(days=days_later))
    options = {"value": "amount", "loss": "gaussian", "allow_overlap": True, "cluster": cluster}
    result = elastic_cp.fit(pd.concat([wrong, taps, reversal]), 2, modes=MODES, **options)
    assert result.summary.total == pytest.approx(taps.amount.sum(), abs=1)
