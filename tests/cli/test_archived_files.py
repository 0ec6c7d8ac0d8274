"""Files that are put away after their add, as they are or in another form."""

import bz2
import contextlib
import gzip
import os
import shutil

import pytest

from elastic_cp import InputError
from tests.cli.dataset_support import day, taps, voided, write
from tests.cli.test_dataset_order import CORRECTIONS, add, dataset  # noqa: F401
from tests.cli.test_ordinary_adds import compressed

# ruff: noqa: F811


@pytest.mark.parametrize(
    ("name", "archive"), [("taps-{}.csv", "archive/"), ("taps-{}.csv", "done-"), ("d{}/taps.csv", "0-done/")]
)
def test_a_late_file_beats_no_archived_correction_unasked(add, tmp_path, name, archive):
    add(first := write(tmp_path / name.format(5), CORRECTIONS + taps(1)))
    os.renames(first, tmp_path / (archive + name.format(5)))
    late = write(tmp_path / name.format(3), taps(0))
    with pytest.raises(InputError, match=f"that has moved from {first}"):
        add(tmp_path)
    os.renames(late, tmp_path / (archive + name.format(3)))
    assert add(tmp_path) == 50
    assert add(write(tmp_path / name.format(6), voided(taps(0)[:70]))) == 70


def test_files_that_arrive_under_one_name_correct_their_archived_forerunners(add, tmp_path):
    voids = []
    for number, rows in enumerate([taps(0), CORRECTIONS, voided(taps(0)[:70])]):
        voids.append(add(latest := write(tmp_path / "latest.csv", rows)))
        os.renames(latest, tmp_path / f"archive/{number}.csv")
        add(tmp_path)
    assert voids == [0, 50, 70]


@pytest.mark.parametrize(("name", "pack"), [("one.csv", bytes), ("1.csv.bz2", bz2.compress)])
def test_a_file_that_came_compressed_is_known_in_another_packing(add, dataset, tmp_path, name, pack):
    first = compressed(plain := write(tmp_path / "1.csv", taps(0)))
    add([first, write(tmp_path / "2.csv", CORRECTIONS)])
    os.renames(plain, moved := tmp_path / "processed" / name)
    moved.write_bytes(pack(gzip.decompress(first.read_bytes())))
    first.unlink()
    with pytest.raises(InputError, match=f"has moved from {first}"):
        add(tmp_path)
    moved.parent.rename(tmp_path / "0-processed")
    assert dataset.add(tmp_path).files_passed_over == 2
    assert add(tmp_path) == 50


@pytest.mark.parametrize("name", ["1.csv", "1.parquet"])
@pytest.mark.parametrize("is_corrected_first", [False, True])
def test_a_file_that_is_rewritten_as_it_moves_takes_back_no_correction_unasked(
    add, tmp_path, name, is_corrected_first
):
    add(first := write(tmp_path / "1.csv", taps(0)))
    assert not is_corrected_first or add(write(tmp_path / "2.csv", CORRECTIONS)) == 50
    moved = write(tmp_path / "processed" / name, taps(0)[:-1])
    first.unlink()
    if not is_corrected_first:
        add(tmp_path)
        write(tmp_path / "2.csv", CORRECTIONS)
    with pytest.raises(InputError, match=f"has moved from {first}"):
        add(tmp_path)
    moved.parent.rename(tmp_path / "0-processed")
    with pytest.raises(InputError, match="--allow-overlap"):  # Now it loses to its former self.
        add(tmp_path)
    assert add(tmp_path, allow_overlap=True) == 50


def test_a_new_export_beside_its_namesake_needs_no_word(add, tmp_path):
    add([write(tmp_path / "1.csv", taps(0)), write(tmp_path / "2.csv", CORRECTIONS)])
    assert add(write(tmp_path / "again/1.csv", taps(0)[:-1])) == 0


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
    with pytest.raises(InputError, match=f"has moved from {tmp_path}/[01].csv"):
        add(tmp_path)
    assert add(tmp_path, allow_overlap=True) == add(tmp_path) == 0


@pytest.mark.parametrize("name", ["processed/all.parquet", "all.parquet"])
def test_files_that_are_merged_with_their_corrections_need_no_word_until_another_comes(add, tmp_path, name):
    parts = [taps(0), CORRECTIONS + taps(1)]
    add(paths := [write(tmp_path / f"{number}.csv", rows) for number, rows in enumerate(parts)])
    write(tmp_path / name, parts[0] + parts[1])
    for path in paths:
        path.unlink()
    assert add(tmp_path) == 50
    write(tmp_path / "2.csv", voided(taps(1)))
    with pytest.raises(InputError, match=f"has moved from {paths[0]}"):
        add(tmp_path)


def test_corrections_and_new_exports_of_deleted_files_need_no_word(add, tmp_path):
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
        assert add(tmp_path) == voids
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
    with pytest.raises(InputError, match=f"that has moved from {first}"):
        add(tmp_path)
    os.renames(late, tmp_path / "archive/taps-3.csv")
    write(tmp_path / "taps-4.csv", taps(9))
    assert dataset.add(tmp_path).rows == len(taps(7) + taps(8) + taps(9)) - 50


@pytest.mark.parametrize("name", ["part-{1}.csv", "{0}-{1}.csv"])
def test_archived_files_of_dropped_days_hold_up_no_nightly_add(add, dataset, tmp_path, name):
    for number, parts in [(0, "abc"), (7, "ab"), (14, "ab")]:
        paths = [
            write(tmp_path / "in" / name.format(day(number), own), taps(number, part=own)) for own in parts
        ]
        add(tmp_path / "in", drop_before=day(number))
        for path in paths:
            os.renames(path, tmp_path / f"done/{day(number)}/{path.name}")
        add(tmp_path / f"done/{day(number)}")
    assert dataset.show().rows == 400


@pytest.mark.parametrize("files", [2, 1])
@pytest.mark.parametrize("is_corrected_first", [False, True])
def test_a_copy_of_a_file_that_stays_in_another_folder_needs_no_word(
    add, tmp_path, files, is_corrected_first
):
    early = [write(tmp_path / f"early/{number}.csv", taps(number)) for number in range(files)]
    add([*early, write(tmp_path / "fixes/0.csv", CORRECTIONS if is_corrected_first else taps(5))])
    assert add(write(tmp_path / "late/0.csv", taps(0))) == 0
    write(tmp_path / "fixes/1.csv", CORRECTIONS)
    assert add(tmp_path) == 0


@pytest.mark.parametrize("files", [2, 1])
def test_a_feed_that_is_copied_whole_has_moved(add, tmp_path, files):
    add([write(tmp_path / f"old/{number}.csv", taps(number)) for number in range(files)])
    shutil.copytree(tmp_path / "old", tmp_path / "new")
    write(tmp_path / "new/5.csv", CORRECTIONS)
    assert add(tmp_path / "new") == 50


def test_a_folders_only_file_moves_with_the_folders_that_are_copied_beside_it(add, tmp_path):
    old, new = tmp_path / "srv", tmp_path / "data"
    add(
        [
            write(old / "taps_fixes/0.csv", CORRECTIONS),
            *(write(old / f"taps/{at}.csv", taps(at)) for at in (0, 1)),
        ]
    )
    shutil.copytree(old / "taps", new / "taps")
    shutil.copytree(old / "taps_fixes", new / "taps/fixes")
    assert add(new) == 50
