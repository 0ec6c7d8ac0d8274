"""What the labels of `--unknown`, `--where` and `--leave-out` stand for."""

from datetime import UTC, date, datetime, time
from uuid import UUID

import pyarrow as pa
import pytest

from elastic_cp import InputError, inspect
from elastic_cp.client.lists import read_lists
from elastic_cp.tensor.input.columns import selection
from elastic_cp.tensor.input.columns.cells import BadCell
from elastic_cp.tensor.input.unknown.mode_match import matched
from elastic_cp.tensor.source import Filter
from tests.tensor.reading_support import save
from tests.tensor.test_unknown_lists import options_of, schema_of


def test_a_long_list_of_one_column_is_read_whole(tmp_path):
    cards = [f"card-{number:012}" for number in range(20_000)]
    (path := tmp_path / "cards.csv").write_text("\r\n".join(["card", *cards]), "utf-8-sig")
    assert options_of(path).unknown.rows().labels == [cards]


def test_a_missing_station_does_not_stand_for_all(tmp_path):
    (path := tmp_path / "outages.csv").write_text("station,start,end,why\nN/A,2025-03-03,NA,NA\n")
    with pytest.raises(InputError, match="'N/A' may stand for every station"):
        matched(schema_of(), options_of(path))
    path.write_text("station,start,end,why\n,2025-03-03,NA,NA\n")
    found = matched(schema_of(), options_of(path))
    assert (len(found.weights), found.codes) == (1, {})


def listed(given, labels):
    hashes, mode = Filter.packed([given], False), schema_of().modes[0]
    return selection.listed("--where", mode, hashes, pa.array(labels), options_of(None)).tolist()


@pytest.mark.parametrize(
    ("given", "written"), [("2.5", "2,50"), ("2,50", "2.5"), ("true", "t"), ("True", "1")]
)
def test_a_label_that_may_be_a_listed_one_is_refused(given, written):
    with pytest.raises(BadCell, match="may be the same"):
        listed(given, ["other", written])


def test_lines_are_no_truths_and_numbers_have_one_zero():
    assert listed("1", ["1", "T", "F"]) == [True, False, False]
    assert listed("F", ["0", "T", "F"]) == [False, False, True]
    assert listed("0", ["0", "-0", "1"]) == [True, True, False]


def test_each_dict_keeps_the_kind_of_its_times():
    starts = [
        date(2025, 3, 3),
        datetime(2025, 3, 4, 23, tzinfo=UTC),
        datetime(2025, 3, 5, 23),
        "2025-03-06 08:00",
    ]
    rows = options_of([{"start": start, "end": None} for start in starts]).unknown.rows()
    assert (rows.times[0] % 86400 // 3600).tolist() == [0, 23, 23, 8]
    assert rows.is_utc[0].tolist() == [False, True, False, False]


@pytest.mark.parametrize(
    ("cell", "label"), [(UUID(int=255), str(UUID(int=255))), (b"\xff\x00ab", "ff006162"), (2**63, str(2**63))]
)
def test_a_list_takes_the_inputs_types_of_label(cell, label):
    assert options_of([{"card": cell}]).unknown.rows().labels == [[label]]


@pytest.mark.parametrize(
    ("index", "station", "is_taken"),
    [("Zoo", "", False), ("72", "", False), ("0", "", True), ("72", "A", True)],
)
def test_an_unnamed_column_may_hold_the_stations(tmp_path, index, station, is_taken):
    header = ",start,end," + ("station" if station else "why")
    (path := tmp_path / "outages.csv").write_text(f"{header}\n{index},2025-03-03,2025-03-04,{station}\n")
    if is_taken:
        assert not [note for note in matched(schema_of(), options_of(path)).notes if "why" not in note]
    else:
        with pytest.raises(InputError, match="a column without a name"):
            matched(schema_of(), options_of(path))


def test_a_list_with_bars_between_its_columns_is_refused(tmp_path):
    (path := tmp_path / "cards.txt").write_text("card|asked\n17|2025-03-03\n")
    with pytest.raises(InputError, match="one label a line"):
        read_lists({"card": path})


def test_a_filter_takes_a_time_of_day(tmp_path):
    save(path := tmp_path / "a.parquet", {"a": [1, 2], "b": [1, 2], "slot": [time(8), time(9)]})
    assert inspect(path, modes=["a", "b"], where={"slot": [time(8)]}).modes[0].size == 1
