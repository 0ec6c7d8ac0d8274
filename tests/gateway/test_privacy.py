"""Nothing that a viewer or an analyst can get names a card, or tells of a few riders."""

import json
import os
import re
import signal
from datetime import date, timedelta
from functools import partial

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st

import elastic_cp
from elastic_cp import ElasticError, Forbidden, InputError
from elastic_cp.gateway.masking import masked
from tests.cli.running import TAP_MODES
from tests.gateway.site import CARD, COLUMNS, LONELY_STATION, text_under, unpacked, week

LAST_WEEK = {"since": "2025-03-24", "until": "2025-03-30"}
WITH_DEVICES = ["card", "station", "tapped_at:hour-of-week", "device"]


@pytest.fixture(scope="module")
def jobs(site, tmp_path_factory):
    """An operator's, each of which has cards in another place."""
    folder, submit = tmp_path_factory.mktemp("operator"), site.cluster.submit
    pq.write_table(week(0), folder / "of-C000007.parquet")
    (folder / "bad.csv").write_text("card,station,count\n" + "a,b,1\nc,d,2\n" * 50 + "e,f,C000008\n")
    many, data = [f"C{number:06}" for number in range(100, 190)], "dataset:taps"
    shown = {"modes": WITH_DEVICES, "public": ["card", "device", "station"]}
    earlier = elastic_cp.fit(data, 3, cluster=site.cluster, until="2025-03-23", **shown)
    outage = [{"card": "C000009", "start": "2025-03-04 00:00", "end": "2025-03-05 00:00"}]
    submitted = {
        "public": site.cluster.job(earlier.summary.job),
        "warm": submit(data, warm_start=earlier, **LAST_WEEK),
        "one card": submit(data, 1, where="card=C000200", **shown),
        "many cards": submit(data, 3, where={"card": many}, **shown),
        "no riders": submit(data, 1, modes=["station", "tapped_at:hour"], where="card=C000200"),
        "left out": submit(data, 3, modes=TAP_MODES, leave_out={"card": ["C000010"]}),
        "unknown": submit(data, 3, modes=TAP_MODES, unknown=outage),
        "path": submit(folder / "of-C000007.parquet", 3, modes=TAP_MODES),
        "bad file": submit(folder / "bad.csv", 1),
        "absent": submit(data, 3, modes=TAP_MODES, where="card=C000999"),
    }
    site.cluster.dataset("taps").erase({"card": ["C000011"]})
    for job in submitted.values():
        attempt(job.wait)
    return {name: job.id for name, job in submitted.items()}


def attempt(call, *arguments, **named):
    try:
        return call(*arguments, **named)
    except ElasticError as error:
        return error


def everything(site, who, folder):
    """All that the token can read of all jobs, as bytes."""
    cluster, token = site.of(who), site.tokens[who]
    reads = cluster.jobs, cluster.survey, cluster.machines, cluster.datasets, cluster.dataset("taps").show
    got = [read() for read in reads]
    paths = ["/", "/metrics", "/fit"]
    for id in (each.job for each in site.cluster.jobs()):
        job = cluster.job(id)
        got += map(attempt, (job.status, job.wait, job.logs, job.versions))
        got += attempt(job.trace, folder / f"{id}.json"), attempt(job.export, folder / id)
        paths += [f"/jobs/{id}/{page}" for page in ("report", "changes?by=card", "changes?by=station")]
    pages = [site.gateway.request("GET", path, token).body for path in paths]
    return b"\n".join([unpacked(repr(got).encode()), *pages, text_under(folder)])


def test_no_card_is_in_anything_that_a_viewer_or_an_analyst_can_get(site, jobs, tmp_path):
    for who in ("viewer", "analyst"):
        (tmp_path / who).mkdir()
        got = everything(site, who, tmp_path / who)
        assert b"Mill Lane" in got and CARD.findall(got) == [] and LONELY_STATION.encode() not in got
    exported = {name for name, job in jobs.items() if (tmp_path / "viewer" / job).exists()}
    assert exported == {"public", "warm", "many cards", "left out", "unknown", "path"}
    assert not CARD.search(site.gateway.audit.read_bytes() + site.gateway.log.read_bytes())


