"""What a real machine runs: one node a core, and an etcd member if the machine is a ledger host.

The data folder holds `lock`, `nodes/<slot>/` and, on a ledger host, `etcd/`.
"""

import asyncio
import logging
import os
import signal
import socket
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from elastic_cp import resources
from elastic_cp.cluster.config import ClusterConfig
from elastic_cp.cluster.ledger.etcd_member import EtcdMember
from elastic_cp.cluster.ledger.etcd_process import EtcdProcess, LedgerHost, find_program, ledger_hosts_of
from elastic_cp.cluster.network import addresses
from elastic_cp.cluster.processes.backoff import Backoff
from elastic_cp.cluster.processes.launch import Launch, NodePlan, Plan
from elastic_cp.cluster.processes.parent_process import DEFAULT_ENTRY
from elastic_cp.cluster.storage import files
from elastic_cp.errors import ElasticError, InputError

log = logging.getLogger(__name__)


@dataclass(frozen=True, kw_only=True)
class MachineOptions:
    nodes: int | None = None
    """Default: one a core. A ledger host may run none."""
    machine: str | None = None
    """Default: the host name."""
    address: str | None = None
    """Where others reach this machine. Default: the address from which it reaches the ledger."""
    listen: str | None = None
    """Default: `address`."""
    port: int | None = None
    """The first node's. Default: the cluster file's."""
    etcd: str | Path | None = None
    """Default: `etcd` on the PATH."""
    entry: Sequence[str] = DEFAULT_ENTRY


def run_machine(config: ClusterConfig, data_dir: Path, options: MachineOptions | None = None) -> None:
    """Runs until SIGTERM or SIGINT."""
    options = options or MachineOptions()
    if config.is_local:
        raise InputError(f"{config.path} is a local cluster; start it with `elastic-cp cluster up`")
    data_dir = Path(data_dir).absolute()
    address, ledger_host = _find_place(config, options)
    listen = addresses.resolve(options.listen) if options.listen else address
    nodes = _plan_nodes(config, data_dir, options, address, listen, ledger_host is not None)
    if ledger_host is None and not nodes:
        raise InputError("this machine is not a ledger host, so it needs at least one node")
    etcd = None
    if ledger_host is not None:
        etcd = EtcdProcess(
            find_program(options.etcd or "etcd"), ledger_host, listen, data_dir / "etcd", config.keys
        )
    plan = Plan(cluster_file=str(config.path), nodes=nodes, ends_with_launcher=True, restart=True)
    lock = _claim(data_dir)
    try:
        log.info("starting %d nodes%s on %s", len(nodes), " and a ledger member" if etcd else "", address)
        asyncio.run(_serve(config, plan, options.entry, etcd))
    finally:
        os.close(lock)


def _find_place(config: ClusterConfig, options: MachineOptions) -> tuple[str, LedgerHost | None]:
    """This machine's address, and which ledger host it is, if any."""
    hosts = ledger_hosts_of(config)
    known = addresses.resolve_those_known([host.hostname for host in hosts])
    if options.address:
        address = addresses.resolve(options.address)
        mine = [host for host in hosts if known.get(host.hostname) == address]
        if mine or addresses.is_loopback(address):  # On loopback, one host stands in for many machines.
            return address, next(iter(mine), None)
    else:
        address = addresses.default_address(list(known.values()))
    mine = [host for host in hosts if host.hostname in known and addresses.is_mine(known[host.hostname])]
    if len(mine) > 1:
        raise InputError(
            f"this machine is both {mine[0].hostname} and {mine[1].hostname}; choose with --address"
        )
    if mine and not options.address and not addresses.is_loopback(known[mine[0].hostname]):
        address = known[mine[0].hostname]
    return address, next(iter(mine), None)


def _plan_nodes(
    config: ClusterConfig,
    data_dir: Path,
    options: MachineOptions,
    address: str,
    listen: str,
    on_ledger_host: bool,
) -> list[NodePlan]:
    count = resources.cores() if options.nodes is None else options.nodes
    first_port = config.file.node_port if options.port is None else options.port
    if count < 0 or first_port <= 0 or first_port + count > 65536:
        raise InputError(f"cannot run {count} nodes on the ports from {first_port}")
    machine = options.machine or socket.gethostname()
    return [
        NodePlan(
            id=f"{machine}-{slot}",
            machine=machine,
            data_dir=str(data_dir / "nodes" / str(slot)),
            nodes_on_host=count,
            on_ledger_host=on_ledger_host,
            listen=listen,
            advertise=address,
            port=first_port + slot,
        )
        for slot in range(count)
    ]


def _claim(data_dir: Path) -> int:
    try:
        files.make_folder(data_dir)
        lock = files.open_lock(data_dir / "lock")
    except OSError as error:
        raise InputError(f"cannot use {data_dir} for data: {error.strerror}") from error
    if not files.try_lock(lock):
        os.close(lock)
        raise InputError(f"{data_dir} is in use by another `elastic-cp node`")
    return lock


async def _serve(config: ClusterConfig, plan: Plan, entry: Sequence[str], etcd: EtcdProcess | None) -> None:
    stop = asyncio.Event()
    for number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(number, stop.set)
    tasks: list[asyncio.Task[object]] = [asyncio.create_task(stop.wait())]
    if etcd is not None:
        tasks.append(asyncio.create_task(EtcdMember(config, etcd).run()))
    if plan.nodes:
        tasks.append(asyncio.create_task(_keep_nodes(plan, entry)))
    done, pending = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    for task in pending:
        task.cancel()
    await asyncio.gather(*pending, return_exceptions=True)
    for task in done:
        task.result()


async def _keep_nodes(plan: Plan, entry: Sequence[str]) -> None:
    """The parent restarts its nodes; this restarts the parent. Only the first start may fail for good."""
    backoff = Backoff()
    has_started = False
    while True:
        launch = Launch(plan, entry)
        try:
            await asyncio.to_thread(launch.wait)
            has_started = True
            log.info("the nodes are listening")
            status = await asyncio.to_thread(launch.process.wait)
            log.warning("the nodes' parent ended with status %d", status)
        except ElasticError as error:
            if not has_started:
                raise
            log.error("%s", error)
        finally:
            launch.stop()
        await asyncio.sleep(backoff.after_end_s())
