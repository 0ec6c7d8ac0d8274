"""A command replaces only what a command wrote, keeps it as private as it was, and leaves no half of it."""

import datetime
import errno
import fcntl
import os
import shutil
import stat
import subprocess
import sys

import pytest

from elastic_cp import ElasticError, InputError
from elastic_cp.client import scratch
from elastic_cp.client.results.staging_folder import check_destination, staged
from elastic_cp.client.results.summary import Origin
from tests.client.commuters import LABELS, WEIGHTS, matrices
from tests.client.handmade import random_matrices, write_result
from tests.client.test_staging import publish
from tests.cluster.waiting import eventually, found_in

WARM = Origin("", "earlier", 1, WEIGHTS, [])


@pytest.mark.parametrize(
    ("mine", "changes"),
    [
        ("previous/fare.parquet", {}),
        ("previous/rider.parquet", {"warm_start": WARM}),
        ("previous/fare.parquet", {"warm_start": WARM, "omitted_modes": ["fare"]}),
        ("factors/fare/part-000000.parquet", {"omitted_modes": ["fare"]}),
    ],
)
def test_a_file_that_this_export_cannot_have_written_is_the_users(tmp_path, mine, changes):
    write_result(out := tmp_path / "out", LABELS, matrices(), WEIGHTS, **changes)
    shutil.rmtree(out / "factors")
    check_destination(out, overwrite=True)
    (out / mine).parent.mkdir(parents=True)
    (out / mine).write_text("mine")
    with pytest.raises(InputError, match="would delete"):
        check_destination(out, overwrite=True)


def test_a_private_folder_and_a_private_report_stay_so(result, tmp_path):
    (out := tmp_path / "private").mkdir(0o700)
    for _ in range(2):
        with staged(out, overwrite=True) as staging:
            assert stat.S_IMODE(staging.stat().st_mode) == 0o700
            shutil.copy(result.path / "result.json", staging / "result")
        assert stat.S_IMODE(out.stat().st_mode) == 0o700
    result.report().chmod(0o600)
    assert stat.S_IMODE(result.report().stat().st_mode) == 0o600


def test_the_draft_of_a_report_blocks_no_export(tmp_path):
    publish(out := tmp_path / "out", "first")
    (left := out / scratch._new_name()).mkdir()
    (left / "draft").write_text("page")
    publish(out, "second", overwrite=True)
    assert sorted(os.listdir(out)) == ["factors", "result.json"]
    (out / scratch._new_name() / "aside/another-result").mkdir(parents=True)
    with pytest.raises(InputError, match="would delete"):
        publish(out, "third", overwrite=True)


def test_a_report_is_synced_with_its_name(result, monkeypatch):
    synced = set()
    monkeypatch.setattr(os, "fsync", lambda descriptor: synced.add(os.fstat(descriptor).st_ino))
    assert {result.report().stat().st_ino, result.path.stat().st_ino} <= synced


@pytest.mark.parametrize("name", ["result.json", "part-000000.parquet"])
def test_a_write_error_that_only_the_writers_descriptor_sees_fails_the_copy(result, monkeypatch, name):
    def sync(descriptor):
        is_writer = fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_ACCMODE != os.O_RDONLY
        inodes = {path.stat().st_ino for path in found_in(result.path.parent, f".*/**/{name}")}
        if is_writer and os.fstat(descriptor).st_ino in inodes:
            raise OSError(errno.EIO, "Input/output error")

    monkeypatch.setattr(os, "fsync", sync)
    with pytest.raises(ElasticError, match="Input/output error"):
        result.strip(result.path.with_name("shared"))
    assert os.listdir(result.path.parent) == ["out"]


OVERWRITE = """
import os, pathlib, shutil, sys, psutil
from tests.client.test_staging import publish

def remove_half(folder, **_):
    next(folder.glob("*/out/result.json")).unlink()
    if sys.argv[2] == "interrupt":
        raise SystemExit(9)
    if sys.argv[2] == "power":
        psutil.Process().children()[0].kill()
    os._exit(9)

shutil.rmtree = remove_half
publish(pathlib.Path(sys.argv[1]), "second", overwrite=True)
"""


@pytest.mark.parametrize("fault", ["interrupt", "kill", "power"])
def test_a_replaced_result_that_is_half_deleted_goes_and_never_returns(tmp_path, fault):
    publish(out := tmp_path / "out", "first")
    assert subprocess.run([sys.executable, "-c", OVERWRITE, out, fault]).returncode == 9
    out.rename(tmp_path / "kept")
    if fault == "power":
        with scratch.scratch(tmp_path):
            pass
    eventually(lambda: os.listdir(tmp_path) == ["kept"])


def test_a_copy_without_the_dates_names_none(tmp_path):
    days = [datetime.date(2025, 3, day) for day in (10, 11, 12)]
    labels, origin = LABELS | {"date": days}, Origin("", "earlier", 1, WEIGHTS, days[:2])
    result = write_result(
        tmp_path / "out", labels, random_matrices(labels, 2), WEIGHTS, dates=days, warm_start=origin
    )
    assert "2025-03" not in (result.strip(tmp_path / "a", omit=["date"]).path / "result.json").read_text()
    assert result.strip(tmp_path / "b", public="date").summary.dates == days
