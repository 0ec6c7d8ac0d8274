"""The life of one node's process: claim the folder, listen, build the Host, run the Node."""

import contextlib
import functools
import logging
import math
import os
import secrets
import shutil
import socket
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, Protocol

import uvloop

from elastic_cp import objects, resources
from elastic_cp.cluster.config import ClusterConfig, connect
from elastic_cp.cluster.network import sockets
from elastic_cp.cluster.network.server import serve
from elastic_cp.cluster.ping import ping
from elastic_cp.cluster.processes.heap_trim import Collector, keep_within
from elastic_cp.cluster.processes.launch import NodePlan
from elastic_cp.cluster.processes.loop_guard import guard_running_loop
from elastic_cp.cluster.processes.node_log import log_to
from elastic_cp.cluster.processes.own_memory import resident_bytes
from elastic_cp.cluster.processes.run_queue import ask_kernel
from elastic_cp.cluster.processes.threads import ThreadPools
from elastic_cp.cluster.storage import bookmarks, disk, files, reserve
from elastic_cp.cluster.storage.spills import SpillFolder
from elastic_cp.model.paging.pool import Pools
from elastic_cp.protocol.core.ports import Bookmark, Host, Ledger, Member, Network, Request
from elastic_cp.protocol.core.registry import Registry
from elastic_cp.protocol.core.tasks import every
from elastic_cp.protocol.listing.mount_watch import watch_mounts
from elastic_cp.protocol.storage.messages import RESTORED
from elastic_cp.tensor.input import mounts

SWITCH_INTERVAL_S = 0.0005
"""The loop gives up the interpreter lock for each TLS record, and may wait this long to get it back."""

log = logging.getLogger(__name__)


class Program(Protocol):
    async def handle(self, request: Request[Any]) -> Any: ...

    async def run(self) -> None: ...


MakeNode = Callable[[Host], Program]


def run(config: ClusterConfig, plan: NodePlan, make_node: MakeNode, on_ready: Callable[[], None]) -> None:
    """There is no orderly shutdown: a node is always stopped as a crash would stop it."""
    listener = sockets.listen(plan.listen, plan.port)
    me = Member(
        id=plan.id,
        incarnation=secrets.token_hex(8),
        address=sockets.join_address(plan.advertise, listener.getsockname()[1]),
        machine=plan.machine,
        host=socket.gethostname() if config.is_local else plan.machine,
        zone=plan.zone,
        pid=os.getpid(),
        data_dir=plan.data_dir,
        memory_bytes=resources.node_bytes(plan.nodes_on_host, plan.memory),
        works=plan.works,
        on_ledger_host=plan.on_ledger_host,
        killed_for_memory=plan.killed_for_memory,
        home=f"{plan.advertise} {plan.first_port} {Path(plan.data_dir).parent.resolve()}",
        lacks_disk=plan.lacks_disk,
    )
    disk.claim(Path(me.data_dir), me)
    log_to(Path(me.data_dir, "node.log"))
    sys.setswitchinterval(SWITCH_INTERVAL_S)
    objects.usual_patience_s, objects.has_answered = math.inf, True

    async def main() -> None:
        async with connect(config) as (network, ledger):
            host = make_host(config, plan, me, network, ledger)
            node = make_node(host)
            async with serve(listener, node.handle, config.key, config.server_tls):
                log.info("%s (incarnation %s) listens on %s", me.id, me.incarnation, me.address)
                on_ready()
                guard_running_loop()
                assert host.pools is not None
                trimming = keep_within(me.memory_bytes, host.pools.are_in_use)
                await every([_run_once_noted(node, me, ledger), watch_mounts(host), trimming])

    uvloop.run(main())


async def _run_once_noted(node: Program, me: Member, ledger: Ledger) -> None:
    """A restore leaves this mark. A gateway takes a leader for the sign that the tokens have been marked."""
    mark, registry = Path(me.data_dir, RESTORED), Registry(ledger)

    async def note() -> None:
        if mark.exists():
            await registry.restore_tokens()
            with contextlib.suppress(OSError):
                mark.rmdir()

    if mark.exists() and await registry.is_of_this_release():
        await note()
    await every([node.run(), note()])


def make_host(config: ClusterConfig, plan: NodePlan, me: Member, network: Network, ledger: Ledger) -> Host:
    async def read_ledger_hosts() -> bytes:
        entry = await ledger.peek(config.replacements_key())
        return entry.value if entry else b""

    threads = ThreadPools()
    reserve_bytes = reserve.for_node(Path(me.data_dir)) if me.on_ledger_host else 0
    return Host(
        me=me,
        network=network,
        ledger=ledger,
        disk=disk.FolderDisk(Path(me.data_dir), plan.nodes_on_host, plan.lacks_disk, reserve_bytes),
        threads=threads,
        data_folders=config.data_folders,
        wall_clock=time.time,
        cores=resources.cores(),
        release_memory=Collector().release_memory,
        resident_bytes=resident_bytes,
        disk_bytes=shutil.disk_usage(me.data_dir).total,
        unsynced_bytes={os.stat(me.data_dir).st_dev: files.unsynced_share(plan.nodes_on_host)},
        declared=config.file.declaration(),
        mounts=mounts.table,
        speed=threads.speedometer.read,
        ping=ping,
        ask_kernel=functools.partial(ask_kernel, asker=me.address),
        bookmark=Bookmark() if config.is_local else bookmarks.of_node(Path(me.data_dir)),
        ledger_hosts=None if config.is_local else read_ledger_hosts,
        pools=Pools(
            SpillFolder(Path(me.data_dir, "scratch"), reserve_bytes=reserve_bytes),
            me.memory_bytes,
            plan.nodes_on_host,
        ),
    )
