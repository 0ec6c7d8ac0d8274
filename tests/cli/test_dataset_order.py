"""Which of a key's rows counts, when files are sent again, renamed or moved, or come as tables."""

import gzip
import shutil

import pytest

from elastic_cp import InputError, fit, inspect, verify
from elastic_cp.client import tables
from tests.cli.dataset_support import KEY, STORED, as_columns, changed, day, taps, voided, write

CORRECTIONS = voided(taps(0)[:50])
REVERTS, WHICH_ORDER = "--reverts if .* --no-reverts if", "--order added if .* --order name if"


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


@pytest.mark.parametrize("reverts", [True, False])
@pytest.mark.parametrize("way", ["whole folder", "alone"])
def test_a_file_that_is_sent_again_after_its_correction_needs_one_word(add, dataset, tmp_path, way, reverts):
    voids = []
    for number, rows in enumerate([taps(0), CORRECTIONS, taps(0), CORRECTIONS, taps(0)]):
        path = write(tmp_path / str(day(number)) / "taps.csv", rows)
        write(path.with_name("other.csv"), taps(number + 1))
        given = tmp_path if way == "whole folder" else path.parent
        if number == 2:
            with pytest.raises(InputError, match=f"is a second copy of .*{REVERTS}"):
                add(given)
            add(given, reverts=reverts)
        voids += (add(given) for _ in range(2))
    assert voids == ([0, 0, 50, 50, 0, 0, 50, 50, 0, 0] if reverts else [0, 0, *[50] * 8])
    assert (dataset.show().order, dataset.show().reverts) == ("name", reverts)


@pytest.mark.parametrize("reverts", [None, True])
def test_known_bytes_whose_first_copy_is_gone_are_skipped(add, tmp_path, reverts):
    old, new = tmp_path / "in", tmp_path / "out"
    add([write(old / "a.csv", taps(0)), write(old / "b.csv", CORRECTIONS)], reverts=reverts)
    shutil.rmtree(old)
    assert add(write(new / "a.csv", taps(0))) == 50


def test_a_copy_of_a_feed_beside_it_is_skipped(dataset, tmp_path):
    write(tmp_path / "in/a.csv", taps(0))
    write(tmp_path / "in/b.csv", taps(1) + CORRECTIONS)
    dataset.add(tmp_path, modes=STORED, key=KEY)
    shutil.copytree(tmp_path / "in", tmp_path / "kept")
    done = dataset.add(tmp_path)
    assert (done.files_passed_over, done.rows, done.version) == (4, 400, 1)


@pytest.mark.parametrize(("order", "voids"), [("name", 0), ("added", 70)])
def test_renamed_files_keep_their_places(add, tmp_path, order, voids):
    ninth, tenth = write(tmp_path / "day-9.csv", taps(0)), write(tmp_path / "day-10.csv", CORRECTIONS)
    assert add(tmp_path) == 0
    ninth.rename(tmp_path / "09.csv")
    tenth.rename(tmp_path / "10.csv")
    assert add(tmp_path) == 0
    write(tmp_path / "11.csv", voided(taps(0)[50:120]))
    with pytest.raises(InputError, match=WHICH_ORDER):
        add(tmp_path)
    assert add(tmp_path, order=order) == voids
    assert add(write(tmp_path / "12.csv", voided(taps(0)[120:]))) == voids + 80 * (order == "added")


def test_a_name_that_sorts_first_only_by_its_suffix_needs_a_word(add, tmp_path):
    add(first := write(tmp_path / "a.csv", taps(0)))
    first.unlink()
    with pytest.raises(InputError, match=WHICH_ORDER):
        add(second := write(tmp_path / "a-corrected.csv", CORRECTIONS))
    assert add(second.rename(tmp_path / "a_corrected.csv")) == 50


def test_by_the_order_of_adds_names_count_only_within_one(add, dataset, tmp_path):
    assert (
        add([write(tmp_path / "y.csv", taps(0)), write(tmp_path / "z.csv", CORRECTIONS)], order="added") == 50
    )
    assert add(write(tmp_path / "a.csv", voided(taps(0)[:70]))) == 70
    assert dataset.show().order == "added"
    with pytest.raises(InputError, match="was begun with --order added"):
        add(tmp_path, order="name")


def test_a_result_by_the_order_of_adds_starts_fits_of_the_dataset_and_of_files(
    add, dataset, cluster, tmp_path
):
    add(write(tmp_path / "a.csv", taps(0)), order="added")
    result = fit(dataset, 1, cluster=cluster, order="added")
    for data in (dataset, tmp_path):
        assert fit(data, cluster=cluster, warm_start=result).summary.total == 200
    assert verify(result, tmp_path).agrees


