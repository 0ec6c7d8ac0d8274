"""What a command says of a dataset's rows holds as it would for the files, or is refused."""

from functools import partial

import pandas as pd
import pytest

from elastic_cp import InputError, Result, erase, fit, verify
from tests.cli.alike_weeks import MODES, at, period, week

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
STORED = ["card", "station", "time", "fare"]


def outages(*rows):
    return [{"start": str(at(1)), "end": str(at(5)), **row} for row in rows]


def written(path, taps):
    path.parent.mkdir(exist_ok=True)
    taps.to_csv(path, index=False)
    return path


def test_one_gates_outage_darkens_no_station(cluster, tmp_path):
    taps = week(0, cards=60)
    path = written(tmp_path / "taps.csv", taps.assign(gate="G" + (taps.index % 3).astype(str)))
    whole, part = outages({"station": "Stop 01", "gate": None}), outages({"station": "Stop 00", "gate": "G1"})
    later = outages({"station": "Stop 01", "gate": "G2"})
    (dataset := cluster.dataset(tmp_path.name)).add(path, modes=STORED, unknown=whole + part)
    dataset.add(week(1, cards=60), unknown=later)
    result = fit(dataset, 1, cluster=cluster, modes=MODES, **period(0))
    is_dark = (taps.station == "Stop 01") & taps.time.between(at(1), at(5), "left")
    assert result.summary.total == (~is_dark).sum()
    assert verify(result, path).agrees


@pytest.mark.parametrize("first", [{"end": None}, {"end": None, "status": None}, {"end": str(at(9))}])
def test_a_row_whose_remark_is_named_like_an_unstored_column_ends_an_outage(cluster, tmp_path, first):
    taps = week(0, cards=20).assign(status="ok")
    ended = outages({"station": "Stop 00", "status": "mended"})
    lit = (~((taps.station == "Stop 00") & taps.time.between(at(1), at(5), "left"))).sum()
    path, dataset = written(tmp_path / "a.csv", taps), cluster.dataset(tmp_path.name)
    dataset.add(path, modes=STORED, unknown=outages({"station": "Stop 00", **first}))
    assert fit(dataset, 1, cluster=cluster, modes=MODES, unknown=ended).summary.total == lit
    dataset.add(path, unknown=ended)
    assert fit(dataset, 1, cluster=cluster, modes=MODES).summary.total == lit


def test_a_later_files_column_voids_no_stored_outage(cluster, tmp_path):
    taps, listed = week(0, cards=20), outages({"station": "Stop 00", "Comment": "flooded"})
    (dataset := cluster.dataset(tmp_path.name)).add(taps, modes=STORED, unknown=listed)
    dataset.add(written(tmp_path / "b.csv", week(1, cards=20).assign(comment="")))
    is_dark = (taps.station == "Stop 00") & taps.time.between(at(1), at(5), "left")
    assert fit(dataset, 1, cluster=cluster, modes=MODES, **period(0)).summary.total == (~is_dark).sum()


def test_a_warm_start_keeps_its_days_on_a_dataset_that_names_no_hour(cluster, tmp_path):
    taps, asked = week(0, cards=60), {"cluster": cluster, "modes": MODES, **period(1, 3)}
    old, new = (cluster.dataset(tmp_path.name + name) for name in "ab")
    old.add(taps, modes=STORED, day_starts="06:00")
    new.add(taps, modes=STORED)
    later = fit(new, warm_start=fit(old, 1, **asked), **asked)
    assert later.summary.options["day_starts"] == "06:00"
    assert later.summary.total == taps.time.between(at(1, 6), at(4, 6), "left").sum()


def test_a_warm_start_takes_the_hour_at_which_its_own_datasets_days_start(cluster, tmp_path):
    taps, asked = week(0, cards=60), {"cluster": cluster, "modes": MODES, **period(1, 3)}
    old, new = (cluster.dataset(tmp_path.name + name) for name in "ab")
    old.add(taps, modes=STORED, day_starts="02:00")
    new.add(taps, modes=STORED, day_starts="06:00")
    earlier = fit(old, 1, **asked)
    later = fit(new, warm_start=earlier, **asked)
    assert later.summary.total == taps.time.between(at(1, 6), at(4, 6), "left").sum()
    assert verify(earlier, new, cluster=cluster).agrees


