"""A stored file is known by its plain bytes and has a fixed place, whatever its folders are called."""

import gzip
import itertools
import shutil
from contextlib import nullcontext
from datetime import timedelta

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from elastic_cp import InputError, fit, inspect
from tests.cli.dataset_support import FITTED, KEY, STORED, changed, day, taps, timed, voided, write
from tests.cli.test_dataset_order import add, dataset  # noqa: F401

# ruff: noqa: F811

USUAL = {"modes": STORED[1:], "no_key": True, "equal_rows_are_usual": True}


def numbered(number, first=0):
    return [row | {"card": first + at % 20} for at, row in enumerate(taps(number))]


@pytest.mark.parametrize("way", ["whole folder", "alone"])
@pytest.mark.parametrize(
    ("first", "name"), [(0, "batch={:04}/a.csv"), (700_000, "run={}/a.csv"), (700_000, "{}.csv")]
)
def test_an_erasure_moves_no_file_in_the_order(add, dataset, tmp_path, first, name, way):
    def deliver(number, rows):
        path = write(tmp_path / name.format(first + number), rows)
        return add(tmp_path if way == "whole folder" else path, order="name")

    for number in (10, 11, 12):
        deliver(number, numbered(number, first))
    dataset.erase({"card": [str(first + 11), str(first + 12)]})
    assert deliver(13, voided(numbered(12, first)[:10] + numbered(11, first)[:10])) == 20
    assert deliver(9, voided(numbered(12, first)[20:30])) == 20
    again = dataset.add(tmp_path)
    assert (again.files_added, again.version) == (0, dataset.add(tmp_path).version)


def test_a_file_in_a_folder_of_an_erased_label_is_still_compared(add, dataset, tmp_path):
    add(write(tmp_path / "route=700012/a.csv", numbered(0, 700_000)))
    dataset.erase({"card": ["700012"]})
    write(tmp_path / "route=700012/a.csv", numbered(0, 700_000) + numbered(1, 700_000))
    with pytest.raises(InputError, match=r"route=\*/a\.csv has changed"):
        add(tmp_path)


@pytest.mark.parametrize("column", ["loaded", "station"])
def test_a_folder_that_gives_no_cell_hides_no_copy(dataset, tmp_path, column):
    first = write(tmp_path / f"{column}=1/a.csv", taps(0))
    dataset.add(tmp_path, modes=STORED, no_key=True, equal_rows_are_usual=True)
    shutil.copytree(first.parent, tmp_path / f"{column}=2")
    assert dataset.add(tmp_path).rows == 200


def test_a_folder_that_gives_a_cell_tells_equal_bytes_apart(dataset, tmp_path):
    first = write(tmp_path / "state=new/line=1/a.csv", taps(0))
    dataset.add(tmp_path, modes=[*STORED, "line"], no_key=True)
    shutil.copytree(first.parent, tmp_path / "state=new/line=2")
    assert dataset.add(tmp_path).rows == 400
    (tmp_path / "state=new").rename(tmp_path / "state=read")
    assert dataset.add(tmp_path).files_added == 0


def test_a_file_is_known_in_any_compression(dataset, tmp_path):
    text = (plain := write(tmp_path / "a.csv", taps(0))).read_bytes()
    (packed := plain.rename(tmp_path / "a.csv.gz")).write_bytes(gzip.compress(text, mtime=1))
    dataset.add(tmp_path, modes=STORED, no_key=True, equal_rows_are_usual=True)
    packed.write_bytes(gzip.compress(text, 1, mtime=2))
    assert dataset.add(tmp_path).rows == 200
    packed.unlink()
    with pa.CompressedOutputStream(str(tmp_path / "b.csv.zst"), "zstd") as file:
        file.write(text)
    assert dataset.add(tmp_path).rows == 200


def test_an_inbox_with_a_fixed_name_needs_no_word(add, dataset, tmp_path):
    for night in range(3):
        write(tmp_path / "taps.csv", rows := taps(night) + voided(taps(night - 1)[: 5 * bool(night)]))
        assert add(tmp_path, order="added") == add(tmp_path) == 5 * night
    gone = rows[50]["card"]
    left = dataset.erase({"card": [gone]}).rows
    write(tmp_path / "taps.csv", [row for row in rows if row["card"] != gone])
    assert (dataset.add(tmp_path).files_added, dataset.show().rows) == (0, left)


