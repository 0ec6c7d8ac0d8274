"""Which of a key's rows counts, when files are sent again, renamed or moved, or come as tables."""

import gzip
import shutil

import pytest

from elastic_cp import InputError, inspect
from elastic_cp.client import tables
from tests.cli.dataset_support import KEY, STORED, as_columns, day, taps, voided, write

CORRECTIONS = voided(taps(0)[:50])


@pytest.fixture
def dataset(cluster, tmp_path):
    return cluster.dataset(tmp_path.name)


@pytest.fixture
def add(dataset, cluster):
    """Returns the taps that are void then."""

    def add(data, **options):
        rows = dataset.add(data, modes=STORED, key=KEY, **options).rows
        return rows - inspect(dataset, cluster=cluster, where="fare=adult,child,pass").rows

    return add


@pytest.mark.parametrize("way", ["whole folder", "alone", "deleted"])
def test_a_file_that_is_sent_again_on_a_later_day_takes_back_a_correction(add, tmp_path, way):
    voids = []
    for number, rows in enumerate([taps(0), CORRECTIONS, taps(0), CORRECTIONS]):
        path = write(tmp_path / str(day(number)) / "taps.csv", rows)
        write(path.with_name("other.csv"), taps(number + 1))
        if way == "deleted" and number > 1:  # The first copy may have been moved there.
            with pytest.raises(InputError, match="has moved from"):
                add(path.parent)
            add(path.parent, allow_overlap=True)
        voids += (add(tmp_path if way == "whole folder" else path.parent) for _ in range(2))
        if way == "deleted":
            shutil.rmtree(path.parent)
    assert voids == [0, 0, 50, 50, 0, 0, 50, 50]


def test_a_file_that_may_have_moved_or_been_sent_again_needs_a_word(add, tmp_path):
    old, new = tmp_path / "in", tmp_path / "out"
    add([write(old / "a.csv", taps(0)), write(old / "b.csv", CORRECTIONS)])
    shutil.rmtree(old)
    with pytest.raises(InputError, match=r"has the bytes of.*--moved.*--allow-overlap"):
        add(write(new / "a.csv", taps(0)))
    assert add(new, allow_overlap=True) == 0


def test_renamed_files_sort_by_their_new_names(add, tmp_path):
    ninth, tenth = write(tmp_path / "day-9.csv", taps(0)), write(tmp_path / "day-10.csv", CORRECTIONS)
    assert add(tmp_path) == 0
    ninth.rename(tmp_path / "09.csv")
    tenth.rename(tmp_path / "10.csv")
    with pytest.raises(InputError, match=r"--allow-overlap once if the rows of \S+/10.csv count"):
        add(tmp_path)
    assert add(tmp_path, allow_overlap=True) == add(tmp_path) == 50
    assert add(write(tmp_path / "11.csv", voided(taps(0)[:70]))) == 70


def test_a_file_that_has_vanished_supersedes_no_new_one_unasked(add, tmp_path):
    add(first := write(tmp_path / "a.csv", taps(0)))
    first.unlink()
    with pytest.raises(InputError, match="give the new file a name that sorts after"):
        add(second := write(tmp_path / "a-corrected.csv", CORRECTIONS))
    assert add(second.rename(tmp_path / "a_corrected.csv")) == 50


@pytest.mark.parametrize("new", ["v2", "w/deep"])
def test_an_unseen_move_of_deleted_files_must_be_declared(add, tmp_path, new):
    add(write(tmp_path / "v1/5.csv", CORRECTIONS + taps(1)))
    shutil.rmtree(tmp_path / "v1")
    with pytest.raises(InputError, match="may have moved"):
        add(late := write(tmp_path / new / "3.csv", taps(0)))
    assert add(late, moved={str(tmp_path / "v1"): tmp_path / new}) == 50


UNSEEN = pytest.mark.xfail(strict=True, reason="next month's corrections look the same")