def test_the_search_finds_them_with_private_labels(site, jobs, tmp_path):
    got = everything(site, "private-viewer", tmp_path)
    assert {b"C000007", b"C000008", b"C000200", b"C000999"} <= set(CARD.findall(got))


@pytest.mark.parametrize(
    "options",
    [
        {"public": ["card"]},
        {"public": ["station"]},
        {"modes": WITH_DEVICES, "public": ["device"]},
        {"where": "card=C000200"},
        {"where": "CARD != C000200"},
        {"where": "device=of C000200"},
        {"where": "card:date=2025-03-03"},
        {"where": "station=+44 7700 900123"},
        {"leave_out": {"card": ["C000200"]}},
        {"unknown": [{"card": "C000009", "start": "2025-03-04 00:00", "end": "2025-03-05 00:00"}]},
        {"modes": ["station+card", "fare", "tapped_at:hour"]},
        {"lookup": {"device": {"device": ["of C000200"], "line": ["red"]}}},
        {"lookup": {"station": {"station": [LONELY_STATION], "hour": ["1"]}}},
        {"lookup": {"station": {"station": [LONELY_STATION], "kind": ["Monday"]}}},
        {"lookup": {"station": {"station": [LONELY_STATION], "rider": ["a"]}}},
        {"value": "card"},
        {"key": ["card"]},
        {"fix": ["station"]},
        {"time_format": "unix"},
    ],
    ids=str,
)
def test_an_option_that_may_single_out_riders_is_refused(site, options):
    before = len(site.cluster.jobs())
    with pytest.raises(Forbidden, match="--private-labels"):
        site.of("analyst").submit("dataset:taps", 2, **{"modes": TAP_MODES} | options)
    assert len(site.cluster.jobs()) == before


@pytest.mark.parametrize("modes", [TAP_MODES, TAP_MODES[1:]], ids=["riders", "no riders"])
def test_a_filter_that_leaves_few_riders_gives_no_figures(site, tmp_path, modes):
    seen = []
    job = site.cluster.submit("dataset:taps", 1, modes=modes, where={"station": LONELY_STATION})
    job = site.of("analyst").job(job.id)
    seen.append(job.wait(on_status=seen.append))
    assert {(each.nnz, each.shape, each.dropped_rows, each.loss) for each in seen} == {(None,) * 4}
    for read in (job.logs, job.versions, lambda: job.export(tmp_path / "result")):
        with pytest.raises(Forbidden, match="is withheld"):
            read()
    with pytest.raises(Forbidden, match="is withheld"):
        on = {"cluster": site.of("analyst"), "out": tmp_path / "result"}
        elastic_cp.fit("dataset:taps", 1, modes=modes, where={"station": LONELY_STATION}, **on)
    assert not (tmp_path / "result").exists()


def test_no_question_gives_the_totals_of_a_few_riders(site, tmp_path):
    """Neither of a small dataset, nor of a large one's week in which only they rode."""
    pair = week(1).filter(pc.is_in(week(1)["card"], pa.array(["C000200", "C000201"])))
    site.cluster.dataset("pair").add(pair, modes=COLUMNS, no_key=True)
    site.cluster.dataset("lull").add(pa.concat_tables([week(0), pair]), modes=COLUMNS, no_key=True)
    on, first = {"cluster": site.of("analyst")}, {"until": "2025-03-09"}
    result = elastic_cp.fit("dataset:lull", 2, modes=TAP_MODES, **first, **on)
    questions = [
        partial(elastic_cp.score, result),
        partial(elastic_cp.changes, result, by="station"),
        partial(elastic_cp.anomalies, result, by=["station"]),
        partial(elastic_cp.assign, result, summary=True),
        partial(elastic_cp.inspect, modes=TAP_MODES),
        partial(elastic_cp.fit, rank=1, modes=TAP_MODES[1:]),
    ]
    for data, period in (("dataset:pair", {}), ("dataset:lull", {"since": "2025-03-10"})):
        for question in questions:
            with pytest.raises(Forbidden, match="fewer than 50 riders"):
                question(data, **period, **on)
        (job := site.cluster.submit(data, 1, modes=TAP_MODES[1:], **period)).wait()
        with pytest.raises(Forbidden, match="fewer than 50 riders"):
            site.of("viewer").job(job.id).export(tmp_path / "result")
    assert elastic_cp.score(result, "dataset:lull", **first, **on).total == len(week(0))


