"""A listing names every file of the input or raises, and names no superseded one."""

import errno
import glob
import json
import os
import random

import pytest

from elastic_cp.errors import InputError
from elastic_cp.tensor.input import search
from elastic_cp.tensor.input.files import list_files

PATTERNS = ["taps", "taps/*", "taps/**", "taps/*/*.csv", "taps/**/*.csv", "taps/*/a.csv", "t*/day-?/*"]


def table(path):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text("a,b\nx,y\n")
    return path


def names(pattern, allowed=None):
    return [file.path for file in list_files([str(pattern)], allowed)]


def spoil(monkeypatch, folder, code):
    """Every look into the folder fails, as on a dead disk. Root may read anything, so no mode can do it."""

    def failing(call, on_itself):
        def look(path=".", **options):
            if str(path).startswith(f"{folder}/") or (on_itself and str(path) == str(folder)):
                raise OSError(code, os.strerror(code))
            return call(path, **options)

        return look

    for name in ("stat", "lstat", "scandir", "listdir"):
        monkeypatch.setattr(os, name, failing(getattr(os, name), name.endswith("dir")))


@pytest.mark.parametrize("code", [errno.EIO, errno.ESTALE, errno.EACCES])
@pytest.mark.parametrize("spoilt", ["", "taps", "taps/day-2"])
@pytest.mark.parametrize("pattern", PATTERNS)
def test_a_folder_that_cannot_be_read_is_not_an_empty_one(tmp_path, monkeypatch, pattern, spoilt, code):
    for day in (1, 2):
        table(tmp_path / f"taps/day-{day}/a.csv")
    assert len(names(tmp_path / pattern)) == 2
    with monkeypatch.context() as patch, pytest.raises(InputError, match=os.strerror(code)):
        spoil(patch, tmp_path / spoilt, code)
        names(tmp_path / pattern)


@pytest.mark.parametrize("pattern", [*PATTERNS, "taps/day-2/week", "taps/day-2/week/*.csv"])
def test_a_link_to_a_disk_that_is_not_mounted_is_not_an_empty_folder(tmp_path, pattern):
    table(tmp_path / "taps/day-1/a.csv")
    (tmp_path / "taps/day-2").symlink_to(tmp_path / "unmounted")
    with pytest.raises(InputError, match=r"day-2: .* broken link"):
        names(tmp_path / pattern)


def test_a_glob_is_not_stopped_by_what_it_does_not_name(tmp_path, monkeypatch):
    wanted = table(tmp_path / "taps/day-1/a.csv")
    for other in ("_temporary", "private"):
        table(tmp_path / "taps" / other / "a.csv")
    (tmp_path / "taps/day-1/latest.log").symlink_to("gone")
    (tmp_path / "taps/day-1/again").symlink_to(".")
    spoil(monkeypatch, tmp_path / "taps/_temporary", errno.EACCES)
    spoil(monkeypatch, tmp_path / "taps/private", errno.EACCES)
    assert names(tmp_path / "taps/day-*/**/*.csv") == [str(wanted)]
    assert names(tmp_path / "taps/day-*/nothing/*.csv") == names(wanted / "below") == []


@pytest.mark.parametrize("seed", range(20))
def test_a_glob_names_what_the_standard_library_finds(tmp_path, seed):
    draw = random.Random(seed)
    for _ in range(25):
        folders = draw.choices(["a", "ab", "b", ".h"], k=draw.randrange(4))
        table(tmp_path.joinpath(*folders, draw.choice(["a.csv", "b.csv", "ab.tsv"])))
    for _ in range(20):
        parts = draw.choices(["*", "**", "a", "a*", "?", "[ab]", ".h"], k=draw.randrange(4))
        pattern = str(tmp_path.joinpath(*parts, draw.choice(["*.csv", "a.csv", "?b.*"])))
        assert names(pattern) == sorted(set(glob.glob(pattern, recursive=True))), pattern


@pytest.mark.parametrize("pattern", ["*.csv", "**/*.csv", "", "a.csv"])
def test_brackets_in_the_name_of_a_folder_that_exists_are_no_wildcard(tmp_path, pattern):
    wanted = table(tmp_path / "Project [2025]/a.csv")
    table(tmp_path / "Project 2/a.csv")
    assert names(wanted.parent / pattern, [str(wanted.parent)]) == [str(wanted)]
    assert search.matches(str(wanted.parent / pattern), str(wanted))


