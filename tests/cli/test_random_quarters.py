"""Through random quarters, each figure of a comparison is a plain count of the rows on the dates it names."""

import re
import warnings
from dataclasses import dataclass

import numpy as np
import pandas as pd
import pytest

from elastic_cp import anomalies, changes, expected, fit
from tests.cli.alike_weeks import MODES, STATIONS, Outage, at, period, week
from tests.client.test_report import what_changed

ZONE, WEEKS = "Europe/London", 7
"""Its clocks skip 01:00 on the fourth Sunday."""
WITHHELD = "(withheld)"
DISTRICTS = {own: f"D{number % 4}" for number, own in enumerate([*STATIONS, "Newtown", "Quay"])}
LOOKUP = {"station": pd.DataFrame({"station": list(DISTRICTS), "district": list(DISTRICTS.values())})}
NUMBER = r"(\d[\d,]*\d|\d)"


@dataclass
class Quarter:
    taps: pd.DataFrame
    """Without those of erased riders."""
    source: str
    outage: Outage
    holiday: str

    def count(self, dates, by):
        return self.taps[self.taps.date.isin(dates)].groupby(by).size()

    def sides(self, table, by, dark=()):
        """Each weekday's earlier mean and later count. The `dark` labels lack the outage's date."""
        after, before = (
            table.schema.metadata[key].decode().split(",") for key in (b"after_dates", b"before_dates")
        )
        labels = sorted(self.taps[by].unique())
        counts = (
            self.taps.groupby(["date", by]).size().unstack().reindex(index=after + before, columns=labels)
        )
        counts = counts.fillna(0)
        for label in dark:
            counts.loc[counts.index == str(self.outage.start.date()), label] = np.nan
        means = counts.loc[before].groupby(pd.to_datetime(before).day_of_week).mean()
        means = means.loc[pd.to_datetime(after).day_of_week].set_axis(after)
        is_seen = means.notna() & counts.loc[after].notna()
        return pd.DataFrame({"before": means[is_seen].sum(), "after": counts.loc[after][is_seen].sum()})


@pytest.fixture(scope="module", params=[1, 2, 3])
def quarter(request, cluster):
    random = np.random.default_rng(request.param)
    taps = pd.concat([week(number, request.param, 900) for number in range(WEEKS)], ignore_index=True)
    closed, renamed, dark = random.choice(STATIONS, 3, replace=False).tolist()
    day, chance = (taps.time - at(0)).dt.days, random.random(len(taps))
    holiday, opening, dark_day = random.integers(5), 7 * random.integers(4, WEEKS), 42 + random.integers(7)
    taps.loc[(taps.station == renamed) & (day >= random.integers(21, 35)), "station"] = "Quay"
    taps.loc[(chance > 0.96) & (day >= opening), "station"] = "Newtown"
    taps.loc[taps.index[day == opening - 2][:3], "station"] = "Newtown"
    is_gone = (
        (taps.station == closed) & (day >= 42) & (taps.card != taps.card[taps.station == closed].iloc[-1])
    )
    is_gone |= (day == holiday) & (chance < 0.6) | (day == 27) & (taps.time.dt.hour == 1)
    outage = Outage(dark, at(dark_day), at(dark_day + 1))
    taps = outage.taken_from(taps[~is_gone]).assign(exit=lambda own: "Exit " + own.card.str[-1])
    dataset, erased = cluster.dataset(f"quarter-{request.param}"), [f"C{card}" for card in range(12)]
    columns = ["card", "station", "exit", "time", "fare"]
    dataset.add(taps, modes=columns, no_key=True, timezone=ZONE, unknown=outage.listed)
    dataset.erase({"card": erased})
    taps = taps[~taps.card.isin(erased)]
    taps = taps.assign(
        date=taps.time.dt.strftime("%Y-%m-%d"),
        district=taps.station.map(DISTRICTS),
        route=taps.station + " → " + taps.exit,
    )
    return Quarter(taps, f"dataset:{dataset.name}", outage, str(at(holiday).date()))


@pytest.fixture(scope="module")
def series(cluster, quarter):
    """Four weeks, then each later week from the one before, and last a window that has moved on."""
    results = [fit(quarter.source, 2, modes=MODES, cluster=cluster, **period(0, 28))]
    for number in range(4, WEEKS):
        results.append(fit(quarter.source, warm_start=results[-1], cluster=cluster, **period(7 * number)))
    return [*results, fit(quarter.source, warm_start=results[0], cluster=cluster, **period(14, 35))]