def test_no_filter_may_leave_out_only_a_few_riders(site):
    """The same fit without it would differ by their trips."""
    stations = week(0)["station"].unique().to_pylist()
    others = [own for own in stations if own != LONELY_STATION]
    table = {"station": stations, "zone": ["far" if own == LONELY_STATION else "near" for own in stations]}
    for options in (
        {"where": f"station!={LONELY_STATION}"},
        {"where": {"station": others}},
        {"where": ["tapped_at:weekday=mon..fri", f"station!={LONELY_STATION}"]},
        {"where": "zone=near", "lookup": {"station": table}},
        {"where": [f"station!={LONELY_STATION}"] * 2},
        {"where": ["zone=near", f"station!={LONELY_STATION}"], "lookup": {"station": table}},
    ):
        with pytest.raises(Forbidden, match="leaves out fewer than 10 riders"):
            site.of("analyst").submit("dataset:taps", 1, modes=TAP_MODES, **options)
    for where in ("station!=Mill Lane", {"station": stations}):
        site.of("analyst").submit("dataset:taps", 1, modes=TAP_MODES, where=where).wait()


def test_a_filter_that_a_warm_start_hands_on_is_judged_for_the_new_period(site):
    crowded = week(1).set_column(1, "station", [[LONELY_STATION] * 40 + week(1)["station"].to_pylist()[40:]])
    site.cluster.dataset("fair").add(pa.concat_tables([week(0), crowded]), modes=COLUMNS, no_key=True)
    fit = partial(elastic_cp.fit, "dataset:fair", cluster=site.of("analyst"))
    earlier = fit(2, modes=TAP_MODES, where=f"station!={LONELY_STATION}", since="2025-03-10")
    with pytest.raises(Forbidden, match="leaves out fewer than 10 riders"):
        fit(warm_start=earlier, until="2025-03-09")


def test_an_operators_filter_of_a_card_stops_no_question_and_is_not_told(site, tmp_path):
    (job := site.cluster.submit("dataset:taps", 2, modes=TAP_MODES, where="card!=C000200")).wait()
    on = {"cluster": site.of("analyst"), **LAST_WEEK}
    result = on["cluster"].job(job.id).export(tmp_path / "result")
    assert elastic_cp.score(result, "dataset:taps", **on).fit > 0


def test_a_listing_shows_a_filters_labels_only_if_many_riders_use_them(site):
    own = {
        "modes": TAP_MODES,
        "public": ["station"],
        "where": [f"station=Zoo,{LONELY_STATION}", "fare=single"],
    }
    (job := site.cluster.submit("dataset:taps", 1, **own)).wait()
    (listed,) = (each for each in site.of("viewer").jobs() if each.job == job.id)
    assert listed.filters == ("station=...", "fare=single")


def test_an_analyst_can_question_a_fit_that_has_a_lookup(site):
    stations = week(0)["station"].unique().to_pylist()
    lookup = {"station": {"station": stations, "zone": [own[0] for own in stations]}}
    on, first = {"cluster": site.of("analyst")}, {"lookup": lookup, "until": "2025-03-23"}
    zones = elastic_cp.fit("dataset:taps", 3, modes=["card", "zone", "tapped_at:hour"], **first, **on)
    assert elastic_cp.score(zones, "dataset:taps", until="2025-03-23", **on).fit == pytest.approx(
        zones.fit, abs=0.01
    )
    some = elastic_cp.fit("dataset:taps", 3, modes=TAP_MODES, where="zone=M,N,E,B", **first, **on)
    assert len(elastic_cp.changes(some, "dataset:taps", by="station", **on)) == 4


def test_no_refusal_tells_when_a_lone_rider_travelled(site):
    days = {
        own.date() for own in week(0).filter(pc.field("station") == LONELY_STATION)["tapped_at"].to_pylist()
    }
    assert 0 < len(days) < 7
    for where in (f"station={LONELY_STATION}", f"station!={LONELY_STATION}"):
        submit = partial(attempt, site.of("analyst").submit, "dataset:taps", 1, modes=TAP_MODES)
        answers = [submit(where=where, since=day, until=day) for day in (min(days), date(2025, 3, 8))]
        answers += [submit(where=[where, f"tapped_at:hour={hour}"]) for hour in (8, 13)]
        assert {(type(own), str(own)) for own in answers} == {(Forbidden, str(answers[0]))}