def test_a_trimmed_file_is_known_though_its_dropped_row_was_corrected(dataset, tmp_path):
    dataset.add(write(tmp_path / "0.csv", taps(0) + taps(1)), modes=STORED, key=KEY, drop_before=day(1))
    first, *rest = taps(2)
    write(tmp_path / "1.csv", rows := changed([first], time=lambda own: own.replace(year=2000)) + rest)
    dataset.add(tmp_path)
    dataset.add(write(tmp_path / "2.csv", [first]))
    dataset.erase({"card": [gone := next(row["card"] for row in rest if row["card"] != first["card"])]})
    write(tmp_path / "1.csv", [row for row in rows if row["card"] != gone])
    assert dataset.add(tmp_path).files_added == 0


@pytest.mark.parametrize(("old", "new"), [("in", "out"), ("v1", "v2")])
def test_a_late_file_of_a_feed_that_has_moved_takes_no_correction_back(add, tmp_path, old, new):
    add(write(tmp_path / old / f"{day(2)}.csv", taps(2) + voided(taps(0)[:50] + taps(1)[:5])))
    shutil.rmtree(tmp_path / old)
    with pytest.raises(InputError, match=r"its folder may have moved.*--moved"):
        add(late := write(tmp_path / new / f"{day(0)}.csv", taps(0)))
    assert add(write(tmp_path / new / f"{day(3)}.csv", taps(1)[:5])) == 50
    assert add(late, moved={tmp_path / old: tmp_path / new}) == 50


@pytest.mark.parametrize("form", ["%Y-%m-%d", "%Y-%m-%d %H:00", "%Y-%m-%d %H:%M"])
def test_where_equal_rows_are_usual_only_a_day_that_comes_again_is_refused(dataset, tmp_path, form):
    def add(name, rows, **words):
        return dataset.add(write(tmp_path / name, timed(rows, form)), **words).rows

    add("a.csv", taps(0, 600) + taps(1, 600), modes=STORED[1:], no_key=True, equal_rows_are_usual=True)
    assert add("rail.csv", taps(1, 600, "rail")) == 1800
    assert add("late.csv", taps(1, 600)[:3] + taps(2, 600)) == 2403
    with pytest.raises(InputError, match=rf"b\.csv repeats 600 rows of {day(1)} .*a\.csv"):
        add("b.csv", taps(1, 600) + taps(3, 6000))
    assert add("b.csv", taps(1, 600), allow_overlap=True) == 3003


def test_a_trimmed_file_is_known_beside_an_erased_station_and_an_unloaded_week(dataset, tmp_path):
    write(tmp_path / "0.csv", taps(0))
    write(tmp_path / "1.csv", rows := taps(7) + changed(taps(8)[:3], station=lambda _: "Gone"))
    write(tmp_path / "2.csv", voided(taps(7)[:5]))
    dataset.add(tmp_path, modes=STORED, key=KEY)
    dataset.unload(day(0))
    dataset.erase({"station": ["Gone"], "card": [gone := rows[50]["card"]]})
    write(tmp_path / "1.csv", [row for row in rows if row["card"] != gone])
    dataset.add(tmp_path)
    assert dataset.show().rows == sum(row["card"] != gone for row in taps(0) + taps(7))


def test_a_second_correction_under_a_fixed_name_counts_after_an_erasure(add, dataset, tmp_path):
    add(write(tmp_path / "taps.csv", rows := taps(0)), order="added")
    dataset.erase({"card": ["nobody"]})
    assert add(write(tmp_path / "fixes.csv", voided(rows[:50]))) == 50
    write(tmp_path / "taps.csv", changed(rows[:50], time=lambda own: own + timedelta(1)) + rows[50:])
    assert add(tmp_path) == 0
    assert dataset.show().rows_by_day == {str(day(0)): 150, str(day(1)): 50}


