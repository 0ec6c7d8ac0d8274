"""Disks with room for all that a job keeps at once must not refuse it."""

import os

from elastic_cp import Cluster, generate
from elastic_cp.protocol.load.room import VERSIONS_AT_ONCE
from tests.cluster.waiting import found_in

DISK_BYTES = 9_000_000
SMALL_DISKS = f"""
import shutil, sys
usage = shutil.disk_usage
def small(path):
    is_for_ledger = ".ledger." in sys._getframe(1).f_globals["__name__"]
    return usage(path) if is_for_ledger else usage(path)._replace(total={DISK_BYTES}, free={DISK_BYTES})
shutil.disk_usage = small
"""


def fit_in(folder, data):
    with Cluster.up(folder, 1) as cluster:
        try:
            cluster.submit(data, 32, seed=0).wait()
        finally:
            cluster.down()


def most_at_once(folder):
    """The bytes of a finished job's files, if it kept the most versions, each like its last."""
    files = [path for path in found_in(folder, "**/*-*-*/*") if path.is_file()]
    versions = [path for path in files if path.parent.name.endswith("-version")]
    last = max(path.parent.name for path in versions)
    version = sum(path.stat().st_size for path in versions if path.parent.name == last)
    return VERSIONS_AT_ONCE * version + sum(path.stat().st_size for path in files if path not in versions)


def test_a_job_is_accepted_by_disks_that_hold_all_that_it_keeps(tmp_path, monkeypatch):
    generate(week := tmp_path / "week", 20000, 200)
    fit_in(tmp_path / "roomy", week)
    assert most_at_once(tmp_path / "roomy") < DISK_BYTES
    (tmp_path / "sitecustomize.py").write_text(SMALL_DISKS)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    fit_in(tmp_path / "small", week)