def test_by_a_column_names_and_adds_count_for_nothing(add, dataset, cluster, tmp_path):
    def updated(rows, hour):
        return [row | {"updated": hour and f"2025-04-01 {hour}:00:00"} for row in rows]

    assert add(write(tmp_path / "m.csv", updated(CORRECTIONS + taps(3), 11)), order="updated") == 50
    assert add(write(tmp_path / "z.csv", updated(taps(0), None) + updated(taps(1), 10))) == 50
    assert add(write(tmp_path / "z.parquet", updated(taps(0), None))) == 50
    assert (
        add(write(tmp_path / "a.csv", updated(taps(0)[:20], 12) + updated(voided(taps(0)[40:60]), 10))) == 40
    )
    assert verify(fit(dataset, 1, cluster=cluster), tmp_path).agrees
    whole = dataset.show().rows_by_day
    dataset.unload(day(0))
    assert (add(tmp_path), dataset.show().rows_by_day) == (40, whole)
    with pytest.raises(InputError, match="disagree on that column's type"):
        add(write(tmp_path / "b.csv", [row | {"updated": 3} for row in taps(2)]))
    with pytest.raises(InputError, match="was begun with --order updated"):
        add(tmp_path / "a.csv", order="added")


@pytest.mark.parametrize("order", ["name", "version"])
@pytest.mark.parametrize("empty", ["station", "time"])
def test_a_row_with_an_empty_cell_takes_back_no_correction_unasked(dataset, cluster, tmp_path, empty, order):
    def add(name, rows, version, **options):
        path = write(tmp_path / name, [row | {"version": version} for row in rows])
        return dataset.add(path, modes=STORED, key=KEY, order=order, drop_incomplete=True, **options)

    flawed = [row | {empty: None} for row in taps(0)[:50]] + taps(0)[50:]
    add("1.csv", flawed, 1)
    add("2.csv", flawed[::-1], 1)
    add("3.csv", taps(0)[:50], 2)
    if order == "name":
        with pytest.raises(InputError, match=f"has 50 rows .*{REVERTS}"):
            add("4.parquet", flawed, 1)
    add("4.parquet", flawed, 1, reverts=False if order == "name" else None)
    assert inspect(dataset, cluster=cluster).rows == 200


@pytest.mark.parametrize("new", ["v2", "w/deep"])
def test_a_move_of_deleted_files_can_be_declared(add, tmp_path, new):
    add(write(tmp_path / "v1/5.csv", CORRECTIONS + taps(1)))
    shutil.rmtree(tmp_path / "v1")
    assert add(write(tmp_path / new / "3.csv", taps(0)), moved={str(tmp_path / "v1"): tmp_path / new}) == 50


@pytest.mark.parametrize("has_moved", [False, True])
def test_a_file_that_loses_to_one_of_another_folder_needs_a_word_only_if_that_is_gone(
    add, tmp_path, has_moved
):
    old, new = tmp_path / "old", tmp_path / "new"
    add(write(old / "1.csv", taps(0)))
    if has_moved:
        old.rename(new)
        with pytest.raises(InputError, match=r"its folder may have moved.*--moved OLD/=NEW/"):
            add(write(new / "2.csv", CORRECTIONS))
    assert (
        add(write(new / "2.csv", CORRECTIONS), moved={str(old): new} if has_moved else {}) == 50 * has_moved
    )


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
    write(tmp_path / "bus/3.csv", changed(voided(taps(1)[:30]), station=str.upper))
    assert add(tmp_path) == 30


def test_a_table_is_one_input_however_it_is_cut(add, monkeypatch):
    monkeypatch.setattr(tables, "_ROWS_A_FILE", 200)
    assert add(as_columns(taps(0) + CORRECTIONS)) == 50
    assert add(as_columns(taps(0)[::-1] + CORRECTIONS)) == 50


def test_a_corrected_table_is_added_again_only_on_request(add, dataset):
    add(as_columns(taps(0)))
    assert dataset.add(as_columns(taps(0))).version == 1
    assert add(as_columns(CORRECTIONS)) == 50
    with pytest.raises(InputError, match=f"the table was added before input 2 .*{REVERTS}"):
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


@pytest.mark.parametrize("late", ["1", "01"])
def test_a_late_correction_beats_a_later_repeat_where_nothing_reverts(add, tmp_path, late):
    files = {"0": taps(0), "1": CORRECTIONS, "2": taps(0)[:80] + taps(2), "3": taps(0)[:20] + taps(3)}
    for name in sorted(files, key=late.__contains__):
        write(tmp_path / f"{name}.csv", files[name])
        voids = add(tmp_path, reverts=False)
    assert voids == add(write(tmp_path / "4.csv", taps(0)[:30])) == 50


def test_so_it_does_if_the_repeating_file_is_read_again(add, dataset, tmp_path):
    write(tmp_path / "0.csv", taps(0))
    write(tmp_path / "2.csv", taps(0)[:80] + taps(-1, 1) + taps(2))
    add(tmp_path, reverts=False, drop_before=day(0))
    write(tmp_path / "1.csv", CORRECTIONS)
    assert add(tmp_path) == 50


def test_a_late_day_needs_no_word_where_files_only_correct(add, tmp_path):
    add(write(tmp_path / "0.csv", taps(0)), reverts=False)
    add(write(tmp_path / "2.csv", taps(2) + CORRECTIONS + voided(taps(1)[:10])))
    assert add(write(tmp_path / "1.csv", taps(1))) == 60
