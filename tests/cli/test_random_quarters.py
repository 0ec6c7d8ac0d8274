"""Through random quarters, each figure of a comparison is a plain count of the rows on the dates it names."""

import html
import re
import warnings
from dataclasses import dataclass

import numpy as np
import pandas as pd
import pytest

from elastic_cp import anomalies, changes, expected, fit, track
from tests.cli.alike_weeks import MODES, STATIONS, Outage, at, period, week
from tests.cli.running import run_json
from tests.cli.spread_cluster import spread_cluster
from tests.client.test_report import what_changed
from tests.gateway.site import Gateway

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

    def without_the_outages_weekday(self, table):
        """For sums over stations: the dark one lacks that weekday in every week, if its date is compared."""
        has_it = str(self.outage.start.date()) in table.schema.metadata[b"after_dates"].decode()
        is_out = (self.taps.station == self.outage.station) & (
            self.taps.time.dt.day_of_week == self.outage.start.day_of_week
        )
        return Quarter(**vars(self) | {"taps": self.taps[~(is_out & has_it)]})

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


@pytest.fixture(scope="module")
def cluster_folder(tmp_path_factory):
    return tmp_path_factory.mktemp("cluster")


@pytest.fixture(scope="module")
def cluster(cluster_folder):
    with spread_cluster(cluster_folder, 3) as running:
        yield running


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
        weekday=taps.time.dt.day_of_week.astype(str),
        hour=taps.time.dt.hour.astype(str),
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


def numbers(texts):
    return [int(own.replace(",", "")) for own in texts]


def assert_reported(quarter, table, text):
    """It names the dates of the `table`, and has their counts."""
    after, before = (table.schema.metadata[key].decode() for key in (b"after_dates", b"before_dates"))
    assert re.findall(r"\d{4}-\d\d-\d\d", text)[:4] == [after[:10], after[-10:], before[:10], before[-10:]]
    total = quarter.without_the_outages_weekday(table).sides(table, "fare").sum()
    steady = re.search(rf"(?:input|period) has {NUMBER} \w+, after {NUMBER}", text)
    figures = steady.groups()[::-1] if steady else re.search(rf"from {NUMBER} to {NUMBER} \[", text).groups()
    assert numbers(figures) == pytest.approx(total, abs=0.51) and "empty cell" not in text
    truth = quarter.sides(table, "station", [quarter.outage.station])
    found = re.findall(rf"(Stop \d\d|Quay|Newtown) has [^.]*?from {NUMBER} to {NUMBER}", text)
    for name, *figures in found:
        assert numbers(figures) == pytest.approx(truth.loc[name], abs=0.51)
    figured = table.to_pandas().query("listed and before > 0 and after > 0").label.dropna()
    assert len(found) >= min(4, np.count_nonzero(figured != WITHHELD))
    new = re.findall(rf"(Quay|Newtown) is new, with {NUMBER}", text)
    assert all([0, *numbers([own])] == list(truth.loc[name]) for name, own in new)


def test_the_report_has_the_dates_and_figures_of_the_table(quarter, series):
    for result in series:
        assert_reported(quarter, asked(result, by="station"), what_changed(result))


def test_the_command_a_later_input_and_a_copy_have_them_too(cluster, quarter, series, tmp_path):
    table, dark = asked(series[2], by="station"), [quarter.outage.station]
    assert run_json("changes", series[2].path, "--by", "station") == table.to_pylist()
    of_input = asked(series[1], data=quarter.source, by="station", cluster=cluster, **period(35))
    assert len(assert_counted(of_input, quarter.sides(of_input, "station", dark))) <= 4
    of_a_copy = asked(series[-1].strip(tmp_path / "copy"), by="station")
    rows = (
        of_a_copy.to_pandas().set_index("label")[["before", "after"]].drop([WITHHELD, None], errors="ignore")
    )
    assert len(rows) > 12
    assert rows.to_numpy() == pytest.approx(
        quarter.sides(of_a_copy, "station", dark).loc[rows.index].to_numpy()
    )


