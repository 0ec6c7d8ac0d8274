"""Timed events are found in another file however far apart they lie in it."""

import random
from datetime import datetime, timedelta

import pytest

from elastic_cp.errors import InputError
from elastic_cp.tensor.input.columns import rows as reading_rows

from .test_counted_once import NAMES, TIMED, TWICE, look, save, taps

ORDERS = {
    "time": lambda rows, _: rows,
    "card": lambda rows, _: sorted(rows, key=lambda row: row[0]),
    "station": lambda rows, _: sorted(rows, key=lambda row: row[1]),
    "none": lambda rows, rng: rng.sample(rows, len(rows)),
}


@pytest.fixture(autouse=True)
def short_batches(monkeypatch):
    monkeypatch.setattr(reading_rows, "BATCH_ROWS", 100)


@pytest.mark.parametrize("seed", range(12))
def test_a_copy_or_a_part_in_any_order_is_refused_and_other_rows_are_read(tmp_path, seed):
    rng = random.Random(seed)
    rows = taps(3000, seed)
    own, other = (ORDERS[name] for name in rng.sample(sorted(ORDERS), 2))
    part = sorted(rng.sample(range(3000), rng.choice([200, 1500, 3000])))
    save(tmp_path / "a.parquet", own(rows, rng))
    for copy in range(copies := rng.choice([1, 2])):
        save(tmp_path / f"b{copy}.parquet", other(taps(len(part), 100 + seed + 50 * copy), rng))
    assert look(tmp_path, modes=TIMED) == 3000 + copies * len(part)
    for copy in range(copies):
        save(tmp_path / f"b{copy}.parquet", [other, ORDERS["none"]][copy]([rows[at] for at in part], rng))
    with pytest.raises(InputError, match=TWICE):
        look(tmp_path, modes=TIMED)


@pytest.mark.parametrize("a_cell", [0.3, 1, 2, 6])
def test_files_whose_entries_meet_by_chance_are_read(tmp_path, a_cell):
    """Without the card, two operators have many taps at the same station in the same minute."""
    rng, rows = random.Random(1), int(a_cell * 4 * 600)
    for operator in range(4):
        times = (datetime(2025, 3, 3, 6) + timedelta(seconds=rng.randrange(36000)) for _ in range(rows))
        save(
            tmp_path / f"{operator}.parquet", [(0, f"S{rng.randrange(4)}", time) for time in times], NAMES[:3]
        )
    assert look(tmp_path, modes=TIMED[1:]) == 4 * rows


def test_a_shuffled_copy_is_refused_where_entries_repeat(tmp_path):
    rows = [row for row in taps(1500) for _ in range(2)]
    for seed in range(2):
        save(tmp_path / f"{seed}.parquet", random.Random(seed).sample(rows, len(rows)))
    with pytest.raises(InputError, match=TWICE):
        look(tmp_path, modes=TIMED[1:])


def test_a_shuffled_part_is_refused_where_entries_repeat(tmp_path):
    rows = [row for row in taps(1000) for _ in range(4)]
    for seed, size in enumerate([4000, 2000]):
        save(tmp_path / f"{seed}.parquet", random.Random(seed).sample(rows, size))
    with pytest.raises(InputError, match=TWICE):
        look(tmp_path, modes=TIMED[1:])
