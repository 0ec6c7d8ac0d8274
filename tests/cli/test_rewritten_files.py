"""Files that are rewritten or archived after a drop has taken some of their rows."""

import os

import pytest

from elastic_cp import InputError
from tests.cli.dataset_support import changed, day, taps, voided, write
from tests.cli.test_dataset_order import REVERTS, add, dataset  # noqa: F401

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
    with pytest.raises(InputError, match=REVERTS):
        add(tmp_path)
    assert add(tmp_path, reverts=False) == 50


def test_corrections_to_a_deleted_file_need_no_word_after_a_drop(add, tmp_path):
    add(first := write(tmp_path / "0.csv", WEEK), drop_before=day(5))
    first.unlink()
    assert add(write(tmp_path / "fixes/a.csv", voided(WEEK[:900] + taps(6)[:50]))) == 50
    assert add(write(tmp_path / "fixes/b.csv", changed(taps(6)[:20], station=str.upper))) == 30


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
    with pytest.raises(InputError, match=REVERTS):
        add(tmp_path)
    assert dataset.show().rows == 350
    assert dataset.add(tmp_path, reverts=False).rows == 350
    assert dataset.add(write(tmp_path / "z.csv", taps(7)[:40]), reverts=True).rows == 390


@pytest.mark.parametrize("name", ["incoming/1.parquet", "archive/1.parquet"])
def test_one_that_still_sorts_before_that_correction_needs_no_word(add, dataset, tmp_path, name):
    first = write(tmp_path / "incoming/1.csv", taps(7))
    write(tmp_path / "incoming/2.csv", taps(8) + BACKDATED)
    add(tmp_path, drop_before=day(7))
    first.unlink()
    write(tmp_path / name, taps(7))
    assert (
        dataset.add(
            tmp_path,
        ).rows
        == 350
    )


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
    with pytest.raises(InputError, match=r"comes before.*--order added"):
        add(tmp_path)


def test_a_purged_archive_holds_up_no_file_whose_name_begins_with_its_day(add, dataset, tmp_path):
    for number in range(5, 10):
        path = write(tmp_path / f"incoming/taps-{day(number):%d-%m-%Y}.csv", taps(number))
        add(tmp_path, drop_before=day(number - 1), order="added")
        for old in tmp_path.glob("archive/*"):
            old.unlink()
        os.renames(path, tmp_path / "archive" / path.name)
    assert dataset.show().rows == 400


def test_a_late_file_beats_no_dropped_correction_of_another_archived_feed(add, dataset, tmp_path):
    add(first := write(tmp_path / f"incoming/voids-{day(0)}.csv", BACKDATED + taps(8)), drop_before=day(7))
    os.renames(first, tmp_path / "archive" / first.name)
    write(tmp_path / f"incoming/taps-{day(7)}.csv", taps(7))
    assert dataset.add(tmp_path).rows == 350


def rolling(first):
    return WEEK[200 * first : 200 * (first + 3)]


def test_a_mostly_superseded_file_that_is_converted_after_a_drop_takes_back_no_correction(add, tmp_path):
    first = write(tmp_path / "incoming/1.csv", taps(7))
    write(tmp_path / "incoming/2.csv", taps(8) + voided(taps(7)[:120]) + taps(0)[:1])
    assert add(tmp_path, drop_before=day(7)) == 120
    first.unlink()
    write(tmp_path / "incoming/one.parquet", taps(7))
    with pytest.raises(InputError, match=REVERTS):
        add(tmp_path)


@pytest.mark.parametrize("drop", [{}, {"drop_before": day(0)}], ids=["kept", "dropped"])
@pytest.mark.parametrize(
    "parts",
    [[rolling(0)[::-1]], [rolling(0)[::2], rolling(0)[1::2]], [WEEK[:300], WEEK[300:600]], [rolling(0)[1:]]],
    ids=["reordered", "assigned", "halved", "shortened"],
)
def test_a_rolling_export_that_is_rewritten_takes_back_no_correction_unasked(add, tmp_path, parts, drop):
    paths = [write(tmp_path / f"incoming/{number}.csv", rolling(number)) for number in range(2)]
    write(tmp_path / "incoming/2.csv", voided(rolling(2)[:10]) + rolling(2)[10:] + taps(-1)[:1])
    assert add(tmp_path, **drop) == 10
    for path in paths:
        path.unlink()
    for number, rows in enumerate(parts):
        write(tmp_path / f"processed/part-{number}.csv", rows)
    with pytest.raises(InputError, match=REVERTS):
        add(tmp_path)
    assert add(tmp_path, allow_overlap=True) == 0


def test_days_that_are_merged_take_back_no_correction_of_most_of_one(add, tmp_path):
    parts = [taps(0)[:100], taps(1), taps(2) + voided(taps(1)[:150] + taps(0)[:10])]
    add(paths := [write(tmp_path / f"incoming/{number}.csv", rows) for number, rows in enumerate(parts)])
    for path in paths[:2]:
        path.unlink()
    with pytest.raises(InputError, match=REVERTS):
        add(write(tmp_path / "processed/both.parquet", parts[0] + parts[1]))


def test_corrections_of_all_that_is_left_of_a_deleted_rolling_export_need_no_word(add, tmp_path):
    for number in range(3):
        add(path := write(tmp_path / f"incoming/{number}.csv", rolling(number)))
        path.unlink()
    write(tmp_path / "incoming/3.csv", rolling(3))
    write(tmp_path / "late/1.csv", voided(WEEK[:220]))
    assert add(tmp_path) == 220


@pytest.fixture
def superseded(add, tmp_path):
    """A deleted file of `taps(0)`. The next one has all its keys, and voids ten."""
    first = write(tmp_path / "incoming/1.csv", taps(0))
    write(tmp_path / "incoming/2.csv", voided(taps(0)[:10]) + taps(0)[10:] + taps(1))
    add(tmp_path)
    first.unlink()
    return first


def test_corrections_are_not_taken_for_a_deleted_file_without_stored_rows(add, superseded, tmp_path):
    assert add(write(tmp_path / "late/1.csv", voided(taps(0)[10:130]))) == 130


def test_nor_are_several_files_of_them(add, superseded, tmp_path):
    for start in range(10, 190, 60):
        write(tmp_path / f"late/{start}.csv", voided(taps(0)[start : start + 60]))
    assert add(tmp_path) == 190


def test_a_wholly_superseded_file_that_is_split_takes_back_no_correction(add, superseded, tmp_path):
    for start in range(0, 200, 50):
        write(tmp_path / f"processed/part-{start}.csv", taps(0)[start : start + 50])
    with pytest.raises(InputError, match=REVERTS):
        add(tmp_path)


def test_a_wholly_superseded_file_that_is_converted_beats_no_dropped_correction(add, tmp_path):
    first = write(tmp_path / "incoming/1.csv", taps(7))
    write(tmp_path / "incoming/2.csv", BACKDATED + taps(7)[50:] + taps(8))
    add(tmp_path, drop_before=day(7))
    first.unlink()
    write(tmp_path / "processed/one.parquet", taps(7))
    with pytest.raises(InputError, match=REVERTS):
        add(tmp_path)


@pytest.mark.parametrize("rows", [199, 120, 90, 1])
def test_a_wholly_superseded_file_that_is_shortened_takes_back_no_correction(add, superseded, tmp_path, rows):
    with pytest.raises(InputError, match=REVERTS):
        add(write(tmp_path / "processed/one.csv", taps(0)[:rows]))
