"""The release's machines stopped at once on SIGTERM. Each of the changelog's two steps keeps that."""

import os
import signal

import pytest

from tests.cluster.machines import Machines
from tests.cluster.waiting import eventually


@pytest.mark.parametrize("release", ["6a687fa"], indirect=True)
def test_no_grace_or_sigint_stops_a_machine_as_sigterm_did(release, tmp_path):
    def hands_over(stop, *options, **environment):
        """Its node is paused, so a machine that does so uses up its grace."""
        host.log_path.unlink(missing_ok=True)
        host.start_by_command(path, *options, **environment)
        eventually(lambda: "the nodes are listening" in host.log() and "this member serves" in host.log())
        os.kill(host.members()[0].pid, signal.SIGSTOP)
        host.process.send_signal(stop)
        assert host.process.wait() == 0
        host.kill()
        return "handing over" in host.log()

    (host,), path = Machines(tmp_path, count=1, ledgers=1), tmp_path / "released.json"
    release.run("cluster", "init", path, "--ledger", host.address)
    try:
        assert not hands_over(signal.SIGTERM, **release.environment)
        assert not hands_over(signal.SIGTERM, "--grace", 0)
        assert not hands_over(signal.SIGINT)
        assert hands_over(signal.SIGTERM, "--grace", 0.5) and "stopping, although" in host.log()
    finally:
        host.kill()
