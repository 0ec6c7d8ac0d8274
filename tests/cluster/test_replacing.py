"""The manual's steps for replacing machines."""

from elastic_cp import Cluster, generate
from tests.cluster.machines import Machines
from tests.cluster.waiting import eventually
from tests.upgrade.test_clusters import assert_same


def test_every_machine_is_replaced_in_turn_and_no_file_is_lost(tmp_path):
    def nodes_of(machine):
        return [node for node in cluster.nodes() if node.machine == machine.name]

    generate(taps := tmp_path / "data/taps", 300, 20, kind="neighbourhoods")
    with Machines(tmp_path, data_folders=[taps.parent]) as machines, Cluster(machines.path) as cluster:
        eventually(lambda: sum(node.alive for node in cluster.nodes()) == 3)
        job = cluster.submit(taps, 2, grid=(32, 1, 1, 1))
        before = job.finish(tmp_path / "before")
        for machine in machines:
            cluster.drain(machine.name)
            eventually(lambda machine=machine: [node.safe_to_stop for node in nodes_of(machine)] == [True])
            machine.stop()
            machine.wipe()
            machine.start()
            cluster.drain(machine.name, undo=True)
        assert_same(job.export(tmp_path / "after"), before)
