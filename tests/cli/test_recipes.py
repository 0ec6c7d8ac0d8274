"""Runs the manual's recipes as they are printed."""

import deltalake
import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest
from pyiceberg.catalog.sql import SqlCatalog

from elastic_cp import Result
from tests.cli.test_docs import blocks, desk, follow, generate_the_weeks  # noqa: F401


def test_the_recipes(desk, monkeypatch):  # noqa: F811
    types = pyarrow.csv.ConvertOptions(column_types={"time": pa.timestamp("us")})
    rows = pyarrow.csv.read_csv("taps/week-1/taps.csv", convert_options=types)
    pq.write_table(rows, "taps/week-1/taps.parquet")  # As the tutorial generates it.
    (desk / "taps/week-1/taps.csv").unlink()
    deltalake.write_deltalake("lake/taps", rows)
    monkeypatch.setenv("PYICEBERG_CATALOG__LAKE__URI", uri := f"sqlite:///{desk}/catalog.db")
    (catalog := SqlCatalog("lake", uri=uri, warehouse=str(desk))).create_namespace("city")
    catalog.create_table("city.taps", rows.schema).append(rows)

    answers, names = follow("".join(blocks("recipes.md", "sh"))), {}
    exec("".join(blocks("recipes.md", "python")), names)

    forecast = pyarrow.csv.read_csv("forecast.csv")
    assert len(forecast) == 6 * 168 and np.sum(forecast["expected"].to_numpy()) == pytest.approx(
        len(rows), rel=1e-4
    )
    assert (names["worst"].station, names["worst"].weekday, names["worst"].observed) == ("Mill Lane", 2, 0)
    found = names["found"]
    assert answers["score"].startswith(f"fit {found.fit:.4f} on") and abs(found.fit - found.own_fit) < 0.03
    assert names["taps"].shape == (2, 3) and len(answers["track"].splitlines()) == 7
    assert "No component drifted" in (desk / "quarter.html").read_text()
    for held in (Result("same-places"), names["same_places"]):
        np.testing.assert_allclose(held.matrix("station"), Result("week-1").matrix("station"), atol=1e-5)
    assert (
        len({(rider % 2, kind) for rider, kind in enumerate(names["kinds"])}) == len(set(names["kinds"])) == 2
    )
    assert names["routes"].summary.total == len(names["journeys"].fetchall())
    assert "Mill Lane → Northgate" in (desk / "routes.html").read_text()
    assert Result("from-delta").summary.total == len(rows) and "18,000" in answers["inspect"]


def test_the_journeys_of_the_generated_weeks(desk):  # noqa: F811
    generate_the_weeks()
    (recipe,) = (block for block in blocks("recipes.md", "python") if "journeys" in block)
    exec(f"import elastic_cp\n{recipe}", names := {})
    assert names["routes"].summary.total == len(names["journeys"].fetchall()) > 0
