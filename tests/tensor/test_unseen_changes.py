"""Input that is not what it seems, by signs that a reader hardly has."""

import mmap
import subprocess
import time

import pytest

from elastic_cp import InputError, fit, inspect
from elastic_cp.protocol.core.records import Source
from elastic_cp.protocol.load.notes import Notes
from elastic_cp.tensor.source import InputFile
from tests.cli.dataset_support import FITTED, STORED, day, taps, write


def test_without_an_id_rows_count_if_each_files_own_repeats_explain_those_between(tmp_path):
    """Companions who are partitioned to two files give the same bytes."""
    rows = [{name: row[name] for name in STORED} for row in taps(0, 10_000)]
    write(tmp_path / "a.csv", rows[:5000] + rows[:100])
    write(tmp_path / "b.csv", rows[4950:] + rows[-100:])
    assert inspect(tmp_path, modes=FITTED).rows == 10_250


@pytest.mark.parametrize("late", [0, 5])
def test_a_missing_file_is_noticed_behind_its_late_rows(tmp_path, late):
    write(tmp_path / "0.csv", taps(0))
    write(tmp_path / "2.csv", taps(1)[:late] + taps(2))
    with pytest.raises(InputError, match=str(day(1))):
        fit(tmp_path, 1, modes=FITTED, since=day(0), until=day(2))


def test_a_write_through_a_mapping_that_is_dirty_already_is_noticed(tmp_path):
    if (
        subprocess.check_output(["stat", "--file-system", "--format=%T", tmp_path], text=True).strip()
        == "tmpfs"
    ):
        pytest.skip("tmpfs never writes a page back")
    path, notes = write(tmp_path / "a.csv", taps(0)), Notes()
    with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapped:
        mapped[-2:-1] = b"1"
        notes.stamped(Source(InputFile(path=str(path), size=0, mtime_ns=0, fingerprint="", pieces=1, rows=1)))
        before = path.stat()
        time.sleep(0.05)  # Longer than a tick of the clock.
        mapped[-2:-1] = b"2"
        assert path.stat().st_mtime_ns > before.st_mtime_ns
