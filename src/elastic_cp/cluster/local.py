"""A cluster of processes on this host, kept in one folder.

    cluster.json, cluster.keys/, ledger.sqlite*, parent.log, nodes/<id>/

Each node has a stand-in machine name, so that copies are placed as on real machines.
"""

import contextlib
import fcntl
import os
import secrets
import shutil
import signal
import sys
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

from elastic_cp import resources
from elastic_cp.cluster.config import FORMAT, KEY_BYTES, LOCAL_FILE_NAME, ClusterConfig, ClusterFile, Keys
from elastic_cp.cluster.ledger import sqlite_ledger
from elastic_cp.cluster.processes import lock_holders
from elastic_cp.cluster.processes.launch import Launch, NodePlan, Plan
from elastic_cp.cluster.processes.parent_process import DEFAULT_ENTRY
from elastic_cp.cluster.storage import disk, files
from elastic_cp.errors import ElasticError, InputError
from elastic_cp.protocol.core.ports import Member

MAX_NODES = 2048
STOP_PATIENCE_S = 60.0
UNSEEN_PATIENCE_S = 10.0
"""A node that is ending has closed its files a moment before its lock is free."""
SPARE = "spare"
"""The node that keeps the second copies when only one node works."""


def up(
    folder: Path, nodes: int | None = None, *, memory: int | None = None, entry: Sequence[str] = DEFAULT_ENTRY
) -> None:
    """Starts whichever nodes are not running, detached, and returns when they listen.

    `nodes` defaults to as many as before, or for a new cluster to one a core. `memory` is kept likewise.
    """
    folder = Path(folder).absolute()
    _check_count(nodes)
    try:
        files.make_folder(folder)
    except OSError as error:
        raise InputError(f"cannot make the folder {folder}: {error.strerror}") from error
    with _exclusively(folder):
        if (folder / LOCAL_FILE_NAME).exists():
            count, memory = _change(folder, nodes, memory)
        else:
            _check_on_this_host(folder)
            count = nodes or resources.usual_nodes(memory)
            _create(folder, count, memory)
        _kill(pid for pid, is_removed in lock_holders.find(folder).items() if is_removed)
        sqlite_ledger.keep_room(_load(folder).sqlite_path)
        missing = [
            node for node in _plan_nodes(folder, count, memory) if not disk.occupant(Path(node.data_dir))
        ]
        if missing:
            launch = _launch(folder, Plan(cluster_file=str(folder), nodes=missing), entry)
            try:
                launch.wait()
            except BaseException:
                launch.process.terminate()
                launch.process.wait()
                raise
            finally:
                launch.detach()


def down(folder: Path) -> None:
    """Stops the nodes and keeps their data. All that counts is durable already, so they are just killed."""
    folder = _load(folder).path.parent
    began, killed = time.monotonic(), set[int]()
    with _exclusively(folder):
        while (pids := _node_processes(folder)) or running(folder):
            _kill(pids - killed)
            killed |= pids
            waited_s = time.monotonic() - began
            if waited_s > STOP_PATIENCE_S:
                left = sorted(pids or (member.pid for member in running(folder)))
                raise ElasticError(f"nodes of {folder} do not stop; their process ids are {left}")
            if waited_s > UNSEEN_PATIENCE_S and not killed:
                raise InputError(f"{folder} runs in another container or as another user; stop it from there")
            time.sleep(0.02)


def _kill(pids: Iterable[int]) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)


def _node_processes(folder: Path) -> set[int]:
    if sys.platform != "linux":
        return {member.pid for member in running(folder)}
    return set(lock_holders.find(folder))


def running(folder: Path) -> list[Member]:
    config = _load(folder)
    plans = _plan_nodes(config.path.parent, config.file.local_nodes)
    return [member for node in plans if (member := disk.occupant(Path(node.data_dir)))]


@dataclass(frozen=True)
class Starting:
    folder: Path
    wait: Callable[[], None]
    """Returns when every node listens."""


