"""Old rows that a dataset cannot tell from new ones yet."""

from contextlib import suppress

import pytest

from elastic_cp import InputError
from tests.cli.dataset_support import KEY, STORED, changed, day, taps, voided, write
from tests.cli.test_dataset_order import add, dataset  # noqa: F401

# ruff: noqa: F811

pytestmark = pytest.mark.xfail(strict=True, raises=(AssertionError, pytest.fail.Exception))


def test_only_the_old_rows_of_a_settled_day_lose_though_their_first_file_is_gone(add, tmp_path):
    first = write(tmp_path / "0.csv", taps(0))
    add([first, write(tmp_path / "1.csv", voided(taps(0)[:50]))], reverts=True)
    first.unlink()
    add(tmp_path, reverts=False)
    add(tmp_path, settled_before=day(0))
    with suppress(InputError):
        assert add(write(tmp_path / "2.parquet", taps(0)[:50])) == 50


def test_a_row_loses_to_a_greater_version_that_was_dropped(dataset, tmp_path):
    def version(rows, number):
        return [row | {"version": number} for row in rows]

    moved = changed(taps(1)[:5], time=lambda own: own.replace(day=day(0).day))
    first = write(tmp_path / "1.csv", version(moved + taps(2), 2))
    dataset.add(first, modes=STORED, key=KEY, order="version")
    dataset.drop(day(1))
    assert dataset.add(write(tmp_path / "2.csv", version(taps(1)[:5], 1))).rows == 200


def test_a_correction_beats_its_repeat_though_the_first_file_comes_last(add, tmp_path):
    write(tmp_path / "1.csv", voided(taps(0)[:50]))
    write(tmp_path / "2.csv", taps(0)[:50])
    add(tmp_path, reverts=False)
    write(tmp_path / "0.csv", taps(0))
    with suppress(InputError):
        assert add(tmp_path) == 50


def test_a_table_without_dates_does_not_come_again_where_equal_rows_are_usual(dataset, tmp_path):
    words = {"modes": ["card", "station"], "no_key": True, "equal_rows_are_usual": True}
    dataset.add(write(tmp_path / "a.csv", taps(0)), **words)
    with pytest.raises(InputError):
        dataset.add(write(tmp_path / "b.csv", taps(0)[::-1]))


def test_a_second_correction_into_a_dropped_day_is_not_taken_for_an_edit(add, dataset, tmp_path):
    write(path := tmp_path / "a.csv", rows := taps(1))
    write(tmp_path / "b.csv", voided(rows[:50]))
    add(tmp_path, order="added", drop_before=day(1))
    dataset.erase({"card": ["nobody"]})
    write(path, changed(rows[:50], time=lambda own: own.replace(day=day(0).day)) + rows[50:])
    with suppress(InputError):
        assert add(tmp_path) == 0


def test_a_late_correction_beats_its_repeat_though_the_first_file_is_not_named(add, tmp_path):
    write(tmp_path / "0.csv", taps(0))
    write(tmp_path / "2.csv", taps(0)[:50])
    add(tmp_path, reverts=False)
    with suppress(InputError):
        assert add(write(tmp_path / "1.csv", voided(taps(0)[:50]))) == 50
