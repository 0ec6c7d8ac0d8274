"""A report names its outages, marks what is filled in, and gives each station its own figures."""

import re

import pandas as pd
import pytest

from elastic_cp import fit
from tests.cli.alike_weeks import MODES, Outage, at, period, week
from tests.cli.travellers import text_of

MORNING, WEEKEND = Outage("Stop 00", at(1, 6), at(1, 11.5)), Outage(None, at(5), at(7))
TAPS = WEEKEND.taken_from(MORNING.taken_from(week(0)))


@pytest.fixture(scope="module")
def result(cluster):
    return fit(TAPS, 3, cluster=cluster, modes=MODES, unknown=MORNING.listed + WEEKEND.listed, **period(0))


def entry(result, station):
    return re.search(f"{station} (.*?) c\\d", text_of(result).split("their components")[1])[1]


def test_outages_are_named_with_their_times_and_the_largest_comes_first(result):
    assert (
        "The 2 outages Everything: all of Sat 2025-03-08 to Sun 2025-03-09. "
        "Stop 00: Tue 2025-03-04 from 06:00 to 11:30."
    ) in text_of(result)


def test_private_labels_and_dates_of_outages_are_not_named(result):
    assert "one of the stations: Tue 2025-03-04" in text_of(result, hide="station")
    text = text_of(result, hide="hour-of-week")
    assert "Stop 00: Tue from 06:00 to 11:30" in text and "2025-03" not in text


def test_of_many_outages_the_largest_are_listed(cluster):
    outages = [Outage(f"Stop {number:02}", at(2, 8), at(2, 9 + number)) for number in range(3, 15)]
    listed = [own for each in outages for own in each.listed]
    text = text_of(fit(week(0), 3, cluster=cluster, modes=MODES, unknown=listed, **period(0)))
    assert "The 10 largest of 12 outages" in text


def test_unknown_hours_are_hatched_and_others_are_not(result, cluster):
    hatched = re.findall(
        r'class="unknown"[^>]*><title>(\w+ \d\d):00: (not observed)?', result.report().read_text()
    )
    assert {hour[:3] for hour, is_whole in hatched if is_whole} == {"Sat", "Sun"}
    assert {hour for hour, is_whole in hatched if not is_whole} == {f"Tue {hour:02}" for hour in range(6, 12)}
    whole = fit(week(0), 3, cluster=cluster, modes=MODES)
    page = whole.report().read_text()
    assert 'class="unknown"' not in page and "†" not in page


def test_a_figure_is_marked_where_it_is_filled_in(cluster):
    result = fit(MORNING.taken_from(week(0)), 3, cluster=cluster, modes=MODES, unknown=MORNING.listed)
    text, main = text_of(result), result.matrix("station")[0].argmax()
    marked = [f"{weight:,.0f}†" in text for weight in result.weights]
    assert marked == [number == main for number in range(3)]
    assert re.search(r"Stop 00 [\d.]+%†", text) and not re.search(r"Stop 01 ?[\d.]+%†", text)


def test_a_station_has_its_observed_count_and_its_own_busiest_hour(result, cluster, tmp_path):
    assert entry(result, "Stop 00").startswith(f"{(TAPS.station == 'Stop 00').sum():,} observed")
    taps = week(0)
    rush = taps[:400].assign(station="Stop 05", time=at(2, 3))  # No component of rank 1 has this hour.
    result = fit(pd.concat([taps, rush]), 1, cluster=cluster, modes=MODES, allow_overlap=True)
    for each in (result, result.strip(tmp_path / "copy")):
        assert re.fullmatch(
            r"[\d,]+ busiest at (03:00 and 1[789]:00|1[789]:00 and 03:00)", entry(each, "Stop 05")
        )
        assert re.fullmatch(r"[\d,]+ busiest at 0[789]:00", entry(each, "Stop 00"))
