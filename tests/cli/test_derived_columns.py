"""`--lookup` and pairs of columns give the tensor that a table with those columns gives."""

from functools import partial

import numpy as np
import pandas as pd
import pytest

import elastic_cp
from elastic_cp import InputError
from tests.cli.running import run, run_json
from tests.cli.travellers import STATIONS, taps, text_of

DISTRICTS = pd.DataFrame(
    {"name": STATIONS, "district": np.repeat(["North", "East", "South", "West"], 5), "lat": 51.5}
)
LOOKUP = {"station": DISTRICTS}
TIME = "time:hour-of-week"


def journeys(days=21):
    rows = taps(days=days, scale=0.5)
    onward = np.random.default_rng(1).choice(STATIONS[:4], len(rows))
    return rows.assign(origin=rows["station"], destination=onward)


def written_out(rows):
    district = rows["station"].map(DISTRICTS.set_index("name")["district"])
    pair = {"origin+destination": rows["origin"] + " → " + rows["destination"]}
    return rows.assign(district=district, **pair)


@pytest.fixture(scope="module")
def stored(tmp_path_factory):
    folder = tmp_path_factory.mktemp("derived")
    journeys().to_parquet(folder / "taps.parquet")
    DISTRICTS.to_csv(folder / "districts.csv", index=False)
    run("cluster", "up", folder / "cluster", "--nodes", 2)
    try:
        with elastic_cp.Cluster(folder / "cluster") as cluster:
            columns = ["card", "station", "origin", "destination", "time", "fare"]
            cluster.dataset("taps").add(folder / "taps.parquet", modes=columns, no_key=True)
            cluster.dataset("places").add(folder / "taps.parquet", modes=["station", "fare"], no_key=True)
            yield folder, cluster
    finally:
        run("cluster", "down", folder / "cluster")


def margins(result, mode):
    totals = result.matrix(mode) @ result.weights
    return dict(zip(result.labels(mode).to_pylist(), totals, strict=True))


@pytest.mark.parametrize("source", ["dataset:taps", "taps.parquet"])
@pytest.mark.parametrize(
    ("modes", "where"),
    [
        (["card", "district", TIME], None),
        (["card", "station", "district"], "district!=East"),
        (["district", TIME, "fare"], None),
        (["card", "station", TIME], "district=North,West"),
        (["card", "origin+destination", TIME], "district=North"),
        (["origin+destination", TIME], None),
    ],
)
def test_a_derived_column_counts_as_a_written_one(stored, source, modes, where):
    folder, cluster = stored
    data = source if ":" in source else folder / source
    result = elastic_cp.fit(data, 2, cluster=cluster, modes=modes, where=where, lookup=LOOKUP)
    rows = written_out(journeys()).assign(
        **{TIME: lambda own: own.time.dt.day_of_week * 24 + own.time.dt.hour}
    )
    if where:
        rows = rows[rows["district"].isin(where.partition("=")[2].split(",")) != ("!" in where)]
    assert (result.summary.total, result.summary.nnz) == (len(rows), len(rows.groupby(modes)))
    for mode in set(modes) - {TIME, "card"}:
        assert margins(result, mode) == pytest.approx(rows[mode].value_counts().to_dict(), rel=0.02)
    assert elastic_cp.verify(result, data, cluster=cluster if ":" in source else None).agrees


def test_a_lookup_by_the_column_that_places_a_datasets_rows(stored):
    options = {"cluster": stored[1], "modes": ["district", "fare"]}
    result = elastic_cp.fit("dataset:places", 1, lookup=LOOKUP, **options)
    assert margins(result, "district") == pytest.approx(
        written_out(journeys())["district"].value_counts().to_dict(), rel=0.01
    )
    with pytest.raises(InputError, match="has no district for 'Stop 19'"):
        elastic_cp.fit("dataset:places", 1, lookup={"station": DISTRICTS[:-1]}, **options)


@pytest.mark.parametrize("source", ["dataset:taps", "taps.parquet"])
@pytest.mark.parametrize(
    ("modes", "where"),
    [(["card", "district"], None), (["district", TIME], None), (["card", "fare"], "district=North")],
)
def test_a_label_that_the_table_lacks_is_refused(stored, source, modes, where):
    folder, cluster = stored
    data = source if ":" in source else folder / source
    with pytest.raises(InputError, match="--lookup station has no district for 'Stop 19'"):
        elastic_cp.fit(data, 2, cluster=cluster, modes=modes, where=where, lookup={"station": DISTRICTS[:-1]})


