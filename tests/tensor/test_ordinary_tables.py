"""Tables that only resemble a flawed one are read as they are."""

import csv
import io
import json

import pytest

from elastic_cp.errors import InputError
from elastic_cp.tensor.input.inspection import inspect
from elastic_cp.tensor.source import InputOptions

from .reading_support import cut_finely, read, save, write
from .test_lost_rows import read_once_told


@pytest.mark.parametrize("marker", ["00000000", "0x0", "+0", "-0", "00.0", "0E12", "01", "1E0"])
@pytest.mark.parametrize("cells", [[0, 1, 0], [0.0, 1.0, 0.0], [False, True, False]])
def test_a_marker_for_text_drops_no_number_that_is_spelled_otherwise(tmp_path, marker, cells):
    path = write(tmp_path / "a.parquet", {"card": ["a", "b", marker], "way": cells})
    assert read(path, modes=["card", "way"], missing=[marker], drop_incomplete=True).dropped == 1


@pytest.mark.parametrize(("marker", "dropped"), [("0", 0), ("1", 0), ("False", 2)])
def test_only_a_word_marks_a_boolean_as_missing(tmp_path, marker, dropped):
    path = write(tmp_path / "a.parquet", {"card": ["a", "b", "c"], "transfer": [False, True, False]})
    assert read(path, modes=["card", "transfer"], missing=[marker], drop_incomplete=True).dropped == dropped


@pytest.mark.parametrize(
    ("clock", "hour"),
    [
        *((clock, 8) for clock in ("%H-00-00", "%H-00", "%H-%M-00", "%H%M-00", "%H-0000", "%H-%M-%S-00")),
        *((clock, 9) for clock in ("%H:%M-05", "%H:00:00-05:00", "%H%M-0500", "%H-%M-%S-0500", "%H -05")),
        ("%H%M%S-05", 9),
    ],
)
def test_a_dash_within_a_clock_begins_no_offset(tmp_path, clock, hour):
    cell = clock.replace("%H", "08").replace("%M", "00").replace("%S", "00")
    path = write(tmp_path / "a.csv", f"stop,t\nElm,2025-03-17_{cell}\n")
    options = {"time_format": f"%Y-%m-%d_{clock}", "timezone": "America/New_York"}
    assert read(path, modes=["stop", "t:hour"], **options).rows == [("Elm", hour, 1)]


@pytest.mark.parametrize("lines", [2, 6])
def test_json_over_several_lines_is_one_cell(tmp_path, lines):
    note = "{" + ",\n".join(f'"a{n}":1,"b{n}":2,"c{n}":3' for n in range(lines)) + "}"
    assert json.loads(note)
    rows = [(n, n % 7, note if n == 150 else "") for n in range(400)]
    csv.writer(text := io.StringIO()).writerows([("card", "stop", "note"), *rows])
    assert len(read_once_told(write(tmp_path / "a.csv", text.getvalue()), modes=["card", "stop"]).rows) == 400


def test_empty_quoted_cells_do_not_vouch_for_ditto_marks(tmp_path):
    rows = "".join(f'{n},"",S1,' + ('"' if n in (20, 30) else "ok") + "\n" for n in range(50))
    with pytest.raises(InputError, match="quote"):
        read(write(tmp_path / "a.csv", "card,gate,stop,note\n" + rows), modes=["card", "stop"])


def test_adjacent_ditto_marks_lose_no_row_in_a_file_with_line_breaks_in_cells(tmp_path):
    cells = {5: '"one\ntwo"', 20: '"', 21: '"'}
    rows = "".join(f"{n},S1,{cells.get(n, 'ok')},adult\n" for n in range(50))
    path = write(tmp_path / "a.csv", "card,stop,note,fare\n" + rows)
    with pytest.raises(InputError, match=r"line 23: .*quote"):
        read(path, modes=["card", "stop"], multiline=True)