def test_a_day_that_came_in_several_files_is_refused_when_it_comes_again(dataset, tmp_path):
    rows = timed(taps(0, 900), "%Y-%m-%d %H:00")
    for number in range(3):
        write(tmp_path / f"line-{number}.csv", rows[number::3])
    dataset.add(tmp_path, modes=STORED[1:], no_key=True, equal_rows_are_usual=True)
    with pytest.raises(InputError, match=rf"export\.csv repeats 900 rows of {day(0)} .*several files"):
        dataset.add(write(tmp_path / "export.csv", rows + timed(taps(1, 900), "%Y-%m-%d %H:00")))


def in_parts(folder, rows, count):
    return [write(folder / f"{number}.csv", rows[number::count]) for number in range(count)]


@pytest.mark.parametrize("parts", [1, 3])
def test_a_day_that_comes_again_in_several_files_counts_once(dataset, tmp_path, parts):
    rows = timed(taps(0, 900), "%Y-%m-%d %H:00")
    dataset.add(in_parts(tmp_path / "a", rows, parts), **USUAL)
    with pytest.raises(InputError, match=f"this add repeats 900 rows of {day(0)}"):
        dataset.add(in_parts(tmp_path / "b", rows + timed(taps(1, 900), "%Y-%m-%d %H:00"), 2))
    others = timed(taps(0, 900, "rail"), "%Y-%m-%d %H:00")
    assert dataset.add(in_parts(tmp_path / "c", others, 2)).rows == 1800


@pytest.mark.parametrize("form", ["%Y-%m-%d", "%Y-%m-%d %H:%M", "%Y-%m-%d %H:%M:%S"])
@pytest.mark.parametrize("days", [2, 4])
def test_two_exports_of_one_add_do_not_overlap_where_equal_rows_are_usual(dataset, tmp_path, form, days):
    for first in range(3):
        rows = [row for number in range(first, first + days) for row in taps(number)]
        write(tmp_path / f"{first}.csv", timed(rows, form))
    with pytest.raises(InputError, match=rf"1\.csv repeats 200 rows of {day(1)} that .*0\.csv has"):
        dataset.add(tmp_path, **USUAL)
    assert dataset.add(tmp_path, allow_overlap=True, **USUAL).rows == 600 * days


@pytest.mark.parametrize("parts", [2, 3, 12])
def test_rows_that_were_dealt_out_in_turns_are_no_copies(dataset, tmp_path, parts):
    rows = sorted(timed(taps(0, 3000), "%Y-%m-%d %H:00"), key=lambda row: [row[own] for own in STORED[1:]])
    assert dataset.add(in_parts(tmp_path, rows, parts), **USUAL).rows == 3000


@pytest.mark.parametrize("together", [True, False])
def test_two_dealt_files_of_few_distinct_rows_are_no_copies(dataset, tmp_path, together):
    rows = timed([row for number in range(500) for row in taps(number, 150)], "%Y-%m-%d")
    rows.sort(key=lambda row: [row[own] for own in ("time", "station", "fare")])
    first, _ = in_parts(tmp_path, rows, 2)
    if not together:
        dataset.add(first, **USUAL)
    assert dataset.add(tmp_path, **USUAL).rows == len(rows)


@pytest.mark.parametrize("together", [True, False])
@pytest.mark.parametrize("form", ["%Y-%m-%d %H:00", "%Y-%m-%d %H:%M"])
def test_an_export_does_not_begin_before_the_last_one_ended(dataset, tmp_path, form, together):
    morning = [row for row in taps(1, 900) if row["time"].hour < 12]
    first = write(tmp_path / "a.csv", timed(taps(0, 900) + morning, form))
    if not together:
        dataset.add(first, **USUAL)
    write(tmp_path / "b.csv", timed(taps(1, 900) + taps(2, 900), form))
    with pytest.raises(InputError, match=rf"b\.csv repeats {len(morning)} rows of {day(1)} .*a\.csv"):
        dataset.add(tmp_path, **USUAL)
    write(tmp_path / "b.csv", timed([row for row in taps(1, 900) if row not in morning], form))
    assert dataset.add(tmp_path, **USUAL).rows == 1800