def test_a_card_is_erased_from_the_outages_of_a_result_without_cards(cluster, tmp_path):
    listed = outages({"card": "C7", "station": None}, {"card": None, "station": "Stop 00"})
    fit(week(0, cards=60), 1, out := tmp_path / "out", cluster=cluster, modes=MODES[1:], unknown=listed)
    assert erase(out, {"card": ["C7"]}).had_any
    assert not any("C7" in own for own in Result(out).summary.reading().unknown.rows().labels)


@pytest.mark.parametrize("listed", ["700,001", "700 001"])
@pytest.mark.parametrize("kind", [int, str])
def test_a_card_with_grouped_digits_is_erased_or_refused(cluster, tmp_path, listed, kind):
    taps = week(0, cards=20)
    taps = taps.assign(card=(700_000 + taps.card.str[1:].astype(int)).astype(kind))
    (dataset := cluster.dataset(tmp_path.name)).add(taps, modes=STORED)
    fit(dataset, 1, out := tmp_path / "out", cluster=cluster)
    if kind is str:
        for erasure in (partial(erase, out), dataset.erase):
            with pytest.raises(InputError, match="--exact-labels"):
                erasure({"card": [listed]})
    else:
        assert erase(out, {"card": [listed]}).rows == {"card": 1}
        assert dataset.erase({"card": [listed]}).rows == (taps.card != 700_001).sum()


@pytest.mark.parametrize(("marker", "column"), [("C3", "card"), ("999", "paid"), ("-", None)])
def test_a_later_add_may_bring_a_marker_that_no_stored_row_has(cluster, tmp_path, marker, column):
    first, later = week(0, cards=20).assign(paid=999), week(1, cards=20).assign(paid=1).replace("pass", "-")
    (dataset := cluster.dataset(tmp_path.name)).add(first, modes=STORED, value="paid")
    add = partial(dataset.add, later, missing=[marker], drop_incomplete=True)
    if column:
        with pytest.raises(InputError, match=f"rows whose {column} would count as missing"):
            add()
    else:
        assert add().rows == len(first) + len(later)
        assert fit(dataset, 1, cluster=cluster).summary.incomplete_rows == (later.fare == "-").sum()


@pytest.mark.parametrize("kind", [int, str])
def test_a_new_marker_is_held_against_the_stored_keys(cluster, tmp_path, kind):
    taps = week(0, cards=20)
    taps = taps.assign(tx=(taps.index - 1).astype(kind))
    (dataset := cluster.dataset(tmp_path.name)).add(taps, modes=STORED, key=["card", "tx"])
    assert fit(dataset, 1, cluster=cluster, missing=["-"]).summary.total == len(taps)
    for command in (partial(fit, dataset, 1, cluster=cluster), partial(dataset.add, taps[1:])):
        with pytest.raises(InputError, match="rows whose tx would count as missing"):
            command(missing=["-1"], drop_incomplete=True)


@pytest.mark.parametrize(
    ("column", "cell", "marker"),
    [("time", "1970-01-01 00:00:00", "1970-01-01 00:00:00"), ("station", "NA", "")],
)
def test_a_late_marker_of_times_or_dropped_rows_is_refused(cluster, tmp_path, column, cell, marker):
    taps, dataset = week(0, cards=20).astype(str), cluster.dataset(tmp_path.name)
    taps.loc[5, column] = cell
    dataset.add(written(tmp_path / "a.csv", taps), modes=STORED, drop_incomplete=True)
    with pytest.raises(InputError, match="--missing"):
        dataset.add(written(tmp_path / "b.csv", week(1, cards=20)), missing=[marker])


TIMES = {
    "zoned": ("1970-01-01T00:00:00Z", {"time": "%FT%TZ"}, {"timezone": "Asia/Tokyo", "day_starts": "10:00"}),
    "in a format": ("01Jan1970 0000", {"time": "%d%b%Y %H%M"}, {"time_format": "%d%b%Y %H%M"}),
    "a date beside a clock": ("01/01/1970", {"day": "%d/%m/%Y", "clock": "%T"}, {"date_order": "dmy"}),
    "a clock beside a date": ("00:00:00", {"clock": "%T", "day": "%F"}, {}),
    "of the key": ("1970-01-01 00:00:00", {"sent": "%F %T", "time": "%F %T"}, {"key": ["card", "sent"]}),
}


