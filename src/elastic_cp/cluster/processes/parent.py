"""The small process that imports everything once and forks a host's nodes, which then share its memory.

It reaps them, restarts them if the plan says so, and ends with them. `launch` is the other side.
"""

import contextlib
import faulthandler
import gc
import importlib
import logging
import os
import resource
import select
import shutil
import signal
import threading
import time
from typing import NoReturn

import msgspec
from msgspec.structs import replace

from elastic_cp.cluster.config import ClusterConfig
from elastic_cp.cluster.processes import installation, node_process
from elastic_cp.cluster.processes.backoff import Backoff
from elastic_cp.cluster.processes.launch import READY, NodePlan, Plan
from elastic_cp.cluster.processes.memory_kills import FORGET_KILLS_S, MemoryKills
from elastic_cp.cluster.processes.node_process import MakeNode
from elastic_cp.protocol.nodes.twins import NameTaken

MAX_OPEN_FILES = 65_536
NAME_TAKEN = 2
"""The status of a node, and then of its parent, when another machine has their name."""
_LAUNCHER = 0
"""Standard input. It becomes readable, and stays so, when the launcher ends or asks for a stop."""

log = logging.getLogger("elastic_cp.cluster.processes.parent")


def main(make_node: MakeNode | None = None) -> None:
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(message)s")
    faulthandler.enable()
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # Ctrl-C is the launcher's business.
    gc.disable()
    make_node = make_node or importlib.import_module("elastic_cp.protocol.node").Node
    plan = _read_plan()  # Only now, since a parent may be started before there is one.
    try:
        config = ClusterConfig.load(plan.cluster_file)
        if plan.cluster_copy:
            config.use_copy(plan.cluster_copy)
        _prepare(config)
        _Parent(plan, config, make_node).run()
    except Exception as error:
        _report(f"{type(error).__name__}: {error}")
        raise
    finally:
        _remove_folder(plan)
    os._exit(0)  # The launcher is waiting, and unloading the libraries takes a while.


def _remove_folder(plan: Plan) -> None:
    if plan.remove_at_end is not None:
        shutil.rmtree(plan.remove_at_end, ignore_errors=True)


def _read_plan() -> Plan:
    # Unbuffered, because reading ahead could swallow a request to stop.
    with open(_LAUNCHER, "rb", buffering=0, closefd=False) as launcher:
        return msgspec.json.decode(launcher.readline(), type=Plan)


def _prepare(config: ClusterConfig) -> None:
    """Does once what every node would otherwise do for itself."""
    importlib.import_module("elastic_cp.cluster.network.transport")
    if not config.is_local:  # There all nodes have the client's install, so none can spoil the others' work.
        installation.load_all()
    config.open_ledger()  # Imports the store and loads the certificates; it connects only on first use.
    _ = config.server_tls
    _, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    soft = MAX_OPEN_FILES if hard == resource.RLIM_INFINITY else min(hard, MAX_OPEN_FILES)
    resource.setrlimit(resource.RLIMIT_NOFILE, (soft, hard))
    os.chdir("/")
    gc.freeze()  # A collection would write to every object, and so copy its page into each node.
    gc.enable()


def _report(line: str) -> None:
    """Sends this process's one line to the launcher, which reads until every process has let go."""
    with contextlib.suppress(BrokenPipeError):
        os.write(1, line.replace("\n", " ")[:500].encode(errors="replace") + b"\n")
    _let_go_of_output()


def _let_go_of_output() -> None:
    with open(os.devnull, "wb") as nowhere:
        os.dup2(nowhere.fileno(), 1)


class _Parent:
    def __init__(self, plan: Plan, config: ClusterConfig, make_node: MakeNode) -> None:
        self._plan = plan
        self._config = config
        self._make_node = make_node
        self._children: dict[int, NodePlan] = {}
        self._due: dict[NodePlan, float] = {}
        self._backoffs = {node.id: Backoff() for node in plan.nodes}
        self._memory_kills = MemoryKills()
        self._signals, self._signals_writer = os.pipe()

    def run(self) -> None:
        os.set_blocking(self._signals_writer, False)
        signal.set_wakeup_fd(self._signals_writer)
        for number in (signal.SIGCHLD, signal.SIGTERM):
            signal.signal(number, lambda *_: None)
        try:
            for node in self._plan.nodes:
                self._fork(replace(node, first_port=min(each.port for each in self._plan.nodes)))
            _let_go_of_output()
            while (self._children or self._due or self._plan.ends_with_launcher) and self._sleep():
                self._memory_kills.look()
                self._reap()
                for node in [node for node, due in self._due.items() if due <= time.monotonic()]:
                    del self._due[node]
                    self._fork(node)
        finally:
            for pid in self._children:
                os.kill(pid, signal.SIGKILL)
            _remove_folder(self._plan)  # While they free their memory. A write under way may leave something.
            for pid in self._children:
                os.waitpid(pid, 0)

    def _sleep(self) -> bool:
        """Waits until there is something to do. False means stop."""
        timeout_s = max(0.0, min([FORGET_KILLS_S, *(due - time.monotonic() for due in self._due.values())]))
        sources = [self._signals, _LAUNCHER] if self._plan.ends_with_launcher else [self._signals]
        readable, _, _ = select.select(sources, [], [], timeout_s)
        if self._signals in readable and signal.SIGTERM in os.read(self._signals, 4096):
            return False
        return _LAUNCHER not in readable

    def _reap(self) -> None:
        while self._children:
            pid, status = os.waitpid(-1, os.WNOHANG)
            if pid == 0:
                return
            node = self._children.pop(pid)
            code = os.waitstatus_to_exitcode(status)
            if code == NAME_TAKEN:
                raise SystemExit(code)
            for_memory = code == -signal.SIGKILL and self._memory_kills.claim()
            log.warning("%s ended with status %d%s", node.id, code, ", for lack of memory" * for_memory)
            # Even without `restart`, since only the node's next start can tell the cluster why it ended.
            if self._plan.restart or for_memory:
                wait_s = self._backoffs[node.id].after_end_s() if self._plan.restart else 0.0
                self._due[replace(node, killed_for_memory=for_memory)] = time.monotonic() + wait_s

    def _fork(self, node: NodePlan) -> None:
        pid = os.fork()
        if pid == 0:
            self._become(node)
        self._children[pid] = node

    def _become(self, node: NodePlan) -> NoReturn:
        try:
            signal.set_wakeup_fd(-1)
            for number in (signal.SIGCHLD, signal.SIGTERM):
                signal.signal(number, signal.SIG_DFL)
            os.close(self._signals)
            os.close(self._signals_writer)
            if self._plan.ends_with_launcher:
                threading.Thread(target=_end_with_launcher, name="tie", daemon=True).start()
            node_process.run(self._config, node, self._make_node, on_ready=lambda: _report(READY))
        except NameTaken as error:
            log.error("%s", error)
            os._exit(NAME_TAKEN)
        except Exception as error:
            _report(f"{node.id}: {error}")
            log.exception("%s failed", node.id)
        finally:
            os._exit(1)


def _end_with_launcher() -> None:
    """The parent sees to this too, but it may have been killed."""
    select.select([_LAUNCHER], [], [])
    os._exit(0)


if __name__ == "__main__":
    main()
