"""An input file from which an erased rider was removed is in already, unless anything else has changed."""

import contextlib
import os
import random
from datetime import timedelta

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from elastic_cp import InputError
from elastic_cp.tensor.stored import key_sums
from tests.cli.dataset_support import KEY, as_columns, changed, day, voided, write
from tests.cli.test_add_verdicts import add, dataset, taps  # noqa: F401

# ruff: noqa: F811

ROWS = [row | {"km": number % 7 / 10} for number, row in enumerate(taps(0) + taps(1))]
GONE, OTHER = sorted({row["card"] for row in ROWS})[:2]
LEFT = [row for row in ROWS if row["card"] != GONE]
OPTIONS = [
    {"count_rows": True},
    {"count_rows": True, "key": KEY, "where": "fare!=child"},
    {"value": "km", "timezone": "Europe/Berlin", "day_starts": "06:00"},
    {"value": "km", "key": ["card", "time"]},
    {"count_rows": True, "modes": ["card", "station"]},
]


@pytest.mark.parametrize("name", ["a.csv", "a.parquet"])
@pytest.mark.parametrize("options", OPTIONS)
def test_only_the_erased_riders_rows_may_be_missing(add, dataset, name, options):
    add(name, ROWS, **options)
    rows = dataset.erase({"card": [GONE]}).rows
    *rest, last = sorted(LEFT, key=lambda row: row["fare"])
    for wrong in (rest, [*rest, last | {"station": "Box"}], [*LEFT, taps(2)[0] | {"km": 1.0}]):
        with pytest.raises(InputError, match="has changed since it was added"):
            add(name, wrong, **options)
    done = add(name, LEFT[::-1], **options)
    assert (done.files_passed_over, done.rows) == (1, rows)


def test_dropped_days_and_other_erased_riders_may_stay_in_the_file(add, dataset, tmp_path):
    add("a.csv", ROWS, value="km")
    dataset.erase({"card": [GONE, OTHER]})
    dataset.drop(day(1))
    *rest, one, other = LEFT
    for wrong in (
        changed(LEFT, km=lambda km: km * 2),
        [*rest, one | {"km": other["km"]}, other | {"km": one["km"]}],
    ):
        with pytest.raises(InputError, match="has changed since it was added"):
            add("a.csv", wrong)
    assert add("a.csv", LEFT).files_passed_over == 1
    (tmp_path / "b.csv").write_text((tmp_path / "a.csv").read_text().replace(str(day(1)), str(day(2))))
    assert [dataset.add(tmp_path).files_added for _ in range(2)] == [1, 0]


@pytest.mark.parametrize("options", [{}, {"where": "fare!=child"}])
def test_a_file_that_has_been_corrected_may_lose_an_erased_rider(add, dataset, options):
    add("a.csv", ROWS, key=KEY, count_rows=True, **options)
    add("b.csv", voided(ROWS[:150]))
    dataset.add(as_columns(ROWS[100:150]), reverts=True)
    add("0.csv", early := [row | {"km": 1.0} for row in taps(2)])
    rows = dataset.erase({"card": [GONE]}).rows
    *rest, last = sorted(LEFT, key=lambda row: row["fare"])
    for wrong in (rest, [*rest, last | {"station": "Box"}], [*LEFT, *voided([last])], [*LEFT, early[0]]):
        with pytest.raises(InputError, match="has changed since it was added"):
            add("a.csv", wrong)
    done = add("a.csv", LEFT)
    assert (done.files_passed_over, done.rows) == (1, rows)


@pytest.mark.parametrize("seed", range(int(os.environ.get("TRIMMED_FILES", 2))))
def test_a_keyed_file_is_skipped_only_if_the_files_give_the_stored_rows(add, dataset, tmp_path, seed):
    rng = random.Random(seed)

    def drawn(count):
        return changed(rng.sample(ROWS[:16], count), time=lambda time: time + timedelta(rng.randrange(5)))

    def true_rows(files):
        last = {row["transaction"]: row for name in sorted(files) for row in files[name]}
        return {key: row for key, row in last.items() if row["time"].date() >= day(1) and row["card"] != gone}

    files, gone = {f"{name}.csv": drawn(8) + drawn(2) for name in rng.sample("abc", 3)}, ROWS[0]["card"]
    for name, rows in files.items():
        add(name, rows, key=KEY, count_rows=True)
    dataset.drop(day(1))
    dataset.erase({"card": [gone]})
    for name in rng.choices(list(files), k=8):
        rows = {row["transaction"]: row for row in files[name] + drawn(1) if row["card"] != gone}
        edited = files | {name: [*rng.choices(list(rows.values()), k=2), *rows.values()]}
        if rng.random() < 0.3:
            edited[name] += rng.choices(files[name], k=2)
        path = write(tmp_path / name, edited[name])
        with contextlib.suppress(InputError):
            dataset.add(rng.choice([path, tmp_path]))
            assert true_rows(edited) == true_rows(files)
            files = edited
        write(path, files[name])


