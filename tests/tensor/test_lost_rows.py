"""No row vanishes into a quote, a stretch of zeros or a skipped part, and no header becomes a row."""

import random
from functools import partial

import pytest

from elastic_cp.errors import InputError

from .reading_support import cut_finely, read, write

HEADER = ("card", "station", "remark", "fare")


def read_once_told(path, *, as_wide_as_rows=False, **options):
    with pytest.raises(InputError, match="say --multiline"):
        read(path, **options)
    if not as_wide_as_rows:
        return read(path, multiline=True, **options)
    with pytest.raises(InputError, match="with --trust-quotes"):
        read(path, multiline=True, **options)
    return read(path, trust_quotes=True, **options)


def remarks(cells, sep=",", end="\n", rows=400):
    lines = [HEADER, *((str(n), f"S{n % 7}", cells.get(n, "ok"), "adult") for n in range(rows))]
    return "".join(sep.join(line) + end for line in lines)


@pytest.mark.parametrize("end", ["\n", "\r\n", "\r"])
@pytest.mark.parametrize("later", [151, 152, 390])
@pytest.mark.parametrize(
    ("sep", "first", "second"),
    [
        ("\t", '"gate open', '"gate open'),
        (",", '"', '"'),
        (",", '"gate 36\\""', '"gate 36\\""'),
        (";", '"gate open', 'gate 36"'),
        (",", ' "gate open', '"shut"'),
    ],
)
def test_rows_between_two_stray_quotes_are_not_swallowed(tmp_path, sep, first, second, later, end):
    path = write(tmp_path / "taps.csv", remarks({150: first, later: second}, sep, end))
    for multiline in (False, True):
        with pytest.raises(InputError, match=r"taps.csv, line 152: .*quote"):
            read(path, modes=["card", "station"], multiline=multiline)


def test_a_quote_that_is_closed_within_a_cell_is_stray_even_with_multiline(tmp_path):
    path = write(tmp_path / "taps.csv", remarks({150: '"gate open', 160: '"gate open'}))
    with pytest.raises(InputError, match=r"line 152: .*quote"):
        read(path, modes=["card", "station"], multiline=True)


@pytest.mark.parametrize("seed", range(60))
def test_without_multiline_each_line_is_a_row_or_the_file_is_refused(tmp_path, monkeypatch, seed):
    cut_finely(monkeypatch)
    rng = random.Random(seed)
    at, strays = rng.randrange(390), ['"', '" ', '"a', 'a"', '""', '"a, b', '"a""', '"a"b']
    cells = {at + gap: rng.choice(strays) for gap in (0, rng.choice([1, 2, 9]))}
    path = write(tmp_path / "taps.csv", remarks(cells, end=rng.choice(["\n", "\r\n", "\r"])))
    if opened := [n for n, cell in cells.items() if cell not in ('a"', '""', '"a"b')]:
        with pytest.raises(InputError, match=rf"line {opened[0] + 2}: .*--multiline"):
            read(path, modes=["card", "station"])
    else:
        assert len(read(path, modes=["card", "station"]).rows) == 400


@pytest.mark.parametrize("seed", range(80))
def test_ditto_marks_swallow_no_rows_even_if_quotes_are_trusted(tmp_path, monkeypatch, seed):
    rng = random.Random(seed)
    if seed % 2:
        cut_finely(monkeypatch)
    sep, end, names = rng.choice(",;\t|"), rng.choice(["\n", "\r\n", "\r"]), list("abcde")
    rows = [[rng.choice([str(n), "Elm", ""]) for _ in names] for n in range(200)]
    rows[3] = ["1", "2", '"one\ntwo"', "4", "5"]
    last, columns = rng.choice([199, rng.randrange(120, 199)]), rng.sample(range(5), rng.choice([1, 1, 2, 3]))
    for row in (last - rng.choice([1, 2, 9]), last):
        rows[row] = ['"' if column in columns else "7" for column in range(5)]
    path = write(tmp_path / "taps.csv", end.join(map(sep.join, [names, *rows])))
    with pytest.raises(InputError, match=r"line [12]\d\d: .*(quote|ragged)"):
        read(path, modes=["a", "b"], trust_quotes=True, drop_incomplete=True, count_rows=True)


@pytest.mark.parametrize("lines", [2, 3, 6])
def test_a_title_of_several_lines_of_prose_is_no_stray_quote(tmp_path, lines):
    title = "\n".join(f"Excludes staff, police, and {n} test cards." for n in range(lines))
    text = f'"{title}",,\r\n,,\r\nstation,hour,count\r\n' + "".join(f"S{n},{n % 24},2\r\n" for n in range(50))
    assert len(read_once_told(write(tmp_path / "taps.csv", text)).rows) == 50


