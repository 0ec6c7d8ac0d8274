import csv
import io
import random

import pytest

from elastic_cp.errors import InputError
from tests.tensor.reading_support import cut_finely, read, write

CLEAN = "card,stop,count\n007,Köln,2\n7,Elm St,1.5\n"
ROWS = [("007", "Köln", 2), ("7", "Elm St", 1.5)]


@pytest.mark.parametrize(
    "text",
    [
        CLEAN,
        CLEAN.rstrip(),
        "\ufeff" + CLEAN,
        CLEAN.replace("\n", "\r\n"),
        CLEAN.replace("\n", "\r"),
        CLEAN.replace(",", "\t"),
        CLEAN.replace(",", " , "),
        CLEAN.replace(",", ";").replace(".", ","),
        "sep=;\n" + CLEAN.replace(",", ";"),
        "Weekly taps\n\n" + CLEAN,
        "Taps, week 3\n" + CLEAN,
        "Taps,,\nExported,2024-01-05,\n,,\n" + CLEAN,
        CLEAN.replace("\n", "\n\n,,\n \n"),
        CLEAN.replace("\n", ",,\n"),
        CLEAN.replace("count", "Count"),
        '"card","stop","count"\n"007","Köln","2"\n"7","Elm St","1.5"',
    ],
)
def test_spreadsheet_forms_read_like_the_clean_file(tmp_path, text):
    result = read(write(tmp_path / "a.csv", text))
    assert result.rows == ROWS
    assert [(mode.name, mode.label_type) for mode in result.schema.modes] == [
        ("card", "auto"),
        ("stop", "auto"),
    ]


@pytest.mark.parametrize(
    ("text", "message"),
    [
        (CLEAN + "\n8,Oak\n", "line 5: 2 fields where the header has 3"),
        (CLEAN + "8,Oak,1,1\n", "line 4: 4 fields"),
        (CLEAN + '8,Oak,"1', "line 4: a quote is never closed"),
        (CLEAN + '8,Oak,"1\n9,Oak,2\n', "line 4: a quote is never closed"),
        (CLEAN + ",,\n8,,1\n", "line 5, column 'stop': the label is empty; --drop-incomplete"),
        (CLEAN + "8,Oak,\n", "line 4, column 'count': the value is empty"),
        (CLEAN + '8,"Oak\nLane",1\n8,Oak,NaN\n', "line 6, column 'count': the value is missing .NaN."),
        (CLEAN + "8,Oak,inf\n", "line 4, column 'count': inf is not a finite"),
        (CLEAN + "8,Oak,-1\n", "line 4, column 'count': .*-1"),
        (CLEAN + "8,Oak,two\n", "line 4, column 'count': 'two' is not a number"),
        (CLEAN + '8,Oak,"1,200"\n', "line 4, column 'count': '1,200' could be thousands"),
        ("a;b;count\nx;y;1.200\n", "line 2, column 'count': '1.200' could be thousands"),
        ("a,b\nx,y\na,b\n", "line 3: the header appears again"),
        (CLEAN.encode("latin-1"), "line 2: not UTF-8"),
        (CLEAN.encode("utf-16"), "not UTF-8"),
        ("4,5,6\n1,2,3\n", "looks like data"),
        ("a,a,b\n1,2,3\n", "two columns are named 'a'"),
        (",a,b\n0,x,y\n", "a column has no name.*--modes a,b"),
        ("a,b,fare\nx,y,2.5\n", "'fare' holds fractions.*--value"),
        ("a,b,value,count\nx,y,1,2\n", "choose with --value"),
        ("a,count\nx,1\n", "2 to 8 modes, not 1"),
        ("a,%hour\nx,y\n", "cannot be called .%hour.*rename the column"),
        ("a,b,c,d,e,f,g,h,i\n1,1,1,1,1,1,1,1,1\n", "2 to 8 modes, not 9"),
        ("a b\n1 2\n", "no row of two or more column names"),
        ("a,b\n", "no entries"),
        ("", "no entries"),
        pytest.param("a,b\n" + "x" * 300_000 + ",y\n", "line 2: the row is longer", id="long-row"),
    ],
)
def test_bad_tables_name_the_place_and_cause(tmp_path, text, message):
    with pytest.raises(InputError, match=message):
        read(write(tmp_path / "a.csv", text), multiline="line 6" in message)