@pytest.mark.parametrize("seed", range(10))
def test_the_difference_of_two_tables_gives_up_the_keys_that_only_one_has(seed):
    rng, table = np.random.default_rng(seed), key_sums.empty(4096)
    keys, rows = rng.integers(0, 2**64, (2, 8192 >> seed), np.uint64)
    key_sums.add(table, keys, rows)
    assert np.array_equal(key_sums.keys_in(table), np.sort(keys))
    assert key_sums.keys_in(-table) is None
    key_sums.add(table, np.repeat(keys[:3], [1, 2, 255]), np.repeat(rows[3:6], [1, 2, 255]))
    assert np.array_equal(key_sums.keys_in(table), np.sort(keys))
    assert key_sums.keys_in(table - key_sums.of(keys[3:4], rows[:1], 4096)) is None


@pytest.mark.parametrize("options", [{}, {"where": "fare!=void"}])
def test_a_file_that_corrects_itself_may_lose_an_erased_rider(add, dataset, options):
    twice, thrice = voided(LEFT[:5]), changed(LEFT[:2], station=lambda _: "Box")
    add("a.csv", ROWS + twice + thrice, key=KEY, count_rows=True, **options)
    dataset.erase({"card": [GONE]})
    for wrong in (
        LEFT + thrice + twice,
        twice + thrice + LEFT,
        LEFT + twice + thrice + LEFT[9:10] + twice[:1],
    ):
        with pytest.raises(InputError, match="has changed since it was added"):
            add("a.csv", wrong)
    assert add("a.csv", LEFT + twice + thrice).files_passed_over == 1


@pytest.mark.parametrize("options", [{}, {"where": "fare!=child"}])
def test_a_file_whose_corrections_were_dropped_may_lose_an_erased_rider(add, dataset, tmp_path, options):
    add("a.csv", ROWS, key=KEY, count_rows=True, **options)
    add("b.csv", changed(LEFT[-20:], time=lambda time: time - timedelta(1), fare=lambda _: "void"))
    dataset.drop(day(1))
    rows = dataset.erase({"card": [GONE]}).rows
    write(tmp_path / "a.csv", [*LEFT, taps(2)[0] | {"km": 1.0, "fare": "pass"}])
    with pytest.raises(InputError, match="has changed since it was added"):
        dataset.add(tmp_path)
    write(tmp_path / "a.csv", LEFT)
    done = dataset.add(tmp_path)
    assert (done.files_passed_over, done.rows) == (2, rows)


@pytest.mark.parametrize("options", [{}, {"where": "fare!=child"}])
def test_a_trimmed_file_brings_back_its_unloaded_week(add, dataset, tmp_path, options):
    later = [row | {"km": 1.0} for row in taps(7)]
    add("a.csv", ROWS + later, key=KEY, count_rows=True, **options)
    add("b.csv", changed(later[:20], time=lambda time: time - timedelta(5)) + voided(ROWS[:20]))
    dataset.erase({"card": [GONE]})
    whole, left = dataset.show().rows_by_day, LEFT + [row for row in later if row["card"] != GONE]
    dataset.unload(day(0))
    write(tmp_path / "a.csv", [*left, taps(8)[0] | {"km": 1.0, "fare": "pass"}])
    with pytest.raises(InputError, match="has changed since it was added"):
        dataset.add(tmp_path)
    write(tmp_path / "a.csv", left)
    dataset.add(tmp_path)
    assert (dataset.show().rows_by_day, dataset.show().unloaded_weeks) == (whole, ())


def test_a_trimmed_file_with_dropped_days_brings_back_its_week(add, dataset, tmp_path):
    add("a.csv", ROWS, key=KEY, count_rows=True, drop_before=day(1))
    rows = dataset.erase({"card": [GONE]}).rows
    dataset.unload(day(1))
    write(tmp_path / "a.csv", LEFT)
    assert (dataset.add(tmp_path).rows, dataset.show().unloaded_weeks) == (rows, ())


@pytest.mark.parametrize("had_dropped_rows", [False, True])
def test_a_dropped_row_that_a_file_gains_supersedes_its_key_in_an_unloaded_week(
    add, dataset, tmp_path, had_dropped_rows
):
    first, later = ([row | {"km": 1.0} for row in taps(number) if row["card"] != GONE] for number in (2, 7))
    add("a.csv", first, key=KEY, count_rows=True, drop_before=day(1))
    add("b.csv", later := later + LEFT[:5] * had_dropped_rows)
    rows = dataset.erase({"card": [GONE]}).rows
    dataset.unload(day(2))
    gained = write(tmp_path / "b.csv", [*later, first[0] | {"time": ROWS[0]["time"]}])
    with contextlib.nullcontext() if had_dropped_rows else pytest.raises(InputError, match="has changed"):
        dataset.add(gained)
        assert dataset.add(tmp_path).rows == rows - 1


def test_a_file_with_more_superseded_rows_than_a_table_holds_may_lose_an_erased_rider(dataset, tmp_path):
    def written(name, ids, station):
        columns = {"card": ids % 5000, "id": ids, "station": np.full(len(ids), station)}
        pq.write_table(pa.table(columns), tmp_path / name)
        return tmp_path / name

    ids = np.arange(250_000)
    written("a.parquet", ids, 1), written("b.parquet", ids[:200_000], 2)
    dataset.add(tmp_path, modes=["card", "station"], key=["card", "id"])
    dataset.erase({"card": [7]})
    left = ids[ids % 5000 != 7]
    for wrong in (left[:-1], np.append(left, 250_000)):
        with pytest.raises(InputError, match="has changed since it was added"):
            dataset.add(written("a.parquet", wrong, 1))
    assert dataset.add(written("a.parquet", left, 1)).files_passed_over == 1