def asked(result, **question):
    with warnings.catch_warnings(action="ignore"):
        return changes(result, **question)


def assert_counted(table, truth):
    """Gives the labels that are withheld."""
    rows = table.to_pandas().dropna(subset="label").set_index("label")[["before", "after"]]
    shown = rows.drop(WITHHELD, errors="ignore")
    assert shown.to_numpy() == pytest.approx(truth.loc[shown.index].to_numpy())
    assert rows.sum().to_numpy() == pytest.approx(truth.sum().to_numpy())
    return set(truth.index[truth.any(axis=1)]) - set(shown.index)


def test_stations_are_counted_and_add_up_and_only_those_of_few_riders_and_a_cover_are_withheld(
    quarter, series
):
    for result in series:
        table = asked(result, by="station")
        withheld = assert_counted(table, quarter.sides(table, "station", [quarter.outage.station]))
        assert len(withheld) <= 4 and quarter.holiday not in table.schema.metadata[b"before_dates"].decode()
        for key in (b"after_dates", b"before_dates"):
            taps = quarter.taps[quarter.taps.date.isin(table.schema.metadata[key].decode().split(","))]
            riders = taps.groupby("station").card.nunique()
            assert set(riders.index[riders < 10]) <= withheld
            assert not 0 < taps.card[taps.station.isin(withheld)].nunique() < 10


def test_the_report_has_the_figures_of_the_table(quarter, series):
    for result in series:
        truth = quarter.sides(asked(result, by="station"), "station", [quarter.outage.station])
        text = what_changed(result)
        for name, *figures in re.findall(
            rf"(Stop \d\d|Quay|Newtown) has [^.]*?from {NUMBER} to {NUMBER}", text
        ):
            assert [int(own.replace(",", "")) for own in figures] == pytest.approx(truth.loc[name], abs=0.51)
        assert "empty cell" not in text


def test_districts_and_fares_have_all_their_stations(quarter, series):
    for result in series:
        for by, more in (("district", {"lookup": LOOKUP}), ("fare", {})):
            table, dark = asked(result, by=by, **more), quarter.outage
            has_it = str(dark.start.date()) in table.schema.metadata[b"after_dates"].decode()
            is_out = (quarter.taps.station == dark.station) & (
                quarter.taps.time.dt.day_of_week == dark.start.day_of_week
            )
            rest = Quarter(**vars(quarter) | {"taps": quarter.taps[~(is_out & has_it)]})
            assert not assert_counted(table, rest.sides(table, by))


@pytest.mark.parametrize(("mode", "by"), [("district", "district"), ("station+exit", "route")])
def test_an_outage_leaves_out_only_the_labels_that_are_made_from_its_station(cluster, quarter, mode, by):
    options = {"lookup": LOOKUP} if by == "district" else {}
    modes = ["card", mode, "time:hour-of-week"]
    result = fit(quarter.source, 1, modes=modes, public=[mode], cluster=cluster, **options, **period(21, 28))
    touched = quarter.taps[by][quarter.taps.station == quarter.outage.station].unique()
    table = asked(result, by=mode)
    assert not assert_counted(table, quarter.sides(table, by, touched))


def test_the_hour_that_the_clocks_skip_is_not_compared(series):
    with pytest.warns(UserWarning, match="clocks"):
        rows = {row["label"]: row for row in changes(series[0], by="hour-of-week").to_pylist()}
    assert rows["145"]["after"] is None and rows["146"]["after"]


def test_what_is_beside_a_model_or_an_anomaly_is_counted(quarter, series):
    named, dates = period(35), [str(at(day).date()) for day in range(35, 42)]
    with warnings.catch_warnings(action="ignore"):
        table = expected(
            series[0], ["district"], beside=quarter.taps[[*quarter.taps][:5]], lookup=LOOKUP, **named
        )
        found = anomalies(series[0], quarter.taps[[*quarter.taps][:5]], ["station"], **named)
    assert (
        table.to_pandas().set_index("district").observed.to_dict()
        == quarter.count(dates, "district").to_dict()
    )
    assert found
    for own in found:
        day, station = own.labels.get("weekday"), own.labels["station"]
        counts = quarter.count(dates if day is None else [dates[day]], "station")
        assert own.observed == (counts.get(station, 0) if station else counts.sum())
