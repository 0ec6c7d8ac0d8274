"""Sound files as exporters really write them: padded with zeros, with a spare delimiter, or misnamed."""

import bz2
import gzip
import io
import lzma
import random
import zipfile

import pyarrow as pa
import pytest
from msgspec.structs import replace

from elastic_cp import InputError
from elastic_cp.tensor.source import InputOptions
from tests.tensor.reading_support import cut_finely, read, write

ROWS = [(str(100 + n % 50), "AB"[n // 150], 1 + n % 3) for n in range(300)]
TEXT = ("card,station,count\n" + "".join(f"{a},{b},{c}\n" for a, b, c in ROWS)).encode()
ZSTD = pa.compress(TEXT, "zstd", asbytes=True)


def stations(path, **options):
    return [row[1] for row in read(path, modes=["card", "station"], **options).rows]


@pytest.mark.parametrize(
    "kind", [pa.binary(8), pa.binary(), pa.string(), pa.dictionary(pa.int8(), pa.string())], ids=str
)
@pytest.mark.parametrize("names", [["Ash", "Birch"], ["Ash ", "Émile"]])
def test_zero_bytes_after_a_label_are_padding(tmp_path, kind, names):
    padded = pa.array([name.encode().ljust(8, b"\0") for name in names])
    column = padded.cast(pa.string()).dictionary_encode() if pa.types.is_dictionary(kind) else padded
    path = write(tmp_path / "a.parquet", {"card": [1, 2], "station": column.cast(kind)})
    assert stations(path) == [name.strip() for name in names]
    assert stations(
        path, where=[{"name": "station", "keeps": True, "labels": ["Ash"], "is_list": False}]
    ) == ["Ash"]
    assert stations(path, exact_labels=True) == padded.cast(pa.string()).to_pylist()


def test_an_earlier_releases_dataset_keeps_its_zero_bytes(tmp_path, monkeypatch):
    path = write(tmp_path / "a.parquet", {"card": [1, 2], "station": ["Ash\0", "Birch"]})
    options = replace(InputOptions.for_new_job({}), dataset_edition=7)
    monkeypatch.setattr(InputOptions, "for_new_job", lambda _: options)
    assert stations(path) == ["Ash\0", "Birch"]


def test_hashes_keep_their_zero_bytes(tmp_path):
    path = write(tmp_path / "a.parquet", {"card": [1, 2], "station": [b"\xff\1\0\0", b"\xff\2\0\0"]})
    assert stations(path) == ["ff010000", "ff020000"]


@pytest.mark.parametrize("seed", range(40))
def test_delimiters_at_the_end_of_the_header_or_of_every_row_change_nothing(tmp_path, monkeypatch, seed):
    cut_finely(monkeypatch)
    rng = random.Random(seed)
    mark, quote, end = rng.choice(",;\t|"), rng.choice(["", '"']), rng.choice(["\n", "\r\n"])
    of_header, of_rows = rng.sample(range(4), 2)

    def line(cells, spare):
        return mark.join(f"{quote}{cell}{quote}" for cell in (*cells, *[""] * spare)) + end

    text = line(["card", "station", "count"], of_header) + "".join(line(row, of_rows) for row in ROWS)
    assert read(write(tmp_path / "a.csv", text)).rows == ROWS


@pytest.mark.parametrize("odd", ["7,Ash,North,1", "7,Ash,1", "7,Ash,1,,"])
def test_a_row_of_another_width_is_still_refused_by_its_line(tmp_path, odd):
    lines = ["card,station,count", *(f"{a},{b},{c}," for a, b, c in ROWS)]
    lines[200:200] = ["", odd]
    with pytest.raises(InputError, match=r"line 202: .*ragged"):
        read(write(tmp_path / "a.csv", "\n".join(lines)))


def test_a_comma_in_one_rows_label_is_no_spare_delimiter(tmp_path):
    with pytest.raises(InputError, match=r"line 3: .*ragged"):
        stations(write(tmp_path / "a.csv", "card,station,note\n1,Ash,\n2,Ash, North,\n3,Birch,\n"))


@pytest.mark.parametrize("name", ["a.csv", "a.csv.gz", "a.csv.zst", "a.csv.bz2"])
@pytest.mark.parametrize(
    "content",
    [TEXT, gzip.compress(TEXT), bz2.compress(TEXT), ZSTD, b"\x50\x2a\x4d\x18\4\0\0\0size" + ZSTD],
    ids=["plain", "gzip", "bzip2", "zstd", "pzstd"],
)
def test_text_is_unpacked_by_its_content_whatever_its_name(tmp_path, name, content):
    (tmp_path / name).write_bytes(content)
    assert read(tmp_path / name).rows == ROWS


def test_many_small_files_may_be_misnamed_too(tmp_path):
    for number in range(20):
        text = f"card,station\n{number},A\n{number},B\n".encode()
        (tmp_path / f"{number:02}.csv").write_bytes(gzip.compress(text) if number % 2 else text)
    assert stations(tmp_path) == ["A", "B"] * 20


def test_a_misnamed_copy_is_known_as_one(tmp_path):
    (tmp_path / "a.csv").write_bytes(TEXT)
    (tmp_path / "b.csv").write_bytes(gzip.compress(TEXT))
    with pytest.raises(InputError, match=r"a\.csv and .*b\.csv"):
        read(tmp_path)


def zipped():
    with zipfile.ZipFile(content := io.BytesIO(), "w") as archive:
        archive.writestr("a.csv", TEXT)
    return content.getvalue()


@pytest.mark.parametrize(
    ("content", "cause"),
    [
        (b"\x28\xb5\x2f\xfd\0\xa8" + (len(TEXT) << 3 | 1).to_bytes(3, "little") + TEXT, "--long=31"),
        (lzma.compress(TEXT), "an xz archive"),
        (zipped(), "a zip archive"),
    ],
    ids=["zstd", "xz", "zip"],
)
def test_a_sound_archive_that_is_not_read_is_refused_for_what_it_is(tmp_path, content, cause):
    (tmp_path / "a.csv").write_bytes(content)
    with pytest.raises(InputError, match=cause):
        read(tmp_path / "a.csv")
