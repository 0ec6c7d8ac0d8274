"""What a Parquet file's footer says is heeded, and a sound file is never called damaged."""

import uuid
from datetime import time

import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from elastic_cp.errors import InputError

from .reading_support import read, write

TAPS = pa.table({"card": ["a", "b"], "clock": [time(6, 15), time(15, 5)]})
NUMBERED = TAPS.cast(
    pa.schema(field.with_metadata({"PARQUET:field_id": str(n)}) for n, field in enumerate(TAPS.schema, 1))
)
MODES = ["card", "clock:hour"]
ID = uuid.uuid5(uuid.NAMESPACE_OID, "1")


@pytest.mark.parametrize(
    "name", [f"00000-0-{ID}", f"00003-17-{ID}-0-00001", f"20250310_081400_00007_abcde-{ID}"]
)
def test_icebergs_files_are_known_without_its_metadata(tmp_path, name):
    write(tmp_path / f"fare=pass/{name}.parquet", NUMBERED)
    with pytest.raises(InputError, match="table of Iceberg"):
        read(tmp_path, modes=MODES)


def test_so_is_one_that_was_renamed_if_its_footer_says_so(tmp_path):
    with pq.ParquetWriter(tmp_path / "a.parquet", TAPS.schema, store_schema=False) as writer:
        writer.write_table(TAPS)
        writer.add_key_value_metadata({"iceberg.schema": "{}"})
    with pytest.raises(InputError, match="table of Iceberg"):
        read(tmp_path, modes=MODES)


@pytest.mark.parametrize("name", ["taps", f"part-00000-{ID}-c000", f"{ID.hex}-0"])
def test_an_export_of_its_current_rows_is_read(tmp_path, name):
    path = write(tmp_path / f"{name}.parquet", NUMBERED.replace_schema_metadata({"iceberg.schema": "{}"}))
    assert len(read(path, modes=MODES).rows) == 2
    assert len(read(write(tmp_path / f"{ID}.parquet", TAPS), modes=MODES).rows) == 2


@pytest.mark.parametrize("timezone", [None, "Africa/Johannesburg"])
def test_times_of_day_in_utc_are_not_taken_for_local(tmp_path, timezone):
    path, stored = (
        write(tmp_path / "a.parquet", TAPS, write_time_adjusted_to_utc=True),
        [("a", 6, 1), ("b", 15, 1)],
    )
    with pytest.raises(InputError, match=r"marked as UTC.*--timezone UTC"):
        read(path, modes=MODES, timezone=timezone)
    assert read(path, modes=MODES, timezone="UTC").rows == stored
    # Until version 22, Arrow marked every time of day.
    path.write_bytes(path.read_bytes().replace(f"version {pa.cpp_version[:2]}".encode(), b"version 21"))
    assert read(path, modes=MODES, timezone=timezone).rows == stored


def test_a_type_that_arrow_lacks_matters_only_if_it_is_fitted(tmp_path):
    frame = pl.DataFrame(
        {"card": ["a", "b"], "stop": [1, 2], "wide": pl.Series([7, 2**100], dtype=pl.Int128)}
    )
    frame.write_parquet(path := tmp_path / "a.parquet")
    assert read(path, modes=["card", "stop"]).rows == [("a", 1, 1), ("b", 2, 1)]
    with pytest.raises(InputError, match=r"'wide'.*Int128.*store them as text"):
        read(path, modes=["card", "wide"])


@pytest.mark.parametrize("error", [pa.ArrowMemoryError("failed"), OSError("thrift: std::bad_alloc")])
@pytest.mark.parametrize(
    ("name", "owner", "step"),
    [
        ("a.parquet", pq, "ParquetFile"),
        ("a.parquet", pq.ParquetFile, "iter_batches"),
        ("a.csv.gz", pa, "CompressedInputStream"),
    ],
)
def test_a_lack_of_memory_is_no_damage(tmp_path, monkeypatch, error, name, owner, step):
    def fail(*_, **__):
        raise error

    path = write(tmp_path / name, TAPS if name == "a.parquet" else "card,clock\na,06:15\n")
    monkeypatch.setattr(owner, step, fail)
    with pytest.raises(MemoryError, match=f"while reading .*{name}"):
        read(path, modes=MODES)
