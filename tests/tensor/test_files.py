import gzip
import os
import shutil
from pathlib import Path

import pytest

from elastic_cp.errors import InputError
from elastic_cp.tensor.input.batch_reader import read_piece, read_schema
from elastic_cp.tensor.input.files import full_hash, list_files, list_share, refuse_twins, suspected_twins
from elastic_cp.tensor.input.search import matches
from elastic_cp.tensor.source import InputOptions
from tests.tensor.reading_support import read, write

TABLE = "a,b\nx,y\n"
TREE = ["a.csv", "B.CSV.gz", "sub/c.tsv", "sub/deep/d.csv", "odd[1]/e.csv", "notes.txt", "meta.json"]
TREE += ["_SUCCESS", ".hidden.csv", "_temporary/f.csv", "sub/_g.csv"]


@pytest.mark.parametrize(
    ("pattern", "expected"),
    [
        ("", ["B.CSV.gz", "a.csv", "odd[1]/e.csv", "sub/c.tsv", "sub/deep/d.csv"]),
        ("*", ["B.CSV.gz", "a.csv", "odd[1]/e.csv", "sub/c.tsv", "sub/deep/d.csv"]),
        ("*.csv", ["a.csv"]),
        ("**/*.csv", ["a.csv", "odd[1]/e.csv", "sub/deep/d.csv"]),
        ("s?b/", ["sub/c.tsv", "sub/deep/d.csv"]),
        ("odd[1]", ["odd[1]/e.csv"]),
        ("*.txt", ["notes.txt"]),
        ("_temporary", ["_temporary/f.csv"]),
        (".hidden.csv", [".hidden.csv"]),
        ("absent", []),
    ],
)
def test_listing_and_matching_agree(tmp_path, pattern, expected):
    for name in TREE:
        write(tmp_path / name, TABLE)
    pattern = f"{tmp_path}/{pattern}"
    assert [file.path for file in list_files([pattern, pattern], None)] == [
        f"{tmp_path}/{n}" for n in expected
    ]
    assert sorted(name for name in TREE if matches(pattern, f"{tmp_path}/{name}")) == expected


def test_only_allowed_folders_are_read(tmp_path):
    inside, outside = write(tmp_path / "data/a.csv", TABLE), write(tmp_path / "data2/private.csv", TABLE)
    allowed = [str(inside.parent)]
    assert len(list_files(allowed, allowed)) == 1
    for pattern in (outside, outside.parent, inside.parent / "../data2/private.csv"):
        with pytest.raises(InputError, match="outside the data folders"):
            list_files([str(pattern)], allowed)
    with pytest.raises(InputError) as refusal:
        list_files([f"{outside.parent}/*"], allowed)
    assert "private" not in str(refusal.value)
    with pytest.raises(InputError, match="outside the data folders"):
        full_hash(list_files([str(outside)], None)[0], allowed)
    (inside.parent / "link.csv").symlink_to(outside)
    with pytest.raises(InputError, match=r"link\.csv: leads outside"):
        list_files(allowed, allowed)


def test_link_loops_and_pipes_do_not_hang(tmp_path):
    write(tmp_path / "a.csv", TABLE)
    (tmp_path / "loop").symlink_to(tmp_path)
    assert len(list_files([str(tmp_path)], None)) == 1
    os.mkfifo(tmp_path / "pipe.csv")
    with pytest.raises(InputError, match="not a regular file"):
        list_files([str(tmp_path)], None)


def test_twins_are_confirmed_by_their_whole_content(tmp_path):
    text = "a,b\n" + "x,y\n" * 100_000
    for name in ("one.csv", "two.csv", "two.csv.gz"):
        write(tmp_path / name, text)
    write(tmp_path / "unlike.csv", text[:-4] + "x,z\n")
    for name in ("empty1.csv", "empty2.csv"):
        write(tmp_path / name, "a,b\n")
    one, two, packed, unlike = suspected_twins(list_files([str(tmp_path)], None))
    assert full_hash(one, None) == full_hash(two, None) == full_hash(packed, None) != full_hash(unlike, None)
    assert one.fingerprint == two.fingerprint
    with pytest.raises(InputError, match=f"{one.path} and {two.path}"):
        refuse_twins({file: full_hash(file, None) for file in (one, two)})


@pytest.mark.parametrize("when", ["before", "during"])
@pytest.mark.parametrize("change", ["grown", "touched", "rewritten", "removed"])
def test_a_changed_file_fails(tmp_path, when, change):
    path = write(tmp_path / "a.csv", TABLE)
    (file,) = list_files([str(path)], None)
    batches = read_piece(file, 0, read_schema(file, InputOptions()), InputOptions(), lambda values: None)
    if when == "during":
        next(batches)
    path.write_text({"grown": TABLE + "p,q\n", "rewritten": TABLE.replace("x", "z")}.get(change, TABLE))
    os.utime(path, ns=(0, file.mtime_ns + 10**9 * (change == "touched")))
    if change == "removed":
        path.unlink()
    with pytest.raises(InputError, match=r"a\.csv: the file (changed|has vanished)"):
        list(batches)


@pytest.mark.parametrize("name", ["a.parquet", "a.csv.gz", "a.csv.zst", "a.csv.bz2"])
def test_a_cut_off_file_fails(tmp_path, name):
    numbers = [i * i % 997 for i in range(50_000)]
    text = "a,b\n" + "".join(f"{n},{n}\n" for n in numbers)
    path = write(tmp_path / name, {"a": numbers, "b": numbers} if name == "a.parquet" else text)
    assert len(read(path).rows) == len(numbers)
    path.write_bytes(path.read_bytes()[:-5])
    with pytest.raises(InputError, match=f"{name}: cut off"):
        read(path)


def test_every_member_of_a_gzip_file_is_read(tmp_path):
    (tmp_path / "a.csv.gz").write_bytes(gzip.compress(TABLE.encode()) + gzip.compress(b"p,q\n"))
    assert read(tmp_path).rows == [("x", "y", 1), ("p", "q", 1)]


@pytest.mark.parametrize(("name", "message"), [("a.xlsx", "must end in"), ("a.csv.zip", "unpack it")])
def test_other_formats_are_refused(tmp_path, name, message):
    with pytest.raises(InputError, match=message):
        read(write(tmp_path / name, TABLE))


@pytest.mark.parametrize("count", [3, 40])
def test_a_listing_names_each_file_before_it_waits_for_it(tmp_path, count):
    paths = [str(tmp_path / f"{number:02d}.csv") for number in range(count)]
    for path in paths:
        Path(path).write_text("a,b\n1,2\n")
    Path(paths[-2]).write_bytes(b"\0")
    steps = []
    with pytest.raises(InputError, match="not UTF-8"):
        list_files([str(tmp_path)], None, steps.append)
    assert steps == [str(tmp_path)] * (count + 1) + paths[:-1]


def test_shares_of_a_listing_tell_a_file_from_a_copy_under_its_name(tmp_path):
    def share(first):
        return list_share([str(tmp_path)], None, str, slice(first, None, 2))

    for name in "abc":
        (tmp_path / f"{name}.csv").write_text(f"x,y\n{name},1\n")
    (stamp, even), (same, odd) = share(0), share(1)
    assert stamp == same and [even[0], *odd, even[1]] == list_files([str(tmp_path)], None)
    shutil.copy2(tmp_path / "a.csv", tmp_path / ".copy").replace(tmp_path / "a.csv")
    assert share(1)[0] != stamp
