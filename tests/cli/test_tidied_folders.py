"""Nightly adds of a folder whose old files are archived or deleted."""

import pytest

from elastic_cp import InputError, inspect
from tests.cli.dataset_support import STORED, changed, day, taps, write
from tests.cli.test_dataset_order import CORRECTIONS, add, dataset  # noqa: F401

# ruff: noqa: F811


@pytest.mark.parametrize("is_corrected_first", [False, True])
def test_an_archived_file_takes_back_no_correction(add, tmp_path, is_corrected_first):
    add(first := write(tmp_path / f"{day(0)}.csv", taps(0)))
    write(tmp_path / f"{day(1)}.csv", CORRECTIONS + taps(1))
    assert not is_corrected_first or add(tmp_path) == 50
    (archive := tmp_path / "archive").mkdir()
    first.rename(archive / first.name)
    assert add(tmp_path) == 50


@pytest.mark.parametrize(("name", "named"), [("{}-{}.csv", ""), ("{}/{}.csv", "*/*.csv")])
def test_deleted_files_of_another_feed_hold_up_no_add(add, dataset, tmp_path, name, named):
    def night(number):
        feeds = ("bus", "rail")
        return [write(tmp_path / name.format(own, day(number)), taps(number, part=own)) for own in feeds]

    old, _ = night(0), night(7)
    add(tmp_path / named, drop_before=day(7))
    for path in old:
        path.unlink()
    night(8)
    add(tmp_path / named)
    assert dataset.show().rows == 800
    write(tmp_path / name.format("rail", day(-1)), taps(9))
    with pytest.raises(InputError, match="no longer has every row"):
        add(tmp_path / named)


def test_a_later_add_advises_no_option_that_only_the_first_may_give(dataset, tmp_path):
    dataset.add(write(tmp_path / "a.csv", taps(0)), modes=STORED, no_key=True)
    write(tmp_path / "b.csv", changed(taps(1), card=str.upper))
    for _ in range(2):
        with pytest.raises(InputError, match="begin a new dataset with --exact-labels"):
            dataset.add(tmp_path)
        write(tmp_path / "c.csv", taps(2))


def test_late_rows_are_no_repeats_in_a_dataset_without_cards(dataset, tmp_path):
    dataset.add(write(tmp_path / "a.csv", taps(0, 50_000)), modes=["station", "time"], no_key=True)
    write(tmp_path / "b.csv", taps(0, 1000, "late") + taps(1, 5000))
    rows = inspect(tmp_path, modes=["station", "time:hour"]).rows
    assert dataset.add(tmp_path, equal_rows_are_usual=True).rows == rows