@pytest.mark.parametrize("kind", TIMES)
def test_a_marker_is_refused_only_in_a_week_that_has_that_time(cluster, tmp_path, kind):
    marker, formats, options = TIMES[kind]
    dataset, modes = (
        cluster.dataset(tmp_path.name),
        [*STORED[:2], "time" if "time" in formats else "day+clock"],
    )
    for number in (0, 1):
        taps = week(number, cards=20)
        taps = taps.assign(**{name: taps.time.dt.strftime(form) for name, form in formats.items()})
        if number:
            assert fit(dataset, 1, cluster=cluster, missing=[marker]).summary.total == len(week(0, cards=20))
            taps.loc[5, next(iter(formats))] = marker
        dataset.add(
            written(tmp_path / f"{number}.csv", taps), modes=modes, no_key=not options.get("key"), **options
        )
    with pytest.raises(InputError, match="would count as missing"):
        fit(dataset, 1, cluster=cluster, missing=[marker])


def test_a_late_marker_must_come_with_those_that_dropped_rows(cluster, tmp_path):
    first, later = week(0, cards=20).replace("Stop 00", "NA"), week(1, cards=20).replace("pass", "-")
    paths = [written(tmp_path / f"{number}.csv", own) for number, own in enumerate((first, later))]
    (dataset := cluster.dataset(tmp_path.name)).add(paths[0], modes=STORED, drop_incomplete=True)
    for command in (partial(fit, dataset, 1, cluster=cluster), partial(dataset.add, paths[1])):
        with pytest.raises(InputError, match="say --missing -,NA,"):
            command(missing=["-"])
    dataset.add(paths[1], missing=["-", "NA"])
    assert verify(fit(dataset, 1, cluster=cluster), paths).agrees


def test_a_card_in_groups_of_four_is_erased(cluster, tmp_path):
    taps = week(0, cards=20)
    taps = taps.assign(card=123456780000 + taps.card.str[1:].astype(int))
    (dataset := cluster.dataset(tmp_path.name)).add(taps, modes=STORED)
    assert dataset.erase({"card": ["1234 5678 0001"]}).rows < len(taps)


def test_a_dating_column_that_chooses_no_rows_costs_none(cluster, tmp_path):
    taps = week(0, cards=20)
    path = written(tmp_path / "a.csv", taps.assign(day=taps.time.dt.strftime("%F").mask(taps.index == 7, "")))
    result = fit(path, 1, cluster=cluster, modes=MODES, dated_by="day", drop_incomplete=True)
    assert result.summary.total == len(taps)
    result = fit(path, 1, cluster=cluster, modes=MODES, dated_by="day")
    assert (result.summary.total, len(result.summary.dates)) == (len(taps), 7)
    assert verify(result, path).agrees


def test_a_dating_column_of_eight_digits_gives_a_period(cluster, tmp_path):
    taps = week(0, cards=20)
    path = written(tmp_path / "a.csv", taps.assign(day=taps.time.dt.strftime("%Y%m%d")))
    assert len(fit(path, 1, cluster=cluster, modes=MODES, dated_by="day").summary.dates) == 7
    integers = pd.read_csv(path, parse_dates=["time"])
    result = fit(integers, 1, cluster=cluster, modes=MODES, dated_by="day", **period(1, 3))
    assert result.summary.total == taps.time.between(at(1), at(4), "left").sum()


@pytest.mark.parametrize("day", [2, 6])
def test_a_day_whose_dating_column_is_empty_is_in_the_period(cluster, tmp_path, day):
    taps = week(0, cards=20)
    days = taps.time.dt.strftime("%F").mask(taps.time.dt.day_of_week == day, "")
    path = written(tmp_path / "a.csv", taps.assign(day=days, issued="2024-05-01"))
    modes = MODES if day == 2 else ["issued", "station", "time:date"]
    assert len(fit(path, 1, cluster=cluster, modes=modes, dated_by="day").summary.dates) == 7
    written(path, taps.assign(day=days, issued="2024-05-01")[days != ""])
    written(path.with_name("b.csv"), taps.assign(day="", issued="2024-05-01")[days == ""])
    assert len(fit(tmp_path, 1, cluster=cluster, modes=MODES, dated_by="day").summary.dates) == 7


