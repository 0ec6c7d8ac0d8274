"""Our decoder of Parquet pages gives what Arrow's does, for sound files and for damaged ones."""

import gc
import os
import random
from contextlib import suppress
from datetime import date

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from elastic_cp.errors import InputError
from elastic_cp.tensor.arrays import decoded
from elastic_cp.tensor.input import batch_reader
from elastic_cp.tensor.input.files import list_files
from elastic_cp.tensor.input.formats import parquet
from elastic_cp.tensor.source import InputOptions
from tests.tensor.reading_support import write

INTEGERS = [pa.int8(), pa.uint16(), pa.int32(), pa.uint32(), pa.int64(), pa.uint64(), pa.date32()]
TIMES = [pa.timestamp("s"), pa.timestamp("ms", "Europe/Paris"), pa.timestamp("us"), pa.timestamp("ns")]
OTHERS = [pa.float32(), pa.float64(), pa.string(), pa.string(), pa.string(), pa.large_string()]


def random_column(rng, kind, rows):
    numbers = np.random.default_rng(rng.randrange(2**32))
    distinct = numbers.integers(2**64, size=rng.choice([1, 2, 9, 300, rows]), dtype=np.uint64)
    distinct >>= np.uint64(rng.randrange(32 if kind == pa.timestamp("s") else 0, 64))
    cells = np.repeat(numbers.choice(distinct, rows), numbers.integers(1, rng.choice([2, 30]), rows))[:rows]
    if kind in (pa.string(), pa.large_string()):
        spell = rng.choice(
            ["{:016X}".format, str, lambda n: "é" * (n % 40), "{:036}".format, "{:020}".format]
        )
        return pa.array(map(spell, cells.tolist()), kind)
    if pa.types.is_floating(kind):
        return pa.array(cells / 7).cast(kind)
    return pa.array((np.sort(cells) if rng.random() < 0.3 else cells).astype(f"uint{kind.bit_width}")).view(
        kind
    )


def write_random(path, rng, *, late_null=False, checksums=False):
    rows, kinds = rng.choice([1, 7, 129, 3000, 3000]), rng.sample(INTEGERS + TIMES + OTHERS, 3)
    columns = [random_column(rng, kind, rows) for kind in kinds]
    if late_null:
        columns[0] = pa.concat_arrays([columns[0][1:], pa.nulls(1, kinds[0])])
    fields = [
        pa.field(name, kind, late_null or rng.random() < 0.5) for name, kind in zip("abc", kinds, strict=True)
    ]
    coded = [name for name in "abc" if rng.random() < 0.5]
    stepped = [f.name for f in fields if f.type not in OTHERS and f.name not in coded and rng.random() < 0.7]
    pq.write_table(
        pa.table(columns, schema=pa.schema(fields)),
        path,
        row_group_size=rng.choice([1100, 5000]),
        compression=rng.choice(["none", "zstd", "snappy"]),
        use_dictionary=coded,
        column_encoding=dict.fromkeys(stepped, "DELTA_BINARY_PACKED") or None,
        data_page_version=rng.choice(["1.0", "2.0"]),
        data_page_size=rng.choice([200, 1 << 20]),
        dictionary_pagesize_limit=rng.choice([8000, 1 << 20]),
        write_batch_size=rng.choice([70, 1024]),
        write_statistics=not late_null and rng.random() < 0.5,
        write_page_checksum=checksums,
    )
    return path


def read(path, *, by_arrow):
    table = parquet.ParquetTable(str(path), InputOptions.for_new_job({}))
    chunks = [
        own for piece in range(table.pieces) for own in table.chunks(piece, list(table.types), small=by_arrow)
    ]
    return pa.table(
        {name: pa.concat_arrays([decoded(own.columns[name]) for own in chunks]) for name in table.types}
    )


@pytest.fixture(autouse=True)
def in_small_batches(monkeypatch):
    for name, rows in (("FEWEST_ROWS_BY_PAGES", 1), ("BATCH_ROWS", 1000), ("_CACHED_BATCH_ROWS", 333)):
        monkeypatch.setattr(parquet, name, rows)


def read_without_arrow(path, monkeypatch):
    with monkeypatch.context() as patch:
        patch.delattr(parquet.ParquetTable, "_by_arrow")
        return read(path, by_arrow=False)


@pytest.mark.parametrize("seed", range(10))
def test_simple_columns_are_read_as_arrow_reads_them(tmp_path, monkeypatch, seed):
    rng = random.Random(seed)
    for _ in range(30):
        path = write_random(tmp_path / "a.parquet", rng, checksums=seed % 2 > 0)
        assert read_without_arrow(path, monkeypatch).equals(read(path, by_arrow=True))


@pytest.mark.parametrize("writer", ["duckdb", "polars"])
def test_so_are_those_of_other_writers(tmp_path, monkeypatch, writer):
    library, path, rng = pytest.importorskip(writer), tmp_path / "a.parquet", random.Random(0)
    kinds = [pa.int16(), pa.int64(), pa.float64(), pa.string()] * 4
    table = pa.table({f"c{at}": random_column(rng, kind, 5000) for at, kind in enumerate(kinds)})
    library.from_arrow(table).write_parquet(str(path))
    assert read_without_arrow(path, monkeypatch).equals(table)


@pytest.mark.parametrize("seed", range(3))
def test_arrow_takes_over_at_a_null_without_losing_or_repeating_a_row(tmp_path, seed):
    rng = random.Random(seed)
    for _ in range(20):
        path = write_random(tmp_path / "a.parquet", rng, late_null=True)
        assert read(path, by_arrow=False).equals(read(path, by_arrow=True))