def test_a_code_like_a_weekday_bars_a_lookup_only_where_it_is_used(site):
    stations = week(0)["station"].unique().to_pylist()
    table = {"station": stations, "zone": [own[0] for own in stations], "code": ["SUN", *stations[1:]]}
    fit = partial(elastic_cp.fit, "dataset:taps", 1, cluster=site.of("analyst"))
    earlier = fit(modes=["card", "zone"], lookup={"station": table})
    with pytest.raises(Forbidden, match="a column like code"):
        fit(modes=["card", "code"], warm_start=earlier)


def test_an_unloaded_week_does_not_keep_riders_from_being_counted(site):
    (dataset := site.cluster.dataset("gap")).add(site.folder / "taps", modes=COLUMNS, no_key=True)
    dataset.unload("2025-03-10")
    site.of("analyst").submit("dataset:gap", 1, modes=TAP_MODES, where="fare=pass", **LAST_WEEK).wait()
    assert site.of("viewer").dataset("gap").show().rows == 3 * len(week(0))


def test_an_analysts_fit_stalls_while_its_riders_cannot_be_counted(site):
    analyst, paused = site.of("analyst"), [node.pid for node in site.cluster.nodes()]
    earlier = elastic_cp.fit("dataset:taps", 1, modes=TAP_MODES, cluster=analyst)
    try:
        for pid in paused:
            os.kill(pid, signal.SIGSTOP)
        for options in ({"modes": TAP_MODES, "where": "station=Harbour"}, {"warm_start": earlier}):
            with pytest.raises(elastic_cp.Stalled):
                analyst.submit("dataset:taps", 1, stall_timeout=1, **options)
    finally:
        for pid in paused:
            os.kill(pid, signal.SIGCONT)
    site.cluster.wait_for_nodes()


def test_ordinary_filters_and_dates_are_open(site):
    where = ["fare=pass", "tapped_at:weekday=mon..fri"]
    modes = ["card", "station", "tapped_at:date"]
    result = elastic_cp.fit(
        "dataset:taps", 2, cluster=site.of("analyst"), modes=modes, where=where, public="date"
    )
    assert result.exported_modes == ("station", "date") and len(result.labels("date")) == 20


def test_a_lookup_shows_no_group_of_few_riders(site):
    stations = week(0)["station"].unique().to_pylist()
    table = {"station": stations, "zone": ["alone" if own == LONELY_STATION else own[0] for own in stations]}
    fit = partial(elastic_cp.fit, "dataset:taps", 2, cluster=site.of("analyst"))
    result = fit(modes=["card", "zone", "tapped_at:hour"], lookup={"station": table}, where="zone!=Z")
    assert result.labels("zone").to_pylist() == ["B", "E", "H", "M", "N"]
    on = {"lookup": {"station": table}, "cluster": site.of("analyst")}
    by_station, lonely = fit(modes=TAP_MODES), week(3).filter(pc.field("station") == LONELY_STATION)
    site.cluster.dataset("busy").add(
        pa.concat_tables([week(3), *[lonely] * 50]), modes=COLUMNS, no_key=True, equal_rows_are_usual=True
    )
    for by in ("zone", "station"):
        with pytest.warns(elastic_cp.CellsLeftOut, match="labels that the result lacks are withheld"):
            assert elastic_cp.anomalies(by_station, "dataset:busy", [by], **LAST_WEEK, **on) == []
    with pytest.raises(Forbidden, match="withheld"):
        fit(modes=TAP_MODES, lookup={"station": table}, where="zone=alone")
    table = {
        name: [own[at] for at, each in enumerate(stations) if each != LONELY_STATION]
        for name, own in table.items()
    }
    with pytest.raises(InputError, match=r"has no zone for \.\.\."):
        fit(modes=["card", "zone"], lookup={"station": table})


