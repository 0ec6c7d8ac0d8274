"""What the scenarios share: a testbed with clients, which is checked when the scenario ends."""

import contextlib

from tests.faults.checker import Ledger, check, datasets
from tests.faults.checker.files import lasting_files, surplus_versions
from tests.faults.checker.findings import Findings
from tests.faults.clients import PREFIX, Clients
from tests.faults.record import Record
from tests.faults.testbed import Testbed, until

SETTLE_S = 120
LONG_SETTLE_S = 180
"""Lost copies are looked for every two minutes."""


class Scenario:
    def __init__(self, bed, clients):
        self.bed, self.clients = bed, clients
        self.findings = None

    def submit(self, **options):
        job = self.clients.submit(**{"grid": (4, 1, 1, 1), "owners": 2} | options)
        assert job
        return job

    def held_job(self, **options):
        """A job that has a saved version, and cannot end before `release`."""
        self.bed.switches.on("brake")
        job = self.submit(**options)
        self.wait(job, lambda status: status["version"])
        return job

    def release(self):
        self.bed.switches.off("brake")

    def wait(self, job, condition):
        status = self.clients.wait(job, condition)
        assert status, self.clients.status(job)
        return status

    def running(self, job, after_epoch=0):
        return self.wait(job, lambda status: status["state"] == "running" and status["epoch"] > after_epoch)

    def waiting(self, job):
        assert self.wait(job, lambda status: status["queue_place"])["state"] == "queued"
        return job

    def stalled(self, job, text):
        return self.wait(job, lambda status: status["state"] == "stalled" and text in status["reason"])

    def finish(self, job, state="converged"):
        """Returns the result's folder."""
        self.release()
        assert self.wait(job, lambda status: status["ended"])["state"] == state
        result = self.clients.export(job, keep=True, patience_s=SETTLE_S)
        assert result
        return result

    def node(self, role, but=()):
        """A live node that has the role and none of the others named."""

        def find():
            nodes = [node for node in self.clients.nodes() or () if node["alive"] and role in node["roles"]]
            return next((node for node in nodes if not set(but) & set(node["roles"])), None)

        node = until(find)
        assert node, self.clients.nodes()
        return node


def audit(bed, *, thorough=False):
    """Gives the cluster time to replace lost copies and remove deleted jobs, then records what is on disk.

    A thorough audit also waits for third copies, and for cleanup.
    """
    record = Record(bed.record)
    deleted = {event["job"] for event in record["delete"]}
    ledger = Ledger(record, Findings())
    ends = [history[-1] for job, history in ledger.histories.items() if job not in deleted]
    wanted = [file for end in ends if end["latest"] for file in lasting_files(end, ledger).items()]

    def is_settled():
        disks = bed.files().values()
        if any(name.split("/")[0] in deleted for files in disks for name in files):
            return False
        if bed.scrubs and any(files.get(name, sound) != sound for name, sound in wanted for files in disks):
            return False
        if thorough and any(surplus_versions(end, ledger, disks) for end in ends):
            return False
        if datasets.lacking(record, disks) or datasets.litter(record, disks):
            return False
        copies = 3 if thorough and not bed.is_one_host else 2
        return all(sum(files.get(name) == sound for files in disks) >= copies for name, sound in wanted)

    until(is_settled, LONG_SETTLE_S if thorough else SETTLE_S)
    terms = {"scrubbed": bed.scrubs, "is_settled": thorough, "is_one_host": bed.is_one_host}
    for machine, files in bed.files().items():
        bed.recorder.write("audit", machine=machine, files=files, **terms)


@contextlib.contextmanager
def scenario(folder, machines=5, *, planted=False, kind=Testbed, exporters=1, bucket=None, **options):
    with kind(folder, machines, prefixes=[PREFIX] if bucket else [], **options) as bed:
        results = folder / "results"
        with Clients(
            bed.path, bed.recorder, bed.data, results, exporters=exporters, bucket=bucket
        ) as clients:
            assert until(lambda: sum(node["alive"] for node in clients.nodes() or ()) == len(bed.members()))
            yield (played := Scenario(bed, clients))
        if not planted:
            audit(bed)
    played.findings = findings = check(Record(bed.record))
    print(findings)
    assert findings.seen["epochs with several owners of shared rows"]
    if not planted:
        assert not findings.broken, str(findings)
        assert findings.checked["P2 rows that are read hold each exchange once"]
        assert findings.checked["P3 the loss matches a recomputation"]