@pytest.mark.parametrize("seed", range(20))
def test_a_damaged_page_is_refused_or_read_just_as_by_arrow(tmp_path, seed):
    def outcome(*, by_arrow):
        try:
            table = read(path, by_arrow=by_arrow)
        except InputError:
            return None
        arrays = [own.chunk(0) for own in table.columns]
        return [
            own.view(f"int{own.type.bit_width}") if pa.types.is_floating(own.type) else own for own in arrays
        ]

    rng = random.Random(seed)
    sound = (path := write_random(tmp_path / "a.parquet", rng, checksums=seed % 4 == 0)).read_bytes()
    pages = len(sound) - 8 - pq.read_metadata(path).serialized_size
    for _ in range(60):
        damaged = bytearray(sound)
        damaged[rng.randrange(4, min(pages, rng.choice([60, pages])))] ^= rng.choice(
            [1 << rng.randrange(8), 255]
        )
        path.write_bytes(damaged)
        assert outcome(by_arrow=False) == outcome(by_arrow=True)


@pytest.mark.parametrize("by_arrow", [False, True])
def test_a_page_whose_kind_is_damaged_loses_no_rows(tmp_path, by_arrow):
    pq.write_table(pa.table({"card": range(3000)}), path := tmp_path / "a.parquet", row_group_size=1000)
    damaged = bytearray(path.read_bytes())
    damaged[pq.read_metadata(path).row_group(1).column(0).data_page_offset + 1] ^= 2
    path.write_bytes(damaged)
    with pytest.raises(InputError, match="damaged"):
        read(path, by_arrow=by_arrow)


@pytest.mark.parametrize("by_arrow", [False, True])
def test_a_flipped_bit_in_the_footer_loses_no_rows_and_aborts_nothing(tmp_path, by_arrow):
    numbers, path = np.arange(100), tmp_path / "a.parquet"
    columns = {"stop": ["a", "b"] * 50, "card": numbers.astype(np.uint64), "time": numbers.astype("M8[ms]")}
    pq.write_table(pa.table(columns), path, store_schema=False)
    sound = path.read_bytes()
    for bit in range(8 * pq.read_metadata(path).serialized_size):
        damaged = bytearray(sound)
        damaged[-9 - bit // 8] ^= 1 << bit % 8
        path.write_bytes(damaged)
        with suppress(InputError):
            table = parquet.ParquetTable(str(path), InputOptions.for_new_job({}))
            if table.types.get("card") == pa.uint64():
                table.exceeds_int64("card")
            if "time" in table.types:
                table.rows_if_outside(0, "time", date(1970, 1, 1), None)
            assert table.rows == len(read(path, by_arrow=by_arrow)) == 100


@pytest.mark.parametrize("by_arrow", [False, True])
@pytest.mark.parametrize(
    ("card", "codec"),
    [
        ("'c' || if(i < 2048, i % 5, i)", "snappy"),
        *(("(hash(i) >> 32)::uinteger", codec) for codec in ("snappy", "uncompressed", "brotli", "lz4")),
        ("((hash(i) >> 32)::bigint - 2147483648)::integer", "zstd"),
        ("(hash(if(i between 2048 and 4095, i % 5, i)) >> 32)::uinteger", "zstd"),
        ("if(i % 7 = 0, null, hash(i) >> 32)::uinteger", "gzip"),
    ],
)
@pytest.mark.parametrize("names", [["card"], ["stop", "card", "i"]])
def test_duckdbs_second_version_is_read(tmp_path, by_arrow, card, codec, names):
    duckdb, path = pytest.importorskip("duckdb"), tmp_path / "a.parquet"
    query = f"select {card} as card, 's' || i % 9 as stop, i::integer as i from range(6000) rows(i)"
    duckdb.sql(f"copy ({query}) to '{path}' (parquet_version v2, row_group_size 2048, compression {codec})")
    table = parquet.ParquetTable(str(path), InputOptions.for_new_job({}))
    table.pieces = 1
    chunks = list(table.chunks(0, names, small=by_arrow))
    columns = [[cell for own in chunks for cell in own.columns[name].to_pylist()] for name in names]
    assert list(zip(*columns, strict=True)) == duckdb.sql(query).select(*names).fetchall()


def test_batches_are_let_go_without_the_collector_of_cycles(tmp_path, monkeypatch):
    path = write_random(tmp_path / "a.parquet", random.Random(0))
    gc.collect()
    gc.disable()
    try:
        before = pa.total_allocated_bytes()
        read_without_arrow(path, monkeypatch)
        assert pa.total_allocated_bytes() == before
    finally:
        gc.enable()


@pytest.mark.skipif(not hasattr(os, "posix_fadvise"), reason="the system takes no advice")
def test_the_disk_is_told_of_a_pieces_used_columns_and_no_others(tmp_path, monkeypatch):
    rng, options = np.random.default_rng(0), InputOptions.for_new_job({"modes": ["A", "c"]})
    columns = {name: rng.integers(0, 2**62, 400_000) for name in "abc"}
    (file,) = list_files([str(write(tmp_path / "t.parquet", columns, row_group_size=200_000))], None)
    schema, asked = batch_reader.read_schema(file, options), []
    monkeypatch.setattr(os, "posix_fadvise", lambda _, start, size, advice: asked.append((start, size)))
    assert batch_reader.is_worth_asking_ahead(file)
    batch_reader.ask_ahead(file, 1, schema, options)
    first, _, last = map(pq.read_metadata(file.path).row_group(1).column, range(3))
    assert asked[0][0] == first.dictionary_page_offset
    assert sum(asked[-1]) == last.dictionary_page_offset + last.total_compressed_size
    assert sum(size for _, size in asked) == first.total_compressed_size + last.total_compressed_size
