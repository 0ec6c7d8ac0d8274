import errno
import json
import os
import stat
from pathlib import Path

import pytest

from elastic_cp import ElasticError, InputError, generate
from elastic_cp.client.results.staging_folder import check_destination, staged, write_whole


def summary(job):
    return json.dumps({"software_version": "0", "job": job, "modes": ["card", "a/b"]})


def publish(folder, text, overwrite=False):
    with staged(folder, overwrite) as staging:
        (staging / "result/factors").mkdir()
        (staging / "result/result.json").write_text(summary(text))


def test_a_result_is_replaced_only_when_asked(tmp_path):
    out = tmp_path / "new" / "out"
    publish(out, "first")
    with pytest.raises(InputError, match="--overwrite"):
        publish(out, "second")
    publish(out, "third", overwrite=True)
    assert (out / "result.json").read_text() == summary("third")
    assert list(out.parent.iterdir()) == [out]


def test_an_interrupted_export_leaves_the_earlier_result_and_nothing_else(tmp_path):
    publish(tmp_path / "out", "first")
    with pytest.raises(KeyboardInterrupt), staged(tmp_path / "out", overwrite=True) as staging:
        (staging / "result/result.json").write_text("half")
        raise KeyboardInterrupt
    assert (tmp_path / "out/result.json").read_text() == summary("first")
    assert list(tmp_path.iterdir()) == [tmp_path / "out"]


def test_a_result_that_appears_meanwhile_is_kept(tmp_path):
    with pytest.raises(InputError, match="already holds"), staged(tmp_path / "out", overwrite=False):
        publish(tmp_path / "out", "quicker")
    assert (tmp_path / "out/result.json").read_text() == summary("quicker")


def test_the_users_own_files_are_never_overwritten(tmp_path):
    publish(tmp_path / "out", "first")
    (tmp_path / "out/notes.txt").write_text("mine")
    for place, cause in {".": "not a result", "out": "notes", "out/notes.txt": "a file"}.items():
        with pytest.raises(InputError, match=cause):
            check_destination(tmp_path / place, overwrite=True)
    with pytest.raises(InputError, match="not a folder"):
        check_destination(tmp_path / "out/notes.txt/deeper", overwrite=True)


@pytest.mark.parametrize(
    "mine",
    [
        "factors/notes.txt",
        "factors/card/notes.txt",
        "factors/card/mine.parquet",
        "factors/card/part-000002.parquet/inner",
        "factors/a/b/part-000000.parquet",
        "factors/mine/part-000000.parquet",
        "previous/mine.parquet",
        "report.html",
        ".hidden",
    ],
)
def test_a_file_of_the_users_is_found_at_any_depth(tmp_path, mine):
    def add(name):
        (out / name).parent.mkdir(parents=True, exist_ok=True)
        (out / name).write_text("kept")

    publish(out := tmp_path / "out", "first")
    for own in (
        "factors/card/part-000000.parquet",
        "factors/a%2Fb/part-000001.parquet",
        "previous/a%2Fb.parquet",
    ):
        add(own)
    check_destination(out, overwrite=True)
    add(mine)
    with pytest.raises(InputError, match="would delete"):
        publish(out, "second", overwrite=True)
    assert (out / mine).read_text() == "kept"


def test_another_programs_folder_of_the_same_shape_is_no_result(tmp_path):
    (tmp_path / "factors").mkdir()
    (tmp_path / "result.json").write_text("{}")
    with pytest.raises(InputError, match="not a result"):
        check_destination(tmp_path, overwrite=True)


@pytest.mark.parametrize("url", ["gs://bucket/x", "hdfs:///x", "abfss://box/x"])
def test_a_url_does_not_become_a_local_folder(result, tmp_path, monkeypatch, url):
    monkeypatch.chdir(tmp_path)
    for write in (lambda: publish(Path(url), ""), lambda: result.report(url), lambda: generate(url, 100, 10)):
        with pytest.raises(InputError, match="is a URL"):
            write()
    assert os.listdir() == ["out"]


def test_every_name_on_the_way_to_a_result_is_synced(tmp_path, monkeypatch):
    synced, out = set(), tmp_path / "new/newer/out"
    monkeypatch.setattr(os, "fsync", lambda descriptor: synced.add(os.fstat(descriptor).st_ino))
    publish(out, "first")
    assert synced == {path.stat().st_ino for path in (tmp_path, *tmp_path.rglob("*"))}


def test_a_drive_may_refuse_to_sync_folders_but_not_files(tmp_path, monkeypatch):
    def refuse(descriptor):
        if is_refused(os.fstat(descriptor).st_mode):
            raise OSError(errno.EINVAL, "Invalid argument")

    monkeypatch.setattr(os, "fsync", refuse)
    is_refused = stat.S_ISDIR
    publish(tmp_path / "out", "first")
    is_refused = stat.S_ISREG
    with pytest.raises(ElasticError, match="cannot write"):
        publish(tmp_path / "out", "second", overwrite=True)
    assert (tmp_path / "out/result.json").read_text() == summary("first")


def test_a_file_is_written_through_a_link_and_replaces_nothing_but_a_file(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    os.mkfifo("pipe")
    os.symlink("page", "link")
    write_whole(Path("link"), "text", Path.exists, "page")
    assert Path("page").read_text() == "text"
    for place, cause in {".": "a folder", "pipe": "a device", "page/deeper": "cannot write"}.items():
        with pytest.raises(InputError, match=cause):
            write_whole(Path(place), "other", Path.exists, "page")
    assert sorted(os.listdir()) == ["link", "page", "pipe"] and Path("pipe").is_fifo()
