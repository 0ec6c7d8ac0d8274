"""An exporter's manifest shows what valid files cannot: one that is missing, cut off or changed."""

import hashlib
import json
import random

import pytest

from elastic_cp.errors import InputError
from elastic_cp.tensor.input import manifests
from elastic_cp.tensor.input.files import list_files, local_files
from elastic_cp.tensor.source import InputOptions

from .reading_support import save, write

NAMES = ["day=1/a.csv", "day=1/b.parquet", "day=2/c.csv.gz", "day=3/d.parquet"]


def write_manifest(folder, *files):
    write(folder / "_manifest.json", json.dumps({"files": files}))


def check(path, **options):
    manifests.check_here([str(path)], local_files([str(path)]), InputOptions.for_new_job(options))


def export(folder, names=NAMES):
    """Files of 50 taps each. Returns the entries of their manifest."""
    entries = []
    for number, name in enumerate(names):
        columns = {"card": [10 * number + n % 10 for n in range(50)], "stop": [n % 7 for n in range(50)]}
        content = save(folder / name, columns).read_bytes()
        digest = hashlib.sha256(content).hexdigest()
        entries.append({"path": name, "rows": 50, "bytes": len(content), "sha256": digest})
    write_manifest(folder, *entries)
    return entries


@pytest.mark.parametrize("named", ["", "day=1", "day=*", "**/*.parquet", "day=*/*"])
def test_a_missing_file_is_named_wherever_the_input_would_hold_it(tmp_path, named):
    export(tmp_path)
    check(tmp_path / named)
    (tmp_path / NAMES[1]).unlink()
    with pytest.raises(InputError, match=r"b\.parquet: .*_manifest.json lists this file, but it is missing"):
        check(tmp_path / named)
    for elsewhere in ("day=2", "**/*.csv", NAMES[0]):
        check(tmp_path / elsewhere)


@pytest.mark.parametrize("seed", range(20))
def test_any_flipped_bit_is_refused(tmp_path, seed):
    export(tmp_path)
    rng, path = random.Random(seed), tmp_path / NAMES[seed % len(NAMES)]
    content = bytearray(path.read_bytes())
    content[rng.randrange(len(content))] ^= 1 << rng.randrange(8)
    path.write_bytes(content)
    with pytest.raises(InputError, match=path.name):
        check(tmp_path)


def test_a_file_that_is_not_listed_is_read_only_by_its_name(tmp_path):
    export(tmp_path)
    check(write(tmp_path / "day=2/stale.csv", "card,stop\n1,2\n"))
    with pytest.raises(InputError, match=r"stale\.csv: .* does not list this file"):
        check(tmp_path)


def test_rows_are_counted_as_they_are_read(tmp_path):
    write(tmp_path / "a.csv", '1,"Elm\nRoad"\n\n2,\n3,Oak\n')
    write(tmp_path / "b.tns", "# three entries\n1 1 2\n1 2 2\n2 2 1\n")
    write_manifest(tmp_path, {"path": "./a.csv", "rows": 3}, {"path": "b.tns", "rows": "3"})
    check(tmp_path, columns=["card", "stop"], multiline=True)


@pytest.mark.parametrize(
    "text", ["", '{"files": [{"path": "a.c', '{"files": [{"name": "a.csv"}]}', '{"files": ["../a.csv"]}']
)
def test_a_manifest_that_cannot_be_used_is_refused(tmp_path, text):
    write(tmp_path / "a.csv", "card,stop\n1,2\n")
    write(tmp_path / "_manifest.json", '{"written by": "another tool"}')
    check(tmp_path)
    write(tmp_path / "_manifest.json", text)
    with pytest.raises(InputError, match=r"_manifest\.json: "):
        check(tmp_path)


def test_no_manifest_is_read_from_outside_the_data_folders(tmp_path):
    export(tmp_path)
    inside, seen = [str(tmp_path / "day=1")], []
    assert len(list_files(inside, inside, on_manifest=seen.append)) == 2
    (tmp_path / "day=1/_manifest.json").symlink_to(tmp_path / "_manifest.json")
    with pytest.raises(InputError, match="outside the data folders"):
        list_files(inside, inside, on_manifest=seen.append)
    assert not seen
