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
