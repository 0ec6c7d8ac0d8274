"""Where a dataset has let go of the hashes of corrected rows, it asks before any row is replaced."""

from datetime import timedelta

import pytest

from elastic_cp import InputError
from tests.cli.dataset_support import changed, day, taps, voided, write
from tests.cli.test_dataset_order import add, dataset  # noqa: F401

# ruff: noqa: F811

QUESTION = "keeps no hashes .* --settled-before "


@pytest.mark.parametrize("drops_first", [False, True])
def test_a_row_of_a_dropped_day_does_not_remove_its_correction(add, dataset, tmp_path, drops_first):
    write(tmp_path / "0.csv", taps(0) + taps(1))
    add(tmp_path, drop_before=day(1) if drops_first else None)
    write(tmp_path / "1.csv", voided(changed(taps(0)[:50], time=lambda own: own + timedelta(1))))
    assert add(tmp_path, drop_before=day(1)) == 50
    write(tmp_path / "2.csv", voided(taps(0)[50:60] + taps(1)[:10]))
    assert add(tmp_path) == 60
    write(tmp_path / "3.parquet", taps(0))
    with pytest.raises(InputError, match=f"{QUESTION}{day(0)} .*{day(1)} in this add"):
        add(tmp_path)
    assert add(tmp_path, reverts=False, settled_before=day(1)) == 60


def test_corrections_that_were_made_with_reverts_are_guarded_without(add, tmp_path):
    write(tmp_path / "0.csv", taps(0))
    write(tmp_path / "1.csv", voided(taps(0)[:50]))
    assert add(tmp_path, reverts=True) == 50
    write(tmp_path / "2.parquet", taps(0))
    with pytest.raises(InputError, match=QUESTION):
        add(tmp_path, reverts=False)
    assert add(tmp_path, reverts=False, settled_before=day(1)) == 50


def test_the_word_is_remembered_without_a_new_file(add, tmp_path):
    write(tmp_path / "0.csv", taps(0))
    add(tmp_path, reverts=True)
    add(tmp_path, reverts=False)
    add(tmp_path, settled_before=day(0))
    write(tmp_path / "1.csv", voided(taps(0)[:50]))
    assert add(tmp_path) == 50


@pytest.mark.parametrize("is_in_the_same_add", [False, True])
def test_after_that_word_the_stored_files_give_the_hashes(add, tmp_path, is_in_the_same_add):
    write(tmp_path / "0.csv", taps(0))
    write(tmp_path / "1.csv", voided(taps(0)[:50]))
    add(tmp_path, reverts=True)
    add(tmp_path, reverts=False)
    if not is_in_the_same_add:
        add(tmp_path, settled_before=day(0))
    old = write(tmp_path / "2.parquet", taps(0)[:40] + voided(taps(0)[50:55]))
    assert (add(tmp_path, settled_before=day(0)) if is_in_the_same_add else add(old)) == 55
    assert add(write(tmp_path / "3.parquet", taps(0)[40:50])) == 55


def test_a_copy_of_a_settled_file_that_is_gone_takes_no_correction_back(add, tmp_path):
    first = write(tmp_path / "0.csv", taps(0))
    add([first, write(tmp_path / "1.csv", voided(taps(0)[:50]))], reverts=True)
    first.unlink()
    add(tmp_path, reverts=False)
    add(tmp_path, settled_before=day(0))
    # Neither a new correction beside repeats, nor a second one beside new rows, looks like such a copy.
    assert add(write(tmp_path / "2.csv", taps(0)[180:190] + voided(taps(0)[190:]))) == 60
    assert add(write(tmp_path / "3.csv", taps(0)[:5] + taps(0)[170:180] + taps(1))) == 55
    with pytest.raises(InputError, match=r"4\.parquet mostly repeats .*0\.csv, .* 45 rows of .*1\.csv"):
        add(old := write(tmp_path / "4.parquet", taps(0)))
    assert add([write(first, taps(0)), old]) == 55


def moved(rows, days):
    return changed(rows, time=lambda own: own + timedelta(days))


