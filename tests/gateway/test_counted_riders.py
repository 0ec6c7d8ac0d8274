"""What is no rider does not count as one."""

import pyarrow as pa
import pyarrow.compute as pc
import pytest

import elastic_cp
from elastic_cp import Forbidden
from tests.cli.running import TAP_MODES
from tests.gateway.site import LONELY_STATION, week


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


@pytest.mark.parametrize(("column", "reason"), [("account", "fewer than 50"), ("medium", "were not counted")])
def test_the_first_column_after_trips_is_not_taken_for_the_riders(site, column, reason):
    rows = week(0).rename_columns({"card": column})
    rows = pa.concat_tables([rows, *[rows.filter(pc.equal(rows["station"], LONELY_STATION))] * 100])
    rows = rows.append_column("trip_id", [[f"T{at}" for at in range(len(rows))]])
    rows = rows.append_column("machine", [[f"G{at % 70}" for at in range(len(rows))]])
    modes = ["trip_id", "machine", column, "station", "tapped_at"]
    site.cluster.dataset(f"by-{column}").add(rows, modes=modes, no_key=True)
    options = {"modes": ["tapped_at:weekday", "tapped_at:hour"], "where": {"station": LONELY_STATION}}
    with pytest.raises(Forbidden, match=reason):
        elastic_cp.fit(f"dataset:by-{column}", 1, cluster=site.of("analyst"), **options)


@pytest.mark.parametrize("column", ["card_hash", "account"])
def test_trips_are_not_taken_for_riders(site, column):
    rows = week(0).rename_columns({"card": column})
    rows = pa.concat_tables([rows, *[rows.filter(pc.equal(rows["station"], LONELY_STATION))] * 50])
    rows = rows.append_column("trip_id", [[f"T{at}" for at in range(len(rows))]])
    site.cluster.dataset(column).add(rows, modes=[column, "station", "tapped_at", "trip_id"], no_key=True)
    options = {"modes": ["tapped_at:weekday", "tapped_at:hour"], "where": {"station": LONELY_STATION}}
    with pytest.raises(Forbidden, match="fewer than 50 riders"):
        elastic_cp.fit(f"dataset:{column}", 1, cluster=site.of("analyst"), **options)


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


@pytest.mark.xfail(strict=True, raises=Forbidden, reason="a name beats the long column at any size")
def test_a_short_column_of_passengers_is_not_taken_for_the_riders(site):
    rows = week(0).rename_columns({"card": "account"})
    rows = rows.append_column("passengers", [[1 + at % 3 for at in range(len(rows))]])
    modes = ["account", "station", "tapped_at", "passengers"]
    site.cluster.dataset("parties").add(rows, modes=modes, no_key=True)
    elastic_cp.fit("dataset:parties", 1, cluster=site.of("analyst"), modes=["station", "tapped_at:hour"])
