"""Files that are put away after their add, as they are or in another form."""

import bz2
import contextlib
import gzip
import os
import shutil

import pytest

from elastic_cp import InputError
from tests.cli.dataset_support import day, taps, voided, write
from tests.cli.test_dataset_order import CORRECTIONS, REVERTS, WHICH_ORDER, add, dataset  # noqa: F401
from tests.cli.test_ordinary_adds import compressed

# ruff: noqa: F811


@pytest.mark.parametrize(
    ("name", "archive"), [("taps-{}.csv", "archive/"), ("taps-{}.csv", "done-"), ("d{}/taps.csv", "0-done/")]
)
def test_a_late_file_beats_no_archived_correction(add, tmp_path, name, archive):
    add(first := write(tmp_path / name.format(5), CORRECTIONS + taps(1)))
    os.renames(first, tmp_path / (archive + name.format(5)))
    late = write(tmp_path / name.format(3), taps(0))
    assert add(tmp_path) == 50
    os.renames(late, tmp_path / (archive + name.format(3)))
    assert add(tmp_path) == 50
    assert add(write(tmp_path / name.format(6), voided(taps(0)[:70]))) == 70


@pytest.mark.parametrize("is_corrected_first", [False, True])
@pytest.mark.parametrize("to", ["taps-1.csv", "incoming/was-taps-1.csv", "processed/taps-1.csv"])
def test_a_file_that_moves_takes_back_no_correction(add, tmp_path, to, is_corrected_first):
    add(first := write(tmp_path / "incoming/taps-1.csv", taps(0)))
    write(tmp_path / "incoming/taps-2.csv", CORRECTIONS)
    assert not is_corrected_first or add(tmp_path) == 50
    os.renames(first, tmp_path / to)
    assert add(tmp_path) == 50


def test_nor_does_one_whose_corrections_were_dropped(add, dataset, tmp_path):
    first = write(tmp_path / "1.csv", taps(7))
    write(tmp_path / "2.csv", [row | {"time": taps(0)[0]["time"]} for row in taps(7)[:50]])
    add(tmp_path, drop_before=day(7))
    first.rename(tmp_path / "3.csv")
    assert dataset.add(tmp_path).rows == 150


@pytest.mark.parametrize("is_noted", [False, True])
def test_files_that_arrive_under_one_name_correct_their_archived_forerunners(add, tmp_path, is_noted):
    voids = []
    for number, rows in enumerate([taps(0), CORRECTIONS, voided(taps(0)[:70])]):
        latest = write(tmp_path / "latest.csv", rows)
        voids.append(add(tmp_path))
        os.renames(latest, tmp_path / f"archive/{number}.csv")
        assert not is_noted or add(tmp_path) == voids[-1]
    assert voids == [0, 50, 70]


@pytest.mark.parametrize(("name", "pack"), [("one.csv", bytes), ("1.csv.bz2", bz2.compress)])
def test_a_file_that_came_compressed_is_known_in_another_packing(add, dataset, tmp_path, name, pack):
    first = compressed(plain := write(tmp_path / "1.csv", taps(0)))
    add([first, write(tmp_path / "2.csv", CORRECTIONS)])
    os.renames(plain, moved := tmp_path / "processed" / name)
    moved.write_bytes(pack(gzip.decompress(first.read_bytes())))
    first.unlink()
    assert dataset.add(tmp_path).files_passed_over == 2
    assert add(tmp_path) == 50


@pytest.mark.parametrize("name", ["1.csv", "1.parquet"])
@pytest.mark.parametrize("is_corrected_first", [False, True])
def test_a_file_that_is_rewritten_as_it_moves_takes_back_no_correction_unasked(
    add, tmp_path, name, is_corrected_first
):
    add(first := write(tmp_path / "1.csv", taps(0)))
    assert not is_corrected_first or add(write(tmp_path / "2.csv", CORRECTIONS)) == 50
    write(tmp_path / "processed" / name, taps(0)[:-1])
    first.unlink()
    if not is_corrected_first:
        add(tmp_path)
        write(tmp_path / "2.csv", CORRECTIONS)
    with pytest.raises(InputError, match=REVERTS if is_corrected_first else WHICH_ORDER):
        add(tmp_path)
    assert add(tmp_path, **({"reverts": False} if is_corrected_first else {"order": "added"})) == 50