def test_a_correction_that_moves_a_tap_into_a_dropped_day_needs_no_word(add, dataset, tmp_path):
    write(tmp_path / "0.csv", taps(0) + taps(1) + taps(2))
    write(tmp_path / "1.csv", voided(taps(1)[:20]) + moved(taps(0)[:20], 1))
    add(tmp_path)
    for night in (2, 3):  # Also of rows that were corrected before, and from a file that did move others.
        write(tmp_path / f"{night}.csv", taps(night + 1) + moved(taps(night - 1)[:30], -1))
        assert add(tmp_path, drop_before=day(night - 1)) == 0
        assert dataset.show().rows == 570 + 20 * (night == 2)
    write(tmp_path / "4.csv", moved(taps(4)[:5], -100))  # No row of that day has ever been dropped.
    add(tmp_path)
    assert dataset.show().rows == 565


@pytest.mark.parametrize("others", [0, 200])
def test_nor_does_one_into_a_day_that_was_dropped_before_the_tap_came(add, dataset, tmp_path, others):
    write(tmp_path / "0.csv", taps(0) + taps(1))
    add(tmp_path, drop_before=day(1))
    add(write(tmp_path / "1.csv", taps(2)))
    late = taps(0, 3, "late")
    add(write(tmp_path / "2.csv", taps(3, others) + late + moved(taps(2)[:5], -2)))
    assert dataset.show().rows == 395 + others


def test_in_a_feed_with_old_copies_one_word_outlasts_later_drops(add, dataset, tmp_path):
    write(tmp_path / "0.csv", taps(0) + taps(1))
    add(tmp_path, drop_before=day(1), reverts=False)
    for night in (2, 3):
        write(tmp_path / f"{night}.csv", taps(night))
        add(tmp_path)
        write(tmp_path / f"{night}a.csv", moved(taps(night)[:5], -2))
        if night == 2:
            with pytest.raises(InputError, match=f"{QUESTION}{day(0)} "):
                add(tmp_path)
            add(tmp_path, settled_before=day(0))
        add(tmp_path, drop_before=day(night))
        assert dataset.show().rows_by_day == {str(day(night)): 195}


def test_a_mark_passes_to_later_corrections(add, tmp_path):
    for night, rows in enumerate([taps(0), moved(taps(0), 7), voided(moved(taps(0)[:50], 7))]):
        write(tmp_path / f"{night}.csv", rows)
        add(tmp_path)
    write(tmp_path / "3.parquet", taps(0)[:5])
    with pytest.raises(InputError, match=QUESTION):
        add(tmp_path, drop_before=day(7))


@pytest.mark.parametrize("erases_first", [False, True])
def test_a_row_of_an_erased_label_does_not_remove_its_correction(add, dataset, tmp_path, erases_first):
    old = changed(taps(0)[:50], station=lambda _: "Gone")
    write(tmp_path / "0.csv", old + taps(1))
    add(tmp_path)
    if erases_first:
        dataset.erase({"station": ["Gone"]})
    write(tmp_path / "1.csv", voided(taps(0)[:50]))
    assert add(tmp_path) == 50
    dataset.erase({"station": ["Gone"]})
    write(tmp_path / "2.parquet", old)
    with pytest.raises(InputError, match=f"{QUESTION}{day(0)} .*{day(1)} in this add"):
        add(tmp_path)
    assert add(tmp_path, reverts=False, settled_before=day(1)) == 50


def test_a_first_correction_to_an_erased_label_needs_no_word(add, dataset, tmp_path):
    write(tmp_path / "0.csv", taps(0))
    add(tmp_path)
    dataset.erase({"station": ["Gone"]})
    write(tmp_path / "1.csv", changed(taps(0)[:50], station=lambda _: "Gone"))
    add(tmp_path)
    assert dataset.show().rows == 150


@pytest.mark.parametrize("way", ["dropped", "erased"])
def test_an_old_row_does_not_return_once_its_unhashed_correction_has_gone(add, dataset, tmp_path, way):
    write(tmp_path / "0.csv", voided(taps(1)[:50]) + taps(2))
    write(tmp_path / "1.csv", changed(moved(taps(1)[:50], -1), station=lambda _: "Gone"))
    add(tmp_path, reverts=True)
    dataset.drop(day(1)) if way == "dropped" else dataset.erase({"station": ["Gone"]})
    write(tmp_path / "2.parquet", voided(taps(1)[:50] + taps(3)[:7]))
    with pytest.raises(InputError, match=f"would change 50 rows.*{QUESTION}{day(1)} .*{day(3)} in this add"):
        add(tmp_path, reverts=False)
    assert add(tmp_path, reverts=False, settled_before=day(3)) == 7
