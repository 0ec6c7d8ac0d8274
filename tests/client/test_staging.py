import errno
import os
import stat
from pathlib import Path

import pytest

from elastic_cp import ElasticError, InputError
from elastic_cp.client.results.staging import check_destination, staged, write_whole


def publish(folder, text, overwrite=False):
    with staged(folder, overwrite) as staging:
        (staging / "result/factors").mkdir()
        (staging / "result/result.json").write_text(text)


def test_a_result_is_replaced_only_when_asked(tmp_path):
    out = tmp_path / "new" / "out"
    publish(out, "first")
    with pytest.raises(InputError, match="--overwrite"):
        publish(out, "second")
    publish(out, "third", overwrite=True)
    assert (out / "result.json").read_text() == "third"
    assert list(out.parent.iterdir()) == [out]


def test_an_interrupted_export_leaves_the_earlier_result_and_nothing_else(tmp_path):
    publish(tmp_path / "out", "first")
    with pytest.raises(KeyboardInterrupt), staged(tmp_path / "out", overwrite=True) as staging:
        (staging / "result/result.json").write_text("half")
        raise KeyboardInterrupt
    assert (tmp_path / "out/result.json").read_text() == "first"
    assert list(tmp_path.iterdir()) == [tmp_path / "out"]


def test_a_result_that_appears_meanwhile_is_kept(tmp_path):
    with pytest.raises(InputError, match="already holds"), staged(tmp_path / "out", overwrite=False):
        publish(tmp_path / "out", "quicker")
    assert (tmp_path / "out/result.json").read_text() == "quicker"


def test_the_users_own_files_are_never_overwritten(tmp_path):
    publish(tmp_path / "out", "first")
    (tmp_path / "out/notes.txt").write_text("mine")
    for place, cause in {".": "not a result", "out": "notes", "out/notes.txt": "a file"}.items():
        with pytest.raises(InputError, match=cause):
            check_destination(tmp_path / place, overwrite=True)
    with pytest.raises(InputError, match="not a folder"):
        check_destination(tmp_path / "out/notes.txt/deeper", overwrite=True)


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
    assert (tmp_path / "out/result.json").read_text() == "first"


def test_a_file_is_written_through_a_link_and_replaces_nothing_but_a_file(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    os.mkfifo("pipe")
    os.symlink("page", "link")
    write_whole(Path("link"), "text")
    assert Path("page").read_text() == "text"
    for place, cause in {".": "a folder", "pipe": "a device", "page/deeper": "cannot write"}.items():
        with pytest.raises(InputError, match=cause):
            write_whole(Path(place), "other")
    assert sorted(os.listdir()) == ["link", "page", "pipe"] and Path("pipe").is_fifo()