def test_a_stray_quote_in_the_header_swallows_no_rows(tmp_path):
    cells = {9: '36"'}
    text = 'card,station,"remark\n' + "".join(f"{n},S1,{cells.get(n, 'ok')}\n" for n in range(50))
    with pytest.raises(InputError, match=r"line 1: .*quote"):
        read(write(tmp_path / "taps.csv", text), modes=["card", "station"])


@pytest.mark.parametrize(
    "cell",
    [
        '"one\ntwo"',
        ' "one\ntwo"',
        '"one\ntwo" ',
        '"Flat 2, Elm Road\nLeeds, Yorkshire, UK"',
        '"say ""a,b""\n\nthen, c"',
        '"Best" gate',
        'gate 36"',
    ],
)
def test_quotes_that_swallow_nothing_are_read(tmp_path, monkeypatch, cell):
    cut_finely(monkeypatch)
    path = write(tmp_path / "taps.csv", remarks(dict.fromkeys(range(3, 400, 5), cell)))
    told = partial(read_once_told, as_wide_as_rows="Leeds" in cell)
    rows = (told if "\n" in cell else read)(path, modes=["card", "station"]).rows
    assert [row[0] for row in rows] == list(map(str, range(400)))


@pytest.mark.parametrize(
    "second",
    [
        "card,to,from\n",
        "card,from,to\r\n",
        '"card","from","to"\n',
        "\ufeffCARD, FROM, TO\n",
        "Card ID,To,From\n",
    ],
)
@pytest.mark.parametrize("card", ["{}", "c{}"])
def test_a_second_header_is_refused_however_it_is_spelled(tmp_path, second, card):
    rows = "".join(f"{card.format(n % 20)},A{n % 3},B{n % 5}\n" for n in range(150))
    with pytest.raises(InputError, match="line 152: the header appears again"):
        read(write(tmp_path / "trips.csv", "card,from,to\n" + rows + second + rows))


def test_labels_that_are_spelled_like_columns_are_no_header(tmp_path):
    rows = [(s, p, d) for s in ("Elm", "Oak") for p in ("peak", "off") for d in ("weekday", "weekend")]
    text = "station,peak,weekday\n" + "".join(",".join(row) + "\n" for row in rows)
    assert [
        row[:3] for row in read(write(tmp_path / "a.csv", text), modes=["station", "peak", "weekday"]).rows
    ] == rows


@pytest.mark.parametrize("name", ["taps.csv", "taps.csv.gz"])
@pytest.mark.parametrize("zeros", [1, 4096, 300_000])
def test_zero_bytes_deep_in_text_are_refused(tmp_path, name, zeros):
    rows = "".join(f"{n % 90},Station {n % 7}\n" for n in range(60_000))
    path = write(tmp_path / name, f"card,station\n{rows}1,Sta" + "\0" * zeros + f"tion 1\n{rows}")
    with pytest.raises(InputError, match=r"line 60,002: .*zero bytes"):
        read(path)


def test_zero_bytes_in_a_comment_of_coordinates_are_refused(tmp_path):
    rows = "1 2 3\n" * 60_000
    with pytest.raises(InputError, match="zero bytes"):
        read(write(tmp_path / "a.tns", f"{rows}# part" + "\0" * 4096 + f"2 3\n{rows}"))


@pytest.mark.parametrize("others", [1, 20])
@pytest.mark.parametrize("line", ["c9,s1,5000\n", "Ann,Elm,many"])
def test_a_part_of_one_line_is_not_taken_for_a_header(tmp_path, others, line):
    for part in range(others):
        write(tmp_path / f"part-{part}.csv", f"card,station,count\nc{part},s1,2\nc{part},s2,3\n")
    write(tmp_path / "part-x.csv", "Station,Card,Count\n")
    assert len(read(tmp_path).rows) == 2 * others
    write(tmp_path / "part-y.csv", line)
    with pytest.raises(InputError, match=r"part-y.csv.*only line"):
        read(tmp_path)


def test_a_line_of_sizes_and_a_count_is_no_entry(tmp_path):
    entries = "".join(f"{n % 9 + 1} {n % 5 + 1} 2\n" for n in range(40))
    with pytest.raises(InputError, match="line 2: this looks like a header of sizes"):
        read(write(tmp_path / "a.tns", "# sizes\n9 5 40\n" + entries))
    assert len(read(write(tmp_path / "a.tns", "9 5 41\n" + entries)).rows) == 41