def test_incomplete_rows_are_counted_but_empty_rows_are_not(tmp_path):
    path = write(tmp_path / "a.csv", "a,b,note\nx,y,\n,,\n,,lost\nx,,\n")
    result = read(path, modes=("A", "b"), drop_incomplete=True)
    assert (result.rows, result.dropped) == ([("x", "y", 1)], 2)


def test_places_are_true_after_dropping(tmp_path):
    with pytest.raises(InputError, match="line 4, column 'count'"):
        read(write(tmp_path / "a.csv", "a,b,count\n,y,1\nx,y,1\nx,y,-1\n"), drop_incomplete=True)


def test_a_shape_makes_labels_indices(tmp_path):
    path = write(tmp_path / "a.csv", "a,b\n0,x\n4,y\n")
    result = read(path, shape=(9, 0))
    assert result.rows == [(0, "x", 1), (4, "y", 1)]
    assert [mode.declared for mode in result.schema.modes] == [(0, 9), None]
    for shape, message in [
        ((4, 0), "line 3.*4 is outside"),
        ((9, 9), "'x' is not a whole"),
        ((9,), "1 sizes"),
        ((10**15, 0), "size must be from 1 to 2,147,483,647, not 1,000,000,000,000,000"),
    ]:
        with pytest.raises(InputError, match=message):
            read(path, shape=shape)


def random_table(seed):
    """Text with quoted line breaks, quotes and delimiters; its rows; and the line that each starts on."""
    rng = random.Random(seed)
    delimiter, newline = rng.choice(",;\t"), rng.choice(["\n", "\r\n"])
    bits = [
        "a",
        "é",
        "7",
        "b c",
        *rng.sample([delimiter, '"', '""', newline, f"{newline}x{delimiter}y"], seed % 6),
    ]
    out = io.StringIO(newline="")
    writer = csv.writer(out, delimiter=delimiter, lineterminator=newline, quoting=rng.choice([0, 1]))
    writer.writerow(["one", "two", "count"])
    rows, starts = [], []
    for _ in range(400):
        cells = [rng.choices(bits, k=rng.randrange(4)) for _ in range(2)]
        for cell in cells:
            cell.insert(rng.choice([0, len(cell)]), "w")
        out.write(rng.choice([""] * 9 + [newline]))
        starts.append(out.getvalue().count("\n") + 1)
        rows.append((*("".join(cell).strip() for cell in cells), 1000 + len(rows)))
        writer.writerow([*map("".join, cells), rows[-1][2]])
    return out.getvalue(), rows, starts


@pytest.mark.parametrize("name", ["a.csv", "a.csv.gz"])
@pytest.mark.parametrize("seed", range(36))
def test_pieces_hold_every_row_once_and_errors_find_their_line(tmp_path, monkeypatch, seed, name):
    cut_finely(monkeypatch)
    text, rows, starts = random_table(seed)
    result = read(write(tmp_path / name, text), trust_quotes=True)
    assert result.rows == rows
    assert result.pieces > 3 or name.endswith(".gz")
    bad = random.Random(seed).randrange(len(rows))
    with pytest.raises(InputError, match=f"line {starts[bad]:,}, column 'count'"):
        read(write(tmp_path / name, text.replace(str(1000 + bad), "-1")), trust_quotes=True)


