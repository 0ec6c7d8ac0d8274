"""An export keeps its version from cleanup while it reads, and no longer."""

from concurrent.futures import ThreadPoolExecutor

from tests.faults.record import Record
from tests.faults.scenario import scenario
from tests.faults.testbed import until


def test_an_export_gets_round_a_paused_coordinator_and_lets_go_before_it_returns(tmp_path):
    """Only two machines can store the version, so the export asks the coordinator's for some shards."""
    with scenario(tmp_path, 3, exporters=0) as s, ThreadPoolExecutor(1) as thread:
        leader, switches = s.node("coordinator"), s.bed.switches
        third = next(machine.name for machine in s.bed.machines if machine.name != leader["machine"])
        switches.on(f"full-{third}")
        job = s.held_job()
        switches.off(f"full-{third}")

        def events(kind):
            return Record(s.bed.record)[kind]

        latest = until(lambda: [event["latest"] for event in events("ledger") if event["latest"]])[-1]
        folder = next(iter(latest["files"])).rpartition("/")[0]
        switches.on(f"withhold-{leader['id']}")
        switches.on("linger")
        try:
            export = thread.submit(s.clients.export, job, latest["version"], patience_s=120)
            assert until(lambda: events("render withheld"))
            s.release()
            s.wait(job, lambda status: status["ended"])
            with s.bed.paused(s.bed.machine(leader["machine"])):
                removals = until(lambda: [event for event in events("deleted") if event["name"] == folder])
            switches.off(f"withhold-{leader['id']}")
            renders = until(lambda: events("slow render"))
        finally:
            switches.off(f"withhold-{leader['id']}")
            switches.off("linger")
        assert export.result()
    (export,) = events("export")
    read, release = export["trace"]["reads"][folder], export["trace"]["swaps"][-1]
    assert renders[0]["began"] < read["until"] < release["t"] < removals[0]["t"]
    assert removals[0]["t"] < renders[0]["t"] < export["t"]
    assert s.findings.checked["a hold ends only by its own export"] == 1
