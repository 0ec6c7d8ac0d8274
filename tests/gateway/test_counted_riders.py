"""What is no rider does not count as one."""

import pyarrow as pa
import pyarrow.compute as pc
import pytest

import elastic_cp
from elastic_cp import Forbidden, InputError
from tests.cli.running import TAP_MODES, taps
from tests.gateway.site import CARD, LONELY_STATION, text_under, week


@pytest.mark.parametrize("riders", [1, 60])
def test_the_unused_indices_of_a_shape_are_no_riders(site, riders):
    rows = {"card": [at % riders for at in range(180)], "station": [at // 3 for at in range(180)]}
    (job := site.cluster.submit(rows, 1, shape=[400, 60])).wait()
    assert (site.of("viewer").job(job.id).status().nnz is None) == (riders == 1)


def test_a_column_about_cards_is_not_taken_for_the_riders(site):
    rows = week(0).rename_columns({"card": "account"})
    rows = pa.concat_tables([rows, *[rows.filter(pc.equal(rows["station"], LONELY_STATION))] * 100])
    rows = rows.append_column("card_reader", [[f"G{at % 70}" for at in range(len(rows))]])
    modes = ["account", "station", "tapped_at", "card_reader"]
    site.cluster.dataset("readers").add(rows, modes=modes, no_key=True, equal_rows_are_usual=True)
    options = {"modes": ["tapped_at:weekday", "tapped_at:hour"], "where": {"station": LONELY_STATION}}
    with pytest.raises(Forbidden, match="fewer than 50 riders"):
        elastic_cp.fit("dataset:readers", 1, cluster=site.of("analyst"), **options)


LONE = {"modes": ["tapped_at:weekday", "tapped_at:hour"], "where": {"station": LONELY_STATION}}
ALL = {"modes": ["station", "tapped_at:hour"]}


def with_trips(column, trips, legs):
    rows = week(0).rename_columns({"card": column}).drop_columns(["device", "fare"])
    rows = pa.concat_tables([rows, *[rows.filter(pc.equal(rows["station"], LONELY_STATION))] * 100])
    rows = rows.append_column("machine", [[f"G{at % 70}" for at in range(len(rows))]])
    return rows.append_column(trips, [[f"T{at // legs}" for at in range(len(rows))]])


@pytest.mark.parametrize(("trips", "legs"), [("trip_id", 1), ("fahrt", 3)])
def test_beside_trips_of_any_name_the_operator_names_the_riders_once(site, tmp_path, trips, legs):
    rows, dataset, on = with_trips("medium", trips, legs), site.cluster.dataset(trips), site.of("analyst")
    dataset.add(rows, modes=rows.column_names, no_key=True, equal_rows_are_usual=True)
    (earlier := site.cluster.submit(dataset, 1, **LONE)).wait()
    for options in (LONE, ALL):
        with pytest.raises(Forbidden, match="--riders COLUMN"):
            elastic_cp.fit(dataset, 1, cluster=on, **options)
    with pytest.raises(InputError, match="give that to `dataset add"):
        elastic_cp.fit(dataset, 1, cluster=site.cluster, riders="medium", **ALL)
    with pytest.raises(InputError, match="name one of medium, machine"):
        dataset.add(rows, riders="station")
    assert dataset.add(rows, riders="Medium").files_added == 0
    dataset.add(rows[:500], allow_overlap=True)
    result = elastic_cp.fit(dataset, 1, cluster=on, modes=["medium", "station", "tapped_at:hour"])
    stations = result.labels("station").to_pylist()
    assert "Zoo" in stations and LONELY_STATION not in stations
    elastic_cp.fit(dataset, warm_start=result, cluster=on)
    with pytest.raises(Forbidden, match="fewer than 50 riders"):
        elastic_cp.fit(dataset, 1, cluster=on, **LONE)
    with pytest.raises(Forbidden, match="not counted"):
        site.of("viewer").job(earlier.id).export(tmp_path / "earlier")


@pytest.mark.parametrize("where", [None, LONE["where"]])
def test_a_fit_of_files_is_told_its_riders_and_hands_that_on(site, tmp_path, where):
    rows, modes = (
        with_trips("medium", "fahrt", 1),
        ["fahrt", "medium", "station", "machine", "tapped_at:hour"],
    )

    def withheld(job):
        job.wait()
        return site.of("viewer").job(job.id).status().withheld or ""

    assert "--riders COLUMN" in withheld(site.cluster.submit(rows, 1, modes=modes, where=where))
    job = site.cluster.submit(rows, 1, modes=modes, where=where, riders="medium")
    for own in (job, site.cluster.submit(rows, warm_start=job.finish(tmp_path / "first"))):
        assert "fewer than 50" in withheld(own) if where else not withheld(own)


def test_a_column_that_is_called_a_card_needs_no_word_beside_trips(site):
    rows = with_trips("card_hash", "trip_id", 1)
    site.cluster.dataset("hashed").add(rows, modes=rows.column_names, no_key=True)
    elastic_cp.fit("dataset:hashed", 1, cluster=site.of("analyst"), **ALL)
    with pytest.raises(Forbidden, match="fewer than 50 riders"):
        elastic_cp.fit("dataset:hashed", 1, cluster=site.of("analyst"), **LONE)


def test_the_machines_of_one_chosen_card_are_no_riders(site):
    rows = with_trips("card", "trip_id", 1).drop_columns("trip_id")
    modes, where = ["machine", "station", "tapped_at"], {"card": "C000300"}
    site.cluster.dataset("machines").add(
        rows, modes=modes, where=where, no_key=True, equal_rows_are_usual=True
    )
    with pytest.raises(Forbidden, match="not counted"):
        elastic_cp.fit("dataset:machines", 1, cluster=site.of("analyst"), **ALL)


def test_a_withheld_fit_has_a_status_line_and_a_place_on_the_page(site):
    (job := site.cluster.submit(week(0), 1, modes=["station", "tapped_at:hour"])).wait()
    assert "fit withheld" in site.run("viewer", "status", job.id).stdout
    page = site.gateway.request("GET", "/", site.tokens["viewer"])
    assert page.status == 200 and b"fit withheld" in page.body


def test_the_note_of_withheld_anomalies_comes_whether_or_not_there_are_any(site):
    on = {"cluster": site.of("analyst")}
    result = elastic_cp.fit("dataset:taps", 2, modes=TAP_MODES, until="2025-03-16", **on)
    period = {"since": "2025-03-17", "until": "2025-03-23"}
    with pytest.warns(elastic_cp.CellsLeftOut, match="labels that the result lacks are withheld"):
        elastic_cp.anomalies(result, "dataset:taps", ["station"], **period, **on)


def test_a_short_column_of_passengers_is_not_taken_for_the_riders(site):
    rows = week(0).rename_columns({"card": "account"})
    rows = rows.append_column("passengers", [[1 + at % 3 for at in range(len(rows))]])
    modes = ["account", "station", "tapped_at", "passengers"]
    site.cluster.dataset("parties").add(rows, modes=modes, no_key=True)
    elastic_cp.fit("dataset:parties", 1, cluster=site.of("analyst"), modes=["station", "tapped_at:hour"])


@pytest.mark.parametrize("form", ["station={}", "station!={}", "station=Zoo,{}", "station!=Zoo,{}"])
def test_a_refusal_confirms_no_guess_of_a_rare_label(site, form):
    def refusal(label):
        with pytest.raises(Forbidden) as raised:
            site.of("analyst").submit("dataset:taps", 1, modes=TAP_MODES, where=form.format(label))
        return str(raised.value).replace(label, "")

    guesses = [LONELY_STATION.lower(), "Hermit Dale", *[LONELY_STATION] * ("Zoo" not in form)]
    assert len({*map(refusal, guesses)}) == 1


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="riders-are-counted-at-the-load")
def test_machines_that_outnumber_unnamed_riders_are_not_taken_for_them(site):
    rows = with_trips("medium", "trip_id", 1).drop_columns("trip_id")
    rows = rows.filter(pc.equal(rows["station"], LONELY_STATION))
    site.cluster.dataset("gates").add(rows, modes=rows.column_names, no_key=True, equal_rows_are_usual=True)
    with pytest.raises(Forbidden):
        site.of("analyst").submit("dataset:gates", 1, **ALL).wait()


def test_a_row_id_that_is_called_uid_beats_neither_a_card_nor_the_operators_word(site):
    rows, on = with_trips("card", "uid", 1), site.of("analyst")
    site.cluster.dataset("uids").add(rows, modes=rows.column_names, no_key=True)
    with pytest.raises(Forbidden, match="fewer than 50 riders"):
        elastic_cp.fit("dataset:uids", 1, cluster=on, **LONE)
    result = elastic_cp.fit("dataset:uids", 1, cluster=on, modes=["uid", "card", "station", "tapped_at:hour"])
    assert LONELY_STATION.encode() not in text_under(result.path)
    rows = rows.rename_columns({"card": "account"})
    site.cluster.dataset("uids-alone").add(rows, modes=rows.column_names, no_key=True)
    with pytest.raises(Forbidden, match="not counted"):
        elastic_cp.fit("dataset:uids-alone", 1, cluster=on, **LONE)


@pytest.mark.parametrize("ids", ["tap_id uid user_id", "uid"])
def test_a_trips_uid_is_no_rider_wherever_theirs_are(site, ids):
    rows, name = with_trips("user_id", "uid", 2), f"uid-among-{len(ids.split())}"
    rows = rows.append_column("tap_id", [[f"X{at}" for at in range(len(rows))]])
    modes = [*ids.split(), "station", "tapped_at"]
    site.cluster.dataset(name).add(rows, modes=modes, no_key=True, equal_rows_are_usual=True)
    with pytest.raises(Forbidden, match="fewer than 50 riders" if "user_id" in ids else "not counted"):
        elastic_cp.fit(f"dataset:{name}", 1, cluster=site.of("analyst"), **LONE)


@pytest.mark.parametrize("column", ["user_id", "card_uid"])
def test_named_riders_need_no_finding_of_an_add(site, column):
    """An earlier release noted none, and nor does an add of one row for each rider."""
    rows = with_trips("card", column, 1).drop_columns("card")
    site.cluster.dataset(name := column.replace("_", "-")).add(rows, modes=rows.column_names, no_key=True)
    elastic_cp.fit(f"dataset:{name}", 1, cluster=site.of("analyst"), **ALL)


def freed(site, name, modes, out):
    rows, dataset = with_trips("account", "uid", 1), site.cluster.dataset(name)
    dataset.add(rows, modes=rows.column_names, no_key=True)
    (job := site.cluster.submit(dataset, 1, modes=modes)).wait()
    dataset.add(rows, riders="account")
    return site.of("analyst").job(job.id).export(out)


def test_a_freed_fit_does_not_count_a_stations_trips_as_its_riders(site, tmp_path):
    result = freed(site, "freed", ["uid", "account", "station", "tapped_at:hour"], tmp_path / "out")
    assert LONELY_STATION.encode() not in text_under(result.path)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="what-new-testers-found-in-the-gateways-fixes")
