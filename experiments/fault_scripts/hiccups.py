"""A pytest plugin that stops one machine of a testbed for a few seconds, as a busy host can.

    PYTHONPATH=experiments/fault_scripts pytest -p hiccups tests/faults

A test that then fails either has met a bug, or assumes that only its own faults happen.
"""

import contextlib
import random
import threading

from tests.faults.testbed import Testbed

SILENCE_S = 3.5
LATEST_S = 12.0


def _hiccup(bed, has_ended):
    if has_ended.wait(random.uniform(0.5, LATEST_S)):
        return
    machine = random.choice(bed.machines)
    if not machine.process or any(process.status() == "stopped" for process in machine.processes()):
        return
    ids = [member.id for member in machine.members()]
    print("HICCUP", ids, bed.recorder.now())
    with contextlib.suppress(OSError), bed.paused_nodes(ids, "hiccup"):
        has_ended.wait(SILENCE_S)


def _enter(bed, enter=Testbed.__enter__):
    enter(bed)
    bed.has_ended = threading.Event()
    threading.Thread(target=_hiccup, args=(bed, bed.has_ended), daemon=True).start()
    return bed


def _exit(bed, *error, leave=Testbed.__exit__):
    bed.has_ended.set()
    return leave(bed, *error)


Testbed.__enter__, Testbed.__exit__ = _enter, _exit
