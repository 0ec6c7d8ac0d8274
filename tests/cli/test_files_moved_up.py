"""A file that leaves its inbox for the folder above."""

import pytest

from elastic_cp import InputError
from tests.cli.dataset_support import day, taps, write
from tests.cli.test_dataset_order import CORRECTIONS, add, dataset  # noqa: F401

# ruff: noqa: F811


@pytest.mark.parametrize("is_corrected_first", [False, True])
@pytest.mark.parametrize("to", ["taps-1.csv", "incoming/was-taps-1.csv"])
def test_a_file_that_moves_up_takes_back_no_correction_unasked(add, tmp_path, to, is_corrected_first):
    add(first := write(tmp_path / "incoming/taps-1.csv", taps(0)))
    write(tmp_path / "incoming/taps-2.csv", CORRECTIONS)
    assert not is_corrected_first or add(tmp_path) == 50
    moved = first.rename(tmp_path / to)
    write(tmp_path / "incoming/taps-3.csv", taps(1))
    with pytest.raises(InputError, match=f"has moved from {first}. Move it back"):
        add(tmp_path)
    moved.rename(first)
    assert add(tmp_path) == 50


def test_nor_does_one_that_is_archived_after_its_feed_has_moved(add, tmp_path):
    add(write(tmp_path / "old/1.csv", taps(0)))
    add(feed := (tmp_path / "old").rename(tmp_path / "new"))
    (feed / "1.csv").rename(write(feed / "archive/1.csv", taps(0)))
    write(feed / "2.csv", CORRECTIONS)
    with pytest.raises(InputError, match=f"has moved from {feed}/1.csv"):
        add(feed)


def test_nor_one_whose_corrections_were_dropped(add, tmp_path):
    first = write(tmp_path / "1.csv", taps(7))
    write(tmp_path / "2.csv", [row | {"time": taps(0)[0]["time"]} for row in taps(7)[:50]])
    add(tmp_path, drop_before=day(7))
    first.rename(tmp_path / "3.csv")
    with pytest.raises(InputError, match="has moved from"):
        add(tmp_path)