def test_stray_quotes_do_not_confuse_the_pieces(tmp_path, monkeypatch):
    cut_finely(monkeypatch)
    rows = [(f'{i % 9}" pipe', f'{i % 7}"', 1) for i in range(1000)]
    assert read(write(tmp_path / "a.csv", "a,b\n" + "".join(f"{a},{b}\n" for a, b, _ in rows))).rows == rows


@pytest.mark.parametrize("seed", range(40))
def test_damaged_text_is_read_or_refused_but_never_crashes(tmp_path, monkeypatch, seed):
    cut_finely(monkeypatch)
    rng = random.Random(seed)
    samples = {
        "a.csv": random_table(seed)[0][:1500],
        "b.csv": 'one,two,count\nx,1/13/2024 8:15 PM,1\n"y",2024-01-01T00:00,2\n',
        "a.tns": "sptensor\n2\n3 3\n2\n1 1 1\n3 2 2.0\n",
        "b.tns": "# note\n1 1 1\n3 2 2.0\n",
    }
    for name, text in list(samples.items()) * 3:
        data = bytearray(text.encode())
        for _ in range(rng.randrange(1, 4)):
            at = rng.randrange(len(data))
            data[at : at + rng.randrange(3)] = rng.choice(
                [b"", b'"', b"\n", b"\r", b",", b" ", b"\xff", b"#", b"9"]
            )
        try:
            rows = read(
                write(tmp_path / name, bytes(data)),
                modes=("one", "two:hour") if name == "b.csv" else None,
                multiline=seed % 4 > 0,
            ).rows
        except InputError as error:
            assert name in str(error) or "no entries" in str(error)
        else:
            assert all("" not in row and row[-1] >= 0 for row in rows)


@pytest.mark.parametrize("seed", range(16))
def test_frostt_in_any_white_space(tmp_path, monkeypatch, seed):
    cut_finely(monkeypatch)
    rng = random.Random(seed)
    order = 2 + seed % 7
    rows = [(*(rng.randrange(1, 2**40) for _ in range(order)), rng.randrange(9)) for _ in range(300)]
    spaces = rng.choice([[" "], ["\t"], [" ", "  ", "\t", " \t "]])
    lines = ["# made at random"]
    for *indices, value in rows:
        line = rng.choice(spaces).join([*map(str, indices), rng.choice([f"{value}", f"{value:.1e}"])])
        lines += rng.choice([[line]] * 50 + [[f" {line} "], ["", line], ["# note", line], [f"{line} # note"]])
    text = rng.choice(["\n", "\r\n"]).join(lines)
    name = rng.choice(["a.tns", "a.tns.gz"])
    result = read(write(tmp_path / name, text))
    assert result.rows == rows
    assert [mode.name for mode in result.schema.modes] == [f"mode{n + 1}" for n in range(order)]
    with pytest.raises(InputError, match=f"line {len(lines) + 1}: 2 fields"):
        read(write(tmp_path / name, text + "\n1 1"))