def test_a_label_of_a_dataset_that_is_filtered_out_may_be_absent(stored):
    options = {
        "modes": ["card", "district"],
        "where": "station!=Stop 19",
        "lookup": {"station": DISTRICTS[:-1]},
    }
    result = elastic_cp.fit("dataset:taps", 2, cluster=stored[1], **options)
    assert result.summary.total == (journeys()["station"] != "Stop 19").sum()


def test_later_commands_keep_the_table_and_reports_show_its_labels(stored, tmp_path):
    folder, _ = stored
    cluster, first, second = ("--cluster", folder / "cluster"), tmp_path / "first", tmp_path / "second"
    words = "--modes", f"card,district,{TIME}", "--lookup", f"station={folder}/districts.csv", "--rank", 3
    run("fit", "dataset:taps", *cluster, *words, "--until", "2025-03-16", "--out", first)
    run("fit", "dataset:taps", *cluster, "--warm-start", first, "--since", "2025-03-17", "--out", second)
    assert "North" in text_of(elastic_cp.Result(second))
    assert {row["label"] for row in run_json("changes", second, "--by", "district")} == {*DISTRICTS.district}
    later = "dataset:taps", *cluster, "--since", "2025-03-17"
    assert run_json("anomalies", first, *later, "--by", "district,weekday") == []
    run("strip", first, "--out", tmp_path / "copy")
    refused = run("fit", *later, "--warm-start", tmp_path / "copy", "--out", tmp_path / "third", status=2)
    assert "give --lookup again" in refused.stderr


def test_changes_adds_up_a_results_stations_by_district(stored):
    rows = written_out(journeys(28))
    is_late = rows["time"] >= "2025-03-24"
    rows = rows[~(is_late & (rows["district"] == "East") & (np.arange(len(rows)) % 2 == 0))]
    modes = ["card", "station", TIME]
    result = elastic_cp.fit(rows.drop(columns="district"), 3, cluster=stored[1], modes=modes)
    table = elastic_cp.changes(result, by="district", lookup=LOOKUP).to_pandas().set_index("label")
    assert (
        table["after"].dropna().to_dict().items()
        >= rows[is_late]["district"].value_counts().to_dict().items()
    )
    assert table.loc["East", "listed"]
    assert table.loc["East", "change"] == pytest.approx(-0.5, abs=0.05)
    assert not table.loc[["North", "South", "West"], "listed"].any()


def test_anomalies_and_expected_add_up_a_results_stations_by_district(stored, tmp_path):
    folder, cluster = stored
    rows, modes = written_out(journeys(28)), ["card", "station", TIME, "fare"]
    result = elastic_cp.fit(folder / "taps.parquet", 3, tmp_path / "r", cluster=cluster, modes=modes)
    week = rows[rows["time"] >= "2025-03-24"]
    is_hit = (week["district"] == "East") & (week["time"].dt.day_of_week == 2)
    hit = week[~(is_hit & (np.arange(len(week)) % 2 == 0))]
    assert elastic_cp.anomalies(result, week, ["district", "weekday"], lookup=LOOKUP) == []
    (found,) = elastic_cp.anomalies(result, hit, ["district", "weekday"], lookup=LOOKUP)
    assert (found.labels, found.observed) == ({"district": "East", "weekday": 2}, is_hit[hit.index].sum())
    assert found.expected == pytest.approx(is_hit.sum(), rel=0.15)
    shut = week[(week["district"] != "West") | (week["fare"] != 1)]
    found = elastic_cp.anomalies(result, shut, ["fare", "district"], lookup=LOOKUP)[0]
    assert (found.labels, found.observed) == ({"fare": 1, "district": "West"}, 0)
    hit.drop(columns="district").to_parquet(tmp_path / "hit.parquet")
    by = "--by", "district,weekday", "--lookup", f"station={folder / 'districts.csv'}"
    assert "East" in run("anomalies", result.path, tmp_path / "hit.parquet", *by).stdout

    run("expected", result.path, *by, "--beside", tmp_path / "hit.parquet", "--out", tmp_path / "table.csv")
    table = pd.read_csv(tmp_path / "table.csv").set_index(["district", "weekday"])
    assert (
        table["observed"].to_dict() == hit.groupby(["district", hit["time"].dt.day_of_week]).size().to_dict()
    )
    stations = elastic_cp.expected(result, ["station"]).to_pandas()
    districts = stations.groupby(stations["station"].map(DISTRICTS.set_index("name")["district"]))["expected"]
    assert table.groupby("district")["expected"].sum().to_dict() == pytest.approx(districts.sum().to_dict())
    for question in (partial(elastic_cp.anomalies, result, hit), partial(elastic_cp.expected, result)):
        with pytest.raises(InputError, match="has no district for 'Stop 19'"):
            question(["district"], lookup={"station": DISTRICTS[:-1]})


