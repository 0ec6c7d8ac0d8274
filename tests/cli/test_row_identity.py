"""A dataset is told once what a row is, and one guard keeps overlapping exports out."""

import itertools
import random

import pytest

from elastic_cp import InputError
from elastic_cp.protocol.changes.verdicts.overlaps import Overlap, overlap_among
from elastic_cp.tensor.input import batch_reader, files
from elastic_cp.tensor.repeats.row_ids import possible_ids, variety_of
from elastic_cp.tensor.source import InputOptions
from tests.cli.dataset_support import KEY, STORED, day, taps, voided, write
from tests.cli.running import run, run_json


def ids_in(path, rows, **options):
    options = InputOptions.for_new_job({"modes": STORED, "keeps_times": True, **options})
    (file,) = files.list_share((str(write(path, rows)),), None, str, slice(None))[1]
    schema = batch_reader.merge_schemas([(file, batch_reader.read_schema(file, options))], options)
    batches = batch_reader.read_piece(file, 0, schema, options, lambda _: None, schema.others)
    return possible_ids([variety_of(batches, schema, 0)])


def with_column(rows, cell):
    return [{name: row[name] for name in STORED} | {"extra": cell(row)} for row in rows]


def counter_of_each_card():
    counters = {}
    return lambda row: next(counters.setdefault(row["card"], itertools.count(1)))


@pytest.mark.parametrize("suffix", ["csv", "parquet"])
@pytest.mark.parametrize(
    ("cell", "is_id"),
    [
        (lambda: lambda row: row["transaction"], True),
        (lambda: lambda row: int(row["transaction"][:8], 16), True),
        (counter_of_each_card, True),
        (lambda: lambda row: "export 7", False),
        (lambda: lambda row: row["card"][:8], False),
        (lambda: lambda row: row["station"] + " line", False),
        (lambda: lambda row: "bus" if row["transaction"] < "8" else None, False),
    ],
    ids=["uuid", "number", "counter", "constant", "of the card", "of the station", "mostly empty"],
)
def test_a_column_may_be_an_id_if_it_differs_within_each_card(tmp_path, suffix, cell, is_id):
    rows = with_column(taps(0, 1000), cell())
    feed = rows + rows[:300] + voided(rows[:50])
    assert ids_in(tmp_path / f"a.{suffix}", feed) == ["extra"] * is_id
    assert ids_in(tmp_path / f"b.{suffix}", feed, leave_out={"fare": ["child"]}) == ["extra"] * is_id


@pytest.mark.parametrize(("column", "is_id"), [("transaction", True), ("fare", False)])
def test_where_each_card_has_one_row_only_a_unique_column_may_be_an_id(tmp_path, column, is_id):
    rows = [row | {"card": f"C{number}"} for number, row in enumerate(taps(0))]
    assert ids_in(tmp_path / "a.csv", with_column(rows, lambda row: row[column])) == ["extra"] * is_id


@pytest.mark.parametrize(
    ("equal", "found"),
    [
        ({}, None),
        ({(0, 0): 10}, None),
        ({(0, 0): 11}, Overlap(0, 0, 11)),
        ({(0, 0): 5, (0, 1): 6}, Overlap(0, 1, 11)),
        ({(0, 2): 2}, Overlap(0, 2, 2)),
        ({(0, 0): 9, (3, 1): 1}, Overlap(3, 1, 1)),
    ],
)
def test_an_overlap_is_over_a_thousandth_of_either_file(equal, found):
    assert overlap_among(equal, {0: 10_000, 3: 100}, [50_000, 50_000, 1000]) == found


def test_a_first_add_with_an_id_needs_one_word(cluster, tmp_path):
    rows = taps(0)
    write(tmp_path / "a.csv", rows + rows[:5])
    write(tmp_path / "b.csv", voided(rows[:10]) + taps(1))

    def add(name, *words, status=0):
        options = "--modes", ",".join(STORED), "--cluster", cluster.config.path
        return run("dataset", "add", name, tmp_path, *options, *words, status=status).stderr

    refusal = add("keyed", status=2)
    assert "--key card,transaction" in refusal and "--no-key" in refusal
    assert "cannot go with" in add("keyed", "--no-key", "--key", ",".join(KEY), status=2)
    add("keyed", "--key", ",".join(KEY))
    add("all", "--no-key")
    assert "without a key" in add("keyed", "--no-key", status=2)
    write(tmp_path / "c.csv", taps(2) + taps(2)[:5])
    for name, count in (("keyed", 600), ("all", 620)):
        add(name)
        shown = run_json("dataset", "show", name, "--cluster", cluster.config.path)
        assert (shown["rows"], shown["no_key"]) == (count, name == "all")


def test_no_key_still_keeps_an_overlapping_export_out(cluster, tmp_path):
    dataset, first = cluster.dataset("overlapping"), write(tmp_path / "a.csv", taps(0))
    second = write(tmp_path / "b.csv", taps(0)[-40:] + taps(1))
    with pytest.raises(InputError, match="would count twice"):
        dataset.add([first, second], modes=STORED, no_key=True)
    dataset.add(first, modes=STORED, no_key=True)
    first.unlink()
    with pytest.raises(InputError, match=r"b\.csv: 40 of its rows equal .* from .*a\.csv.* --equal-rows-are"):
        dataset.add(second)


def test_one_word_holds_for_an_add_and_the_other_for_good(cluster, tmp_path):
    dataset, draw = cluster.dataset("usual"), random.Random(0)

    def add(**words):
        rows = [
            {"time": f"{day(0)} 07:{draw.randrange(9):02}", "stop": draw.choice("ABC")} for _ in range(99)
        ]
        return dataset.add(write(tmp_path / f"{draw.random()}.csv", rows), **words).rows

    add()
    assert add(allow_overlap=True) == 198
    with pytest.raises(InputError, match="would count twice"):
        add()
    assert [add(equal_rows_are_usual=True), add(), add(allow_overlap=True), add()] == [297, 396, 495, 594]
    assert dataset.show().equal_rows_are_usual
    known = min(tmp_path.iterdir(), key=lambda path: path.stat().st_mtime_ns)
    run("dataset", "add", "usual", known, "--equal-rows-are-rare", "--cluster", cluster.config.path)
    with pytest.raises(InputError, match="would count twice"):
        add()
