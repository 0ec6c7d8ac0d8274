"""An export says what its own version says, and a client's callbacks and children do it no harm."""

import itertools
import json
import subprocess
import sys
import threading

import pyarrow as pa
import pyarrow.compute as pc
import pytest
from msgspec.structs import replace

from elastic_cp import ElasticError, InputError, Result, Stalled, assign
from elastic_cp.client.api import description, exporter
from elastic_cp.client.api import job as job_module
from elastic_cp.client.results.spread import spread_of
from elastic_cp.protocol.access.file_download import ExportStalled
from elastic_cp.protocol.core.ports import Unreachable
from elastic_cp.protocol.storage.messages import Get
from elastic_cp.tensor.days import calendar
from tests.cli.running import TAP_MODES, taps
from tests.cluster.waiting import found_in


@pytest.fixture(scope="module")
def cold(cluster, taps_csv, tmp_path_factory):
    job = cluster.submit(taps_csv, 3, modes=TAP_MODES)
    return job, job.finish(tmp_path_factory.mktemp("cold") / "out")


@pytest.fixture(scope="module")
def warm(cluster, cold):
    (job := cluster.submit(taps(1), warm_start=cold[1])).wait()
    return job


def cut_off_warm_rows(cluster, monkeypatch, refusals):
    call = cluster._control.network.call

    async def unless_warm(address, request):
        if isinstance(request, Get) and "/warm/" in request.name and next(refusals, False):
            raise Unreachable(address)
        return await call(address, request)

    monkeypatch.setattr(cluster._control.network, "call", unless_warm)


def test_a_warm_export_waits_for_the_rows_that_it_started_from(cluster, warm, tmp_path, monkeypatch):
    first = warm.export(tmp_path / "first")
    cut_off_warm_rows(cluster, monkeypatch, iter([True] * 8))
    second = warm.export(tmp_path / "second")
    assert second.summary.similarities == first.summary.similarities != []
    assert second.previous_factor("station") == first.previous_factor("station")


def test_a_warm_export_without_those_rows_stalls_and_writes_nothing(cluster, warm, tmp_path, monkeypatch):
    cut_off_warm_rows(cluster, monkeypatch, itertools.repeat(True))
    with pytest.raises(Stalled, match="warm-started"):
        warm.export(tmp_path / "out", stall_timeout=0)
    assert not list(tmp_path.iterdir())


def test_labels_that_are_left_out_are_not_kept_from_the_earlier_result(cluster, cold, tmp_path):
    (listed := tmp_path / "list.txt").write_text("Zoo\n")
    job = cluster.submit(taps(1), warm_start=cold[1], leave_out={"station": listed})
    stations = job.finish(tmp_path / "out").previous_factor("station")["label"].to_pylist()
    assert len(stations) == 5 and "Zoo" not in stations


def test_an_export_that_is_overtaken_does_not_answer_with_the_other_job(cold, warm, tmp_path, monkeypatch):
    staged = exporter.staged

    class Overtaken:
        def __init__(self, *given):
            self._inner = staged(*given)

        def __enter__(self):
            return self._inner.__enter__()

        def __exit__(self, *error):
            self._inner.__exit__(*error)
            monkeypatch.undo()
            warm.export(tmp_path / "out", overwrite=True)

    monkeypatch.setattr(exporter, "staged", Overtaken)
    with pytest.raises(ElasticError, match="another export has replaced it"):
        cold[0].export(tmp_path / "out")


def test_a_file_that_a_node_wrote_is_missed_if_it_goes(cold, tmp_path):
    def lose_parts(status):
        for path in found_in(tmp_path, ".*/result/factors/card/*") if status.phase_done == 1 else ():
            path.unlink()

    with pytest.raises(ElasticError, match="was written, and is not there"):
        cold[0].export(tmp_path / "out", on_status=lose_parts)
    assert not list(tmp_path.iterdir())


def test_a_callback_may_ask_the_cluster(cold, tmp_path):
    job, versions = cold[0], []

    def ask(_):
        assert threading.current_thread() is threading.main_thread()  # On the loop's, it would hang.
        versions.append(job.versions())

    job.export(tmp_path / "out", on_status=ask)
    assert versions and versions[-1] == job.versions()


