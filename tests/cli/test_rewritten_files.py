"""Files that are rewritten or archived after a drop has taken some of their rows."""

import os

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from elastic_cp import InputError
from tests.cli.dataset_support import day, taps, voided, write
from tests.cli.test_dataset_order import add, dataset  # noqa: F401

# ruff: noqa: F811

WEEK = [row for number in range(7) for row in taps(number)]
BACKDATED = [row | {"time": taps(0)[0]["time"]} for row in taps(7)[:50]]


@pytest.mark.parametrize(
    "parts", [[WEEK[::2], WEEK[1::2]], [WEEK[:-1]], [WEEK[1000:]], [WEEK[1000:-1]]], ids=range(4)
)
def test_a_file_that_is_rewritten_after_a_drop_takes_back_no_correction_unasked(add, tmp_path, parts):
    first = write(tmp_path / "incoming/10.csv", WEEK)
    write(tmp_path / "incoming/11.csv", taps(7) + voided(taps(6)[:50]))
    assert add(tmp_path, drop_before=day(5)) == 50
    first.unlink()
    for number, rows in enumerate(parts):
        write(tmp_path / f"processed/part-{number}.csv", rows)
    with pytest.raises(InputError, match=f"has moved from {first}"):
        add(tmp_path)
    assert add(tmp_path, allow_overlap=True) == 0


def test_corrections_to_a_deleted_file_need_no_word_after_a_drop(add, tmp_path):
    add(first := write(tmp_path / "0.csv", WEEK), drop_before=day(5))
    first.unlink()
    assert add(write(tmp_path / "fixes/a.csv", voided(WEEK[:900] + taps(6)[:50]))) == 50
    assert add(write(tmp_path / "fixes/b.csv", taps(6)[:20])) == 30


@pytest.mark.parametrize(
    ("name", "rows"),
    [
        ("processed/one.csv", taps(7)[::-1]),
        ("processed/one.csv", taps(7)[:-1]),
        ("processed/1.parquet", taps(7)),
        ("incoming/one.parquet", taps(7)),
    ],
    ids=range(4),
)
def test_a_rewritten_file_beats_no_correction_that_was_dropped(add, dataset, tmp_path, name, rows):
    first = write(tmp_path / "incoming/1.csv", taps(7))
    write(tmp_path / "incoming/2.csv", taps(8) + BACKDATED)
    add(tmp_path, drop_before=day(7))
    first.unlink()
    write(tmp_path / name, rows)
    with pytest.raises(InputError, match=f"has moved from {first}"):
        add(tmp_path)
    assert dataset.show().rows == 350
    assert dataset.add(tmp_path, allow_overlap=True).rows == 400


@pytest.mark.parametrize("name", ["incoming/1.parquet", "archive/1.parquet"])
def test_one_that_still_sorts_before_that_correction_needs_no_word(add, dataset, tmp_path, name):
    first = write(tmp_path / "incoming/1.csv", taps(7))
    write(tmp_path / "incoming/2.csv", taps(8) + BACKDATED)
    add(tmp_path, drop_before=day(7))
    first.unlink()
    write(tmp_path / name, taps(7))
    assert dataset.add(tmp_path, allow_overlap=name.startswith("archive")).rows == 350


def test_a_growing_export_needs_no_word_after_a_drop(add, dataset, tmp_path):
    for number in range(1, 5):
        path = write(tmp_path / f"{number}.csv", WEEK[: 200 * (number + 2)])
        add(tmp_path, drop_before=day(number - 1))
        assert dataset.show().rows == 600
        path.unlink()


def test_a_late_file_beats_no_dropped_correction_of_a_purged_archive(add, tmp_path):
    add(first := write(tmp_path / "incoming/taps-5.csv", BACKDATED + taps(8)), drop_before=day(7))
    os.renames(first, archived := tmp_path / "archive/taps-5.csv")
    add(tmp_path)
    archived.unlink()
    write(tmp_path / "incoming/taps-3.csv", taps(7))
    with pytest.raises(InputError, match="comes before"):
        add(tmp_path)


@pytest.mark.xfail(strict=True, raises=InputError, reason="it looks like the late file of the last test")
def test_a_purged_archive_holds_up_no_file_whose_name_begins_with_its_day(add, dataset, tmp_path):
    for number in range(5, 10):
        path = write(tmp_path / f"incoming/taps-{day(number):%d-%m-%Y}.csv", taps(number))
        add(tmp_path, drop_before=day(number - 1))
        for old in tmp_path.glob("archive/*"):
            old.unlink()
        os.renames(path, tmp_path / "archive" / path.name)
    assert dataset.show().rows == 400


def test_a_late_file_beats_no_dropped_correction_of_another_archived_feed(add, tmp_path):
    add(first := write(tmp_path / f"incoming/voids-{day(0)}.csv", BACKDATED + taps(8)), drop_before=day(7))
    os.renames(first, tmp_path / "archive" / first.name)
    write(tmp_path / f"incoming/taps-{day(7)}.csv", taps(7))
    with pytest.raises(InputError, match=f"that has moved from {first}"):
        add(tmp_path)


def test_a_converted_file_with_many_dropped_rows_is_known_by_a_sample(dataset, tmp_path):
    ids = np.arange(300_000)
    times = np.datetime64(day(0), "s") + ids
    table = pa.table({"card": ids % 5000, "id": ids, "station": ids % 7, "time": times})
    pq.write_table(table, first := tmp_path / "1.parquet")
    dataset.add(tmp_path, modes=["card", "station", "time"], key=["card", "id"], drop_before=day(3))
    first.unlink()
    pq.write_table(table, tmp_path / "one.parquet", compression="zstd")
    assert dataset.add(tmp_path).rows == 300_000 - 3 * 86_400
    pq.write_table(table.slice(299_000), tmp_path / "2.parquet")
    with pytest.raises(InputError, match=f"has moved from {first}"):
        dataset.add(tmp_path)