@contextlib.contextmanager
def starting(
    nodes: int,
    parent_dir: Path | None = None,
    *,
    memory: int | None = None,
    entry: Sequence[str] = DEFAULT_ENTRY,
) -> Iterator[Starting]:
    """Like `temporary`, but does not wait for the nodes."""
    _check_count(nodes)
    try:
        folder = Path(tempfile.mkdtemp(prefix=".elastic-cp-", dir=parent_dir)).absolute()
    except OSError as error:
        raise InputError(f"cannot make a folder in {parent_dir}: {error.strerror}") from error
    with contextlib.ExitStack() as cleanup:
        cleanup.callback(shutil.rmtree, folder, ignore_errors=True)
        _create(folder, nodes)
        plans = _plan_nodes(folder, nodes, memory)
        plan = Plan(
            cluster_file=str(folder),
            nodes=plans,
            ends_with_launcher=True,
            restart=True,
            remove_at_end=str(folder),
        )
        launch = _launch(folder, plan, entry)
        cleanup.callback(launch.stop)
        owner = os.getpid()
        try:
            yield Starting(folder, launch.wait)
        finally:
            if os.getpid() != owner:  # A forked child that exits passes through here too.
                cleanup.pop_all()


@contextlib.contextmanager
def temporary(
    nodes: int, parent_dir: Path | None = None, *, entry: Sequence[str] = DEFAULT_ENTRY
) -> Iterator[Path]:
    """A cluster whose nodes and folder go when the block ends, or when this process is killed."""
    with starting(nodes, parent_dir, entry=entry) as cluster:
        cluster.wait()
        yield cluster.folder


def _check_count(nodes: int | None) -> None:
    if nodes is not None and not 1 <= nodes <= MAX_NODES:
        raise InputError(f"a local cluster has 1 to {MAX_NODES:,} nodes, not {nodes:,}")


def _check_on_this_host(folder: Path) -> None:
    """SQLite's processes meet in shared memory, so a client on another host could corrupt the ledger."""
    kind = resources.file_system(folder)
    if kind not in resources.DISK_FILE_SYSTEMS + resources.MEMORY_FILE_SYSTEMS:
        raise InputError(
            f"{folder} is on what may be a network file system ({kind}); a local cluster needs a local disk"
        )


def _load(folder: Path) -> ClusterConfig:
    config = ClusterConfig.load(folder)
    if not config.is_local:
        raise InputError(f"{config.path} describes real machines, not a local cluster")
    return config


@contextlib.contextmanager
def _exclusively(folder: Path) -> Iterator[None]:
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        yield
    finally:
        os.close(descriptor)


def _create(folder: Path, nodes: int, memory: int | None = None) -> None:
    keys = Keys.beside(folder / LOCAL_FILE_NAME)
    was_interrupted = keys.folder.exists() and not keys.authority.exists()
    if any(folder.iterdir()) and not was_interrupted:
        raise InputError(f"{folder} is neither empty nor a local cluster; name a new folder")
    folder.chmod(0o700)
    files.make_folder(keys.folder)
    files.write_durably(keys.secret, secrets.token_bytes(KEY_BYTES))
    file = ClusterFile(format=FORMAT, local_nodes=nodes, local_memory=memory)
    config = ClusterConfig(folder / LOCAL_FILE_NAME, file, keys.secret.read_bytes())
    sqlite_ledger.create(config.sqlite_path)
    file.write(config.path)


def _change(folder: Path, nodes: int | None, memory: int | None) -> tuple[int, int | None]:
    config = _load(folder)
    before = config.file.local_nodes
    nodes, memory = nodes or before, memory or config.file.local_memory
    if (nodes, memory) == (before, config.file.local_memory):
        return nodes, memory
    if nodes < before:
        raise InputError(f"{folder} has {before} nodes, which may hold saved versions; it cannot shrink")
    if memory and running(folder):
        raise InputError(
            f"running nodes keep their share of --memory; first run: elastic-cp cluster down {folder}"
        )
    ClusterFile(format=FORMAT, local_nodes=nodes, local_memory=memory).write(config.path)
    return nodes, memory


def _plan_nodes(folder: Path, count: int, memory: int | None = None) -> list[NodePlan]:
    ids = [f"node-{number}" for number in range(count)]
    if count == 1 or (folder / "nodes" / SPARE).exists():
        ids.append(SPARE)
    return [
        NodePlan(
            id=id,
            machine=f"local-{id.removeprefix('node-')}",
            data_dir=str(folder / "nodes" / id),
            nodes_on_host=count,
            memory=memory,
            works=id != SPARE,
        )
        for id in ids
    ]


def _launch(folder: Path, plan: Plan, entry: Sequence[str]) -> Launch:
    (folder / "parent.log").touch(mode=0o600)
    with open(folder / "parent.log", "ab") as errors:
        return Launch(plan, entry, errors)