def test_nor_does_one_that_comes_in_one_add_with_those_corrections(add, tmp_path):
    add(first := write(tmp_path / "1.csv", taps(0)))
    first.unlink()
    write(tmp_path / "2.csv", CORRECTIONS)
    write(tmp_path / "processed/1.parquet", taps(0))
    with pytest.raises(InputError, match=f"1.parquet has 50 rows .*{REVERTS}"):
        add(tmp_path)
    assert add(tmp_path, reverts=False) == 50


def test_allow_overlap_lets_corrected_rows_count_again_in_its_own_add(add, tmp_path):
    add([write(tmp_path / "1.csv", taps(0)), write(tmp_path / "2.csv", CORRECTIONS)])
    assert add(write(tmp_path / "again/1.csv", taps(0)[:-1]), allow_overlap=True) == 0
    with pytest.raises(InputError, match=REVERTS):
        add(write(tmp_path / "again/2.csv", CORRECTIONS[::-1]))


@pytest.mark.parametrize("others", [0, 1])
def test_a_file_that_was_trimmed_to_its_header_holds_up_no_late_one(add, dataset, tmp_path, others):
    rows = [taps(7)[0] | {"card": "gone"}, *taps(8)[:others]]
    path = write(tmp_path / "3.csv", rows)
    write(tmp_path / "4.csv", taps(0) + taps(9))
    add(tmp_path, drop_before=day(7))
    dataset.erase({"card": ["gone"]})
    path.write_text(path.read_text().splitlines(keepends=True)[0])
    add(tmp_path)
    write(tmp_path / "2.csv", taps(7))
    with pytest.raises(InputError, match="comes before") if others else contextlib.nullcontext():
        assert dataset.add(tmp_path).rows == len(taps(7) + taps(9))


@pytest.mark.parametrize(
    ("name", "rows", "corrected"),
    [
        ("processed/one.parquet", taps(0), 50),
        ("processed/one.csv", taps(0)[:-1], 50),
        ("processed/one.parquet", taps(0), 200),
        ("one.parquet", taps(0), 50),
        ("one.csv", taps(0)[::-1], 150),
        ("processed/both.parquet", taps(1) + taps(0), 50),
        ("both.parquet", taps(1) + taps(0), 50),
    ],
)
def test_a_file_that_is_rewritten_and_renamed_takes_back_no_correction_unasked(
    add, tmp_path, name, rows, corrected
):
    first, other = write(tmp_path / "1.csv", taps(0)), write(tmp_path / "0.csv", taps(1))
    add([first, other, write(tmp_path / "2.csv", voided(taps(0)[:corrected]))])
    first.unlink()
    other.unlink()
    write(tmp_path / name, rows)
    with pytest.raises(InputError, match=REVERTS):
        add(tmp_path)
    assert add(tmp_path, reverts=False) == add(tmp_path) == corrected


@pytest.mark.parametrize("name", ["processed/all.parquet", "all.parquet"])
def test_files_that_are_merged_with_their_corrections_need_no_word_until_another_comes(add, tmp_path, name):
    parts = [taps(0), CORRECTIONS + taps(1)]
    add(paths := [write(tmp_path / f"{number}.csv", rows) for number, rows in enumerate(parts)])
    write(tmp_path / name, parts[0] + parts[1])
    for path in paths:
        path.unlink()
    assert add(tmp_path) == 50
    write(tmp_path / "2.csv", voided(taps(1)))
    with pytest.raises(InputError, match=WHICH_ORDER):
        add(tmp_path)


def test_corrections_and_new_exports_of_a_feed_that_reverts_need_no_further_word(add, tmp_path):
    rolling = CORRECTIONS + taps(0)[50:]
    for name, rows, voids in [
        ("1.csv", taps(0), 0),
        ("2.csv", CORRECTIONS, 50),
        ("3.csv", rolling, 50),
        ("4.csv", rolling + taps(1)[:20], 50),
        ("5.csv", voided(taps(0)), 200),
        ("6.csv", taps(0)[::-1], 0),
        ("fixes/a.csv", CORRECTIONS[::-1], 50),
        ("fixes/b.csv", taps(0)[:20], 30),
    ]:
        path = write(tmp_path / name, rows)
        assert add(tmp_path, reverts=True if name == "6.csv" else None) == voids
        path.unlink()


