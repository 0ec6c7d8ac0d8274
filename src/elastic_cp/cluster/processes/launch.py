"""Starts the parent process that forks a host's nodes, and hears whether they came up.

The parent is a fresh interpreter, so nodes inherit none of the launcher's memory, threads or imports.
"""

import contextlib
import threading
from collections.abc import Sequence
from typing import IO

import msgspec

from elastic_cp.cluster.processes import parent_process
from elastic_cp.errors import ElasticError

READY = "ready"


class NodePlan(msgspec.Struct, frozen=True, kw_only=True):
    id: str
    machine: str
    zone: str = ""
    data_dir: str
    nodes_on_host: int
    """They share its memory and its disk."""
    memory: int | None = None
    """The most bytes that the host's processes may use, if the user has said."""
    works: bool = True
    on_ledger_host: bool = False
    lacks_disk: str = ""
    """Why its folder is not the one that holds its files, and what to do. It saves nothing there."""
    killed_for_memory: bool = False
    """Whether that is how its previous start ended."""
    listen: str = "127.0.0.1"
    advertise: str = "127.0.0.1"
    port: int = 0
    first_port: int = 0
    """Of its machine's nodes. The parent fills it in."""


class Plan(msgspec.Struct, frozen=True, kw_only=True):
    cluster_file: str
    cluster_copy: str | None = None
    """As `ClusterConfig.copy`."""
    nodes: list[NodePlan]
    ends_with_launcher: bool = False
    """However the launcher ends."""
    restart: bool = False
    remove_at_end: str | None = None


class Launch:
    """The parent's input carries the plan and then ties it to us. Its output has one line for each node."""

    def __init__(self, plan: Plan, entry: Sequence[str], errors: IO[bytes] | None = None) -> None:
        """Given a file for `errors`, the parent leaves this terminal's session."""
        self._expected = len(plan.nodes)
        self._lines: list[str] | None = None
        self._lock = threading.Lock()
        self.process = parent_process.take_early(entry) or parent_process.start(entry, errors)
        assert self.process.stdin is not None and self.process.stdout is not None
        self._input, self._output = self.process.stdin, self.process.stdout
        with contextlib.suppress(BrokenPipeError):  # `wait` reports it.
            self._input.write(msgspec.json.encode(plan) + b"\n")
            self._input.flush()

    def wait(self) -> None:
        """Returns when every node listens."""
        with self._lock:
            if self._lines is None:
                with self._output:
                    self._lines = self._output.read().decode(errors="replace").splitlines()
        failures = [line for line in self._lines if line != READY]
        if failures:
            raise ElasticError(f"a node could not start: {failures[0]}")
        if len(self._lines) < self._expected:
            raise ElasticError(f"only {len(self._lines)} of {self._expected} nodes started")

    def detach(self) -> None:
        """Leaves the nodes running, unless the plan ends them with the launcher."""
        with contextlib.suppress(BrokenPipeError):
            self._input.close()
        threading.Thread(target=self.process.wait, name="reaper", daemon=True).start()

    def stop(self) -> None:
        """For a plan that ends with the launcher: ends the nodes now, and waits for the parent."""
        # Closing alone would go unnoticed if this process has forked since.
        with contextlib.suppress(BrokenPipeError), self._input:
            self._input.write(b"stop")
        self.process.wait()
        self._output.close()
