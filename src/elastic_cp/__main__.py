"""The command's entry. journal/start-up.md has what each step here saves."""

import atexit
import contextlib
import gc
import os
import sys

from elastic_cp.cluster.processes import parent_process
from elastic_cp.errors import IS_ONLY_THE_CLIENT

_WAITING_FOR_NODES = {
    *("fit", "submit", "refresh", "dataset", "assign", "anomalies", "changes", "inspect", "verify"),
    *("status", "jobs", "machines", "versions", "logs", "wait", "export", "cancel", "delete"),
}


def main() -> None:
    status = 1

    @atexit.register  # First, so that every other clean-up runs before it.
    def leave() -> None:
        if interrupts := sys.modules.get("elastic_cp.client.interrupts"):
            interrupts.exit_if_abandoned(status)

    try:
        _run()
        status = 0
    except SystemExit as end:
        status = int(end.code or 0)
        raise
    finally:
        if interrupts := sys.modules.get("elastic_cp.client.interrupts"):
            atexit.unregister(interrupts.wait_for_abandoned)


def _run() -> None:
    # A wrong guess costs only time.
    if {*sys.argv[1:2]} & _WAITING_FOR_NODES:
        gc.set_threshold(100_000)  # Imports make many objects, and no garbage.
        os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")  # Idle threads would spin on the nodes' cores.
    needs_nodes = sys.argv[1:2] == ["fit"] and not any(each.startswith("--cluster") for each in sys.argv)
    with (
        parent_process.started_early() if needs_nodes and not IS_ONLY_THE_CLIENT else contextlib.nullcontext()
    ):
        from elastic_cp import cli

        try:
            cli.main()
        finally:
            gc.freeze()  # Spares the interpreter its last collections, over everything that was imported.


if __name__ == "__main__":
    main()
