"""An add with more copies of one row or key than it unpacks at once."""

import numpy as np
import pytest
from msgspec.structs import asdict, replace

from elastic_cp.cluster.storage.spills import SpillFolder
from elastic_cp.tensor.stored import giants
from elastic_cp.tensor.stored.row_matcher import Matcher
from elastic_cp.tensor.stored.rows import Rows
from elastic_cp.tensor.tiles.lanes import Lanes
from tests.simulation.spills import small_pool
from tests.tensor.reading_support import write
from tests.tensor.stored_support import HeldDataset


def test_an_add_does_not_unpack_all_copies_of_one_row(tmp_path, monkeypatch):
    rows, sizes, settled = 100_000, [], Matcher.settled
    monkeypatch.setattr(Matcher, "settled", lambda self, new: sizes.append(new.size) or settled(self, new))
    columns = {name: np.arange(rows) // (rows - 1) for name in ("card", "stop")}
    dataset = HeldDataset(modes=list(columns))
    dataset.pool = small_pool(10**6, disk=SpillFolder(tmp_path))
    dataset.add([write(tmp_path / "taps.parquet", columns)], 1)
    assert max(sizes) <= 2 * giants.most_rows(dataset.pool)


KINDS = {
    "timed": {"modes": ["card", "stop", "time"]},
    "usual": {"modes": ["card", "stop", "time"]},
    "untimed": {"modes": ["card", "stop"], "value": "fare"},
    "keyed": {"modes": ["card", "stop", "time"], "key": ["card", "tap"]},
}


def history(folder, kind, seed, rows, kinds):
    """One card's rows, most of which are among a few. What each add counted, and the cells at the end."""
    rng, dataset, told = np.random.default_rng(seed), HeldDataset(**KINDS[kind]), []
    dataset.pool = small_pool(10**9)
    dataset.record = replace(dataset.record, equal_rows_are_usual=kind == "usual")
    for night in range(3):
        paths = []
        for name in "ab":
            own = np.where(rng.random(rows) < 0.7, rng.integers(0, 2, rows), rng.integers(0, kinds, rows))
            seconds = own // 3 * 86_400 % 1_000_000 + rng.choice([0, 60, 300, 307], rows)
            columns = {
                "card": np.zeros(rows, int),
                "stop": own % 3,
                "tap": own,
                "fare": 1 + own / (1 + night),
            }
            columns["time"] = np.datetime64("2025-03-03", "s") + seconds
            paths.append(write(folder / f"{(night + seed) % 3}{name}.parquet", columns))
        counts = dataset.add(paths, 1)[0].counts
        told.append(
            asdict(counts) | {"equals": [np.asarray(own).tolist() for own in asdict(counts.equals).values()]}
        )
        pairs = (*counts.contests.repeated, *counts.contests.corrected)
        told[-1]["contests"] = {(loser, winner) for loser, winner, _ in pairs}
        told[-1]["copied"] = counts.copied.tolist()
    return told, dataset.opened_cells(1)


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("seed", range(3))
def test_tallies_count_as_the_rows_do(tmp_path, monkeypatch, kind, seed):
    ample = history(tmp_path, kind, seed, 600, 9)
    monkeypatch.setattr(giants, "most_rows", lambda _: 200)
    monkeypatch.setattr(giants, "PARTS", 1)  # Some figures depend on which rows are compared together.
    assert history(tmp_path, kind, seed, 600, 9) == ample


@pytest.mark.parametrize("kind", KINDS)
def test_no_step_has_many_rows_whether_they_are_equal_or_not(tmp_path, monkeypatch, kind):
    sizes, equals, (ample, cells) = [], Rows.equals, history(tmp_path, kind, 0, 8000, 50_000)
    monkeypatch.setattr(giants, "most_rows", lambda _: 300)
    monkeypatch.setattr(giants, "PARTS", 4)
    monkeypatch.setattr(Rows, "equals", lambda self, own: sizes.append(self.size) or equals(self, own))
    told, found = history(tmp_path, kind, 0, 8000, 50_000)
    assert found == cells
    for name in ("equals", "superseded", "contests", "equal_to_stored", "rows_by_day"):
        assert [own[name] for own in told] == [own[name] for own in ample]
    assert max(sizes) <= 4 * 300


def test_one_lane_does_not_become_a_tile_too_large_to_make(tmp_path, monkeypatch):
    sizes, tile, rows = [], Lanes.tile, np.arange(20_000)

    def measured(self, bucket):
        sizes.append((made := tile(self, bucket)) and made.rows)
        return made

    monkeypatch.setattr(Lanes, "tile", measured)
    dataset = HeldDataset(modes=["card", "stop"])
    dataset.pool = small_pool(10**7, disk=SpillFolder(tmp_path))
    dataset.add(
        [write(tmp_path / f"{n}.parquet", {"card": 0 * rows, "stop": (rows > n) * 1}) for n in range(15)], 1
    )
    assert max(filter(None, sizes)) <= 2 * len(rows)