def test_a_listing_does_not_look_at_other_data_folders(tmp_path, monkeypatch):
    wanted, looked = table(tmp_path / "own/week/a.csv"), []
    (tmp_path / "results").mkdir()
    lstat = os.lstat
    monkeypatch.setattr(os, "lstat", lambda path, **how: looked.append(str(path)) or lstat(path, **how))
    assert names(wanted.parent, [str(tmp_path / "results"), str(tmp_path / "own")]) == [str(wanted)]
    assert looked and str(tmp_path / "results") not in looked


@pytest.mark.parametrize("pattern", ["own", "own/day=1", "own/day=1/a.csv", "own/*/*.csv"])
def test_nor_does_the_search_for_manifests_above_it(tmp_path, monkeypatch, pattern):
    wanted, looked = table(tmp_path / "own/day=1/a.csv"), []
    (tmp_path / "results").mkdir()
    lstat = os.lstat
    monkeypatch.setattr(os, "lstat", lambda path, **how: looked.append(str(path)) or lstat(path, **how))
    listing = search.Search([str(tmp_path / "results"), str(tmp_path / "own")], on_manifest=print)
    assert list(listing.expand(str(tmp_path / pattern))) == [str(wanted)]
    assert looked and str(tmp_path / "results") not in looked


@pytest.mark.parametrize("is_declared", [True, False])
def test_a_manifest_in_an_outer_data_folder_counts_under_any_name(tmp_path, is_declared):
    inner, found = table(tmp_path / "disk/day=1/a.csv").parent, []
    (manifest := tmp_path / "disk" / search.MANIFEST).write_text("{}")
    (tmp_path / "link").symlink_to(tmp_path / "disk")
    allowed = [str(inner), *[str(tmp_path / "link")] * is_declared]
    list(search.Search(allowed, on_manifest=found.append).expand(str(inner)))
    assert [path for path, _ in found] == [str(manifest)] * is_declared


@pytest.mark.parametrize(
    ("link", "target", "pattern"),
    [
        ("this-week", "lake/week=10", "this-week"),
        ("this-week", "lake/week=10", "this-*/*.csv"),
        ("weeks/10", "lake/week=10", "weeks"),
        ("weeks/old.csv", "lake/week=10/old.csv", "weeks"),
        ("current", "hive/delta_0000002_0000002", "current"),
    ],
)
def test_a_link_into_a_lakes_table_is_refused(tmp_path, link, target, pattern):
    for path in ("lake/week=10/old.csv", "lake/_delta_log/0.json", "hive/delta_0000002_0000002/0.csv"):
        table(tmp_path / path)
    (tmp_path / "weeks").mkdir()
    (tmp_path / link).symlink_to(tmp_path / target)
    with pytest.raises(InputError, match="superseded"):
        names(tmp_path / pattern)


def test_a_data_folder_within_a_lakes_table_is_refused(tmp_path):
    week = table(tmp_path / "lake/week=10/old.csv").parent
    (tmp_path / "lake/_delta_log").mkdir()
    with pytest.raises(InputError, match="Delta Lake"):
        names(week, [str(week)])


def part(write_id, number=0):
    return f"part-{number:05}-tid-{write_id}-a1b2-{number}-1-c000.csv"


@pytest.mark.parametrize(
    ("stray", "marks"),
    [
        (part(111), {"_started_111": None}),
        (part(222, 1), {}),
        (part(111), {"_committed_111": ([part(111)], []), "_committed_222": ([part(222)], [part(111)])}),
        (part(111), {"_committed_vacuum5": ([], [part(111)])}),
    ],
    ids=["failed", "a task's second attempt", "overwritten", "half vacuumed"],
)
def test_a_part_that_databricks_does_not_count_is_refused(tmp_path, stray, marks):
    kept = [str(table(tmp_path / name)) for name in (part(222), part(333))]  # The last has lost its marks.
    for name, lists in ({"_started_222": None, "_committed_222": ([part(222)], [])} | marks).items():
        (tmp_path / name).write_text(json.dumps({"added": lists[0], "removed": lists[1]}) if lists else "")
    assert names(tmp_path) == kept
    table(tmp_path / stray)
    for pattern in ("", "*.csv", stray):
        with pytest.raises(InputError, match=f"{stray}.*_committed_"):
            names(tmp_path / pattern)
    assert names(kept[0]) == kept[:1]
