"""Input that looks like something else gives the right rows, or a refusal whose advice gives them."""

import random
from collections import Counter
from datetime import datetime, timedelta
from zoneinfo import ZoneInfo

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from elastic_cp.errors import InputError
from elastic_cp.tensor.factor_files import matched
from elastic_cp.tensor.labelling.labels import Labels
from tests.tensor.reading_support import read, write


def at(*stops):
    return "card,stop\n" + "".join(f"{card},{stop}\n" for stop in stops for card in "AB")


def columns_at(*stops):
    return {"card": ["A", "B"] * len(stops), "stop": [stop for stop in stops for _ in "AB"]}


def stops(path, **options):
    return Counter(str(row[1]) for row in read(path, **options).rows)


def test_a_word_for_missing_is_not_dropped_unasked_from_parquet(tmp_path):
    path = write(tmp_path / "a.parquet", columns_at("None", "Senior", None))
    with pytest.raises(InputError, match=r"'None' may be a real label.*--missing ''.*--missing None"):
        read(path, drop_incomplete=True)
    assert stops(path, drop_incomplete=True, missing=[""]) == {"None": 2, "Senior": 2}
    assert stops(path, drop_incomplete=True, missing=["None"]) == {"Senior": 2}


@pytest.mark.parametrize("seed", range(24))
def test_ids_that_lost_their_zeros_in_one_file_are_never_split_silently(tmp_path, seed):
    rng = random.Random(seed)
    ids = rng.sample(range(1, 99_999), rng.choice([3, 40, 300]))
    new, old = [*ids, 3_000_017], rng.sample(ids, rng.randrange(1, len(ids)))
    write(tmp_path / "new.csv", at(*(f"{number:06d}" for number in new)))
    write(tmp_path / ("old.csv" if seed % 2 else "old.parquet"), at(*old) if seed % 2 else columns_at(*old))
    with pytest.raises(
        InputError, match=r"new\.csv and .*old.*'0\d+' and '\d+'.*--exact-labels.*--strip-zeros"
    ):
        read(tmp_path)
    assert stops(tmp_path, strip_zeros=True, allow_overlap=True) == Counter(map(str, 2 * (new + old)))
    assert len(stops(tmp_path, exact_labels=True)) == len(new) + len(old)


def test_padded_ids_beside_other_short_ones_are_sound(tmp_path):
    write(tmp_path / "bus.csv", at("0451", "0452"))
    write(tmp_path / "tram.csv", at("12", "13"))
    assert stops(tmp_path) == {"0451": 2, "0452": 2, "12": 2, "13": 2}


@pytest.mark.parametrize(("stored", "listed"), [("007", "7"), ("7", "007"), ("07", "007")])
def test_a_list_to_leave_out_with_other_zeros_is_asked_about(tmp_path, stored, listed):
    path, lists = write(tmp_path / "a.csv", at("12", stored, "30")), {"stop": [listed, "12"]}
    with pytest.raises(InputError, match=f"line 4, column 'stop': '{stored}' and one in the list"):
        read(path, leave_out=lists)
    assert stops(path, leave_out=lists, strip_zeros=True) == {"30": 2}
    assert stops(path, leave_out=lists, exact_labels=True) == {stored: 2, "30": 2}
    assert stops(path, leave_out={"stop": [stored]}) == {"12": 2, "30": 2}


@pytest.mark.parametrize("suffix", ["csv", "parquet"])
def test_a_table_beside_its_parts_is_refused(tmp_path, suffix):
    names, make = [f"S{number}" for number in range(400)], at if suffix == "csv" else columns_at
    for name, some in {"all": names, "part-1": names[:200], "part-2": names[200:]}.items():
        write(tmp_path / f"{name}.{suffix}", make(*some))
    with pytest.raises(InputError, match=r"all\.\w+ and .*part-1.*--allow-overlap"):
        read(tmp_path)
    assert stops(tmp_path / "part-*") == dict.fromkeys(names, 2)
    assert stops(tmp_path, allow_overlap=True) == dict.fromkeys(names, 4)


@pytest.mark.parametrize("name", ["count_per_hour", "trips_a_day", "riders_week"])
def test_a_count_is_asked_about_though_its_name_ends_in_a_time(tmp_path, name):
    path = write(tmp_path / "a.csv", f"stop,hour,{name}\nMill,7,70\nMill,8,80\nQuay,7,170\n")
    with pytest.raises(InputError, match=f"--value {name}"):
        read(path)
    assert [row[-1] for row in read(path, value=name).rows] == [70, 80, 170]


def test_data_is_not_taken_for_notes_nor_a_side_file_for_data(tmp_path):
    write(tmp_path / "line_changes.txt", at("Pier"))
    write(tmp_path / "ferry_manifest", columns_at("Quay"))
    write(tmp_path / "5f2c.csv", at("Mill"))
    write(tmp_path / "5f2c.csv.metadata", b"\n\x045f2c\x22\x04card\x00")
    assert stops(tmp_path) == {"Pier": 2, "Quay": 2, "Mill": 2}