def test_sizes_and_names_go_by_the_numbers_of_the_stripped_result(site):
    staff = week(0)[:1].to_pylist()[0] | {"card": "C000998", "station": "Depot", "fare": "staff"}
    rows = pa.concat_tables([week(0), pa.Table.from_pylist([staff] * 20_000, week(0).schema)])
    site.cluster.dataset("staffed").add(rows, modes=COLUMNS, no_key=True, equal_rows_are_usual=True)
    on = {"cluster": site.of("analyst")}
    result = elastic_cp.fit("dataset:staffed", 4, modes=TAP_MODES, **on)
    assert result.summary.omitted_components == [0]
    sizes = elastic_cp.assign(result, summary=True, **on).to_pydict()
    assert (sizes["component"], sizes["riders"]) == (["c0", "c1", "c2", None], [200, 200, 200, 1])
    assert sum(elastic_cp.assign(result, "dataset:taps", summary=True, **on)["riders"].to_pylist()) > 700
    named = elastic_cp.fit("dataset:staffed", warm_start=result, names={"c1": "Ours"}, **on)
    assert named.summary.component_names == ["", "Ours", ""]
    own = elastic_cp.fit(week(1), warm_start=result, names={"c1": "Ours"}, **on)
    assert own.summary.component_names == ["", "Ours", ""]
    score = elastic_cp.score(result, "dataset:staffed", **on)
    assert score.fit == pytest.approx(result.fit, abs=0.01) and len(score.weights) == 3
    with pytest.raises(InputError, match="lacks the components"):
        elastic_cp.score(result, week(1), **on)


def test_the_pages_have_the_changes_and_outages_of_a_fit_that_lacks_a_component(site):
    staff = week(0)[:1].to_pylist()[0] | {"card": "C000998", "station": "Depot", "fare": "staff"}
    staff = pa.Table.from_pylist([staff] * 20_000, week(0).schema)
    rows = pa.concat_tables([staff, *map(week, range(3)), week(3).filter(pc.field("station") != "Zoo")])
    site.cluster.dataset("closed").add(rows, modes=COLUMNS, no_key=True, equal_rows_are_usual=True)
    outage = [{"station": "Exchange", "start": "2025-03-11 16:00", "end": "2025-03-11 17:30"}]
    (job := site.cluster.submit("dataset:closed", 4, modes=TAP_MODES, unknown=outage)).wait()
    report, by_station, by_component = (
        site.gateway.request("GET", f"/jobs/{job.id}/{page}", site.tokens["viewer"]).body.decode()
        for page in ("report", "changes?by=station", "changes?by=component")
    )
    assert "This copy lacks 1 of" in report and "from 16:00 to 17:30" in report
    assert re.search(r"Zoo</bdi> has <b>no</b>", report) and "Zoo" in by_station
    by_hour = site.gateway.request("GET", f"/jobs/{job.id}/changes?by=hour-of-week", site.tokens["viewer"])
    assert "Tue 16:00" in by_hour.body.decode() and "cannot be told if it is under about" in by_station
    assert ">c2<" in by_component and ">c3<" not in by_component
    assert not re.search(f"Depot|{LONELY_STATION}|20,000|C000", report + by_station + by_component)


@pytest.mark.parametrize("dated_by", [None, "tapped_at"])
def test_only_the_datasets_own_dates_can_be_public(site, tmp_path, dated_by):
    rows = week(0)
    born = [date(1960, 1, 1) + timedelta(11 * int(card[1:])) for card in rows["card"].to_pylist()]
    rows, columns = rows.append_column("born", pa.array(born)), [*COLUMNS[:3], "born"]
    site.cluster.dataset(f"people-{dated_by}".lower()).add(
        rows, modes=columns, dated_by=dated_by, no_key=True
    )
    analyst, data = site.of("analyst"), f"dataset:people-{dated_by}".lower()
    for part, public in (("date", ["date"]), ("date", ["born:date"]), ("weekday", [])):
        options = {"modes": ["card", "station", f"born:{part}"], "public": public}
        assert isinstance(attempt(analyst.submit, data, 3, **options), Forbidden)
        assert isinstance(attempt(elastic_cp.inspect, data, cluster=analyst, **options), Forbidden)
        (job := site.cluster.submit(data, 3, **options)).wait()
        result = analyst.job(job.id).export(tmp_path / job.id)
        assert result.exported_modes == ("station",) and not result.summary.dates
        assert b"%day" not in text_under(result.path)
        later = elastic_cp.fit(data, warm_start=result, cluster=analyst)
        assert later.exported_modes == ("station",) and b"%day" not in text_under(later.path)
        page = site.gateway.request("GET", f"/jobs/{job.id}/report", site.tokens["viewer"]).body
        assert b"Mill Lane" in page and not re.search(rb"19[67]\d-", page)
    assert isinstance(attempt(analyst.submit, data, 1, where="born:weekday=mon"), Forbidden)


