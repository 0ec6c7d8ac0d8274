"""Feeds whose files are moved once they are added, that have double taps, or that are edited afterwards."""

import gzip
import shutil

import pytest

from elastic_cp import InputError
from tests.cli.dataset_support import STORED, changed, day, taps, voided, write
from tests.cli.test_dataset_order import CORRECTIONS, add, dataset  # noqa: F401

# ruff: noqa: F811

GONE = taps(0)[0]["card"]


@pytest.mark.parametrize("is_corrected_first", [False, True])
@pytest.mark.parametrize("name", ["{}.csv", "{}/taps.csv"])
def test_a_processed_file_takes_back_no_correction(add, tmp_path, name, is_corrected_first):
    add(first := write(tmp_path / "incoming" / name.format(day(0)), taps(0)))
    write(tmp_path / "incoming" / name.format(day(1)), CORRECTIONS + taps(1))
    assert not is_corrected_first or add(tmp_path) == 50
    first.rename(write(tmp_path / "processed" / name.format(day(0)), taps(0)))
    assert add(tmp_path) == 50


def test_a_file_keeps_its_place_until_a_correction_comes(add, tmp_path):
    add(write(tmp_path / "incoming/1.csv", taps(0)))
    (tmp_path / "incoming").rename(tmp_path / "processed")
    add(tmp_path)
    write(tmp_path / "incoming/2.csv", CORRECTIONS)
    assert add(tmp_path) == 50


def test_corrections_in_a_subfolder_count_also_after_the_whole_feed_has_moved(add, tmp_path):
    folder = tmp_path / "feed"
    for number in range(3):
        folder = folder.rename(tmp_path / "new") if number == 2 else folder
        write(folder / f"{day(number)}.csv", taps(number) + taps(number - 1)[:5])
        write(folder / f"corrections/{day(number)}.csv", voided(taps(number)[:20]))
        assert add(folder, moved={str(tmp_path / "feed"): folder}) == 20 * (number + 1)


def with_double_taps(number, doubles):
    rows = changed(taps(number, 2000), time=lambda time: str(time)[:-2] + "00")
    return rows + changed(rows[:doubles], transaction=lambda own: f"{own}b")


@pytest.mark.parametrize("modes", [STORED, ["station", "time"], ["fare", "time"]])
def test_double_taps_excuse_no_second_export(dataset, tmp_path, modes):
    def exported(number):
        rows = enumerate(with_double_taps(0, 10))
        rows = [row | {"loaded_at": f"{day(number)} 02:00:{at // 100:02}"} for at, row in rows]
        return write(tmp_path / f"{number}.csv", rows)

    dataset.add(exported(1), modes=modes, no_key=True)
    with pytest.raises(InputError, match="would count twice"):
        dataset.add(exported(2))


def test_double_taps_excuse_no_rows_of_yesterday(dataset, tmp_path):
    old, new = ([{name: row[name] for name in STORED} for row in with_double_taps(n, 100)] for n in (0, 1))
    dataset.add(write(tmp_path / "a.csv", old), modes=STORED)
    with pytest.raises(InputError, match="40 of its rows equal rows"):
        dataset.add(write(tmp_path / "b.csv", new + old[200:240]))
    assert dataset.add(write(tmp_path / "b.csv", new)).rows == 4200


@pytest.mark.parametrize("now", [{"time": f"{day(6)} 23:00:01"}, {"fare": "child"}])
def test_a_file_that_has_gained_corrections_to_absent_rows_has_changed(add, dataset, tmp_path, now):
    write(tmp_path / "a.csv", taps(0) + taps(7))
    write(tmp_path / "b.csv", rows := [row for row in taps(8) if row["fare"] != "child"])
    add(tmp_path, drop_before=day(7))
    dataset.erase({"fare": ["child"]})
    write(tmp_path / "b.csv", rows + [row | now for row in taps(7)[:50]])
    with pytest.raises(InputError, match="has changed since it was added"):
        dataset.add(tmp_path)


def test_a_keyed_file_with_dropped_rows_may_lose_an_erased_rider(add, dataset, tmp_path):
    add(path := write(tmp_path / "a.csv", rows := taps(0) + taps(7)), drop_before=day(7))
    dataset.erase({"card": [GONE]})
    assert dataset.add(write(path, [row for row in rows if row["card"] != GONE])).files_passed_over == 1


@pytest.mark.parametrize(("name", "packed"), [("a.csv.gz", gzip.compress), ("b.csv", bytes)])
def test_a_trimmed_file_is_remembered_by_an_add_that_brings_nothing(dataset, tmp_path, name, packed):
    dataset.add(path := write(tmp_path / "a.csv", taps(0)), modes=STORED, no_key=True)
    rows = dataset.erase({"card": [GONE]}).rows
    version = dataset.add(write(path, [row for row in taps(0) if row["card"] != GONE])).version
    (tmp_path / name).write_bytes(packed(path.read_bytes()))
    path.unlink()
    done = dataset.add(tmp_path)
    assert (done.files_passed_over, done.rows, done.version) == (1, rows, version)


def test_a_late_file_in_the_second_days_folder_needs_no_word(add, tmp_path):
    add(first := write(tmp_path / f"{day(5)}/{day(4)}.csv", taps(4) + CORRECTIONS))
    shutil.rmtree(first.parent)
    assert add(write(tmp_path / f"{day(6)}/{day(0)}.csv", taps(0))) == 0


def test_nor_does_a_late_file_whose_correction_was_deleted(add, tmp_path):
    add(later := write(tmp_path / f"{day(1)}.csv", CORRECTIONS + taps(1)))
    later.unlink()
    assert add(write(tmp_path / f"{day(0)}.csv", taps(0))) == 50
