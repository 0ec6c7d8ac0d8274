"""Clients that are killed outright, or forked."""

import re
import signal
import subprocess
import sys

import pytest

from elastic_cp import Result, verify
from tests.cli.running import TAP_MODES

KILLED_EXPORT = """
import pathlib, signal, sys
from elastic_cp import Cluster

cluster, job, out, renames = sys.argv[1:]
rename, left = pathlib.Path.rename, int(renames)

def die_when_due():
    if not left:
        signal.raise_signal(signal.SIGKILL)

def counted_rename(path, target):
    global left
    if path.parent != pathlib.Path(out).parent and target != pathlib.Path(out):
        return rename(path, target)
    die_when_due()
    renamed, left = rename(path, target), left - 1
    die_when_due()
    return renamed

pathlib.Path.rename = counted_rename
Cluster(cluster).job(job).export(out, overwrite=True)
"""

FORKED_EXPORT = """
import multiprocessing, sys
from elastic_cp import Cluster

path, job, out = sys.argv[1:]

def export():
    with Cluster(path) as own:
        own.job(job).export(out)

with Cluster(path) as cluster:
    assert cluster.nodes()
    child = multiprocessing.get_context("fork").Process(target=export)
    child.start()
    child.join()
    assert child.exitcode == 0 and cluster.nodes() and cluster.job(job).status().ended
"""


@pytest.fixture(scope="module")
def jobs(cluster, taps_csv):
    jobs = {name: cluster.submit(taps_csv, 2, modes=TAP_MODES) for name in ("old", "new")}
    for job in jobs.values():
        job.wait()
    return jobs


def run_script(script, *arguments):
    return subprocess.run([sys.executable, "-c", script, *map(str, arguments)]).returncode


@pytest.mark.parametrize(
    ("overwrites", "renames", "results"),
    [
        (False, 0, {}),
        (True, 0, {"out": "old"}),
        (True, 1, {".out.replaced": "old"}),
        (True, 2, {".out.replaced": "old", "out": "new"}),
    ],
)
def test_a_killed_export_leaves_whole_results_and_a_partial_folder(
    cluster, jobs, taps_csv, tmp_path, overwrites, renames, results
):
    out = tmp_path / "out"
    if overwrites:
        jobs["old"].export(out)
    assert run_script(KILLED_EXPORT, cluster.config.path, jobs["new"].id, out, renames) == -signal.SIGKILL

    left = {re.sub(r"\.[0-9a-f]{16}", "", path.name): path for path in tmp_path.iterdir()}
    assert left.keys() == {".out.partial", *results}
    for name, job in results.items():
        result = Result(left[name])
        assert result.summary.job == jobs[job].id and verify(result, taps_csv).agrees
    assert jobs["new"].export(out, overwrite=True).converged


def test_a_forked_process_opens_its_own_cluster_and_leaves_its_parents_working(cluster, jobs, tmp_path):
    assert run_script(FORKED_EXPORT, cluster.config.path, jobs["new"].id, tmp_path / "out") == 0
    assert Result(tmp_path / "out").converged
