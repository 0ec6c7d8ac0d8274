"""Nodes fail while they read input from object storage, and while they write a result there."""

from tests.cli.buckets import loopback_bucket
from tests.faults.scenario import scenario


def test_nodes_are_killed_while_they_read_and_write_objects(tmp_path):
    with loopback_bucket(tmp_path) as bucket, scenario(tmp_path, exporters=0, bucket=bucket) as s:
        for point in ("Shuffle", "Deliver", "Render"):
            s.bed.set_trap(point, "kill")
        s.finish(job := s.submit())
        assert {key.split("/")[0] for key in bucket.keys("team/result-0")} == {
            "factors",
            "result.json",
            "sums",
        }
        s.finish(job)
    assert {"kill at Shuffle", "kill at Deliver", "kill at Render"} <= s.findings.faults.keys()
    assert s.findings.checked["P4 a version always exports the same"]
