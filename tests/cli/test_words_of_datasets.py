"""What a dataset has said is not its fits' word, and changes no result that came before it."""

import contextlib

import pandas as pd
import pytest

from elastic_cp import InputError, anomalies, assign, expected, fit, verify
from elastic_cp.tensor.input.columns import time_spellings as spellings
from tests.cli.alike_weeks import MODES, Outage, at, period, week

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
BOTH = ["card", "station", "day:weekday", "time:hour"]
TAPS = pd.concat([week(0, cards=200), week(1, cards=200)], ignore_index=True)
TAPS["day"] = (TAPS.time - pd.Timedelta(hours=4)).dt.date
BY_TIME, BY_DAY = (TAPS.time < at(7)).sum(), TAPS.day.between(at(0).date(), at(6).date()).sum()


@pytest.fixture
def added(cluster, tmp_path):
    def added(name="a", taps=TAPS, **options):
        dataset = cluster.dataset(f"words-{tmp_path.name}{name}")
        taps.to_csv(path := tmp_path / f"{name}.csv", index=False)
        dataset.add(
            path, modes=[own for own in taps if own != "id"], no_key=not options.get("key"), **options
        )
        return dataset

    return added


@pytest.mark.parametrize("mode", ["time:hour", "time:hour-of-week"])
def test_an_outage_of_some_hours_is_not_spread_over_the_service_day(added, cluster, mode):
    outage = Outage(None, at(1, 6), at(1, 11))
    dataset = added(taps=outage.taken_from(TAPS), unknown=outage.listed, dated_by="day")
    asked = {"cluster": cluster, "modes": ["card", "station", mode], **period(0, 14)}
    with pytest.raises(InputError, match="--dated-by time"):
        fit(dataset, 1, **asked)
    result = fit(dataset, 1, dated_by="time", **asked)
    level = sum(expected(result, [result.modes[2]])["expected"].to_pylist())
    assert level == pytest.approx(len(TAPS), abs=120)  # The outage took about 430.


def test_a_later_word_of_the_dataset_leaves_a_result_sound(added, cluster):
    result = fit(added(), 1, cluster=cluster, modes=BOTH[:3], **period(0))
    assert result.summary.total == BY_DAY != BY_TIME
    assert verify(result, added(dated_by="time"), cluster=cluster).agrees


@pytest.mark.parametrize(
    "more",
    [
        {},
        {
            "key": ["card", "id"],
            "where": "station!=Stop 01",
            "unknown": [Outage("Stop 00", at(1), at(2)).listed[0] | {"fare": "pass"}],
        },
    ],
    ids=["plain", "sifted"],
)
def test_files_go_by_the_datasets_column_though_it_is_no_mode(added, cluster, tmp_path, more):
    dataset, file = added(taps=TAPS.assign(id=TAPS.index * 7), dated_by="day", **more), tmp_path / "a.csv"
    modes = ["card", "station", "time:hour", "fare"] if more else MODES
    result = fit(dataset, 1, cluster=cluster, modes=modes, **period(0))
    assert verify(result, file).agrees
    again = fit(file, cluster=cluster, warm_start=result, unknown=more.get("unknown"), **period(0))
    assert again.summary.total == result.summary.total
    assert verify(again, file).agrees
    assert not anomalies(result, file, ["fare"], cluster=cluster, **period(0))
    assert any(assign(result, file, out=tmp_path / "out", cluster=cluster, **period(0)).iterdir())


@pytest.mark.parametrize("modes", [MODES, BOTH], ids=["one", "both"])
def test_another_dataset_goes_by_its_own_column(added, cluster, modes):
    first = fit(added(dated_by="day"), 1, cluster=cluster, modes=modes, **period(0))
    later = fit(added("b", dated_by="time"), cluster=cluster, warm_start=first, **period(0))
    assert (first.summary.total, later.summary.total) == (BY_DAY, BY_TIME)