@pytest.mark.parametrize("column", range(3))
@pytest.mark.parametrize(("last", "gate"), [(21, "A"), (22, "A"), (30, '36"" wide')])
def test_ditto_marks_are_known_in_any_column_whatever_the_other_cells_hold(tmp_path, column, last, gate):
    def text(notes):
        rows = [["card", "gate"], *([str(n), gate if 20 < n < last else "A"] for n in range(50))]
        notes = {-1: "note", 5: '"one\ntwo"'} | notes
        lines = ([*row[:column], notes.get(n, "ok"), *row[column:]] for n, row in enumerate(rows, -1))
        return "".join(",".join(line) + "\n" for line in lines)

    commas = '", and,\n,"' if column == 1 else '", and\n,"'  # In the middle, the latter is also two rows.
    sound = text({20: '""""', last: '""""', 40: commas, 41: '"\n"'})
    assert len(read_once_told(write(tmp_path / "a.csv", sound), modes=["card", "gate"]).rows) == 50
    with pytest.raises(InputError, match=r"line 23.*quote"):
        read(write(tmp_path / "a.csv", text({20: '"', last: '"'})), modes=["card", "gate"], multiline=True)


def test_a_cell_that_is_just_as_well_rows_with_ditto_marks_is_read_from_parquet(tmp_path):
    table, modes = {"card": [1, 2], "note": ["ok", ", and\n,"], "gate": ["A", "B"]}, ["card", "gate"]
    csv.writer(text := io.StringIO()).writerows([table, *zip(*table.values(), strict=True)])
    with pytest.raises(InputError, match=r"line 3: .*use Parquet"):
        read(write(tmp_path / "a.csv", text.getvalue()), modes=modes, multiline=True)
    assert len(read(save(tmp_path / "a.parquet", table), modes=modes).rows) == 2


@pytest.mark.parametrize("ditto", ['" ', ' "'])
def test_ditto_marks_may_be_padded(tmp_path, ditto):
    cells = {5: '"one\ntwo"', 20: ditto, 21: ditto}
    rows = "".join(f"{n},S1,{cells.get(n, 'ok')},adult\n" for n in range(50))
    path = write(tmp_path / "a.csv", "card,stop,note,fare\n" + rows)
    with pytest.raises(InputError, match=r"line 23: .*quote"):
        read(path, modes=["card", "stop"], multiline=True)


@pytest.mark.parametrize("suffix", ["csv", "parquet"])
def test_a_file_for_each_hour_may_list_its_stations_in_order(tmp_path, suffix):
    for hour in range(4):
        table = {"day": ["Mon"] * 3000, "hour": [hour] * 3000, "station": range(1, 3001)}
        save(tmp_path / f"{hour}.{suffix}", table | {"count": [(n * (hour + 2)) % 97 for n in range(3000)]})
    assert len(read(tmp_path).rows) == 12_000


def test_pairs_of_numbers_are_labels_as_they_are(tmp_path):
    cells = ["0,0", "0,1", "1,0", "12,00"]
    path = write(tmp_path / "a.parquet", {"cell": cells, "stop": list("aabb")})
    assert [row[0] for row in read(path).rows] == cells
    assert [row[0] for row in read(path, leave_out={"cell": ["1,0"]}).rows] == ["0,0", "0,1", "12,00"]


def test_an_id_with_a_decimal_comma_is_not_passed_over_by_a_list(tmp_path):
    path = write(tmp_path / "a.csv", "card;stop\n1072,0;a\n1073,0;b\n")
    with pytest.raises(InputError, match="--strip-zeros"):
        read(path, leave_out={"card": ["1072"]})
    assert read(path, leave_out={"card": ["1072"]}, strip_zeros=True).dropped == 1


def test_routes_that_a_sorted_file_keeps_apart_stay_apart(tmp_path, monkeypatch):
    cut_finely(monkeypatch)
    rows = "".join(f"{route},c{n % 9}\n" for route in ("01", "02", "1", "2") for n in range(900))
    write(tmp_path / "a.csv", "route,card\n" + rows)
    write(tmp_path / "b.csv", "route,card\n1,c1\n2,c2\n")
    found = inspect([str(tmp_path)], InputOptions.for_new_job({}))
    assert found.modes[0].size == 4