def test_a_datasets_own_filter_counts_as_the_fits(site):
    site.cluster.dataset("few").add(week(0), modes=COLUMNS, where="card=C000200,C000201", no_key=True)
    with pytest.raises(Forbidden, match="withheld"):
        elastic_cp.fit("dataset:few", 1, modes=["station", "tapped_at:hour"], cluster=site.of("analyst"))


def test_an_operator_can_name_further_public_columns(site):
    site.tokens["planner"] = site.cluster.add_token("planner", "analyst", public=["station"])
    result = elastic_cp.fit("dataset:taps", 2, cluster=site.of("planner"), modes=TAP_MODES[1:])
    assert result.exported_modes == ("station", "hour-of-week")


def test_no_question_tells_of_cards(site, jobs, tmp_path):
    analyst = site.of("analyst")
    result, data = analyst.job(jobs["public"]).export(tmp_path / "result"), "dataset:taps"
    on = {"cluster": analyst, **LAST_WEEK}
    refused = [
        attempt(elastic_cp.assign, result, data, out=tmp_path / "cards", **on),
        attempt(elastic_cp.assign, result, week(3), out=tmp_path / "cards", cluster=analyst),
        attempt(elastic_cp.assign, result, summary=True, out=tmp_path / "cards", cluster=analyst),
        attempt(elastic_cp.assign, result, summary=True, mode="device", cluster=analyst),
        attempt(elastic_cp.verify, result, data, cluster=analyst),
        attempt(elastic_cp.expected, result, ["station"], beside=data, **on),
        attempt(elastic_cp.changes, result, data, by="card", **on),
        attempt(elastic_cp.changes, result, data, by="station", public=["station"], **on),
        attempt(elastic_cp.changes, result, data, by="station", where="fare=pass", **on),
        attempt(elastic_cp.anomalies, result, data, ["DEVICE"], **on),
        attempt(elastic_cp.anomalies, result, data, ["station", "hour-of-week"], **on),
        attempt(elastic_cp.anomalies, result, week(3), ["station"], earlier=data, cluster=analyst),
        attempt(elastic_cp.score, result, data, mode="station", **on),
        attempt(elastic_cp.inspect, data, modes=COLUMNS, public=["card"], cluster=analyst),
        attempt(elastic_cp.inspect, data, modes=COLUMNS, where="fare=pass", cluster=analyst),
    ]
    assert [type(each) for each in refused] == [Forbidden] * len(refused)
    own = {"card": ["a", "b"] * 50, "station": ["Zoo"] * 100, "tapped_at": week(0)["tapped_at"][:100]}
    answers = [
        elastic_cp.inspect(data, modes=WITH_DEVICES, cluster=analyst),
        attempt(elastic_cp.anomalies, result, data, ["station", "weekday"], **on),
        attempt(elastic_cp.changes, result, data, by="station", **on),
        attempt(
            elastic_cp.fit, own | {"device": own["card"]}, warm_start=result, public="device", cluster=analyst
        ),
        elastic_cp.fit(data, out=tmp_path / "next", warm_start=result, **on),
    ]
    got = repr([refused, answers]).encode() + text_under(tmp_path)
    assert CARD.findall(got) == [] and LONELY_STATION.encode() not in got


