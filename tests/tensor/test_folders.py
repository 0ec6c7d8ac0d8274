"""Every row in a folder counts once, or the folder is refused."""

import os
import random
from concurrent.futures import ThreadPoolExecutor

import pytest

from elastic_cp.errors import InputError
from elastic_cp.tensor.input import small_files
from elastic_cp.tensor.input.batch_reader import read_joined, read_schemas
from elastic_cp.tensor.input.files import list_files, suspected_twins
from elastic_cp.tensor.source import InputOptions
from tests.tensor.reading_support import Read, read, write

ONE, TWO = {"a": ["x"], "b": ["y"]}, {"a": ["p"], "b": ["q"]}
BOTH = [("p", "q", 1), ("x", "y", 1)]


@pytest.mark.parametrize("name", ["000001_0", "b.parquet.snappy", "b.parquet.gz", "b.csv", "b.txt"])
def test_parquet_is_known_by_its_content(tmp_path, name):
    write(tmp_path / "a.parquet", ONE)
    write(tmp_path / "b.parquet", TWO).rename(tmp_path / name)
    assert sorted(read(tmp_path).rows) == BOTH


def test_text_is_read_and_notes_are_not(tmp_path):
    write(tmp_path / "a.parquet", ONE)
    write(tmp_path / "b.txt", "a,b\np,q\n")
    for name in ("README", "README.txt", "about.md", "meta.json", "load.py", "a.parquet.sha256", "_SUCCESS"):
        write(tmp_path / name, "Some words, and more\nof them, here")
    write(tmp_path / "done", "")
    assert sorted(read(tmp_path).rows) == BOTH


@pytest.mark.parametrize(
    "name", ["march.zip", "b.csv.xz", "b.orc", "b.jsonl", "b.json", "b.xlsx", "000001_0"]
)
def test_other_data_is_refused_by_name(tmp_path, name):
    write(tmp_path / "a.parquet", ONE)
    write(tmp_path / name, "a,b\np,q\n")
    with pytest.raises(InputError, match=f"{name}: .*name the files"):
        read(tmp_path)
    assert read(tmp_path / "*.parquet").rows == BOTH[1:]


@pytest.mark.parametrize(
    ("mark", "kind"),
    [
        ("_delta_log/0.json", "Delta"),
        (".hoodie/hoodie.properties", "Hudi"),
        ("metadata/v1.metadata.json", "Iceberg"),
        ("_spark_metadata/0", "Spark streaming"),
    ],
)
@pytest.mark.parametrize("named", ["", "table", "table/day=1", "table/*/*.parquet", "table/day=1/a.parquet"])
def test_a_lake_table_is_refused_from_above_and_within(tmp_path, mark, kind, named):
    write(tmp_path / "table/day=1/a.parquet", ONE)
    write(tmp_path / "table" / mark, "{}")
    with pytest.raises(InputError, match=f"table: this is a table of {kind}"):
        read(tmp_path / named)


def test_partitions_below_what_is_named_are_columns(tmp_path):
    root = tmp_path / "run=1"
    for folder in ("day=2025-03-10/fare=a%2Fb", "day=2025-03-11/fare=7", "day=2025-03-11/fare=NULL"):
        write(root / folder.replace("NULL", "__HIVE_DEFAULT_PARTITION__") / "part-0.parquet", ONE)
    assert not suspected_twins(list_files([str(root)], None))
    for named in (root, root / "day=*", sorted(root.iterdir())):
        result = read(named, drop_incomplete=True)
        assert result.rows == [("x", "y", "2025-03-10", "a/b", 1), ("x", "y", "2025-03-11", "7", 1)]
        assert (result.dropped, result.schema.modes[2].label_type) == (1, "date32")
    assert read(root, modes=("day:weekday", "a")).rows == [(0, "x", 1), (1, "x", 1), (1, "x", 1)]
    assert read(root / "day=2025-03-10").rows == [("x", "y", "a/b", 1)]


def test_a_partition_that_the_file_also_has_is_one_column(tmp_path):
    write(tmp_path / "b=y/0.parquet", ONE)
    assert read(tmp_path).rows == BOTH[1:]


@pytest.mark.parametrize("name", ["taps.parquet", "converted/other.parquet"])
def test_a_table_beside_its_conversion_is_refused(tmp_path, name):
    write(tmp_path / "taps.csv", "a,b\n" + "".join(f"{n},x\n" for n in range(9)))
    write(tmp_path / name, {"b": ["x"] * 9, "a": range(9)})
    with pytest.raises(InputError, match=r"(in two formats|share rows).*would count twice"):
        read(tmp_path)


def test_a_footer_that_counts_no_rows_hides_none(tmp_path):
    path = write(tmp_path / "a.parquet", {"a": ["x"] * 5, "b": ["y"] * 5})
    count, groups = b"\x16\x0a", b"\x19\x1c\x19"  # Thrift for 5, and the list of row groups after it.
    assert path.read_bytes().count(count + groups) == 1
    path.write_bytes(path.read_bytes().replace(count + groups, b"\x16\x00" + groups))
    assert read(path).rows == [("x", "y", 1)] * 5


def write_small_files(folder, seed):
    rng = random.Random(seed)
    newline, title = rng.choice(["\n", "\r\n"]), rng.choice(["", "\ufeff", "Taps\n"])
    for number in range(40):
        rows = [
            f'{rng.randrange(9) or "NA"},"S,{rng.randrange(5)}",{number}' for _ in range(rng.randrange(12))
        ]
        text = title + newline.join(["card,stop,count", *(rows or [""])]) + rng.choice(["", newline])
        write(folder / f"{number:02d}{rng.choice(['.csv', '.csv.gz'])}", text)
    return list_files([str(folder)], None)


def joined(files):
    options = InputOptions.for_new_job({"drop_incomplete": True, "multiline": True})
    with ThreadPoolExecutor(1) as pool:
        return read_joined(files, read_schemas(files, options, pool), options, lambda values: None)


@pytest.mark.parametrize("seed", range(8))
def test_small_files_joined_give_the_rows_of_each(tmp_path, seed):
    files = write_small_files(tmp_path, seed)
    assert list(small_files.runs(files, lambda file: file)) == [files]
    batch, lines = joined(files)
    alone = [read(file.path, drop_incomplete=True) if file.rows else Read(None, [], 0, 1) for file in files]
    assert lines == [len(each.rows) + each.dropped for each in alone]
    assert batch.dropped == sum(each.dropped for each in alone)
    columns = [*(column.to_pylist() for column in batch.labels), batch.values.tolist()]
    assert list(zip(*columns, strict=True)) == [row for each in alone for row in each.rows]


@pytest.mark.parametrize(
    "text", ["stop,card,count\nS,1,1\n", "card,stop,count\n1,S,two\n", 'card,stop,count\n1,"S\nT",1\n']
)
def test_small_files_are_not_joined_if_one_differs_or_is_bad(tmp_path, text):
    write(tmp_path / "20x.csv", text)
    assert joined(write_small_files(tmp_path, 1)) is None


def test_a_small_file_that_changes_is_noticed(tmp_path):
    files = write_small_files(tmp_path, 0)
    os.utime(files[30].path, ns=(0, 0))
    with pytest.raises(InputError, match=r"30\.csv.*changed"):
        joined(files)
