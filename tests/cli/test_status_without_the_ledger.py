"""The command shows the stall while it waits, and a ledger that returns still answers it."""

import json
import subprocess
import sys

from tests.cluster.machines import Machines


def test_status_shows_the_stall_and_does_not_fail_for_it(tmp_path):
    with Machines(tmp_path, nodes=0) as cluster:
        for machine in cluster[:2]:
            machine.pause()
        patient = "from elastic_cp.protocol.access import control; control.LEDGER_PATIENCE_S = 600"
        command = [sys.executable, "-c", f"{patient}; from elastic_cp.cli import main; main()", "status"]
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
        with subprocess.Popen([*command, "--json", "--cluster", cluster.path], **pipes) as status:
            said = status.stderr.readline()
            for machine in cluster[:2]:
                machine.resume()
            out, more = status.communicate()
    assert (said, more) == ("stalled, no answer from the ledger\n", "")
    assert (status.returncode, json.loads(out)["jobs"]) == (0, [])