def test_a_forged_result_is_never_read(site, jobs, tmp_path):
    analyst = site.of("analyst")
    own = elastic_cp.fit(
        week(0), 3, tmp_path / "own", cluster=analyst, modes=TAP_MODES, leave_out={"card": ["C000001"]}
    )
    with pytest.raises(Forbidden, match="a result of files"):
        analyst.submit("dataset:taps", warm_start=own)
    whole = site.cluster.job(jobs["public"]).export(tmp_path / "whole")
    files = {f"sent/{own.relative_to(whole.path)}": own.read_bytes() for own in whole.path.rglob("*.*")}
    named = {"job": jobs["one card"], "version": 1, "folder": "sent"}
    forged = site.call(
        "analyst", "cluster.submit", files=files, data={"paths": ["dataset:taps"]}, warm_start=named
    )
    assert forged.refusal == "Forbidden"


def test_no_argument_makes_the_gateway_read_or_write_its_own_files(site, jobs, tmp_path):
    (secret := tmp_path / "secret.csv").write_text("card,station\nC000001,C000002\n")
    path, dataset = str(secret), {"data": {"paths": ["dataset:taps"]}, "rank": 1}
    climbing = "/.." * 20 + path
    for arguments in (
        {"data": {"paths": [path]}, "rank": 1, "upload": True},
        {"data": {"paths": [path], "is_sent": True}, "rank": 1},
        {"data": {"paths": [climbing], "is_sent": True}, "rank": 1},
        {"data": {"paths": ["dataset:taps", path]}, "rank": 1},
        {"data": path, "rank": 1},
        dataset | {"where": [f"card=@{path}"]},
        dataset | {"leave_out": {"card": path}},
        dataset | {"unknown": path},
        dataset | {"unknown": climbing[1:]},
        dataset | {"warm_start": {"job": "", "version": 1, "folder": str(tmp_path)}},
    ):
        answer = site.call("private-analyst", "cluster.submit", **arguments)
        assert answer.refusal in ("Forbidden", "InputError") and not CARD.search(answer.body), arguments
    for name in (climbing[1:] + ".new", f"{path}.new", "input/../../new"):
        assert site.call("analyst", "cluster.submit", files={name: b"x"}, **dataset).refusal == "InputError"
    lake = {"input/t/_delta_log/0.json": json.dumps({"add": {"path": path}}).encode()}
    answer = site.call(
        "analyst", "cluster.submit", files=lake, data={"paths": ["/t"], "is_sent": True}, rank=1
    )
    assert "only as its rows" in answer.last["error"]["message"]
    assert site.call("operator", "job.export", jobs["path"], out=str(tmp_path / "out")).last["reply"]["files"]
    assert list(tmp_path.iterdir()) == [secret]


def test_no_argument_names_a_result_that_the_gateway_has_fetched(site, jobs):
    job, own = jobs["left out"], {"input/own.csv": b"card,station,tapped_at\na,b,2025-03-03 08:00\n"}
    answer = site.call(
        "analyst",
        "cluster.submit",
        files=own,
        data={"paths": ["/own.csv"], "is_sent": True},
        warm_start={"job": job, "version": site.cluster.job(job).status().version},
        unknown=f"fetched-0/{job}/factors/card/part-000000.parquet",
    )
    assert "files that the call sends" in answer.last["error"]["message"] and not CARD.search(answer.body)


def test_an_analysts_own_mistakes_are_explained(site):
    def refusal(**options):
        with pytest.raises(InputError) as raised:
            elastic_cp.fit("dataset:taps", 2, cluster=site.of("analyst"), **{"modes": TAP_MODES} | options)
        return str(raised.value)

    assert "no column is named 'crd'; it has card, station" in refusal(modes=["crd", "station"])
    assert "--closed 2025-03-01..2025-03-02" in refusal(since="2025-03-01", until="2025-03-09")
    assert "no row has the fare" in refusal(where="fare=pas")


def test_an_unquoted_label_is_masked_unless_the_reader_knows_it():
    text = "it was fitted with --where station=Mill Lane,Hermit Hill,wilhelmina, which keeps 12% of the input"
    assert masked(text, ["Mill Lane"]) == text.replace("Hermit Hill,wilhelmina", "... ...,...")


@settings(derandomize=True, deadline=None)
@given(st.text(min_size=4).filter(lambda label: any(map(str.isalnum, label))))
@example("""O' Neil "Ann" Lee""")
@example("it's \\")
def test_a_quoted_label_is_masked(label):
    assert masked(f"no row has the card {label!r}; it is in /srv/{len(label)}") == (
        "no row has the card ...; it is in ..."
    )
