"""Files that a dataset reads again: for a week that was unloaded, and for the keys of rows that are gone."""

import shutil
from datetime import date, datetime

import pytest

from elastic_cp import InputError
from tests.tensor.reading_support import save

MODES = ["card", "station", "time"]


def taps_on(path, days_by_id):
    rows = [(f"card {tap}", "Oak", datetime(2025, 3, day, 8, tap), tap) for tap, day in days_by_id.items()]
    save(path, dict(zip([*MODES, "id"], zip(*rows, strict=True), strict=True)))
    return path


@pytest.mark.parametrize("before", ["2025-03-10", "2025-03-05"])
def test_a_dropped_row_supersedes_one_in_an_earlier_file_that_is_added_later(cluster, tmp_path, before):
    dataset = cluster.dataset(f"backfill-{before}")
    dataset.add(taps_on(tmp_path / "b.parquet", {1: 4, 2: 12}), modes=MODES, key=["card", "id"])
    dataset.drop(before)
    earlier = taps_on(tmp_path / "a.parquet", {1: 11, 3: 13})
    with pytest.raises(InputError, match=r"b\.parquet.*Name those files in this add too"):
        dataset.add(earlier)
    changed = dataset.add(tmp_path)
    assert (changed.files_added, changed.rows_read, changed.superseded, changed.dropped) == (1, 2, 1, 0)
    assert dataset.show().rows_by_day == {"2025-03-12": 1, "2025-03-13": 1}
    assert dataset.add(taps_on(tmp_path / "a2.parquet", {4: 14}), allow_overlap=True).rows == 3
    dataset.delete()


@pytest.mark.parametrize("key", [None, ["card", "id"]])
def test_an_unloaded_week_comes_back_once_from_files_that_have_moved(cluster, tmp_path, key):
    (folder := tmp_path / "taps").mkdir()
    for name, days in {"a": {1: 4, 2: 11}, "b": {3: 12}, "c": {4: 13, 5: 18}}.items():
        taps_on(folder / f"{name}.parquet", days)
    (dataset := cluster.dataset(f"unloaded-{bool(key)}")).add(folder, modes=MODES, key=key)
    whole = dataset.show().rows_by_day
    assert dataset.unload("2025-03-13").dropped == 3
    assert dataset.unload("2025-03-10").version == 2
    assert dataset.add(folder / "c.parquet").rows == 3
    assert dataset.show().unloaded_weeks == (date(2025, 3, 10),)
    for _ in range(2):
        dataset.add(shutil.copytree(folder, tmp_path / "restored", dirs_exist_ok=True))
        assert (dataset.show().rows_by_day, dataset.show().unloaded_weeks) == (whole, ())
    dataset.delete()
