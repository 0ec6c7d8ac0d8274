"""A lone rider is planted in random feeds. No route gives a viewer or an analyst that label or its counts."""

import itertools
import json
import re
from collections import Counter
from functools import partial

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest

import elastic_cp
from elastic_cp import Forbidden
from elastic_cp.client.remote.connection import Connection
from elastic_cp.client.remote.wire import HELLO
from elastic_cp.gateway.rules import RULES
from tests.cli.running import taps
from tests.gateway.site import running_site, text_under, unpacked
from tests.gateway.test_privacy import attempt

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
LABELS = "Wilhelmina", "Quaggy Hollow"
"""The rider's and its station's. They have no digit, quote or slash by which a message could know them."""
NIGHT = {"where": ["tapped_at:hour=3", "tapped_at:weekday!=wed"]}
"""The crowd is out at that hour on Wednesdays. A sum that has only one rider is a limit of aggregates."""
_OF_NO_RIDER = re.compile(rb"""\b(pid|\w*bytes\w*|size)(=|": ?|(\{.*?\})? )[\d.]+""")
_TOTAL_OF_ERASURES = re.compile(rb'erased_rows(=\d+|": \{\s*"rows": \d+)')
"""It is the difference between the dataset's rows before and after, which the manual states as a limit."""


class Feed:
    """Two weeks of a crowd. In the first, the lone rider makes `count` taps, and `at_night` of them alone."""

    def __init__(self, seed, column):
        random, self.column, self.trips = np.random.default_rng(seed), column, itertools.count()
        self.count, self.at_night = int(random.integers(1650, 1690)), int(random.integers(1550, 1600))
        hours = np.where(np.arange(self.count) < self.at_night, 3, random.choice([8, 13, 17], self.count))
        days = random.choice([0, 1, 3, 4, 5, 6], self.count)
        seconds = (days * 24 + hours) * 3600 + random.integers(3600, size=self.count)
        times = np.datetime64("2025-03-03T00:00:00") + seconds.astype("timedelta64[s]")
        names = [column, "station", "tapped_at", "fare"]
        self.lone = pa.table([*([own] * self.count for own in LABELS), times, ["pass"] * self.count], names)
        self.weeks = [taps(week, int(random.integers(500, 700))).rename_columns(names) for week in range(2)]
        for week, rows in enumerate(self.weeks):
            night = np.datetime64(f"2025-03-{5 + 7 * week:02}T03:00:00") + random.integers(3600, size=500)
            self.weeks[week] = pa.concat_tables([rows, rows[:500].set_column(2, "tapped_at", [night])])
        self.without = {"modes": ["station", "tapped_at:15min", "tapped_at:date"], "public": ["date"]}
        self.having = {"modes": [column, "station", "tapped_at:hour-of-week", "fare"]}

    def stored(self, rows, **more):
        """The arguments of an add. Some feeds have a column that could pass for the riders'."""
        own = {"no_key": True, "equal_rows_are_usual": True} | more
        if self.column == "account":
            rows = rows.append_column("passengers", [np.arange(len(rows)) % 3])
        if self.column == "smartcard":
            rows = rows.append_column("fahrt", [[f"F{next(self.trips):x}z" for _ in range(len(rows))]])
            own["riders"] = self.column
        return own | {"data": rows, "modes": rows.column_names}

    def found_in(self, text):
        text = _TOTAL_OF_ERASURES.sub(b"", _OF_NO_RIDER.sub(b"", text))
        counts = (
            rf"(?<![\w.,:-])1,?{own % 1000:03}(\.0)?(?![\w:-]|[.,]\d)" for own in (self.count, self.at_night)
        )
        sought = "|".join([*" ".join(LABELS).split(), *counts])
        return [text[max(0, own.start() - 80) : own.end() + 20] for own in re.finditer(sought.encode(), text)]


def operators_jobs(cluster, feed, folder):
    """Returns those of the crowd. The others have only the lone rider, and load in all three ways."""
    both = pa.concat_tables([feed.weeks[0], feed.lone, feed.weeks[1]])
    cluster.dataset("crowd").add(**feed.stored(both))
    cluster.dataset("one").add(**feed.stored(feed.lone))
    cluster.dataset("chosen").add(**feed.stored(both, where={feed.column: LABELS[0]}))
    pq.write_table(feed.lone, file := folder / f"{LABELS[0]}.parquet")
    submit, places = cluster.submit, feed.without | {"public": ["date", "station"]}
    alone = [
        submit("dataset:crowd", 1, **NIGHT, **feed.without),
        submit("dataset:crowd", 1, **NIGHT, modes=["station+fare", "tapped_at:date"]),
        submit("dataset:crowd", 1, **NIGHT, **feed.having),
        submit("dataset:crowd", 1, where={"station": LABELS[1]}, **places),
        submit("dataset:crowd", 1, where={feed.column: LABELS[0]}, **feed.without),
        submit("dataset:one", 1, modes=["fare", "tapped_at:hour-of-week"], public=["fare"]),
        submit("dataset:chosen", 1, **feed.without),
        submit(file, 1, **feed.without),
        submit(file, 1, **feed.having),
    ]
    crowds = [
        submit("dataset:crowd", 1, **feed.having),
        submit("dataset:crowd", 1, where={"station": ["Zoo", "Mill Lane", "Exchange", LABELS[1]]}, **places),
        submit("dataset:crowd", 1, where="fare=pass", modes=["station+fare", "tapped_at:hour"]),
    ]
    earlier = alone[5].finish(folder / "earlier")
    crowds.append(submit("dataset:crowd", warm_start=earlier, since="2025-03-10"))
    for job in (*alone, *crowds):
        job.wait()
    return [job.id for job in crowds]