@pytest.mark.parametrize(
    ("name", "has_rider", "reverts"),
    [("a.parquet", True, None), ("a.parquet", False, None), ("a.csv", True, None), ("a.parquet", True, True)],
)
def test_an_edited_file_is_known_though_its_writer_has_made_it_larger(
    add, dataset, tmp_path, name, has_rider, reverts
):
    size = write(path := tmp_path / name, rows := taps(0) + taps(1)).stat().st_size
    write(tmp_path / "b.csv", voided(taps(1)[:50]))
    add(tmp_path, order="added", reverts=reverts)
    dataset.erase({"card": [gone := rows[60]["card"] if has_rider else "nobody"]})
    left = dataset.drop(day(1)).rows
    write(path, [row for row in rows if row["card"] != gone])
    if name == "a.csv":
        path.write_bytes(path.read_bytes().replace(b"\n", b"\r\n") + b"\r\n" * 2000)
    else:
        pq.write_table(pq.read_table(path), path, compression="none", row_group_size=20)
    assert path.stat().st_size > size
    assert (dataset.add(tmp_path).files_added, dataset.show().rows) == (0, left)
    assert add(tmp_path) == sum(row["card"] != gone for row in taps(1)[:50])


def test_an_edited_file_that_has_grown_counts_its_incomplete_rows_once(cluster, dataset, tmp_path):
    rows, folder = taps(0) + changed(taps(1)[:20], transaction=lambda _: None), tmp_path / "in"
    write(path := folder / "0.csv", rows)
    write(folder / "1.csv", changed(rows[:50], time=lambda own: own + timedelta(1)))
    dataset.add(folder, modes=STORED, key=KEY, order="added", reverts=False, drop_incomplete=True)
    dataset.erase({"card": [gone := rows[60]["card"]]})
    before = fit(dataset, 1, cluster=cluster, modes=FITTED).summary.incomplete_rows
    write(path, [row for row in rows if row["card"] != gone])
    path.write_bytes(path.read_bytes().replace(b"\n", b"\r\n") + b"\r\n" * 2000)
    dataset.add(folder)
    assert fit(dataset, 1, cluster=cluster, modes=FITTED).summary.incomplete_rows == before


@pytest.mark.parametrize("cause", ["an edit", "a late file"])
def test_a_file_that_is_read_again_hides_no_new_incomplete_rows(cluster, dataset, tmp_path, cause):
    def keyless(count):
        return changed(taps(2, count, count), transaction=lambda _: None)

    write(tmp_path / "0.csv", voided(taps(1)[:50]) + keyless(10))
    write(tmp_path / "2.csv", rows := taps(0) + taps(1) + keyless(20))
    write(tmp_path / "3.csv", voided(taps(1)[:50]))
    order = "added" if cause == "an edit" else "name"
    dataset.add(tmp_path, modes=STORED, key=KEY, order=order, drop_incomplete=True, drop_before=day(1))
    if cause == "an edit":
        dataset.erase({"card": [gone := rows[260]["card"]]})
        write(tmp_path / "2.csv", [row for row in rows if row["card"] != gone])
    write(tmp_path / "1.csv", taps(2) + keyless(3))
    dataset.add(tmp_path)
    assert fit(dataset, 1, cluster=cluster, modes=FITTED).summary.incomplete_rows == 33


def test_a_correction_of_a_later_date_needs_no_word_once_its_batch_is_archived(add, tmp_path):
    add(write(tmp_path / f"batch=1/taps-{day(0)}.csv", taps(0)))
    shutil.rmtree(tmp_path / "batch=1")
    assert add(write(tmp_path / f"batch=2/fixes-{day(1)}.csv", voided(taps(0)[:50]))) == 50


@pytest.mark.parametrize("name", ["taps-{}.csv", "run [1]={}/a.csv"])
@pytest.mark.parametrize("is_archived", [False, True])
def test_a_late_file_does_not_beat_a_name_that_an_erasure_has_hidden(
    add, dataset, tmp_path, name, is_archived
):
    rows = numbered(0, 700_000)
    add(first := write(tmp_path / name.format(120000), voided(rows[:50]) + numbered(1, 700_000)))
    dataset.erase({"card": ["120000"]})
    late = write(tmp_path / name.format("060000"), rows)
    if not is_archived:
        assert add(late) == 50
        return
    first.unlink()
    with pytest.raises(InputError, match=r"cannot tell which sorts later.*--allow-overlap"):
        add(late, order="name")
    assert add(write(tmp_path / name.format(130000), rows[:10]), allow_overlap=True) == 40
    assert add(write(tmp_path / name.format(140000), rows[10:20])) == 30


