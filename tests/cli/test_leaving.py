"""One process or thread leaves, and another is still at work."""

import subprocess
import sys
import threading

import pytest

from elastic_cp import Cluster, ElasticError

FORKS_IN_A_CALLBACK = """
import os, signal, sys, elastic_cp

def on_status(status, forked=[]):
    if not forked:
        forked.append(os.fork())
        if not forked[0]:
            signal.alarm(100)
            sys.exit()
        assert os.waitpid(forked[0], 0)[1] == 0

taps = {"card": [1, 2, 2, 3], "stop": [1, 2, 1, 2]}
assert elastic_cp.fit(taps, 1, "out", nodes=2, on_status=on_status).converged
"""


def test_a_child_that_exits_leaves_its_parents_cluster_running(tmp_path):
    subprocess.run([sys.executable, "-c", FORKS_IN_A_CALLBACK], cwd=tmp_path, check=True, timeout=150)


def test_a_call_during_a_close_gets_our_own_error(cluster):
    """The call begins just after the ledger has been closed."""
    connected, errors = Cluster(cluster.config.path), []
    ledger = connected._control.ledger_registry._ledger
    close = ledger.close

    def ask():
        with pytest.raises(Exception) as raised:
            connected.jobs()
        errors.append(raised.value)

    async def close_and_ask():
        await close()
        asking.start()
        asking.join(1)

    asking, ledger.close = threading.Thread(target=ask), close_and_ask
    connected.close()
    asking.join()
    assert [type(error) for error in errors] == [ElasticError]
