"""Filters, the order of rows and the cut into files hide no repeat or second spelling, and invent none."""

import random
import uuid
from datetime import datetime, timedelta

import pyarrow as pa
import pytest

from elastic_cp.errors import InputError
from elastic_cp.tensor.input.formats import lines, parquet
from elastic_cp.tensor.input.inspection import inspect
from elastic_cp.tensor.source import InputOptions

from .reading_support import cut_finely, read, save, write

MODES = ["card", "station", "time:hour-of-week"]
MONDAY = datetime(2025, 3, 3)
FILTERS = [
    ({}, lambda row: True),
    ({"since": "2025-03-15", "until": "2025-03-16"}, lambda row: row["time"].day >= 15),
    (
        {"where": [{"name": "gate", "keeps": True, "labels": ["G7"], "is_list": False}]},
        lambda row: row["gate"] == "G7",
    ),
    ({"leave_out": {"station": [f"S{n}" for n in range(1, 9)]}}, lambda row: row["station"] == "S0"),
]
IDS = {
    "sparse": lambda n: 7_000_000 + 3 * n,
    "serial": lambda n: 5000 + n,
    "from 1": lambda n: 1 + n,
    "padded": lambda n: f"{n:08}",
    "uuid": lambda n: str(uuid.UUID(int=random.Random(n).getrandbits(128) | 10 << 124)),
    "hexadecimal": lambda n: f"A{n * 0x9E3779B97 % 2**52:013X}",
}
RESPELLINGS = [
    ("padded", lambda own: str(int(own))),
    ("uuid", str.upper),
    ("uuid", lambda own: own.replace("-", "")),
    ("hexadecimal", str.lower),
]