def test_a_refused_add_keeps_the_name_that_it_has_looked_up_hidden(add, dataset, tmp_path):
    add(write(tmp_path / "late-700007.csv", numbered(0, 700_000) + numbered(1, 700_000)))
    dataset.erase({"card": ["700007"]})
    dataset.drop(day(1))
    with pytest.raises(InputError, match=r"comes before .*late-\*\.csv"):
        add(write(tmp_path / "early.csv", numbered(2, 700_000)))


def test_a_sound_week_can_be_unloaded_though_an_erasure_has_hidden_its_files_name(add, dataset, tmp_path):
    add(path := write(tmp_path / "late-700007.csv", numbered(0, 700_000) + numbered(7, 700_000)))
    rows = dataset.erase({"card": ["700007"]}).rows
    path.rename(aside := tmp_path / "aside.csv")
    with pytest.raises(InputError, match=r"no node finds .*late-\*\.csv"):
        dataset.unload(day(0))
    write(path, numbered(0, 700_000))
    with pytest.raises(InputError, match=r"no node finds .*late-\*\.csv"):
        dataset.unload(day(0))
    aside.replace(path)
    dataset.unload(day(0))
    assert dataset.add(tmp_path).rows == rows


@pytest.mark.parametrize(
    ("cells", "erased"), [({"fare": None}, "station"), ({"time": None}, "card"), ({"fare": "staff"}, "card")]
)
def test_a_trimmed_file_is_known_beside_an_erased_row_that_was_incomplete(dataset, tmp_path, cells, erased):
    rows = [*taps(0), taps(1)[0] | {"card": "gone", "station": "gone"} | cells]
    write(tmp_path / "0.parquet", rows)
    write(tmp_path / "1.parquet", changed(rows[:50], time=lambda own: own + timedelta(1)))
    words = {"order": "added", "reverts": True, "drop_incomplete": True, "where": "fare!=staff"}
    dataset.add(
        tmp_path, modes=STORED, key=KEY, **(words | {"where": None} if None in cells.values() else words)
    )
    dataset.erase({"card": [rider := rows[60]["card"]]})
    dataset.erase({erased: ["gone"]})
    write(tmp_path / "0.parquet", [row for row in rows if row["card"] != rider])
    assert dataset.add(tmp_path).files_added == 0


@pytest.mark.parametrize("fare", ["a longer one", "x"])
def test_a_second_correction_is_not_passed_over_where_reverts_count(add, cluster, dataset, tmp_path, fare):
    add(write(tmp_path / "taps.csv", rows := taps(0)), order="added", reverts=True)
    dataset.erase({"card": ["nobody"]})
    add(write(tmp_path / "fixes.csv", voided(rows[:50])))
    add(write(tmp_path / "taps.csv", changed(rows[:50], fare=lambda _: fare) + rows[50:]))
    assert inspect(dataset, cluster=cluster, where=f"fare={fare}").rows == 50


@pytest.mark.parametrize("between", [voided, list])
@pytest.mark.parametrize("name", ["taps.csv", "taps.parquet"])
def test_a_second_correction_in_a_trimmed_file_is_not_passed_over(
    add, cluster, dataset, tmp_path, name, between
):
    add(write(tmp_path / name, rows := taps(0)), order="added")
    voids = add(write(tmp_path / "fixes.csv", between(rows[:50])))
    dataset.erase({"card": [gone := rows[60]["card"]]})
    rows = [row for row in rows if row["card"] != gone]
    write(tmp_path / name, rows)
    assert dataset.add(tmp_path).files_added == 0
    voids -= sum(row["card"] == gone for row in taps(0)[:voids])
    assert add(tmp_path) == voids
    write(tmp_path / name, changed(rows[:5], fare=lambda _: "x") + rows[5:])
    with pytest.raises(InputError, match="take corrections back") if voids else nullcontext():
        add(tmp_path)
    assert add(tmp_path, reverts=False) == max(voids, 5)
    assert inspect(dataset, cluster=cluster, where="fare=x").rows == 5


