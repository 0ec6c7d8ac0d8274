"""A pytest plugin that stops a test's processes for a moment every few seconds, as a busy host can.

    STUTTER=one PYTHONPATH=experiments/fault_scripts pytest -n 4 -p stutters tests/cli

With `one` it stops one of the processes that a worker has started, and with `all` those and the worker.
A test that then fails has met a bug, or assumes that nothing is late. One that stops processes itself may
find them woken.
"""

import contextlib
import os
import random
import subprocess
import sys
import time

import psutil

STOP_S, GAP_S = float(os.environ.get("STUTTER_S", 3)), (2, 12)
MARK = "STUTTERED_BY"


def pytest_sessionstart(session):
    if hasattr(session.config, "workerinput"):
        subprocess.Popen([sys.executable, __file__, str(os.getpid())])
        os.environ[MARK] = str(os.getpid())


def _started_by(worker):
    """Nodes detach themselves, so they are known by their environment."""
    for process in psutil.process_iter():
        with contextlib.suppress(psutil.Error):
            if process.environ().get(MARK) == str(worker.pid) and process.status() != psutil.STATUS_STOPPED:
                yield process


def _each(act, processes):
    for process in processes:
        with contextlib.suppress(psutil.Error):
            act(process)


def main(worker):
    while worker.is_running():
        time.sleep(random.uniform(*GAP_S))
        own = list(_started_by(worker))
        chosen = [worker, *own] if os.environ["STUTTER"] == "all" else random.sample(own, min(1, len(own)))
        _each(psutil.Process.suspend, chosen)
        time.sleep(STOP_S)
        _each(psutil.Process.resume, chosen)


if __name__ == "__main__":
    main(psutil.Process(int(sys.argv[1])))