@pytest.fixture(autouse=True)
def many_pieces(monkeypatch):
    cut_finely(monkeypatch)
    for name in ("SMALLEST_PIECE_BYTES", "BLOCK_BYTES"):
        monkeypatch.setattr(lines, name, 30_000)
    monkeypatch.setattr(parquet, "count_pieces", lambda rows, **_: 1 + rows // 1000)


def taps(rng, count=3000):
    seconds = sorted(rng.sample(range(14 * 86400), count))
    return [
        {"card": 1000 + rng.randrange(40), "station": f"S{rng.randrange(9)}", "gate": f"G{rng.randrange(60)}"}
        | {"time": MONDAY + timedelta(seconds=second)}
        for second in seconds
    ]


def arranged(rng, rows, late, counts=(1, 3, 20)):
    """As the rows of each file. Unless they are sorted or shuffled, the `late` ones come last."""
    order = rng.choice(
        [lambda _: 0, lambda _: rng.random(), lambda row: row["time"], lambda row: row["card"]]
    )
    rows, count = sorted([*rows, *late], key=order), rng.choice(counts)
    return [rows[len(rows) * at // count : len(rows) * (at + 1) // count] for at in range(count)]


def store(folder, rng, files):
    suffixes, has_lines = rng.choice([["csv"], ["parquet"], ["csv", "parquet"]]), rng.random() < 0.3
    for at, rows in enumerate(files):
        columns = {name: [row[name] for row in rows] for name in rows[0]}
        columns |= {"line": list(range(1, len(rows) + 1))} if has_lines else {}
        if suffixes[at % len(suffixes)] == "csv":
            save(folder / f"{at:02}.csv", columns)
        else:
            write(folder / f"{at:02}.parquet", columns, row_group_size=500)


@pytest.mark.parametrize("seed", range(60))
def test_rows_with_ids_are_refused_just_if_kept_ones_repeat(tmp_path, seed):
    rng = random.Random(seed)
    (options, keeps), number = rng.choice(FILTERS), rng.choice(list(IDS.values()))
    rows = [row | {"id": number(at)} for at, row in enumerate(taps(rng))]
    kept = list(filter(keeps, rows))
    store(tmp_path / "clean", rng, arranged(rng, rows, []))
    assert len(read(tmp_path / "clean", modes=MODES, **options).rows) == len(kept)
    again = rng.choice([rng.sample(kept, 1 + len(kept) // 100), rows[-600:], rng.sample(rows, 600)])
    files = arranged(rng, rows, again)
    store(tmp_path / "twice", rng, files)
    with pytest.raises(InputError, match=r"would count twice.* as in --key id "):
        read(tmp_path / "twice", modes=MODES, **options)
    assert len(read(tmp_path / "twice", modes=MODES, key=["id"], **options).rows) == len(kept)


@pytest.mark.parametrize("seed", range(20))
def test_companions_on_a_card_that_taps_twice_a_day_are_no_repeats(tmp_path, seed):
    rng = random.Random(seed)
    options, keeps = rng.choice(FILTERS)
    rows = [row | {"card": at // 300 * 1000 + at * 7 % 150} for at, row in enumerate(taps(rng))]
    (rows,) = arranged(rng, rows, rng.sample(rows, 90), counts=[1])
    store(tmp_path, rng, [rows])
    assert len(read(tmp_path, modes=MODES[1:], **options).rows) == sum(map(keeps, rows))


@pytest.mark.parametrize("seed", range(40))
def test_a_key_in_two_spellings_is_refused_wherever_they_lie(tmp_path, seed):
    rng = random.Random(seed)
    (options, keeps), (kind, respelled) = rng.choice(FILTERS), rng.choice(RESPELLINGS)
    rows = [row | {"id": IDS[kind](at)} for at, row in enumerate(taps(rng))]
    options = options | {"modes": MODES, "key": rng.choice([["id"], ["card", "id"]])}
    again = rng.sample(rows, rng.choice([1, 50]))
    store(tmp_path / "alike", rng, arranged(rng, rows, again))
    assert len(read(tmp_path / "alike", **options).rows) == sum(map(keeps, rows))
    store(tmp_path / "not", rng, arranged(rng, rows, [row | {"id": respelled(row["id"])} for row in again]))
    with pytest.raises(InputError, match="may be the same ids"):
        read(tmp_path / "not", **options)


@pytest.mark.parametrize("seed", range(30))
def test_a_card_in_two_spellings_is_refused_wherever_they_lie(tmp_path, seed):
    """But for `07` and `7` in one file, which are two labels."""
    rng = random.Random(seed)
    (options, keeps), (kind, respelled) = rng.choice(FILTERS), rng.choice(RESPELLINGS)
    rows = [row | {"card": IDS[kind](at)} for at, row in enumerate(taps(rng))]
    other = [row | {"card": respelled(row["card"])} for row in rng.sample(list(filter(keeps, rows)), 1)]
    store(
        tmp_path, rng, [*arranged(rng, rows, []), other] if kind == "padded" else arranged(rng, rows, other)
    )
    with pytest.raises(InputError, match="may be the same ids"):
        inspect([str(tmp_path)], InputOptions.for_new_job(options | {"modes": MODES}))


def test_transactions_that_begin_at_1_in_each_file_are_ids(tmp_path):
    rows = taps(random.Random(0))
    for day in range(3):
        own = [row | {"id": 1 + at} for at, row in enumerate(rows[1000 * day :][:1000])]
        own += own[800:] * (day == 1)
        save(tmp_path / f"{day}.csv", pa.Table.from_pylist(own).to_pydict())
    with pytest.raises(InputError, match=r"1\.csv: 17% of its rows repeat"):
        read(tmp_path, modes=MODES)


@pytest.mark.parametrize(
    ("stored", "written", "options"),
    [
        (datetime.time, datetime.time, {}),
        (lambda time: time - time.replace(hour=0, minute=0), "{0:%H:%M}:00".format, {}),
        (lambda time: time, "{:%m/%d/%Y %H:%M:%S}".format, {"date_order": "mdy"}),
        (lambda time: time, "{:%m/%d/%Y %I:%M:%S %p}".format, {}),
        (lambda time: time, "{:%d%b%Y:%H:%M:%S}".format, {"time_format": "%d%b%Y:%H:%M:%S"}),
        (
            lambda time: time if time.second % 2 else None,
            lambda time: time if time.second % 2 else "NULL",
            {},
        ),
        (lambda time: 400_100_200_300.0 + time.second, lambda time: 400_100_200_300 + time.second, {}),
        (lambda time: time.second, "{0.second:06}".format, {}),
        (lambda time: time.second % 2 > 0, lambda time: "ft"[time.second % 2], {}),
        (lambda time: time.second + 0.5, '"{0.second},50"'.format, {}),
    ],
)
@pytest.mark.parametrize("count", [1500, 3000])  # The first have no day above the 12th.
def test_a_converted_copy_is_found_whatever_an_unfitted_column_holds(
    tmp_path, stored, written, options, count
):
    columns = pa.Table.from_pylist(taps(random.Random(0))[300:count]).to_pydict()
    save(tmp_path / "a.parquet", columns | {"other": list(map(stored, columns["time"]))})
    save(tmp_path / "b.csv", columns | {"other": list(map(written, columns["time"]))})
    with pytest.raises(InputError, match=r"share rows \(100%"):
        read(tmp_path, modes=MODES, **options)


def test_a_copy_whose_running_number_begins_elsewhere_is_found(tmp_path):
    columns = pa.Table.from_pylist(taps(random.Random(0))).to_pydict()
    for first in (1, 5000):
        save(tmp_path / f"{first}.csv", columns | {"line": range(first, first + 3000)})
    with pytest.raises(InputError, match="share rows"):
        read(tmp_path, modes=MODES)


@pytest.mark.parametrize("spoilt", ["{:.5E}".format, lambda number: number // 1000 * 1000, float])
def test_a_copy_whose_ids_lost_digits_is_found(tmp_path, spoilt):
    columns, ids = (
        pa.Table.from_pylist(taps(random.Random(0))).to_pydict(),
        range(10**17 + 1, 10**17 + 6000, 2),
    )
    save(tmp_path / "a.csv", columns | {"id": ids})
    save(tmp_path / "b.csv", columns | {"id": list(map(spoilt, ids))})
    with pytest.raises(InputError, match="share rows"):
        read(tmp_path, modes=MODES)
