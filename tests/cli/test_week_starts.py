"""Numbered days and hours of the week stay numbers until `--week-starts` says how they count."""

import pytest

from elastic_cp import InputError, anomalies, expected, fit
from elastic_cp.client.options import checked
from elastic_cp.client.pages.profiles import profiles_by_component, signs_of
from elastic_cp.client.results.modes import hours_at, time_of
from elastic_cp.tensor.days.calendar import Numbering
from tests.cli.alike_weeks import week

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
MODES = ["card", "station", "weekday"]
NUMBERINGS = {"monday": (0, 0), "Mon=1": (0, 1), "sunday": (6, 0), "sun": (6, 1), "saturday=0": (5, 0)}


def numbered(taps, start=6, first=0):
    days = (taps.time.dt.day_of_week - start) % 7
    return taps.assign(weekday=days + first, hour_of_week=24 * days + taps.time.dt.hour)


def profile_of(result, mode):
    return profiles_by_component(result, {mode: signs_of(result, mode)})[0][0]


@pytest.mark.parametrize("mode", ["weekday", "hour_of_week"])
def test_no_day_is_named_without_the_word(cluster, mode):
    result = fit(numbered(week(0, cards=40)), 1, cluster=cluster, modes=[*MODES[:2], mode])
    assert time_of(result, mode) is None
    assert all(label.isdigit() for label in profile_of(result, mode).labels)


@pytest.mark.parametrize("said", NUMBERINGS)
def test_a_closed_monday_is_found_under_the_tables_own_number(cluster, said):
    before, after = (numbered(week(n), *NUMBERINGS[said]) for n in (0, 1))
    monday = Numbering(*NUMBERINGS[said]).label(0, "weekday")
    result = fit(before, 1, cluster=cluster, modes=MODES, week_starts=said)
    shown = profile_of(result, "weekday")
    shares = before.time.dt.day_of_week.value_counts(normalize=True).sort_index()
    assert shown.labels == ["Mon", "Tue", "Wed", "Thu", "Fri", "Sat", "Sun"]
    assert shown.values == pytest.approx(shares.tolist(), abs=1e-3)
    shut = after[(after.station != "Stop 00") | (after.time.dt.day_of_week != 0)]
    assert anomalies(result, shut, MODES[1:])[0].labels == {"station": "Stop 00", "weekday": monday}


def test_hours_from_sunday_are_drawn_and_summed_on_their_days(cluster):
    taps = numbered(week(0, cards=60))
    own = fit(taps, 1, cluster=cluster, modes=["card", "hour_of_week"], week_starts="sunday")
    timed = fit(taps, 1, cluster=cluster, modes=["card", "time:hour-of-week"], week_starts="sunday")
    drawn, usual = profile_of(own, "hour_of_week"), profile_of(timed, "hour-of-week")
    assert (drawn.labels, drawn.values) == (usual.labels, pytest.approx(usual.values, abs=1e-3))
    by_day = taps.time.dt.day_of_week.value_counts().sort_index().tolist()
    for result in own, timed:
        assert expected(result, "weekday")["expected"].to_pylist() == pytest.approx(by_day, rel=0.01)


def test_working_days_alone_need_the_first_days_number(cluster):
    taps = numbered(week(0, cards=40)).query("1 <= weekday <= 5")
    assert time_of(fit(taps, 1, cluster=cluster, modes=MODES, week_starts="sunday"), "weekday") is None
    result = fit(taps, 1, cluster=cluster, modes=MODES, week_starts="sunday=0")
    days = dict(zip(result.labels("weekday").to_pylist(), hours_at(result, "weekday") // 24, strict=True))
    assert days == {1: 0, 2: 1, 3: 2, 4: 3, 5: 4}


def test_datasets_and_results_remember_the_word(cluster, tmp_path):
    weeks, dataset = [numbered(week(n, cards=40)) for n in range(3)], cluster.dataset(tmp_path.name)
    dataset.add(weeks[0][[*MODES, "time"]], modes=[*MODES, "time"])
    dataset.add(weeks[1][[*MODES, "time"]], week_starts="sunday")
    dataset.add(weeks[2][[*MODES, "time"]])
    stored = fit(dataset, 1, cluster=cluster, modes=MODES)
    for result in stored, fit(weeks[2], cluster=cluster, warm_start=stored):
        assert hours_at(result, "weekday")[result.labels("weekday").to_pylist().index(1)] == 0


@pytest.mark.parametrize("said", ["", "1", "sunday=2", "sunday=", "weekend"])
def test_other_words_are_refused(said):
    with pytest.raises(InputError, match="--week-starts takes"):
        checked(1, {"week_starts": said})


@pytest.mark.parametrize(("time", "size"), [("weekday", 7), ("hour-of-week", 168)])
def test_labels_and_places_undo_each_other(time, size):
    for numbering in (Numbering(start, first) for start in range(7) for first in (0, 1)):
        assert [numbering.place(numbering.label(at, time), time) for at in range(size)] == list(range(size))
