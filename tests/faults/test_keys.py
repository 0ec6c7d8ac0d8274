"""The manual's way of replacing a cluster's keys, in the middle of a job."""

import shutil

from elastic_cp.cluster.config import ClusterConfig
from elastic_cp.cluster.setup import init
from tests.faults import testbed
from tests.faults.checker import check
from tests.faults.clients import Clients
from tests.faults.record import Record
from tests.faults.scenario import Scenario


def test_replacing_the_keys_keeps_the_jobs(tmp_path):
    with testbed.Testbed(tmp_path, 3) as bed:
        with Clients(bed.path, bed.recorder, bed.data, tmp_path / "before") as clients:
            s = Scenario(bed, clients)
            s.finish(done := s.submit())
            running = s.held_job(seed=1)

        new, keys = tmp_path / "new", tmp_path / "cluster.keys"
        new.mkdir()
        init(new / bed.path.name, [machine.address for machine in bed.machines], [bed.data])
        with bed.down(bed.machines):
            shutil.copytree(new / keys.name, keys, dirs_exist_ok=True)
        bed.machines.config = ClusterConfig.load(bed.path)
        bed.mend()

        with Clients(new / bed.path.name, bed.recorder, bed.data, tmp_path / "after") as clients:
            Scenario(bed, clients).finish(running)
            assert clients.export(done, patience_s=120)
    findings = check(Record(bed.record))
    assert not findings.broken, str(findings)
    assert findings.checked["P1 recovery resumes from the latest saved version or a later step"]
