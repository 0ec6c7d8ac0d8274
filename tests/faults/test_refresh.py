"""A refresh on real machines with etcd, which loses its client, its leader or a holder in each phase."""

import subprocess
from datetime import date

import pyarrow as pa
import pytest

from elastic_cp import Cluster, Result, verify
from tests.cli.running import COMMAND
from tests.faults.testbed import Testbed as Bed
from tests.simulation.checkers.changes import Contents
from tests.simulation.feeds import write_feed

POINTS = ["Describe", "Deliver", "Rewrite", "OpenWindow", "AwaitSaves", "Stage", "committed"]
SINCE, UNTIL = date(2025, 3, 6), date(2025, 3, 19)


@pytest.mark.parametrize("victim", ["client", "leader", "holder"])
def test_a_repeat_gives_the_result_whatever_died_in_whichever_phase(victim, tmp_path):
    with Bed(tmp_path, 4, environment={"FAULTS_PACE_S": "0"}) as bed, Cluster(bed.path) as cluster:
        feed = write_feed(bed.data / "feed", 1, taps=5_000)
        nights, due = list(feed.files), Contents().after(feed, feed.files, SINCE)
        rows = pa.Table.from_pylist([row._asdict() for *_, row in due.rows])
        for point in POINTS:
            dataset, out = cluster.dataset(point.lower()), tmp_path / point
            dataset.add(nights[:4], **feed.options)
            words = "refresh", dataset.name, *nights, "--weeks", 2, "--until", UNTIL, "--yes", "--rank", 1
            words += "--modes", "rider,station,time:date", "--out", out, "--cluster", bed.path
            command = [*COMMAND, *map(str, words)]
            leader = next(node.id for node in cluster.nodes() if "coordinator" in node.roles)
            bed.set_trap(point, "pause")
            with subprocess.Popen(command) as client:
                paused = bed.trapped(point, "pause", 60)
                if victim == "client":
                    client.kill()
                elif victim == "leader":
                    bed.kill_nodes([leader])
                else:
                    others = (node.id for node in cluster.nodes() if node.alive and node.id != leader)
                    bed.kill_nodes([next(others) if paused == leader else paused])
                bed.resume_nodes([paused])
            assert paused and (victim == "client" or client.returncode == 0), point
            subprocess.run(command, check=True)
            shown, result = dataset.show(), Result(out)
            assert (shown.version, shown.rows, result.summary.dataset.version) == (2, len(due.rows), 2), point
            assert verify(result, rows).disagreements == [], point
            bed.mend()