def test_a_freed_fit_shows_its_busy_stations(site, tmp_path):
    result = freed(site, "freed-busy", ["account", "station", "tapped_at:hour"], tmp_path / "out")
    assert "station" in result.exported_modes


def test_the_operators_word_also_holds_for_earlier_fits_with_that_mode(site, tmp_path):
    rows, dataset, on = with_trips("account", "trip_id", 1), site.cluster.dataset("told"), site.of("analyst")
    dataset.add(rows, modes=rows.column_names, no_key=True)
    modes = ["account", "station", "tapped_at:hour"]
    many, lone = (site.cluster.submit(dataset, 1, modes=modes, where=own) for own in (None, LONE["where"]))
    many.wait(), lone.wait()
    dataset.add(rows, riders="account")
    result = elastic_cp.fit(dataset, warm_start=on.job(many.id).export(tmp_path / "many"), cluster=on)
    assert result.converged and not CARD.search(text_under(tmp_path) + text_under(result.path))
    with pytest.raises(Forbidden, match="fewer than 50 riders"):
        on.job(lone.id).export(tmp_path / "lone")
    dataset.delete()
    dataset.add(rows, modes=rows.column_names, no_key=True, riders="trip_id")
    with pytest.raises(Forbidden, match="not counted"):
        on.job(many.id).export(tmp_path / "again")


def test_an_analysts_anomalies_leave_out_one_busy_card_as_those_of_the_keys_do(site):
    weeks, modes = [taps(number, 3000) for number in range(2)], ["card", "station", "tapped_at:hour-of-week"]
    busy = weeks[1].filter(pc.equal(weeks[1]["station"], "Zoo"))[:2345]
    busy = busy.set_column(0, "card", [["BUSY"] * len(busy)])
    site.cluster.dataset("busy").add(pa.concat_tables([*weeks, busy]), modes=TAP_MODES, no_key=True)
    result = elastic_cp.fit("dataset:busy", 2, modes=modes, until="2025-03-09", cluster=site.of("analyst"))
    by, later = ["station", "weekday"], {"since": "2025-03-10", "cluster": site.of("analyst")}
    assert elastic_cp.anomalies(result, "dataset:busy", by, **later) == []
