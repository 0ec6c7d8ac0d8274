"""What ends a wait, and what does not."""

import threading
import time
from concurrent.futures import Future

import pytest
from msgspec.structs import replace

from elastic_cp import Cluster, ElasticError, JobFailed
from elastic_cp.client.api import job as job_module
from tests.cli.running import ENDLESS, TAP_MODES


def test_a_client_that_was_suspended_does_not_take_its_own_sleep_for_a_stall(cluster, taps_csv, monkeypatch):
    (job := cluster.submit(taps_csv, 2, modes=TAP_MODES)).wait()
    look_at = job_module.look_at

    async def suspended(*given, **options):
        monkeypatch.undo()
        record, status = await look_at(*given, **options)
        time.sleep(5.5)  # Nothing on the loop runs, and the wait for the leader runs out.
        return record, replace(status, state="stalled", ended=False, reason="no answer")

    monkeypatch.setattr(job_module, "look_at", suspended)
    assert job.wait(stall_timeout=5).state == "converged"


def test_a_job_that_is_deleted_meanwhile_is_no_bad_input(cluster, taps_csv):
    job = cluster.submit(taps_csv, 2, modes=TAP_MODES, **ENDLESS)
    with pytest.raises(JobFailed, match="was deleted"):
        job.wait(on_status=lambda _: job.delete())


def test_closing_a_cluster_ends_another_threads_wait(cluster, taps_csv):
    job, is_waiting, outcome = (
        cluster.submit(taps_csv, 2, modes=TAP_MODES, **ENDLESS),
        threading.Event(),
        Future(),
    )

    def wait(waited):
        try:
            waited.wait(on_status=lambda status: status.state == "running" and is_waiting.set())
        except ElasticError as error:
            outcome.set_result(str(error))

    with Cluster(cluster.config.path) as own:
        threading.Thread(target=wait, args=[own.job(job.id)], daemon=True).start()
        is_waiting.wait()
    job.delete()
    assert "has been closed" in outcome.result(60)
