"""What `status` says of a drained machine that keeps the ledger."""

import os
import signal

from elastic_cp import Cluster
from tests.cli.running import run
from tests.cli.sites import three_machines
from tests.cluster.waiting import eventually


def test_a_host_that_the_ledger_needs_is_not_safe_to_stop(tmp_path):
    with three_machines(tmp_path, tmp_path) as (path, _), Cluster(path) as cluster:
        cluster.drain("m1")
        cluster.drain("m2")
        eventually(lambda: any(node.safe_to_stop for node in cluster.nodes()))
        assert [node.machine for node in cluster.nodes() if node.safe_to_stop] == ["m2"]
        assert "m1 is not yet safe to stop:\n  it keeps the ledger" in run("status", "--cluster", path).stdout


def test_nor_is_it_while_its_node_is_given_up(tmp_path):
    with three_machines(tmp_path, tmp_path) as (path, _), Cluster(path) as cluster:
        cluster.drain("m1")
        os.kill(pid := cluster.nodes()[0].pid, signal.SIGSTOP)
        try:
            eventually(
                lambda: (
                    not (node := cluster.nodes()[0]).alive
                    and len(node.in_the_way) == 1
                    and "it keeps the ledger" in node.in_the_way[0]
                )
            )
            assert not cluster.nodes()[0].safe_to_stop
        finally:
            os.kill(pid, signal.SIGCONT)