def test_a_trace_replaces_only_a_trace(cold, tmp_path):
    job, result = cold
    for _ in range(2):
        job.trace(tmp_path / "trace.json")
    assert json.loads((tmp_path / "trace.json").read_text())["traceEvents"]
    (tmp_path / "taps.csv").write_text("mine")
    for mine in (tmp_path / "taps.csv", result.path / "result.json"):
        before = mine.read_bytes()
        with pytest.raises(InputError, match="is not an earlier trace"):
            job.trace(mine)
        assert mine.read_bytes() == before


def test_a_failed_assignment_leaves_no_job(cluster, cold, taps_csv, tmp_path):
    before = {each.job for each in cluster.jobs()}
    (bad := tmp_path / "bad.csv").write_text(taps_csv.read_text() + "C1,,2025-03-03 08:00:00,pass\n")
    with pytest.raises(InputError):
        assign(cold[1], bad, out=tmp_path / "out", cluster=cluster)
    assert {each.job for each in cluster.jobs()} == before


FORK = """
import elastic_cp, os, signal, sys

cluster = elastic_cp.Cluster(sys.argv[1])
result = elastic_cp.fit({"a": [1, 2, 2], "b": [1, 1, 2]}, 1, modes=["a", "b"], cluster=cluster)
if not (child := os.fork()):
    signal.alarm(120)
    try:
        cluster.jobs()
    except elastic_cp.ElasticError:
        cluster = elastic_cp.Cluster(sys.argv[1])
        sys.exit(not cluster.jobs())
    sys.exit(1)
assert os.waitpid(child, 0)[1] == 0
assert len(result.matrix("a")) == 2 and cluster.jobs()
"""


def test_a_forked_child_leaves_its_parents_fit_and_cluster_alone(cluster):
    subprocess.run([sys.executable, "-c", FORK, cluster.config.path], check=True)


def but_for_times(folder):
    files = {path.relative_to(folder): path.read_bytes() for path in folder.rglob("*.parquet")}
    return files, json.loads((folder / "result.json").read_text()) | {"seconds": None}


@pytest.mark.parametrize("omit", [(), ("station",)])
@pytest.mark.parametrize("fails_at_first", [False, True])
def test_what_is_prepared_beside_a_fit_is_what_a_later_export_writes(
    cluster, cold, tmp_path, monkeypatch, omit, fails_at_first
):
    job = cluster.submit(taps(1), warm_start=cold[1])
    job.wait()
    look_at, described, calls = job_module.look_at, description._described, []

    async def still_running(control, id, *_, **__):
        record, status = await look_at(control, id)
        if not calls:
            return replace(record, state="running"), replace(status, state="running", ended=False)
        return record, status

    async def counted(*given):
        calls.append(job.has_succeeded)
        if fails_at_first and len(calls) == 1:
            raise ExportStalled("no copy can be reached")
        return await described(*given)

    with monkeypatch.context() as patched:
        patched.setattr(job_module, "look_at", still_running)
        patched.setattr(description, "_described", counted)
        job.finish(tmp_path / "early", omit=omit)
    assert calls == [False] + [True] * fails_at_first
    job.export(tmp_path / "late", omit=omit)
    assert but_for_times(tmp_path / "early") == but_for_times(tmp_path / "late")


@pytest.mark.parametrize("is_warm", [False, True])
def test_a_report_reads_no_card_and_says_what_the_cards_do(cluster, cold, tmp_path, monkeypatch, is_warm):
    week = taps(1, riders=601)
    giant = week.filter(pc.equal(week["card"], week["card"][0]))
    start = {"warm_start": cold[1]} if is_warm else {"rank": 3, "modes": TAP_MODES}
    result = cluster.submit(pa.concat_tables([week, *[giant] * 60]), **start).finish(tmp_path / "out")
    uncounted = Result(result.path)
    uncounted.summary = replace(result.summary, spread={})
    kept, read = result.summary.spread["card"], spread_of(uncounted, "card")
    assert (kept.members, kept.heavy) == (read.members, read.heavy)
    assert kept.effective == pytest.approx(read.effective, abs=0.011)
    assert sorted(count for count, _ in kept.heavy) == [0, 0, 1] and len(set(kept.members)) > 1
    page, stored = uncounted.report().read_text(), Result.stored
    monkeypatch.setattr(calendar, "MOST_DATES", 500)  # Fewer labels are looked at, since they may be dates.
    monkeypatch.setattr(Result, "stored", lambda own, mode: mode != "card" and stored(own, mode))
    assert result.report().read_text() == page


def test_an_export_without_the_cards_does_not_count_them(cold, tmp_path):
    assert cold[0].export(tmp_path / "out", omit=["card"]).summary.spread["card"].heavy is None
