"""Files that hold the same rows are refused, whatever their filters, codecs and cuts."""

import random
from datetime import datetime, timedelta

import pytest

from elastic_cp.errors import InputError
from elastic_cp.tensor.input.inspection import inspect
from elastic_cp.tensor.source import InputOptions

from .reading_support import read, write

NAMES = ("card", "station", "time", "fare")
TIMED, UNTIMED = ["card", "station", "time:hour-of-week"], ["card", "station"]
TWICE = "count twice"


def taps(rows, seed=1):
    rng = random.Random(seed)
    times = sorted(datetime(2025, 3, 3) + timedelta(seconds=rng.randrange(7 * 86400)) for _ in range(rows))
    return [(rng.randrange(300), f"S{rng.randrange(12)}", t, rng.choice(["adult", "pass"])) for t in times]


def save(path, rows, names=NAMES, **options):
    if ".csv" not in path.name:
        return write(path, dict(zip(names, map(list, zip(*rows, strict=True)), strict=False)), **options)
    return write(path, "".join(",".join(map(str, row[: len(names)])) + "\n" for row in [names, *rows]))


def look(path, **options):
    """Reads runs of small files together, as a job does."""
    return inspect([str(path)], InputOptions.for_new_job(options)).rows


FILTERS = [{}, {"since": "2025-03-08"}, {"leave_out": {"station": [f"S{n}" for n in range(9)]}}]


@pytest.mark.parametrize("options", FILTERS)
@pytest.mark.parametrize("name", ["other/taps.parquet", "all.csv.zst", "part.csv"])
@pytest.mark.parametrize("part", [slice(None), slice(5500), slice(2500, None), slice(2000, 5600)])
def test_a_table_beside_a_copy_or_a_part_is_refused_under_any_filter(tmp_path, name, part, options):
    rows = taps(6000)
    save(tmp_path / "all.csv", rows)
    save(tmp_path / name, rows[part])
    with pytest.raises(InputError, match=TWICE):
        read(tmp_path, modes=TIMED, **options)


@pytest.mark.parametrize("modes", [TIMED, UNTIMED])
def test_exports_that_overlap_in_time_are_refused_unless_allowed(tmp_path, modes):
    rows = taps(3000)
    save(tmp_path / "a.parquet", rows[:2000])
    save(tmp_path / "b.parquet", rows[1700:])
    with pytest.raises(
        InputError, match=r"a.parquet and .*b.parquet share rows \(23% .*--key.*--allow-overlap"
    ):
        read(tmp_path, modes=modes)
    assert len(read(tmp_path, modes=modes, allow_overlap=True).rows) == 3300


@pytest.mark.parametrize(("modes", "size"), [(TIMED, 40), (TIMED, 200), (UNTIMED, 200)])
@pytest.mark.parametrize("name", ["all.csv", "whole.parquet"])
def test_a_table_beside_its_small_parts_is_refused(tmp_path, modes, size, name):
    rows = taps(20 * size)
    for number in range(1, 20):
        save(tmp_path / f"part-{number:02}.csv", rows[number * size : (number + 1) * size])
    assert look(tmp_path, modes=modes) == 19 * size
    save(tmp_path / name, rows)
    with pytest.raises(InputError, match=TWICE):
        look(tmp_path, modes=modes)


@pytest.mark.parametrize("modes", [TIMED, [*TIMED, "fare"], [*UNTIMED, "fare"]])
def test_a_table_beside_its_own_partitions_is_refused(tmp_path, modes):
    rows = taps(3000)
    for fare in ("adult", "pass"):
        save(tmp_path / f"fare={fare}/part-0.parquet", [row for row in rows if row[3] == fare], NAMES[:3])
    assert len(read(tmp_path, modes=modes).rows) == 3000
    save(tmp_path / "all.parquet", rows)
    with pytest.raises(InputError, match=TWICE):
        read(tmp_path, modes=modes)


@pytest.mark.parametrize("codec", ["gz", "zst", "bz2"])
@pytest.mark.parametrize("files", [1, 20])
def test_a_compressed_copy_is_refused_even_if_overlap_is_allowed(tmp_path, codec, files):
    for number in range(files):
        for suffix in ("", f".{codec}"):
            save(tmp_path / f"taps-{number}.csv{suffix}", taps(10, number))
    with pytest.raises(InputError, match="same file under two names"):
        read(tmp_path, modes=TIMED, allow_overlap=True)


@pytest.mark.parametrize("modes", [TIMED, UNTIMED, ["station", "fare"], ["station", "time:hour"]])
@pytest.mark.parametrize("order", [None, lambda row: (row[1], row[3], row[0])])
def test_files_that_only_resemble_each_other_are_added_up(tmp_path, modes, order):
    for seed in range(3):
        rows = taps(20_000, seed)
        save(tmp_path / f"line-{seed}.parquet", rows[:50] + sorted(rows[50:], key=order) if order else rows)
    assert look(tmp_path, modes=modes) == 60_000


def test_parquet_files_whose_names_differ_after_a_point_are_two_tables(tmp_path):
    for day in (3, 4):
        save(tmp_path / f"taps.2025-03-0{day}", taps(100, day))
    assert len(read(tmp_path, modes=TIMED).rows) == 200
