"""Clients that are killed outright, or forked."""

import os
import signal
import subprocess
import sys

import pytest

from elastic_cp import Result, verify
from elastic_cp.cluster import local
from tests.cli.running import COMMAND, MODES, TAP_MODES
from tests.cluster import spread_node
from tests.cluster.waiting import eventually, found_in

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
    ("overwrites", "renames", "left"),
    [(False, 0, None), (True, 0, "old"), (True, 1, "old"), (True, 2, "new")],
)
def test_a_killed_export_leaves_a_whole_result_in_place_and_nothing_else(
    cluster, jobs, taps_csv, tmp_path, overwrites, renames, left
):
    out = tmp_path / "out"
    if overwrites:
        jobs["old"].export(out)
    assert run_script(KILLED_EXPORT, cluster.config.path, jobs["new"].id, out, renames) == -signal.SIGKILL

    eventually(lambda: list(tmp_path.iterdir()) == ([out] if left else []))
    if left:
        assert Result(out).summary.job == jobs[left].id and verify(out, taps_csv).agrees
    assert jobs["new"].export(out, overwrite=True).converged


@pytest.mark.parametrize("command", ["fit", "demo"])
def test_a_killed_command_leaves_neither_its_cluster_nor_its_input(command, taps_csv, tmp_path):
    arguments = [taps_csv, *MODES, "--rank", "2"] if command == "fit" else []
    with subprocess.Popen(
        [*COMMAND, command, *arguments, "--out", tmp_path / "out"],
        env=os.environ | {"TMPDIR": str(tmp_path)},
        start_new_session=True,
    ) as client:
        eventually(lambda: found_in(tmp_path, "*/*/nodes"))
        os.killpg(client.pid, signal.SIGKILL)
    eventually(lambda: not any(tmp_path.iterdir()))


def test_a_client_with_few_open_files_exports_from_more_nodes_than_that(taps_csv, tmp_path):
    with local.temporary(48, tmp_path, entry=spread_node.ENTRY) as folder:
        arguments = ["fit", taps_csv, *MODES, "--rank", 2, "--cluster", folder, "--out", tmp_path / "out"]
        subprocess.run(
            ["sh", "-c", 'ulimit -n 64; exec "$@"', "sh", *COMMAND, *map(str, arguments)], check=True
        )
    assert verify(tmp_path / "out", taps_csv).agrees


def test_a_forked_process_opens_its_own_cluster_and_leaves_its_parents_working(cluster, jobs, tmp_path):
    assert run_script(FORKED_EXPORT, cluster.config.path, jobs["new"].id, tmp_path / "out") == 0
    assert Result(tmp_path / "out").converged


def test_a_script_that_never_closes_its_cluster_ends_quietly(cluster):
    script = "import sys, elastic_cp; cluster = elastic_cp.Cluster(sys.argv[1]); cluster.jobs()"
    ended = subprocess.run([sys.executable, "-c", script, cluster.config.path], capture_output=True)
    assert (ended.returncode, ended.stderr) == (0, b"")
