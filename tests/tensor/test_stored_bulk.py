"""An add stores and counts the same, whether its bulk stays packed or every row is unpacked."""

import random
import uuid

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from elastic_cp.protocol.changes import rewriter
from elastic_cp.tensor.scatter import row_format
from elastic_cp.tensor.stored import bulk, file_writer, range_rewrite
from elastic_cp.tensor.stored.columns import Narrow, NarrowColumn, described, each, pack, pack_narrow, unpack
from tests.tensor.stored_support import HeldDataset

MONDAY, DAY_S, TAPS = 20150, 86400, 1500
MODES = ["card", "station", "time", "fare"]
IDS = [
    int,
    lambda number: number * 7919**4 % (2**61 - 1),
    lambda number: str(uuid.uuid5(uuid.NAMESPACE_OID, str(number))),
]
"""Only the first rise with time."""


def deliveries(folder, rng, days, id_of=int):
    """Four, of two files and so many days each. A few taps come late, twice, corrected or incomplete."""
    files = [[] for _ in range(8)]
    for number in range(4 * TAPS):
        second = MONDAY * DAY_S + number * days * DAY_S // TAPS
        row = {"card": f"C{int(400 * rng.random() ** 3)}", "station": f"S{rng.randrange(30)}"}
        row |= {
            "time": np.datetime64(second, "s"),
            "fare": rng.randrange(3),
            "id": id_of(number),
        }
        files[min(7, (place := 2 * number // TAPS) + rng.choice([0] * 40 + [1, 2]))].append(row)
        while rng.random() < 0.05:
            moved = {"time": row["time"] - rng.randrange(9 * DAY_S)}
            changed = rng.choice([{}, {}, moved, {"station": "other"}, {"station": None}, {"time": None}])
            files[min(7, place + rng.randrange(4))].append(row | changed)
    for number, rows in enumerate(files):
        columns = {name: [row[name] for row in rows] for name in rows[0]}
        columns["time"] = np.array(columns["time"], "datetime64[s]")
        pq.write_table(pa.table(columns), folder / f"{number}.parquet", row_group_size=200)
    return [[folder / f"{first + at}.parquet" for at in range(2)] for first in range(0, 8, 2)]


def history(adds, rng, **options):
    held, told = HeldDataset(modes=MODES, drop_incomplete=True, **options), []
    weeks = set()  # Which files are merged, and so named again, depends on where they end.
    for number, paths in enumerate(adds):
        if number == 2 and rng.random() < 0.5:
            held.erase(*rng.choice([("card", ["C0", "C17"]), ("station", ["S3"])]), 2)
        if number == 3 and rng.random() < 0.5:
            held.first_day = max(held.record.rows_by_day) - rng.choice([0, 2, 6])
        for reply in held.add(paths, rng.choice([1, 2])):
            told.append(msgspec.to_builtins(reply.counts, enc_hook=np.ndarray.tolist))
            weeks.update(told[-1]["weeks_of_files"])
            told[-1]["weeks_of_files"] = sorted(weeks)
            earlier = sum(map(len, adds[:number]))  # So does which of them a drop reads.
            told[-1]["cut_weeks"] = [own for own in reply.counts.cut_weeks if own[0] >= earlier]
    return (
        *told,
        held.record.rows_by_day,
        held.opened_cells(3, modes=["card", "station", "time:hour-of-week", "fare"]),
    )


@pytest.mark.parametrize("seed", range(12))
def test_both_ways_agree(tmp_path, monkeypatch, seed):
    rng = random.Random(seed)
    adds, options = (
        deliveries(tmp_path, rng, rng.choice([1, 7, 7]), IDS[seed // 2 % len(IDS)]),
        {"key": ["card", "id"]} if seed % 2 else {},
    )
    monkeypatch.setattr(file_writer, "TILE_ROWS", 20)
    monkeypatch.setattr(file_writer, "TILE_KEY_BYTES", rng.choice([300, 10**6]))
    monkeypatch.setattr(row_format, "BUCKET_ROWS", rng.choice([100, 10**5]))
    monkeypatch.setattr(rewriter, "PORTION_ROWS", rng.choice([2000, 10**7]))
    monkeypatch.setattr(range_rewrite, "WAITING_ROWS", rng.choice([50, 10**6]))
    monkeypatch.setattr(range_rewrite, "FILE_BYTES", rng.choice([2000, 10**7]))
    packed, add_packed = [], file_writer.FileWriter.add_packed
    monkeypatch.setattr(file_writer.FileWriter, "add_packed", lambda *own: packed.append(add_packed(*own)))
    found = history(adds, random.Random(seed), **options)
    assert packed
    monkeypatch.setattr(bulk, "MOST_SPECIAL_SHARE", -1)
    for own, expected in zip(found, history(adds, random.Random(seed), **options), strict=True):
        assert own == expected


@pytest.mark.parametrize("bits", [1, 2, 7, 8, 14, 15, 16, 17, 31, 32])
@pytest.mark.parametrize("count", [1, 255, 320, 512, 1001])
def test_a_narrow_field_is_packed_as_its_numbers_are(bits, count):
    rng = np.random.default_rng(bits)
    words = rng.integers(0, 2**64, (count, bits % 3 + 1), np.uint64)[:, -1]
    numbers = (words >> np.uint64(5) & np.uint64(2**bits - 1)).astype(np.int64) - 9
    _, (packed, *ends) = pack_narrow(
        [NarrowColumn(Narrow(words, 0, 5)), NarrowColumn(Narrow(words, 5, 2**bits - 1, -9))]
    )
    assert np.array_equal(each(unpack(described(packed, 0, *ends), count), count), numbers)
    assert np.array_equal(packed, pack(numbers)[0])
