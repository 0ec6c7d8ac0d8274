"""A release resumed its ledger without one host. Today's code starts on all three disks, with no step."""

import contextlib

import pytest

from elastic_cp.cluster.config import ClusterConfig
from tests.cluster.machines import Machines
from tests.cluster.test_ledger_disks import counts, kill, set_aside
from tests.cluster.test_machines import count_up
from tests.cluster.waiting import eventually


@pytest.mark.parametrize("release", ["b34adea"], indirect=True)
def test_a_generation_that_a_clock_numbered_still_takes_the_place_of_the_one_before(release, tmp_path):
    def start(machines, until, **environment):
        for machine in machines:
            machine.log_path.unlink(missing_ok=True)
            machine.start_by_command(cluster.path, **environment)
        eventually(lambda: all(until in machine.log() for machine in machines))

    cluster = Machines(tmp_path, nodes=0)
    cluster.path = tmp_path / "released.json"
    release.run("cluster", "init", cluster.path, "--ledger", ",".join(each.address for each in cluster))
    cluster.config = ClusterConfig.load(cluster.path)
    with contextlib.ExitStack() as stack:
        stack.callback(kill, *cluster)
        start(cluster, "this member serves", **release.environment)
        kill(*cluster)
        start(cluster[1:], "may have a newer log", **release.environment)
        release.run("cluster", "resume", "--cluster", cluster.path)
        assert count_up(cluster, 5) == 5
        kill(*cluster)
        start(cluster, "this member serves")
        assert [count for count, _ in counts(cluster)] == [5] and set_aside(cluster[0])