def test_later_input_needs_nothing_that_only_a_dataset_said(added, cluster):
    asked, plain = {"cluster": cluster, **period(0)}, TAPS.drop(columns="day")
    first = fit(added(dated_by="day", key=list(plain), timezone="Europe/London"), 1, modes=MODES, **asked)
    for data in (plain, dataset := added("b", plain)):
        assert fit(data, warm_start=first, **asked).summary.total == pytest.approx(BY_TIME, abs=1)
    with pytest.raises(InputError, match="omit --key"):
        fit(dataset, warm_start=first, key=list(plain), **asked)


@pytest.mark.parametrize("flaw", ["0000-00-00 00:00:00", "9999-12-31 00:00:00", "2025-03-04 08:00:00Z"])
def test_one_flawed_cell_hides_no_other_rows_dates(cluster, flaw):
    issued = (at(0) + pd.to_timedelta(TAPS.card.str[1:].astype(int) % 14, "D")).dt.date
    taps = TAPS.drop(columns="day").assign(issued=issued, time=[*TAPS.time.astype(str)[:-1], flaw])
    with pytest.raises(InputError, match="--dated-by issued"):
        fit(taps, 1, cluster=cluster, modes=["card", "station", "issued:week"], **period(0))


@pytest.mark.parametrize("text", ["1741000000", "C12-345", "0b1dec52-feb1-4c2e-9d55-3f0a1b2c3d44"])
def test_what_looks_like_no_date_is_not_tried_in_every_format(monkeypatch, text):
    monkeypatch.delattr(spellings, "datetime")
    assert not spellings.is_day(text)


@pytest.mark.parametrize("spelling", spellings._DAY_FORMATS)
def test_but_every_format_is_still_read(spelling):
    for day in pd.date_range("2024-01-01", "2024-12-31", freq="11D"):
        text = day.strftime(spelling)
        for own in {text, text.upper(), text.lstrip("0").replace(" 0", "  ").replace("-0", "-")}:
            assert spellings.day_number(own, "dmy") == (day.date() - spellings.EPOCH_DAY).days


def test_anomalies_holds_no_part_of_the_rows_against_all(cluster, tmp_path):
    TAPS.to_csv(file := tmp_path / "taps.csv", index=False)
    result = fit(file, 1, cluster=cluster, modes=MODES[:3], **period(0))
    with pytest.raises(InputError, match="--where fare=pass keeps"):
        anomalies(result, file, ["station"], where="fare=pass", **period(7))
    trials = pd.concat([TAPS, TAPS.assign(fare="trial")])
    assert not anomalies(result, trials, ["station"], where="fare!=trial", **period(0))
    file.unlink()
    with pytest.raises(InputError, match="without --where fare=pass"):
        anomalies(result, TAPS, ["station"], where="fare=pass", **period(7))


def test_nor_does_it_once_the_results_input_is_gone(cluster, tmp_path):
    TAPS.to_csv(file := tmp_path / "taps.csv", index=False)
    result = fit(file, 1, cluster=cluster, modes=MODES[:3], **period(0))
    file.unlink()
    tenth = TAPS.assign(fare=["pass" if row % 10 == 0 else "cash" for row in range(len(TAPS))])
    with contextlib.suppress(InputError):
        assert not anomalies(result, tenth, ["weekday"], where="fare=pass", **period(7))


@pytest.mark.parametrize("option", ["leave_out", "where"])
def test_a_fit_may_repeat_a_list_that_has_an_erased_rider(added, cluster, tmp_path, option):
    (staff := tmp_path / "staff.txt").write_text("C1\nC2\n")
    listing = {option: f"card!=@{staff}" if option == "where" else {"card": ["C1", "C2"]}}
    (dataset := added(**listing)).erase({"card": ["C1"]})
    result = fit(dataset, 1, cluster=cluster, modes=MODES, **listing, **period(0, 14))
    assert result.summary.total == (~TAPS.card.isin(["C1", "C2"])).sum()
    assert verify(result, dataset, cluster=cluster).agrees
    assert "C2" not in fit(added("b"), cluster=cluster, warm_start=result).labels("card").to_pylist()