def test_a_name_that_followed_before_the_erasure_spares_the_question(add, dataset, tmp_path):
    add(first := write(tmp_path / "taps-120000.csv", taps(0)))
    add(write(tmp_path / "taps-130000.csv", taps(1)))
    dataset.erase({"card": ["120000"]})
    first.unlink()
    assert add(write(tmp_path / "taps-140000.csv", voided(taps(0)[:50]))) == 50


def test_a_second_late_file_does_not_beat_a_hidden_name_whose_file_is_gone(add, dataset, tmp_path):
    add(first := write(tmp_path / "taps-120000.csv", voided(taps(0)[:50]) + taps(2)))
    dataset.erase({"card": ["120000"]})
    first.unlink()
    add(write(tmp_path / "taps-060000.csv", taps(1)))
    with pytest.raises(InputError, match="cannot tell which sorts later"):
        add(write(tmp_path / "taps-070000.csv", taps(0)))


def test_a_trimmed_file_whose_corrected_rows_were_dropped_is_no_new_one(add, dataset, tmp_path):
    write(tmp_path / "0.csv", rows := taps(0) + taps(1))
    write(tmp_path / "1.csv", changed(rows[:5], time=lambda own: own + timedelta(1)))
    add(tmp_path, order="added")
    dataset.drop(day(1))
    left = dataset.erase({"card": [gone := rows[-1]["card"]]}).rows
    write(tmp_path / "0.csv", [row for row in rows if row["card"] != gone])
    assert (dataset.add(tmp_path).files_added, dataset.show().rows) == (0, left)


def test_a_late_file_does_not_take_over_the_rows_of_a_hidden_name_unasked(add, dataset, tmp_path):
    add(first := write(tmp_path / "taps-120000.csv", (fixes := voided(taps(0)[:50])) + taps(2)))
    dataset.erase({"card": ["120000"]})
    first.unlink()
    with pytest.raises(InputError, match="cannot tell which sorts later"):
        add(write(tmp_path / "taps-060000.csv", fixes + taps(1)))
    assert add(write(tmp_path / "taps-130000.csv", fixes + taps(1)), allow_overlap=True) == 50
    assert add(write(tmp_path / "taps-070000.csv", taps(0))) == 50
    assert add(write(tmp_path / "taps-140000.csv", taps(2) + taps(3))) == 50


@pytest.mark.parametrize("together", [True, False])
@pytest.mark.parametrize("gap", [1, -1])
def test_one_late_tap_hides_no_copied_day(dataset, tmp_path, gap, together):
    rows = [
        {"station": f"S{at % 6}", "time": str(day(0)), "fare": f"F{at // 6}"}
        for at in range(18)
        for _ in range(20 + at)
    ]
    first = write(tmp_path / "a.csv", rows)
    if not together:
        dataset.add(first, **USUAL)
    write(tmp_path / "b.csv", rows + rows[:1] if gap > 0 else rows[1:])
    with pytest.raises(InputError, match=rf"b\.csv repeats {512 + (gap > 0)} rows of {day(0)} .*a\.csv"):
        dataset.add(tmp_path, **USUAL)


def test_a_parquet_file_with_more_rows_is_not_skipped_after_an_erasure(add, dataset, tmp_path):
    write(path := tmp_path / "a.parquet", rows := taps(0))
    write(tmp_path / "b.csv", changed(rows[:50], station=lambda _: "Depot"))
    add(tmp_path, order="added", reverts=True)
    dataset.erase({"card": ["nobody"]})
    write(path, rows + voided(rows[:50]))
    assert add(tmp_path) == 50


