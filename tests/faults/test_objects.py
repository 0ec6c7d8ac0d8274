"""Nodes fail while they read input from object storage, and while they write a result there."""

from tests.cli.buckets import loopback_bucket
from tests.faults.scenario import scenario

PREFIX = "s3://lake/team"


def test_nodes_are_killed_while_they_read_and_write_objects(tmp_path):
    with loopback_bucket(tmp_path) as bucket, scenario(tmp_path, exporters=0, prefixes=[PREFIX]) as s:

        def put(folder):
            for path in folder.iterdir():
                bucket.put(f"team/input/{path.name}", path.read_bytes())
            return f"{PREFIX}/input"

        for point in ("Shuffle", "Deliver", "Render"):
            s.bed.set_trap(point, "kill")
        job = s.submit(move=put)
        assert s.wait(job, lambda status: status["ended"])["state"] == "converged"
        assert s.clients.export(job, patience_s=120, by_way_of=(f"{PREFIX}/result", bucket.fetch))
        assert {key.split("/")[0] for key in bucket.keys("team/result")} == {"factors", "result.json"}
        s.finish(job)
    assert {"kill at Shuffle", "kill at Deliver", "kill at Render"} <= s.findings.faults.keys()
    assert s.findings.checked["P4 a version always exports the same"]
