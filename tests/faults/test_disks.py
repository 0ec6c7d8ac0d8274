"""Disks are emptied, rolled back, damaged, filled and lost."""

import contextlib

import pytest
import uvloop

from elastic_cp.cluster.ledger.operator_commands import resume_ledger
from tests.cluster.waiting import found_in
from tests.faults.scenario import scenario
from tests.faults.testbed import SCRUBBING, until


@pytest.mark.parametrize("number", [0, 4], ids=["ledger host", "plain machine"])
def test_a_machine_returns_with_an_old_disk_and_then_an_empty_one(tmp_path, number):
    with scenario(tmp_path) as s:
        machine = s.bed.machines[number]
        first = s.held_job(grid=(5, 1, 1, 1))
        backup = s.bed.snapshot(machine)
        s.finish(first)
        second = s.held_job(seed=1)
        with s.bed.restored(machine, backup):
            s.release()
        s.finish(second)
        s.bed.machines.wait_ready()
        with s.bed.emptied(machine):
            assert s.clients.export(first, patience_s=120)
        s.bed.machines.wait_ready()


def test_corrupt_files_are_passed_over(tmp_path):
    with scenario(tmp_path, 3) as s:
        job = s.held_job()
        epoch = s.running(job)["epoch"]
        assert s.bed.corrupt(s.bed.machines[0])
        assert s.clients.export(job, patience_s=120)
        s.bed.kill_nodes([member.id for member in s.bed.members()])
        s.running(job, epoch)
        s.finish(job)


def test_damage_that_no_job_reads_is_found_by_the_scrub(tmp_path):
    with scenario(tmp_path, 3, environment=SCRUBBING) as s:
        s.finish(s.held_job())
        s.clients.live.clear()
        assert s.bed.corrupt(s.bed.machines[0])
    assert s.findings.checked["P1 no damaged copy is left"]


def test_full_disks_stall_a_job_until_two_have_room(tmp_path):
    with scenario(tmp_path, 3) as s:
        job = s.held_job()
        with s.bed.full_disks(s.bed.machines[:1]):
            with s.bed.full_disks(s.bed.machines[1:2]):
                s.release()
                s.stalled(job, "cannot be saved on two machines")
            s.finish(job)


@pytest.mark.parametrize("returns", [True, False], ids=["a holder returns", "the user restarts"])
def test_with_every_holder_of_a_shard_lost_a_job_stalls_and_never_answers(tmp_path, returns):
    with scenario(tmp_path, 6) as s:
        job = s.held_job(grid=(6, 1, 1, 1))
        folders = [folder for machine in s.bed.machines for folder in s.bed.node_folders(machine)]
        with s.bed.down(s.bed.machines):
            # The newest version on disk may not be committed, so the shard goes from all versions.
            copies = [path for folder in folders for path in found_in(folder, f"files/{job}/*-version/0")]
            aside = {path: path.read_bytes() for path in copies}
            # The logs have copies too, from which a start would mend them.
            for path in (*copies, *(log for folder in folders for log in folder.glob("files/.write-log"))):
                path.unlink()
            s.release()
        with s.bed.noted("every holder lost", lost=job):
            version = s.stalled(job, "no live node has a copy")["version"]
            assert not s.clients.export(job)
            s.finish(s.submit(seed=1))
            assert not s.clients.export(job)
            s.stalled(job, "no live node has a copy")
        if returns:
            with s.bed.down(s.bed.machines):
                for path, data in aside.items():
                    if path.parent.exists():
                        path.write_bytes(data)
        else:
            assert s.clients.restart(job)
        s.finish(job)
        assert until(lambda: s.clients.status(job))["version"] > version


@pytest.mark.parametrize("machines", [3, 5])
def test_an_old_disk_and_a_lagging_one_never_take_the_ledger_back(tmp_path, machines):
    with scenario(tmp_path, machines) as s:
        old, newest, lagging = s.bed.machines[:3]
        s.finish(deleted := s.submit(seed=1))
        job = s.held_job()
        backup = s.bed.snapshot(old)
        s.bed.mend()
        with contextlib.ExitStack() as lagging_is_down, contextlib.ExitStack() as newest_is_down:
            lagging_is_down.enter_context(s.bed.down([lagging]))
            assert s.clients.delete(deleted)
            s.finish(job)
            version = s.clients.status(job)["version"]
            newest_is_down.enter_context(s.bed.down([newest]))
            with s.bed.restored(old, backup):
                pass
            lagging_is_down.close()
            why = "since one may have a newer log"
            assert until(lambda: why in old.log() and why in lagging.log(), 60)
            assert not s.bed.machines.status(0) and not s.bed.machines.status(2)
        status = until(lambda: s.clients.status(job))
        assert (status["state"], status["version"]) == ("converged", version)
        assert [each.job for each in s.clients.cluster.jobs()] == [job]
        s.bed.mend()


def test_after_a_power_cut_the_operator_does_without_a_ledger_host_and_nothing_is_lost(tmp_path):
    with scenario(tmp_path) as s:
        s.finish(job := s.submit())
        with s.bed.down(s.bed.machines[:1]):
            with s.bed.down(s.bed.machines[1:]):
                pass
            assert until(
                lambda: all("may have a newer log" in each.log() for each in s.bed.machines[1:3]), 60
            )
            uvloop.run(resume_ledger(s.bed.machines.config, lose_history=False))
            assert until(lambda: s.clients.status(job))["state"] == "converged"
            s.finish(s.submit(seed=1, upload=True))
        s.bed.mend()