@pytest.mark.parametrize("came_compressed", [False, True])
def test_a_trimmed_file_is_known_in_every_packing(add, dataset, tmp_path, came_compressed):
    def put(rows, is_compressed):
        (tmp_path / "1.csv.gz").unlink(missing_ok=True)
        plain = write(tmp_path / "1.csv", rows)
        if is_compressed:
            plain.with_suffix(".csv.gz").write_bytes(gzip.compress(plain.read_bytes()))
            plain.unlink()

    put(taps(0), came_compressed)
    write(tmp_path / "2.csv", CORRECTIONS)
    add(tmp_path)
    dataset.erase({"card": [gone := taps(0)[0]["card"]]})
    for is_compressed in (came_compressed, not came_compressed, came_compressed):
        put([row for row in taps(0) if row["card"] != gone], is_compressed)
        assert dataset.add(tmp_path).files_passed_over == 2


@pytest.mark.parametrize("is_noted_first", [False, True])
def test_a_late_file_beats_no_archived_correction_that_was_dropped(add, dataset, tmp_path, is_noted_first):
    dropped = [row | {"time": taps(0)[0]["time"]} for row in taps(7)[:50]]
    add(first := write(tmp_path / "taps-5.csv", dropped + taps(8)), drop_before=day(7))
    os.renames(first, tmp_path / "archive/taps-5.csv")
    if is_noted_first:
        add(tmp_path)
        with pytest.raises(InputError, match="Name those files in this add too"):
            add(write(tmp_path / "taps-3.csv", taps(7)))
    late = write(tmp_path / "taps-3.csv", taps(7))
    add(tmp_path)
    os.renames(late, tmp_path / "archive/taps-3.csv")
    write(tmp_path / "taps-4.csv", taps(9))
    assert dataset.add(tmp_path).rows == len(taps(7) + taps(8) + taps(9)) - 50


def test_an_inbox_with_fixed_names_loses_no_correction_unasked(add, tmp_path):
    inbox = tmp_path / "in"
    add([write(inbox / "bus.csv", taps(1)), write(inbox / "rail.csv", taps(0))])
    inbox.rename(tmp_path / "done")
    write(inbox / "bus.csv", CORRECTIONS)
    with pytest.raises(InputError, match=f"has been the name of another file.*{WHICH_ORDER}"):
        add(tmp_path)
    assert add(tmp_path, order="added") == 50


@pytest.mark.parametrize(("name", "order"), [("part-{1}.csv", "added"), ("{0}-{1}.csv", None)])
def test_archived_files_of_dropped_days_hold_up_no_nightly_add(add, dataset, tmp_path, name, order):
    for number, parts in [(0, "abc"), (7, "ab"), (14, "ab")]:
        paths = [
            write(tmp_path / "in" / name.format(day(number), own), taps(number, part=own)) for own in parts
        ]
        add(tmp_path / "in", drop_before=day(number), order=order)
        for path in paths:
            os.renames(path, tmp_path / f"done/{day(number)}/{path.name}")
        add(tmp_path / f"done/{day(number)}")
    assert dataset.show().rows == 400


@pytest.mark.parametrize("files", [2, 1])
def test_a_copy_of_a_file_that_was_never_corrected_is_skipped_and_takes_no_place(add, tmp_path, files):
    add([write(tmp_path / f"early/{number}.csv", taps(number)) for number in range(files)])
    assert add(write(tmp_path / "late/0.csv", taps(0))) == 0
    assert add(write(tmp_path / "fixes/1.csv", CORRECTIONS)) == 50


@pytest.mark.parametrize("put", [shutil.copytree, os.rename])
def test_corrections_in_a_feeds_new_folder_need_a_word_once_if_that_sorts_first(add, tmp_path, put):
    old, new = tmp_path / "old", tmp_path / "new"
    add([write(old / f"{number}.csv", taps(number)) for number in range(2)])
    put(old, new)
    write(new / "5.csv", CORRECTIONS)
    with pytest.raises(InputError, match=f"--moved {old}/0.csv={new}/0.csv"):
        add(new)
    assert add(new, moved={str(old): new}) == 50
    assert add(write(new / "6.csv", voided(taps(1)))) == 250
