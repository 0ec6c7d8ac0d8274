"""Lookups and pairs spell and check labels as plain columns do, in files and datasets alike."""

import numpy as np
import pyarrow as pa
import pytest

import elastic_cp
from elastic_cp import InputError
from tests.cli.test_derived_columns import margins
from tests.tensor.reading_support import read, write

DEVICES = [bytes([0xF0 + at] * 16) for at in range(3)]
ROWS = {
    "smartcard": [f"R{at % 40:03}" for at in range(600)],
    "stop": [("6", "14", "21")[at % 3] for at in range(600)],
    "inbound": [at % 4 == 0 for at in range(600)],
    "device": [DEVICES[at // 200] for at in range(600)],
    "time": np.datetime64("2025-03-03", "s") + 1000 * np.arange(600),
}


@pytest.fixture(scope="module")
def sources(cluster, tmp_path_factory):
    path = write(tmp_path_factory.mktemp("typed") / "taps.parquet", ROWS)
    cluster.dataset("typed").add(path, modes=list(ROWS), no_key=True)
    return {"files": path, "dataset": "dataset:typed"}


@pytest.fixture(params=["files", "dataset"])
def counts(request, sources, cluster):
    def counts(mode, **options):
        result = elastic_cp.fit(
            sources[request.param], 1, cluster=cluster, modes=["smartcard", mode], **options
        )
        return {label: round(float(own)) for label, own in margins(result, mode).items()}

    return counts


def test_a_pair_spells_booleans_and_bytes_as_their_modes_do(counts):
    found = counts("inbound+device")
    assert found == {
        f"{way} → {own.hex()}": rows for way, rows in (("true", 50), ("false", 150)) for own in DEVICES
    }


@pytest.mark.parametrize("keys", [[True, False], ["TRUE", "False"], [1, 0]])
def test_a_lookup_by_booleans(counts, keys):
    assert counts("way", lookup={"inbound": {"inbound": keys, "way": ["in", "out"]}}) == {
        "in": 150,
        "out": 450,
    }


@pytest.mark.parametrize("keys", [DEVICES, [own.hex().upper() for own in DEVICES]], ids=["bytes", "digits"])
def test_a_lookup_by_bytes_that_gives_booleans(counts, keys):
    table = pa.table({"id": keys, "site": list("aba"), "step_free": [True, True, False]})
    assert counts("site", lookup={"device": table}, where="step_free=true") == {"a": 200, "b": 200}


def test_a_table_is_joined_by_the_column_that_has_the_name(counts, tmp_path):
    table = write(tmp_path / "stops.csv", 'OBJECTID,Stop,zone,note\n21,6,A,"two\nlines"\n6,14,B,\n14,21,B,\n')
    assert counts("zone", lookup={"stop": table}) == {"A": 200, "B": 400}


def test_an_unused_row_stops_nothing(counts):
    table = {"stop": ["6", "14", "21", "1.23E+09", "9"], "zone": ["A", "B", "B", "C", "NULL"]}
    assert counts("zone", lookup={"stop": table}) == {"A": 200, "B": 400}


@pytest.mark.parametrize(
    ("zones", "complaint"),
    [
        (["A", "NULL", "B"], "no zone for '14'; 'NULL' counts as missing"),
        (["A", "1.23E+09", "B"], "--lookup stop, column 'zone': '1.23E.09' looks like an id"),
        (["4120.1", "4120.10", "B"], "--lookup stop, column 'zone': .* may be the same ids"),
    ],
)
def test_what_a_table_gives_is_checked_as_a_label(counts, zones, complaint):
    with pytest.raises(InputError, match=complaint):
        counts("zone", lookup={"stop": {"stop": ["6", "14", "21"], "zone": zones}})


@pytest.mark.parametrize(
    ("twin", "apart", "joined"), [("006", {}, {"strip_zeros": True}), ("6.0", {"exact_labels": True}, {})]
)
def test_a_tables_rows_are_told_apart_by_the_fits_spelling(sources, cluster, twin, apart, joined):
    table = {"stop": [twin, "6", "14", "21"], "zone": list("XABB")}
    options = {"modes": ["smartcard", "zone"], "lookup": {"stop": table}, "cluster": cluster}
    result = elastic_cp.fit(sources["files"], 1, **options, **apart)
    assert margins(result, "zone") == pytest.approx({"A": 200, "B": 400}, rel=1e-3)
    with pytest.raises(InputError, match=f"'{twin}' has two different rows, one of them as '6'"):
        elastic_cp.fit(sources["files"], 1, **options, **joined)


@pytest.mark.parametrize("pair", ["origin+destination", "destination+origin"])
@pytest.mark.parametrize("spellings", [("007", "7"), ("5379.10", "5379.1")])
def test_a_pair_is_refused_for_two_spellings_of_one_half(cluster, tmp_path, pair, spellings):
    for week, origin in enumerate(spellings):
        write(
            tmp_path / f"{week}.csv",
            f"card,origin,destination\na{week},{origin},Quay\nb{week},{origin},Park\n",
        )
    with pytest.raises(InputError, match=r"column 'origin': .* may be the same ids"):
        elastic_cp.fit(tmp_path, 1, cluster=cluster, modes=["card", pair])
    with pytest.raises(InputError, match=r"column 'origin': .* may be the same ids"):
        elastic_cp.inspect(tmp_path, modes=["card", pair])
    assert len({row[1] for row in read(tmp_path, modes=["card", pair], exact_labels=True).rows}) == 4


def test_a_results_booleans_and_bytes_are_added_up_by_a_lookup(sources, cluster):
    result = elastic_cp.fit(
        sources["dataset"],
        1,
        cluster=cluster,
        modes=["smartcard", "inbound", "device"],
        public=["inbound", "device"],
    )
    tables = {
        "inbound": {"id": ["True", "False"], "way": ["in", "out"]},
        "device": {"id": DEVICES, "site": list("aba")},
    }
    for by, truth in (("way", {"in": 150, "out": 450}), ("site", {"a": 400, "b": 200})):
        table = elastic_cp.expected(result, by=[by], lookup=tables).to_pydict()
        assert dict(zip(table[by], table["expected"], strict=True)) == pytest.approx(truth, rel=1e-3)


@pytest.mark.parametrize("mode", ["concession", "smartcard+stop"])
def test_an_erasure_reaches_tables_and_pairs(cluster, sources, tmp_path, mode):
    def has_rider(result):
        tables = (own.cells("concession")[0] for own in result.summary.reading().lookup)
        labels = (result.labels(own).to_pylist() for own in result.modes)
        sums = (
            own.to_list()
            for whose in ("own", "earlier")
            if result.sums(whose)
            for own in result.sums(whose).labels.values()
        )
        return any("R007" in str(label) for some in (*tables, *labels, *sums) for label in some)

    dataset, cards = cluster.dataset(tmp_path.name), sorted(set(ROWS["smartcard"]))
    dataset.add(sources["files"], modes=list(ROWS), no_key=True)
    lookup = {"smartcard": {"smartcard": cards, "concession": [f"kind {at % 4}" for at in range(len(cards))]}}
    options = {"modes": [mode, "time:hour"], "lookup": lookup, "cluster": cluster}
    first = elastic_cp.fit(dataset, 1, out=tmp_path / "first", **options)
    assert has_rider(first)
    dataset.erase({"smartcard": ["R007"]})
    assert not has_rider(elastic_cp.fit(dataset, cluster=cluster, warm_start=first))
    assert elastic_cp.erase(first, {"smartcard": ["R007"]}).had_any
    assert not has_rider(elastic_cp.Result(tmp_path / "first"))
    assert not elastic_cp.erase(tmp_path / "first", {"smartcard": ["R007"]}).had_any


def test_a_warm_start_hands_on_no_filter_of_a_pair_with_an_erased_rider(cluster, sources, tmp_path):
    (dataset := cluster.dataset(tmp_path.name)).add(sources["files"], modes=list(ROWS), no_key=True)
    options = {"modes": ["smartcard", "time:hour"], "where": "smartcard+stop!=R007 → 14", "cluster": cluster}
    first = elastic_cp.fit(dataset, 1, **options)
    dataset.erase({"smartcard": ["R007"]})
    later = elastic_cp.fit(dataset, cluster=cluster, warm_start=first)
    assert ["R007" in str(own.summary.options) for own in (first, later)] == [True, False]