@pytest.mark.parametrize(
    ("text", "first", "rows"),
    [
        ("sptensor\n2\n3 5\n2\n1 1 1\n3 2 2\n", 1, [(1, 1, 1), (3, 2, 2)]),
        ("sptensor\n2\n3 5\n2\n1 0 1\n2 2 2\n", 0, [(1, 0, 1), (2, 2, 2)]),
        ("// note\nsptensor indices-start-at-zero\n2\n3 5\n1\n// note\n1 1 1\n\n", 0, [(1, 1, 1)]),
        ("// note\nsptensor indices-start-at-one\n2\n3 5\n1\n1.0e+00 1 1", 1, [(1, 1, 1)]),
    ],
)
@pytest.mark.parametrize("name", ["a.tns", "a.txt"])
def test_sptensor_headers_declare_the_shape(tmp_path, text, first, rows, name):
    result = read(write(tmp_path / name, text))
    assert result.rows == rows
    assert [mode.declared for mode in result.schema.modes] == [(first, 3), (first, 5)]


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("1 1 1\n0 1 1\n", "line 2, column 'mode1': 0 is not a valid index"),
        ("1 1 1\n1 x 1\n", "line 2, column 'mode2': 'x' is not a whole number"),
        ("1 1 1\n1 1.5 1\n", "line 2, column 'mode2': 1.5 is not a whole number"),
        ("1 1 1\n# note\n1 1 nan\n", "line 3, column 'value'"),
        ("# nothing\n", "no entries"),
        ("sptensor\n2\n3 5\n2\n1 1 1\n", "announces 2 entries, but the file has 1"),
        ("sptensor\n2\n3 5\n2\n", "announces 2 entries, but the file has 0"),
        ("sptensor\n2\n3 5\n0\n1 1 1\n", "announces 0 entries, but the file has 1"),
        ("sptensor\n2\n3 5\n2\n3 1 1\n1 6 1\n", "line 6, column 'mode2': 6 is outside the shape"),
        ("sptensor\n3\n3 5\n1\n1 1 1\n", "line 3: the sptensor header should give 3 sizes"),
    ],
)
def test_bad_coordinates_name_the_place_and_cause(tmp_path, text, message):
    with pytest.raises(InputError, match=message):
        read(write(tmp_path / "a.tns", text))


def test_the_count_is_checked_across_pieces(tmp_path, monkeypatch):
    cut_finely(monkeypatch)
    entries = "1 2 1\n" * 50_000
    assert len(read(write(tmp_path / "a.tns", f"sptensor\n2\n1 2\n50000\n{entries}")).rows) == 50_000
    with pytest.raises(InputError, match="announces 50,001 entries, but the file has 50,000"):
        read(write(tmp_path / "a.tns", f"sptensor\n2\n1 2\n50001\n{entries}"))


def test_dialects_of_database_shells(tmp_path):
    text = 'card, "stop"\n----,------\nA, "Mill, ""North"""\n "B","a, ""b"""\nC,"D:\\"\n'
    rows = [("A", 'Mill, "North"', 1), ("B", 'a, "b"', 1), ("C", "D:\\", 1)]
    assert read(write(tmp_path / "a.csv", text)).rows == rows
    with pytest.raises(InputError, match="line 3: a quote is escaped"):
        read(write(tmp_path / "a.csv", 'card,stop\nA,Quay\nB,"The \\"Mill\\" stop"\n'))


@pytest.mark.parametrize(
    ("mark", "cells"),
    [(",", ["1,250", "1,000,000.5"]), (".", ["1.250", "1.000.000,5"]), (" ", ["1\xa0250", "1 000 000,5"])],
)
def test_thousands_are_read_once_their_mark_is_given(tmp_path, mark, cells):
    text = "a;b;count\n" + "".join(f"x;y;{cell}\n" for cell in cells)
    assert [row[2] for row in read(write(tmp_path / "a.csv", text), thousands=mark).rows] == [1250, 1e6 + 0.5]
    with pytest.raises(InputError, match=r"line 4.*between its thousands"):
        read(write(tmp_path / "a.csv", f"{text}x;y;1{mark}5\n"), thousands=mark)


@pytest.mark.parametrize("name", ["a.tns", "a.txt"])
def test_coordinates_of_other_tools(tmp_path, name):
    assert read(write(tmp_path / name, "0 2 5\n1 0 1\n"), first_index=0).rows == [(0, 2, 5), (1, 0, 1)]
    for text, message in [
        ("0 2 5\n", "--first-index 0"),
        ("3\n4 2 2\n1 1 1 5\n", "line 1: .* header of sizes"),
        ("3 1\n4 2 2\n1 1 1 5\n", "line 1: .* header of sizes"),
        ("tensor\n2\n1 1\n1.0\n", "dense `tensor` file"),
    ]:
        with pytest.raises(InputError, match=message):
            read(write(tmp_path / name, text))
