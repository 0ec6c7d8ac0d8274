"""Files that a dataset reads again: for a week that was unloaded, and for the keys of rows that are gone."""

import random
import shutil
from collections import Counter
from datetime import date, datetime
from pathlib import Path

import pyarrow.parquet as pq
import pytest

from elastic_cp import InputError, fit, inspect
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
    with pytest.raises(InputError, match="Name those files in this add too"):
        dataset.add(taps_on(tmp_path / "a3.parquet", {1: 15}))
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


def test_a_week_that_lacks_rows_is_not_fitted_unawares(cluster, tmp_path):
    taps_on(tmp_path / "late.parquet", {4: 13, 5: 18, 6: 19})
    on_time = taps_on(tmp_path / "early.parquet", {1: 4, 2: 11, 3: 12})
    (dataset := cluster.dataset("lacking")).add(tmp_path, modes=MODES)
    dataset.unload("2025-03-10")
    dataset.add(on_time)
    with pytest.raises(InputError, match=r"was unloaded.*--closed 2025-03-10\.\.2025-03-16"):
        fit(dataset, 1, cluster=cluster)
    assert inspect(dataset, cluster=cluster, since="2025-03-17").rows == 2
    assert fit(dataset, 1, cluster=cluster, closed="2025-03-10..2025-03-16").summary.nnz == 5
    dataset.add(tmp_path)
    assert inspect(dataset, cluster=cluster).rows == 6
    dataset.delete()


def test_an_unloaded_week_comes_back_from_tables_with_a_key(cluster, tmp_path):
    dataset = cluster.dataset("tables-again")
    tables = [pq.read_table(taps_on(tmp_path / "a.parquet", own)) for own in ({1: 12, 2: 11}, {2: 13, 3: 19})]
    for table in tables:
        dataset.add(table, modes=MODES, key=["card", "id"])
    whole = dataset.show().rows_by_day
    lost = next(own.file.name for own in dataset._record().tile_files if own.monday.day == 10)
    for node in cluster.nodes():
        Path(node.data_dir, "files", lost).unlink(missing_ok=True)
    dataset.unload("2025-03-10")
    with pytest.raises(InputError, match=r"input 1 \(a table\) comes before input 2.*from the last back"):
        dataset.add(tables[0])
    for table in reversed(tables):
        dataset.add(table)
    assert (dataset.show().rows_by_day, dataset.show().unloaded_weeks) == (whole, ())
    dataset.delete()


@pytest.mark.parametrize("seed", range(3))
def test_files_correct_each_other_by_name_wherever_their_folder_moves(cluster, tmp_path, seed):
    rng, dataset, files = random.Random(seed), cluster.dataset(f"moved-{seed}"), {}
    (folder := tmp_path / "m").mkdir()
    moved = {}
    for name in rng.sample(range(6), 6):
        (folder / str(name)).mkdir()
        files[name] = {tap: rng.randrange(8, 20) for tap in rng.sample(range(60), 30)}
        taps_on(folder / str(name) / "taps.parquet", files[name])
        dataset.add(
            folder, modes=MODES, key=["card", "id"], drop_before="2025-03-10", moved=moved, reverts=True
        )
        days = {tap: day for own in sorted(files) for tap, day in files[own].items()}.values()
        assert dataset.show().rows_by_day == Counter(f"2025-03-{day}" for day in days if day >= 10)
        moved = {str(folder): (folder := folder.rename(tmp_path / rng.choice("abmyz")))}
    dataset.delete()