def test_a_first_refresh_stores_the_columns_that_its_modes_are_made_from(stored, tmp_path):
    folder, cluster = stored
    options = {"modes": ["card", "origin+destination", "district", TIME], "lookup": LOOKUP, "no_key": True}
    result = cluster.refresh(
        "new", folder / "taps.parquet", 3, tmp_path / "r", rank=2, until="2025-03-23", **options
    )
    assert result.summary.total == len(journeys())
    assert " → Stop 0" in text_of(result)


@pytest.mark.parametrize(
    ("lookup", "complaint"),
    [
        ({"card": DISTRICTS}, "cannot list riders"),
        ({"station": DISTRICTS[["name"]]}, "at least one more"),
        ({"station": pd.concat([DISTRICTS, DISTRICTS[:1].assign(district="x")])}, "two different rows"),
        ({"station": "absent.csv"}, "absent.csv"),
        ({"station": DISTRICTS, "origin": DISTRICTS}, "both have a column 'district'"),
        ({"stop": DISTRICTS}, "no column is named 'stop'"),
    ],
)
def test_a_table_that_cannot_be_used_is_refused(stored, lookup, complaint):
    with pytest.raises(InputError, match=complaint):
        elastic_cp.fit("dataset:taps", 2, cluster=stored[1], modes=["card", "district"], lookup=lookup)


def test_a_rider_is_no_half_of_a_pair(stored):
    with pytest.raises(InputError, match="no erasure finds a rider within a pair"):
        elastic_cp.fit("dataset:taps", 2, cluster=stored[1], modes=["station+card", "fare"])


def test_numbers_match_in_any_spelling_and_rows_without_one_are_incomplete(stored, tmp_path):
    (tmp_path / "zones.csv").write_text("\ufeffstop;zone\r\n1;A\r\n 2.0;B\r\n3;B\r\n")
    rows = {"card": list("aabbc"), "stop": [1.0, 2.0, 3.0, None, 1.0]}
    options = {"modes": ["card", "zone"], "lookup": {"stop": tmp_path / "zones.csv"}, "drop_incomplete": True}
    result = elastic_cp.fit(rows, 1, cluster=stored[1], **options)
    assert margins(result, "zone") == pytest.approx({"A": 2, "B": 2}, rel=0.01)


@pytest.mark.parametrize("name", ["dates.csv", "dates.parquet"])
def test_a_column_of_dates_can_be_looked_up_and_paired(stored, tmp_path, name):
    cluster, rows = stored[1], journeys(10)
    rows = rows.assign(day=rows["time"].dt.date)[["card", "station", "day"]]
    rows.to_csv(tmp_path / name, index=False) if name.endswith("csv") else rows.to_parquet(tmp_path / name)
    (dataset := cluster.dataset(name)).add(tmp_path / name, no_key=True, equal_rows_are_usual=True)
    days = sorted(map(str, rows["day"].unique()))
    calendar = pd.DataFrame({"day": days, "term": ["school"] * 6 + ["holiday"] * 4})
    rows = rows.assign(term=rows["day"].astype(str).map(calendar.set_index("day")["term"]))
    rows["station+day"] = rows["station"] + " → " + rows["day"].astype(str)
    for source in (tmp_path / name, dataset):
        for modes, where in [
            (["card", "term"], None),
            (["station", "term"], None),
            (["card", "station"], "term=holiday"),
            (["card", "station+day"], None),
        ]:
            words = {"modes": modes, "where": where} | (
                {} if "+" in modes[1] else {"lookup": {"day": calendar}}
            )
            result = elastic_cp.fit(source, 1, cluster=cluster, **words)
            kept = rows[rows["term"] == "holiday"] if where else rows
            assert margins(result, modes[1]) == pytest.approx(dict(kept[modes[1]].value_counts()), rel=1e-3)
    with pytest.raises(InputError, match=f"has no term for '{days[0]}'"):
        elastic_cp.fit(dataset, 1, cluster=cluster, modes=["card", "term"], lookup={"day": calendar[1:]})
