import asyncio
import errno
import fcntl
import os
import sys
from types import SimpleNamespace

import pytest

from elastic_cp.cluster.storage import precedence
from elastic_cp.cluster.storage.disk import FolderDisk

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="needs locks of open files")
DATA = bytes(2 << 20)
OF_A_JOB, OF_A_DATASET = "job/dictionaries/0", "dataset-0/claim/week"


@pytest.fixture
def waits(monkeypatch):
    """The pauses that a writer makes, on a clock that only they move."""
    made = []
    monkeypatch.setattr(precedence, "time", SimpleNamespace(sleep=made.append, monotonic=lambda: sum(made)))
    return made


def write(nodes, node, name):
    (nodes / node).mkdir(exist_ok=True)
    asyncio.run(FolderDisk(nodes / node).write(name, DATA))
    assert (nodes / node / "files" / name).read_bytes() == DATA


@pytest.mark.parametrize(
    ("running", "new", "gives_way"),
    [
        (OF_A_JOB, OF_A_DATASET, True),
        (OF_A_JOB, OF_A_JOB, False),
        (OF_A_DATASET, OF_A_JOB, False),
        (OF_A_DATASET, OF_A_DATASET, False),
    ],
)
def test_only_a_datasets_file_gives_way_and_not_for_ever(
    tmp_path, monkeypatch, waits, running, new, gives_way
):
    fsync, due = os.fsync, [new]

    def write_beside(descriptor):
        if os.fstat(descriptor).st_size == len(DATA) and due:
            write(tmp_path, "other", due.pop())
        fsync(descriptor)

    monkeypatch.setattr(os, "fsync", write_beside)
    write(tmp_path, "node", running)
    most_s = len(DATA) / precedence.SLOWEST_BYTES_PER_S
    assert not due and sum(waits) == (pytest.approx(most_s, abs=0.011) if gives_way else 0)


def test_nobody_gives_way_to_a_file_that_is_written_or_has_failed(tmp_path, waits):
    write(tmp_path, "node", OF_A_JOB)
    with pytest.raises(OSError), precedence.turn(tmp_path, 0, is_first=True):
        raise OSError(errno.EIO, "failed")
    write(tmp_path, "other", OF_A_DATASET)
    assert not waits


def test_a_file_system_without_locks_is_written_all_the_same(tmp_path, monkeypatch, waits):
    def refuse(*_):
        raise OSError(errno.ENOLCK, "No locks available")

    monkeypatch.setattr(fcntl, "fcntl", refuse)
    write(tmp_path, "node", OF_A_JOB)
    write(tmp_path, "node", OF_A_DATASET)
    assert not waits
