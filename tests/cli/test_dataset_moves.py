"""Files of a dataset with a key keep their places, wherever they move, until a move is declared."""

import os
import random
import shutil
from collections import Counter

import pytest

from tests.cli.test_dataset_rereading import MODES, taps_on

KEYED = {"modes": MODES, "key": ["card", "id"], "reverts": True}


@pytest.mark.parametrize("seed", range(6))
def test_any_history_of_moves_is_exact_if_they_are_declared(cluster, tmp_path, seed):
    rng, dataset, files = random.Random(seed), cluster.dataset(f"moves-{seed}"), {}
    layout, folder = ["{}.parquet", "{}/taps.parquet"][seed % 2], tmp_path / "m"
    deletes, uploads, earlier = seed % 3 == 1, seed % 3 == 2, []
    for name in rng.sample(range(6), 6):
        (path := folder / layout.format(name)).parent.mkdir(parents=True, exist_ok=True)
        files[name] = {tap: rng.randrange(8, 20) for tap in rng.sample(range(60), 30)}
        taps_on(path, files[name])
        moved = dict.fromkeys(earlier[-1:], folder)
        dataset.add(rng.choice([path, path, folder]), upload=uploads, moved=moved, **KEYED)
        earlier.append(str(folder))
        days = {tap: day for own in sorted(files) for tap, day in files[own].items()}.values()
        assert dataset.show().rows_by_day == Counter(f"2025-03-{day:02}" for day in days)
        if deletes and rng.random() < 0.5:
            path.unlink()
        (target := tmp_path / rng.choice(["a", "m", "z", "b/deep", "y/deep"])).parent.mkdir(exist_ok=True)
        folder = folder.rename(target)
    dataset.delete()


@pytest.mark.parametrize("seed", range(int(os.environ.get("DATASET_MOVES", 3))))
def test_no_move_of_stored_files_changes_a_row(cluster, tmp_path, seed):
    rng, dataset = random.Random(seed), cluster.dataset(f"any-move-{seed}")
    folders = ["", "in", "in/done", "0", "out", "2025-03-01", "2025-03-02"]
    free = [tmp_path / folder / f"{name}.parquet" for folder in folders for name in ("1", "2", "j", "z")]
    for path in free:
        path.parent.mkdir(exist_ok=True)
    rng.shuffle(free)
    files = {free.pop(): dict.fromkeys(rng.sample(range(16), 4), 10 + number) for number in range(4)}

    winners = {tap: day for path in sorted(files, key=str) for tap, day in files[path].items()}
    dataset.add(paths := [taps_on(*own) for own in files.items()], **KEYED)
    for _ in range(6):
        for at in rng.sample(range(4), rng.choice([1, 1, 2, 4])):  # It may take a name that another has left.
            free.append(old := paths[at])
            paths[at] = old.rename(free.pop(rng.choice([0, -2])))
        assert dataset.add(tmp_path, upload=seed % 3 == 2).files_added == 0
        assert dataset.show().rows_by_day == Counter(f"2025-03-{day}" for day in winners.values())
    dataset.delete()


def test_a_move_is_declared_once(cluster, tmp_path):
    dataset, old, new = cluster.dataset("declared"), tmp_path / "m", tmp_path / "a"
    old.mkdir()
    dataset.add(taps_on(old / "1.parquet", {1: 10, 2: 10}), **KEYED)
    old.rename(new)
    dataset.add(taps_on(new / "2.parquet", {1: 11}), moved={str(old): new})
    dataset.add(taps_on(new / "3.parquet", {2: 12}))
    assert dataset.show().rows_by_day == {"2025-03-11": 1, "2025-03-12": 1}
    dataset.delete()


@pytest.mark.parametrize("folders", [("2025-03-10", "2025-03-11"), ("bus", "tram")])
def test_folders_that_have_not_moved_need_no_word(cluster, tmp_path, folders):
    dataset, (first, second) = cluster.dataset(f"unmoved-{folders[0]}"), (tmp_path / own for own in folders)
    first.mkdir()
    second.mkdir()
    dataset.add(taps_on(first / "part-1.parquet", {1: 10}), **KEYED)
    if first.name != "bus":
        shutil.rmtree(first)
    dataset.add(taps_on(second / "part-0.parquet", {1: 11}))
    assert dataset.show().rows_by_day == {"2025-03-11": 1}
    dataset.delete()
