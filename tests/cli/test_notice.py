"""Real machines that get SIGTERM hand over their files first."""

import signal

from elastic_cp import Cluster
from tests.cli.running import MODES, run
from tests.cluster.machines import Machines
from tests.cluster.waiting import eventually


def test_a_result_outlives_three_of_five_machines_that_stop_together(taps_csv, tmp_path):
    machines = Machines(tmp_path, 5, ledgers=1)
    at = "--cluster", machines.path
    try:
        for machine in machines:
            machine.start_by_command(machines.path, "--grace", 600)
        with Cluster(machines.path) as cluster:
            eventually(lambda: sum(node.alive for node in cluster.nodes()) == 5)
        job = run("submit", taps_csv, *MODES, "--rank", 2, *at).stdout.strip()
        run("wait", job, *at)
        for machine in machines[2:]:
            machine.process.terminate()
        for machine in machines[2:]:
            assert machine.process.wait() == 0 and "all is handed over" in machine.log()
        run("export", job, "--out", tmp_path / "out", *at)

        # With its node paused it could only wait out the grace, which a second signal ends.
        for process in machines[1].processes():
            if process.pid == machines[1].members()[0].pid:
                process.send_signal(signal.SIGSTOP)
        machines[1].process.terminate()
        eventually(lambda: "handing over" in machines[1].log())
        assert machines[1].stop() == 0
    finally:
        machines.__exit__()