def test_rows_without_a_dating_cell_and_with_two_dates_are_refused(cluster, tmp_path):
    taps = week(0, cards=20).assign(issued="2024-05-01")
    written(tmp_path / "a.csv", taps[:300].assign(day=taps.time[:300].dt.strftime("%F")))
    taps[300:].assign(day="").to_parquet(tmp_path / "b.parquet", index=False)
    with pytest.raises(InputError, match="--dated-by issued or --dated-by time"):
        fit(tmp_path, 1, cluster=cluster, modes=["issued:date", "station", "time:date"], dated_by="day")


@pytest.mark.parametrize(("stored", "fitted"), [("06:00", "03:00"), ("06:00", "00:00"), (None, "06:00")])
def test_a_datasets_filter_keeps_its_days_in_a_fit_with_others(cluster, tmp_path, stored, fitted):
    taps = pd.concat([week(0, cards=60), week(1, cards=60)])
    path, dataset = written(tmp_path / "a.csv", taps), cluster.dataset(tmp_path.name)
    dataset.add(path, modes=STORED, day_starts=stored, where="time:hour-of-week!=20..30")
    listed = outages({"station": "Stop 00", "end": str(at(1, 12)), "weight": 0.5})
    modes = ["card", "station", "time:hour"]
    result = fit(dataset, 1, cluster=cluster, modes=modes, day_starts=fitted, unknown=listed, **period(0, 14))
    assert verify(result, path).agrees and verify(result, dataset, cluster=cluster).agrees
    assert (
        fit(path, warm_start=result, cluster=cluster, **period(0, 14)).summary.total == result.summary.total
    )


def test_a_header_may_have_another_order_than_the_modes(feed, cluster, tmp_path):
    (dataset := cluster.dataset(tmp_path.name)).add(feed[0], modes=STORED[::-1], value="paid")
    assert outcome(dataset, cluster, {"columns": [*STORED, "paid"]}) != "refused"
    assert outcome(dataset, cluster, {"columns": [*STORED[::-1], "paid"]}) == "refused"


def test_the_headers_of_later_adds_are_not_taken_for_all(cluster, tmp_path):
    """An add of Parquet notes no header, as an earlier release's add did not."""
    (dataset := cluster.dataset(tmp_path.name)).add(week(0, cards=20), modes=STORED)
    dataset.add(written(tmp_path / "b.csv", week(1, cards=20)[STORED[::-1]]))
    assert outcome(dataset, cluster, {"columns": STORED, "value": None}) != "refused"


def test_a_datasets_fit_may_repeat_the_header(feed, cluster):
    assert outcome(feed[1], cluster, {"columns": [*STORED, "paid"]}) != "refused"


def test_a_list_that_needs_no_order_of_dates_excuses_none(feed, cluster):
    options = {
        "date_order": "mdy",
        "unknown": outages({"station": "Stop 01", "start": str(at(15)), "end": str(at(16))}),
    }
    assert outcome(feed[1], cluster, options) == "refused"


@pytest.mark.parametrize("option", [{"date_order": "mdy"}, {"time_format": "%m/%d/%Y"}], ids="-".join)
def test_a_list_may_be_written_otherwise_than_the_stored_rows(feed, cluster, tmp_path, option):
    plain = outages({"station": "Stop 01", "start": "2025-03-12", "end": "2025-03-19"})
    spelled = outages({"station": "Stop 01", "start": "03/12/2025", "end": "03/19/2025"})
    wanted = outcome(feed[1], cluster, {"unknown": plain})
    assert outcome(feed[1], cluster, {"unknown": spelled, **option}) == wanted != "refused"
    assert outcome(feed[1], cluster, {"unknown": plain, **option}) == "refused"
    (empty := tmp_path / "none.csv").write_text("station,start,end\n")
    assert outcome(feed[1], cluster, {"unknown": empty, **option}) != "refused"