@pytest.mark.parametrize("name", ["2025-03-0{}.csv", pytest.param("part-{}.csv", marks=UNSEEN)])
def test_an_unseen_move_between_dated_folders_must_be_declared(add, tmp_path, name):
    old, new = tmp_path / "export-2025-03", tmp_path / "export-2025-04"
    add(write(old / name.format(5), CORRECTIONS + taps(1)))
    shutil.rmtree(old)
    with pytest.raises(InputError, match="may have moved"):
        add(late := write(new / name.format(3), taps(0)))
    assert add(late, moved={str(old): new}) == 50


def test_dated_files_in_dated_folders_need_no_word(add, tmp_path):
    voids = []
    for number, name, rows in [(0, 0, taps(0)), (1, 0, CORRECTIONS), (9, 9, voided(taps(0)[:70]))]:
        path = write(tmp_path / str(day(number)) / f"{9 - number}-{day(name)}-{9 - number}.csv", rows)
        voids.append(add(path))
        path.unlink()
    assert voids == [0, 50, 70]


def test_a_move_can_be_declared_after_files_were_added_at_the_new_place(add, tmp_path):
    old, new = tmp_path / "m", tmp_path / "a"
    add(write(old / "1.csv", taps(0)))
    add(write(old.rename(new) / "3.csv", taps(1)))
    assert add(write(new / "2.csv", CORRECTIONS + voided(taps(1))), moved={str(old): new}) == 50


def test_a_table_corrects_all_before_it_and_is_corrected_by_all_after_it(add, tmp_path):
    add([write(tmp_path / "bus/1.csv", taps(0)), write(tmp_path / "rail/1.csv", voided(taps(1)))])
    assert add(as_columns(taps(1))) == 0
    write(tmp_path / "bus/3.csv", voided(taps(1)[:30]))
    assert add(tmp_path) == 30
    with pytest.raises(InputError, match=r"0\.csv shares keys with input 3 \(a table\)"):
        add(write(tmp_path / "bus/0.csv", voided(taps(1)[30:])))


def test_a_table_is_one_input_however_it_is_cut(add, monkeypatch):
    monkeypatch.setattr(tables, "_ROWS_A_FILE", 200)
    assert add(as_columns(taps(0) + CORRECTIONS)) == 50
    assert add(as_columns(taps(0)[::-1] + CORRECTIONS)) == 50


def test_a_corrected_table_is_added_again_only_on_request(add, dataset):
    add(as_columns(taps(0)))
    assert dataset.add(as_columns(taps(0))).version == 1
    assert add(as_columns(CORRECTIONS)) == 50
    with pytest.raises(InputError, match="has this table already"):
        add(as_columns(taps(0)))
    assert add(as_columns(taps(0)), allow_overlap=True) == add(as_columns(taps(0))) == 0


def test_deleted_files_of_dropped_days_hold_up_no_other_folders_files(add, dataset, tmp_path):
    for number in (0, 7, 14):
        paths = [
            write(tmp_path / f"{own}/{day(number)}.csv", taps(number, part=own)) for own in ("bus", "rail")
        ]
        add(tmp_path, drop_before=day(number))
        for path in paths:
            path.unlink()
    assert dataset.show().rows_by_day == {str(day(14)): 400}


@pytest.mark.parametrize("way", ["its files", "compressed", "a new export"])
def test_an_unloaded_week_is_back_with_its_rows(dataset, tmp_path, way):
    days = [taps(0), taps(7), taps(8) + taps(0, 1, "late")]
    first, _, late = paths = [write(tmp_path / f"{number}.csv", rows) for number, rows in enumerate(days)]
    dataset.add(paths, modes=STORED, no_key=True)
    whole, again = dataset.show().rows_by_day, [first, late]
    dataset.unload(day(0))
    if way == "compressed":
        again[0] = first.with_suffix(".csv.gz")
        again[0].write_bytes(gzip.compress(first.read_bytes()))
    elif way == "a new export":
        dataset.add(write(tmp_path / "export.csv", taps(0)[::-1]))
        again = write(tmp_path / "rest.csv", taps(0, 1, "late"))
    assert dataset.show().unloaded_weeks == (day(0),)
    dataset.add(again)
    assert (dataset.show().rows_by_day, dataset.show().unloaded_weeks) == (whole, ())