def test_a_long_text_is_known_without_one_short_line(add, dataset, tmp_path):
    rows = changed(taps(0, 1000), station=lambda own: own * 60)
    write(path := tmp_path / "a.csv", [*rows, rows[0] | {"card": "gone", "station": "S", "transaction": "t"}])
    write(tmp_path / "b.csv", voided(rows[:50]))
    add(tmp_path, order="added", reverts=True)
    dataset.erase({"card": ["gone"]})
    write(path, rows)
    assert dataset.add(tmp_path).files_added == 0


@pytest.mark.parametrize("is_corrected", [False, True])
def test_without_hashes_an_edited_file_is_asked_about(add, dataset, tmp_path, is_corrected):
    write(path := tmp_path / "a.csv", rows := taps(0))
    write(tmp_path / "b.csv", voided(rows[:50]))
    add(tmp_path, reverts=True)
    add(tmp_path, order="added")
    dataset.erase({"card": [gone := rows[60]["card"]]})
    fixes, rest = ([row for row in own if row["card"] != gone] for own in (rows[:50], rows[50:]))
    write(path, (changed(fixes, fare=lambda _: "pass") if is_corrected else fixes) + rest)
    with pytest.raises(InputError, match=r"Say --edited if only .* or rename it"):
        add(tmp_path)
    if is_corrected:
        path.rename(tmp_path / "c.csv")
    assert add(tmp_path, edited=not is_corrected) == add(tmp_path) == len(fixes) * (not is_corrected)


@pytest.mark.parametrize("words", [{"where": "fare!=void"}, {"missing": ["void"], "drop_incomplete": True}])
def test_a_second_correction_that_leaves_rows_out_is_not_passed_over(cluster, dataset, tmp_path, words):
    write(path := tmp_path / "a.csv", rows := voided(taps(0)[:10]) + taps(0)[10:])
    write(tmp_path / "b.csv", changed(taps(0)[:50], station=lambda _: "Depot"))
    dataset.add(tmp_path, modes=STORED, key=KEY, order="added", reverts=True, **words)
    dataset.erase({"card": ["nobody"]})
    write(path, rows[::-1])
    assert dataset.add(tmp_path).files_added == 0
    write(path, voided(rows[:50]) + rows[50:])
    with pytest.raises(InputError, match="or rename it"):
        dataset.add(tmp_path)
    dataset.add(path.rename(tmp_path / "c.csv"))
    assert inspect(dataset, cluster=cluster).rows == 150


def test_one_of_many_feeds_does_not_come_again(dataset, tmp_path):
    feeds = [timed(taps(0, 2000, own), "%Y-%m-%d %H:00") for own in range(6)]
    dataset.add([write(tmp_path / f"{at}.csv", own) for at, own in enumerate(feeds)], **USUAL)
    with pytest.raises(InputError, match=rf"repeats 2,000 rows of {day(0)} .*2\.csv"):
        dataset.add(write(tmp_path / "again.csv", feeds[2][::-1]))


def test_a_day_does_not_come_again_after_a_part_of_it(dataset, tmp_path):
    rows = [row | {"card": at // 2} for at, row in enumerate(timed(taps(0, 2000), "%Y-%m-%d"))]
    dataset.add(write(tmp_path / "a.csv", rows[::2]), **USUAL | {"modes": STORED})
    with pytest.raises(InputError, match="would count twice"):
        dataset.add(write(tmp_path / "b.csv", rows))


def test_zeros_make_no_copy_of_a_table_of_counts(dataset, tmp_path):
    for name, count in (("cards", 900), ("paper", 40)):
        cells = itertools.product(range(30), range(24))
        rows = [
            {"station": f"S{at}", "time": f"{day(0)} {hour:02}:00", "count": (count + at) * (hour >= 5)}
            for at, hour in cells
        ]
        dataset.add(write(tmp_path / f"{name}.csv", rows), **USUAL | {"modes": ["station", "time"]})
    assert dataset.show().version == 2


def test_a_day_does_not_come_again_with_a_tenth_corrected(dataset, tmp_path):
    rows = timed(taps(0, 2000), "%Y-%m-%d %H:%M")
    dataset.add(write(tmp_path / "a.csv", rows), **USUAL | {"modes": STORED})
    with pytest.raises(InputError, match="would count twice"):
        dataset.add(write(tmp_path / "b.csv", voided(rows[:200]) + rows[200:]))