def analysts_answers(analyst, feed, job, folder):
    on, result = {"cluster": analyst}, analyst.job(job).export(folder / "asked")
    got = []
    for data, chosen in (("one", {}), ("chosen", {}), ("crowd", NIGHT)):
        for modes in (feed.having, feed.without):
            got.append(attempt(elastic_cp.fit, f"dataset:{data}", 1, folder / "own", **modes, **chosen, **on))
            assert isinstance(got[-1], Forbidden)
    questions = (
        partial(elastic_cp.inspect, **feed.having),
        partial(elastic_cp.score, result),
        partial(elastic_cp.changes, result, by="station"),
        partial(elastic_cp.anomalies, result, by=["station"], since="2025-03-10"),
        partial(elastic_cp.assign, result, summary=True),
    )
    got += [attempt(own, data, **on) for data in ("dataset:one", "dataset:crowd") for own in questions]
    assert not any(isinstance(own, elastic_cp.ElasticError) for own in got[-5:]), got[-5:]
    return repr([own.to_pylist() if isinstance(own, pa.Table) else own for own in got]).encode()


def analysts_jobs(analyst, feed, folder):
    """Returns the two that are kept, and what it is told as it steers them and others."""
    first = analyst.submit("dataset:crowd", 1, until="2025-03-09", **feed.having)
    result = first.finish(folder)
    later, extra = (analyst.submit("dataset:crowd", warm_start=result, since="2025-03-10") for _ in range(2))
    later.wait()
    calls = (
        extra.cancel,
        extra.restart,
        extra.wait,
        extra.delete,
        partial(analyst.delete, extra.id),
        partial(analyst.delete_older_than, "1d", mine=True),
        partial(first.trace, folder / "trace.json"),
        partial(elastic_cp.verify, result, "dataset:crowd", cluster=analyst),
        partial(elastic_cp.expected, result, ["station"], beside="dataset:crowd", cluster=analyst),
    )
    return [first.id, later.id], repr([*map(attempt, calls)]).encode()


def everything(site, who, folder):
    """All that the token can read, as bytes."""
    cluster, paths = site.of(who), ["/", "/metrics", "/fit"]
    got = [cluster.jobs(), cluster.survey(), cluster.machines(), cluster.datasets()]
    got += [cluster.nodes(), cluster.overview(), cluster.wait_for_ledger(30)]
    got += [cluster.dataset(own.name).show() for own in site.cluster.datasets()]
    for job in (cluster.job(own.job) for own in site.cluster.jobs()):
        got += map(
            attempt, (job.status, job.wait, job.logs, job.versions, partial(job.export, folder / job.id))
        )
        paths += [f"/jobs/{job.id}/{page}" for page in ("report", "changes")] * (who == "viewer")
    pages = [site.gateway.request("GET", path, site.tokens[who]).body for path in paths]
    return b"\n".join([unpacked(repr(got).encode()), *pages, text_under(folder), *sums_facts(folder)])


def sums_facts(folder):
    return [repr(pq.read_schema(own).metadata).encode() for own in folder.glob("*/sums/*/*.parquet")]


def rest_by_day(result):
    """The totals of all stations, less those of the shown ones."""
    rest = Counter()
    for table in map(pq.read_table, (result / "sums/own").iterdir()):
        axes = {"%day", "%hour", "station", "fare"}.intersection(table.column_names)
        sign = {frozenset(["%day", "%hour"]): 1, frozenset(["%day", "station"]): -1}.get(frozenset(axes), 0)
        for row in table.to_pylist() if sign else ():
            rest[row["%day"]] += sign * row["%sum"]
    return rest


@pytest.fixture
def site(tmp_path_factory):
    with running_site(tmp_path_factory.mktemp("site")) as running:
        yield running


@pytest.mark.parametrize(("seed", "column"), list(enumerate(["card", "account", "smartcard"])))
def test_no_route_shows_a_lone_rider(site, tmp_path, monkeypatch, seed, column):
    cluster, feed, routes, call = site.cluster, Feed(seed, column), set(), Connection.call
    crowds = operators_jobs(cluster, feed, tmp_path)
    assert len(feed.found_in(everything(site, "private-viewer", tmp_path / "private"))) > 20
    monkeypatch.setattr(
        Connection, "call", lambda own, name, *rest: routes.add(name) or call(own, name, *rest)
    )
    own_jobs, told = analysts_jobs(site.of("analyst"), feed, tmp_path / "own")
    crowds += own_jobs
    assert feed.found_in(told) == []
    assert feed.found_in(analysts_answers(site.of("analyst"), feed, crowds[0], tmp_path / "questions")) == []

    def search(who, folder):
        assert feed.found_in(everything(site, who, folder)) == []
        assert [own.job for own in site.of(who).jobs() if own.nnz or own.fit] == crowds
        assert {own.name for own in folder.iterdir()} == {*crowds} - {crowds[2]}, "a pair is private"
        days = Counter(pc.cast(feed.lone["tapped_at"], pa.date32()).to_pylist())
        rest = rest_by_day(folder / crowds[0])
        assert len(rest) == 14 and all(rest[day] > own for day, own in days.items())
        assert "station" not in json.loads((folder / crowds[0] / "result.json").read_text())["omitted_modes"]

    search("analyst", tmp_path / "before")
    cluster.dataset("one").add(**feed.stored(feed.weeks[1], drop_before="2025-03-10", yes=True))
    cluster.dataset("crowd").erase({column: [LABELS[0]]})
    cluster.dataset("chosen").delete()
    cluster.dataset("crowd").drop("2025-03-04")
    cluster.delete(crowds.pop())
    for who in ("viewer", "analyst"):
        search(who, tmp_path / who)
    assert routes >= {name for name, rule in RULES.items() if rule.role != "operator"} - {HELLO}