def test_how_a_warm_starts_files_were_written_binds_no_dataset(cluster, tmp_path):
    taps = week(0, cards=20)
    earlier = fit(taps, 1, cluster=cluster, modes=MODES, missing=["-"], drop_incomplete=True)
    (dataset := cluster.dataset(tmp_path.name)).add(taps, modes=STORED)
    assert fit(dataset, warm_start=earlier, cluster=cluster).summary.total == len(taps)
    with pytest.raises(InputError, match="omit --missing"):
        fit(dataset, warm_start=earlier, cluster=cluster, missing=["pass"])


@pytest.fixture(scope="module")
def feed(cluster, tmp_path_factory):
    """Each option of the table changes its tensor, or makes it unreadable, or has nothing to act on."""
    taps = week(2, cards=20)
    taps = taps.assign(
        card=taps.card.str[1:].str.zfill(3),
        station=taps.station.replace("Stop 00", "UNKNOWN"),
        time=taps.time.dt.strftime("%d/%m/%Y %H:%M:%S"),
        paid="1.200",
    )
    path = written(tmp_path_factory.mktemp("feed") / "a.csv", taps)
    (dataset := cluster.dataset("said-and-stored")).add(path, modes=STORED, value="paid")
    return path, dataset


SAID = [
    {"missing": ["UNKNOWN"], "drop_incomplete": True},
    {"missing": ["UNKNOWN"]},
    {
        "missing": ["UNKNOWN"],
        "unknown": outages({"station": "Stop 01", "start": str(at(15)), "end": str(at(16))}),
    },
    {"thousands": "."},
    {"date_order": "mdy"},
    {"time_format": "%m/%d/%Y %H:%M:%S"},
    {"columns": ["station", "card", "time", "fare", "paid"]},
    {"timezone": "Asia/Tokyo"},
    {"strip_zeros": True},
    {"exact_labels": True},
    {"key": ["card", "fare"]},
    {"shape": [50, 0, 0, 0]},
    {"first_index": 1},
]
HARMLESS = [
    {"missing": []},
    {"missing": ["-"], "thousands": ",", "time_format": "%d/%m/%Y %H:%M:%S"},
    {"date_order": "dmy", "drop_incomplete": True, "allow_overlap": True, "trust_lone_quotes": True},
    {"count_rows": True, "value": None, "day_starts": "04:00", "dated_by": "time", **period(15, 3)},
    {"where": ["fare=pass"], "leave_out": {"card": ["003"]}, "value_is": "amount"},
]


def outcome(data, cluster, options):
    try:
        result = fit(data, 1, cluster=cluster, loss="gaussian", **{"modes": MODES, "value": "paid"} | options)
    except InputError:
        return "refused"
    return round(result.summary.total), result.summary.shape, sorted(result.labels("card").to_pylist())


@pytest.mark.parametrize("options", SAID, ids="-".join)
def test_a_datasets_fit_follows_an_option_or_refuses_it(feed, cluster, options):
    path, dataset = feed
    assert (own := outcome(dataset, cluster, options)) == "refused" or own == outcome(path, cluster, options)


@pytest.mark.parametrize("options", HARMLESS, ids="-".join)
def test_it_takes_those_that_the_stored_rows_allow(feed, cluster, options):
    path, dataset = feed
    assert outcome(dataset, cluster, options) == outcome(path, cluster, options) != "refused"


@pytest.mark.parametrize("options", SAID + HARMLESS, ids="-".join)
def test_a_later_add_follows_an_option_or_refuses_it(feed, cluster, tmp_path, options):
    taps = pd.read_csv(feed[0], dtype=str)
    first = written(tmp_path / "taps" / "a.csv", taps)
    (dataset := cluster.dataset(tmp_path.name)).add(first, modes=STORED, value="paid")
    written(first.with_name("b.csv"), taps.assign(time=taps.time.str.replace("/03/", "/04/")))
    try:
        dataset.add(first.parent, **options)
    except InputError:
        return
    assert outcome(dataset, cluster, {}) == outcome(first.parent, cluster, options)