@pytest.fixture(scope="module")
def page_of(cluster, cluster_folder, tmp_path_factory):
    token = cluster.add_token("viewer", "viewer")
    with Gateway(cluster_folder, tmp_path_factory.mktemp("gateway")) as gateway:
        yield lambda result, page: gateway.request(
            "GET", f"/jobs/{result.summary.job}/{page}", token
        ).body.decode()


def test_the_gateways_pages_have_them_too(quarter, series, page_of):
    for result in series[-2:]:
        table, page = asked(result, by="station"), page_of(result, "changes?by=station")
        after, before = (table.schema.metadata[key].decode() for key in (b"after_dates", b"before_dates"))
        assert all(f"{own[:10]} to {own[-10:]}" in page for own in (after, before))
        truth = quarter.sides(table, "station", [quarter.outage.station])
        cells = re.findall(rf"<bdi>([^<]+)</bdi></td>\s*<td[^>]*>{NUMBER}</td>\s*<td[^>]*>{NUMBER}<", page)
        rows = {name: numbers(own) for name, *own in cells if name != "(all together)"}
        assert np.sum(list(rows.values()), axis=0) == pytest.approx(truth.sum(), abs=len(rows) / 2)
        assert all(
            own == pytest.approx(truth.loc[name], abs=0.51) for name, own in rows.items() if name != WITHHELD
        )
        report = html.unescape(re.sub("<[^>]+>", "", page_of(result, "report")))
        assert_reported(
            quarter, table, " ".join(report.split("What changed")[1].split("Overview")[0].split())
        )


def test_districts_fares_and_weekdays_have_all_their_stations(quarter, series):
    for result in series:
        for by, more in (("district", {"lookup": LOOKUP}), ("fare", {}), ("weekday", {})):
            table = asked(result, by=by, **more)
            assert not assert_counted(table, quarter.without_the_outages_weekday(table).sides(table, by))


def test_hours_are_counted_on_the_days_on_which_the_clocks_had_them(quarter, series):
    for result in series:
        table = asked(result, by="hour")
        truth = quarter.without_the_outages_weekday(table).sides(table, "hour").drop("1")
        assert_counted(table.filter(np.array(table["label"].to_pylist()) != "1"), truth)


def test_components_add_up_to_the_total_and_to_all_that_a_tracked_week_observed(quarter, series):
    for result in series:
        table = asked(result, by="component")
        rows = table.to_pandas().dropna(subset="label")
        total = quarter.without_the_outages_weekday(table).sides(table, "fare").sum()
        assert [rows.before.sum(), rows.after.sum()] == pytest.approx(list(total), abs=1)
    with warnings.catch_warnings(action="ignore"):
        tracked = track(series).to_pandas()
    for (since, until), own in tracked.groupby(["since", "until"]):
        count = quarter.taps.date.between(str(since), str(until)).sum()
        assert own.weight.isna().any() or own.weight.sum() / own.share.sum() == pytest.approx(count, abs=1)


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
    with warnings.catch_warnings(record=True, action="always") as notes:
        table = expected(series[0], ["station"], beside=quarter.taps[[*quarter.taps][:5]], **period(42))
    counts = quarter.count([str(at(day).date()) for day in range(42, 49)], "station")
    rows = table.to_pandas().set_index("station").observed
    rest = sum(numbers(re.findall(rf"leaves out {NUMBER}", " ".join(str(own.message) for own in notes))))
    assert (rows == counts.reindex(rows.index, fill_value=0)).all() and rows.sum() + rest == counts.sum()
    assert found
    for own in found:
        day, station = own.labels.get("weekday"), own.labels["station"]
        counts = quarter.count(dates if day is None else [dates[day]], "station")
        assert own.observed == (counts.get(station, 0) if station else counts.sum())
