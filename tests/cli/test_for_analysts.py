"""The flat table, components' names, the sizes of segments, and curves."""

import numpy as np
import pandas as pd
import pytest

import elastic_cp
from elastic_cp import InputError
from elastic_cp.client.results.modes import kind_of
from elastic_cp.client.results.people import maybe_people
from tests.cli.running import run, run_json
from tests.cli.travellers import BY_HOUR, later, taps, text_of


@pytest.fixture(scope="module")
def rows():
    found = taps()
    found.loc[found.index[found["card"] == found["card"][0]][:3], "station"] = "Her doorstep"
    return found


@pytest.fixture(scope="module")
def week(rows, cluster):
    return elastic_cp.fit(rows, 3, cluster=cluster, modes=BY_HOUR)


def test_the_table_has_each_public_label_and_adds_up(week, rows, tmp_path):
    run("table", week.path, "--out", tmp_path / "flat.csv")
    table = pd.read_csv(tmp_path / "flat.csv")
    assert list(table) == ["component", "name", "mode", "label", "share", "count"]
    assert set(table["mode"]) == {"station", "hour-of-week", "fare"}
    assert table.groupby(["component", "mode"])["share"].sum().to_numpy() == pytest.approx(1, abs=1e-4)
    stations = table[table["mode"] == "station"].groupby("label")["count"].sum()
    true = rows["station"].replace("Her doorstep", "(withheld)").value_counts()
    assert stations.to_dict() == pytest.approx(true.to_dict(), rel=0.02)


def test_names_are_recorded_inherited_and_taken_back(week, rows, cluster, tmp_path):
    (tmp_path / "names.csv").write_text("component,name\nc0,<Early> birds\n2,=Visitors\n")
    second = elastic_cp.fit(later(rows), cluster=cluster, warm_start=week, names=tmp_path / "names.csv")
    third = elastic_cp.fit(later(rows, 2), cluster=cluster, warm_start=second, names={"c2": "", 1: "Late"})
    assert second.summary.component_names == ["<Early> birds", "", "=Visitors"]
    assert third.summary.component_names == ["<Early> birds", "Late", ""]
    assert "c0 <Early> birds" in text_of(third)
    assert "c1 Owls" in text_of(third, names={"c1": "Owls"})
    second.strip(tmp_path / "copy").table(tmp_path / "flat.csv")
    assert {"<Early> birds", "'=Visitors"} < set(pd.read_csv(tmp_path / "flat.csv")["name"])


@pytest.mark.parametrize(
    ("names", "complaint"),
    [
        ({"c3": "x"}, "no c3"),
        ({"first": "x"}, "no component"),
        ({0: "a\nb"}, "one line"),
        ({"a": [1]}, "header"),
    ],
)
def test_names_that_cannot_hold_are_refused(week, names, complaint):
    with pytest.raises(InputError, match=complaint):
        week.table(names=names)


def test_a_cold_fit_takes_no_names(rows, cluster):
    with pytest.raises(InputError, match="--names needs --warm-start"):
        elastic_cp.fit(rows, 3, cluster=cluster, modes=BY_HOUR, names={0: "x"})


def test_the_summary_counts_each_rider_once(week, rows, cluster, tmp_path):
    sizes = {row["component"]: row["riders"] for row in run_json("assign", week.path, "--summary")}
    assert sum(sizes.values()) == rows["card"].nunique()
    elastic_cp.assign(week, out=tmp_path / "cards")
    largest = pd.read_parquet(tmp_path / "cards")["component"]
    assert sizes == {f"c{number}": count for number, count in largest.value_counts().items()}
    some = rows[rows["card"] < 100]
    found = elastic_cp.assign(week, some, summary=True, cluster=cluster)
    assert sum(found["riders"].to_pylist()) == some["card"].nunique()


@pytest.mark.parametrize(("name", "public"), [("slot", []), ("tranche", ["tranche"])])
def test_a_run_of_times_is_a_curve_under_any_name(cluster, name, public):
    random, slots = np.random.default_rng(0), np.arange(108)
    rates = np.outer(random.gamma(2, 5, 30), 1 + 9 * np.exp(-(((slots - 20) / 8) ** 2)))
    gate, slot = np.indices(rates.shape).reshape(2, -1)
    table = {"gate": gate, name: slot, "count": random.poisson(rates).ravel()}
    result = elastic_cp.fit(table, 1, cluster=cluster, public=["gate", *public])
    assert (kind_of(result, name), kind_of(result, "gate")) == ("series", "top")
    assert not maybe_people(result)
    assert not result.hidden_modes()