@pytest.mark.parametrize("named", ["", "*"])
@pytest.mark.parametrize(
    ("old", "new", "kind"),
    [
        ("ducklake-0001.parquet", "ducklake-0002.parquet", "DuckLake"),
        ("delta_0000001_0000001_0000/000000_0", "base_0000002/000000_0", "Hive"),
        ("base_0000001/000000_0", "base_0000002/000000_0", "Hive"),
    ],
)
def test_a_lake_without_a_log_is_known_by_its_files(tmp_path, named, old, new, kind):
    write(tmp_path / old, columns_at("Mill"))
    write(tmp_path / new, columns_at("Mill", "Quay"))
    with pytest.raises(InputError, match=f"a table of {kind}"):
        read(tmp_path / named)


def test_ordinary_folders_are_no_lakes(tmp_path):
    path = write(tmp_path / "delta_2024_2025/taps.csv", at("Mill"))
    write(tmp_path / "snapshot/snapshot-2025-03-10.png", "")
    write(tmp_path / "metadata/taps.metadata.json", "{}")
    assert stops(tmp_path) == stops(path) == {"Mill": 2}


@pytest.mark.parametrize("zone", ["UTC", "America/New_York", "Asia/Kolkata"])
@pytest.mark.parametrize("timezone", [None, "Europe/Paris"])
def test_hives_times_are_on_the_writers_clock(tmp_path, zone, timezone):
    times = [datetime(2025, month, 10, 8, 15, tzinfo=ZoneInfo(zone)) for month in (1, 7)]
    table = pa.table({"card": ["A", "B"], "t": pa.array(times, pa.timestamp("us", "UTC"))})
    path = tmp_path / "a.parquet"
    with pq.ParquetWriter(
        path, table.schema, use_deprecated_int96_timestamps=True, store_schema=False
    ) as file:
        file.write_table(table)
        file.add_key_value_metadata({"writer.time.zone": zone})
    assert read(path, modes=("card", "t:hour"), timezone=timezone).rows == [("A", 8, 1), ("B", 8, 1)]


def outcome(path, options):
    try:
        result = read(path, **options)
    except InputError as error:
        return str(error)
    return result.schema, result.rows, result.dropped


@pytest.mark.parametrize("seed", range(80))
def test_text_stored_as_bytes_behaves_as_text(tmp_path, seed):
    rng, start = random.Random(seed), datetime(2025, 3, 10)
    cells = {
        "card": rng.choice([["7", "8.0", "007"], ["AAAA", "BBBB"], ["A", "NA", None, ""], ["1.5", "1.50"]]),
        "stop": rng.choice([["Mill ", "Mill", "Cafe\u0301", "Café"], ["1", "2"], ["2025-03-10"]]),
        "t": [str(start + timedelta(hours=rng.randrange(168))) for _ in range(9)],
        rng.choice(["count", "value", "n_taps"]): rng.choice([["1", "2"], ["1,5", "3"], ["4", "NULL"]]),
    }
    texts = pa.table({name: pa.array(rng.choices(own, k=40), pa.string()) for name, own in cells.items()})
    texts = texts if (is_timed := rng.random() < 0.7) else texts.drop_columns("t")
    possible = {"drop_incomplete": True, "missing": ["NA"], "strip_zeros": True, "exact_labels": True}
    possible |= {"leave_out": {"stop": ["Mill", "1"]}, "count_rows": True}
    options = dict(rng.sample(list(possible.items()), rng.randrange(4)))
    options |= {"modes": ("card", "stop", "t:hour-of-week")} if is_timed and rng.random() < 0.9 else {}
    expected = outcome(write(tmp_path / "a.parquet", texts), options)
    stored = [column.cast(rng.choice([pa.binary(), pa.large_binary()])) for column in texts.columns]
    stored = [column.dictionary_encode() if seed % 3 == 0 else column for column in stored]
    path = write(tmp_path / "a.parquet", dict(zip(texts.column_names, stored, strict=True)))
    assert outcome(path, options) == expected


@pytest.mark.parametrize("seed", range(20))
def test_an_exact_match_comes_before_any_other_spelling(seed):
    rng = random.Random(seed)
    known = [str(number) for number in rng.sample(range(60), 30)]
    now = rng.sample([spelling % number for number in range(60) for spelling in ("%d", "0%d")], 50)

    def position(label):
        bare = str(int(label))
        return known.index(bare) if bare in known and (label == bare or bare not in now) else -1

    stored = pa.array(known).cast(rng.choice([pa.string(), pa.int64()]))
    assert matched(Labels.from_strings(now), Labels.from_arrow(stored)).tolist() == list(map(position, now))
