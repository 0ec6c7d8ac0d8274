"""What a real machine runs: one node a core, and an etcd member if the machine is a ledger host.

The data folder holds `lock`, `nodes/<slot>/` and, on a ledger host, `etcd/`.
If the cluster file cannot be written, replacements of ledger hosts go into `ledger-hosts.json`.
A slot beyond the count of nodes still runs if it holds files, but takes no work.
A machine starts over if it finds out late which ledger host it is, or if its data comes to lie on another
disk. If only the nodes' data does, only they start over. One without room to start waits.
"""

import asyncio
import contextlib
import itertools
import logging
import os
import socket
from collections.abc import Coroutine, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from elastic_cp import resources
from elastic_cp.cluster import cluster_identity, removed_nodes, shutdown_signals
from elastic_cp.cluster.config import DEFAULT_GRACE_S, ClusterConfig
from elastic_cp.cluster.data_disks import DataDisks
from elastic_cp.cluster.ledger import host_list, prerequisites
from elastic_cp.cluster.ledger.etcd_member import EtcdMember
from elastic_cp.cluster.ledger.etcd_process import EtcdProcess, LedgerHost, find_program, ledger_hosts_of
from elastic_cp.cluster.network import addresses
from elastic_cp.cluster.node_disks import NodeDisks
from elastic_cp.cluster.processes.backoff import Backoff
from elastic_cp.cluster.processes.launch import Launch, NodePlan, Plan
from elastic_cp.cluster.processes.parent_process import DEFAULT_ENTRY
from elastic_cp.cluster.storage import disk, disk_ids, files
from elastic_cp.errors import ElasticError, InputError
from elastic_cp.protocol.core.ports import Member

LOOK_EVERY_S = 2.0
_NAME_IS_TAKEN = 2
"""An exit status of the nodes' parent."""

log = logging.getLogger(__name__)


@dataclass(frozen=True, kw_only=True)
class MachineOptions:
    nodes: int | None = None
    """Default: one a core, as far as the memory goes. A ledger host may run none."""
    memory: int | str | None = None
    """The most that the machine's processes use, in bytes or as `8GB`. Default: what its limits allow."""
    machine: str | None = None
    """Default: the host name."""
    zone: str | None = None
    """What fails together above the machine, such as a rack."""
    address: str | None = None
    """Where others reach this machine. Default: the address from which it reaches the ledger."""
    listen: str | None = None
    """Default: `address`."""
    port: int | None = None
    """The first node's. Default: the cluster file's."""
    etcd: str | Path | None = None
    """Default: `etcd` on the PATH."""
    grace_s: float = DEFAULT_GRACE_S
    """How long it may go on after SIGTERM, to hand over its work and files."""
    entry: Sequence[str] = DEFAULT_ENTRY

    @property
    def name(self) -> str:
        return self.machine or socket.gethostname()


def run_machine(config: ClusterConfig, data_dir: Path, options: MachineOptions | None = None) -> None:
    """Runs until SIGTERM or SIGINT."""
    options = options or MachineOptions()
    if config.is_local:
        raise InputError(f"{config.path} is a local cluster; start it with `elastic-cp cluster up`")
    data_dir = Path(data_dir).absolute()
    config.use_copy(data_dir / "ledger-hosts.json")
    asyncio.run(_until_stopped(config, data_dir, options))


async def _until_stopped(config: ClusterConfig, data_dir: Path, options: MachineOptions) -> None:
    async def keep_serving() -> None:
        for start in itertools.count():
            await _serve(config, data_dir, options, is_first=not start)
            with contextlib.suppress(InputError):  # `keep_file_current` reports it.
                await host_list.record(config)

    def first_node() -> Member | None:
        with contextlib.suppress(OSError):
            return disk.occupant(data_dir / "nodes/0")
        return None

    stopped = shutdown_signals.until_stopped(config, data_dir, options.grace_s)
    await _until_one_ends(stopped, keep_serving(), host_list.keep_file_current(config, first_node))


async def _until_one_ends(*work: Coroutine[Any, Any, object]) -> None:
    """And until the others have cleaned up."""
    tasks = [asyncio.create_task(each) for each in work]
    try:
        done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
    for task in done:
        task.result()


async def _while_unchanged(disks: DataDisks, *work: Coroutine[Any, Any, object]) -> None:
    try:
        await _until_one_ends(*work, disks.until_changed())
    except (ElasticError, OSError):
        if not disks.have_changed():  # A disk that arrives as the nodes start takes their folders away.
            raise


async def _serve(config: ClusterConfig, data_dir: Path, options: MachineOptions, *, is_first: bool) -> None:
    """Returns if the machine turns out to be a ledger host, or another one, or its disks change."""
    hosts = [host.hostname for host in ledger_hosts_of(config)]
    known = addresses.resolve_those_known(hosts)
    address, ledger_host = _find_place(config, options, known)
    if is_misnamed := _is_misnamed(config, data_dir, options, ledger_host):
        log.warning(
            "another ledger host's name leads to this machine, so its member waits until its own does;"
            " only if it is to become that host, remove %s",
            data_dir / "etcd" / disk_ids.STAMP,
        )
        ledger_host = None
    listen = addresses.resolve(options.listen) if options.listen else address
    disks = DataDisks.of_machine(data_dir, is_ledger_host=ledger_host is not None)

    def look_at_nodes() -> tuple[DataDisks, list[NodePlan]]:
        cluster_identity.require_own(config, data_dir)
        found = DataDisks.of_nodes(data_dir)
        return found, _plan_nodes(config, data_dir, options, address, listen, ledger_host)

    node_disks, nodes = look_at_nodes()
    unknown = [name for name in hosts if name not in known]
    if ledger_host is None and not (nodes or unknown or is_misnamed):
        since = f"; the ledger hosts are now {', '.join(hosts)}" if config.replacements else ""
        raise InputError(f"this machine is not a ledger host, so it needs at least one node{since}")
    etcd = None
    if ledger_host is not None:
        program, also = find_program(options.etcd or "etcd"), addresses.aliases(ledger_host.hostname, listen)
        etcd = EtcdProcess(program, ledger_host, listen, data_dir / "etcd", config.keys, also)
        prerequisites.require(etcd)
    elif unknown:
        log.warning("cannot find %s; if that is this machine, its member starts later", ", ".join(unknown))
    elif (data_dir / "etcd").exists() and not is_misnamed:
        log.warning("%s holds a ledger, but no ledger host's name leads to this machine", data_dir)
    records = disk_ids.Records(config, data_dir, options.name)

    async def follow_node_disks() -> None:
        """The member runs on meanwhile, since it could not start again while another host is down."""
        nonlocal node_disks, nodes, is_first
        while True:
            await _while_unchanged(node_disks, use_directory())
            if disks.have_changed():
                return
            log.warning("nodes' data in %s lies on another disk now, so each node starts over", data_dir)
            (node_disks, nodes), is_first = await asyncio.to_thread(look_at_nodes), False

    async def use_directory() -> None:
        await cluster_identity.require_own_ledger(config, data_dir)
        cluster_identity.note_as_own(config, data_dir, is_ledger_host=etcd is not None)
        folders = await asyncio.to_thread(NodeDisks, records, nodes)
        plan = Plan(
            cluster_file=str(config.path),
            cluster_copy=str(config.copy),
            nodes=folders.plans,
            ends_with_launcher=True,
            restart=True,
        )
        must_start = is_first and not any(each.lacks_disk for each in plan.nodes)
        keeping = [_keep_nodes(plan, options.entry, must_start=must_start)] if nodes else []
        keeping += [removed_nodes.forget(config, records, nodes)] if nodes else []
        try:
            await _until_one_ends(note_ledger(), folders.keep_stamped(), *keeping)
        finally:
            await folders.release()

    async def note_ledger() -> None:
        await cluster_identity.note_ledger(config, data_dir)
        await asyncio.Future()

    async def until_renamed(member: EtcdMember | None) -> None:
        found_at = known[ledger_host.hostname] if ledger_host else None
        await _until_another_host(config, data_dir, options, ledger_host, found_at)
        if member and ledger_host and ledger_host not in ledger_hosts_of(config):
            await member.until_dispensable()
            log.warning("%s has been replaced as a ledger host, so its member stops", ledger_host.hostname)

    lock = await _claim(data_dir)
    try:
        log.info("starting %d nodes%s on %s", len(nodes), " and a ledger member" if etcd else "", address)
        member = EtcdMember(config, etcd, records, options.zone or "") if etcd else None
        serving = [member.run(), host_list.keep_ledger_current(config)] if member else []
        await _while_unchanged(disks, follow_node_disks(), until_renamed(member), *serving)
    finally:
        os.close(lock)
    if disks.have_changed():
        log.warning("data in %s lies on another disk now, so this machine starts over", data_dir)


async def _until_another_host(
    config: ClusterConfig,
    data_dir: Path,
    options: MachineOptions,
    current: LedgerHost | None,
    found_at: str | None,
) -> None:
    """After a power cut names may resolve late, and after a change of addresses they may be stale.

    `found_at` is where the name of the `current` host led when its member started.
    """

    def look(hosts: list[str]) -> tuple[bool, bool]:
        known, found = addresses.resolve_those_known(hosts), None
        with contextlib.suppress(InputError):
            _, found = _find_place(config, options, known)
        is_another = found not in (None, current) and not _is_misnamed(config, data_dir, options, found)
        if current and found != current:  # Two members with one name would evict each other without end.
            is_another |= known.get(current.hostname, found_at) != found_at
        return is_another, len(known) == len(hosts) and not os.path.exists(data_dir / "etcd")

    unlikely: list[LedgerHost] = []
    for turn in itertools.count():
        await asyncio.sleep(LOOK_EVERY_S)
        hosts = ledger_hosts_of(config)
        if current and current not in hosts:
            return
        if hosts != unlikely or turn % 10 == 0:
            is_another, is_unlikely = await asyncio.to_thread(look, [host.hostname for host in hosts])
            if is_another:
                return
            unlikely = hosts if is_unlikely else []


def _is_misnamed(
    config: ClusterConfig, data_dir: Path, options: MachineOptions, found: LedgerHost | None
) -> bool:
    """Whether this machine has served as another ledger host. A copy of that one's disk names its machine."""
    if found is None or not (stamp := disk_ids.read_stamp(data_dir / "etcd" / disk_ids.STAMP)):
        return False
    others = [host.hostname for host in ledger_hosts_of(config) if host != found]
    return stamp.machine == options.name and stamp.ledger_host in others


def _find_place(
    config: ClusterConfig, options: MachineOptions, known: dict[str, str]
) -> tuple[str, LedgerHost | None]:
    """This machine's address, and which ledger host it is, if any. `known` has the hosts' addresses."""
    hosts = ledger_hosts_of(config)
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
    ledger_host: LedgerHost | None,
) -> list[NodePlan]:
    memory = resources.parse_memory(options.memory)
    count = resources.usual_nodes(memory) if options.nodes is None else options.nodes
    first_port = config.file.node_port if options.port is None else options.port
    folders = disk.node_folders(data_dir)
    keeping = sorted(
        int(path.name) for path in folders if int(path.name) >= count and any(path.glob("files/*"))
    )
    if count < 0 or first_port <= 0 or first_port + max([count - 1, *keeping]) > 65535:
        raise InputError(f"cannot run {count} nodes on the ports from {first_port}")
    if keeping:
        log.info("%d more nodes run without work, since they hold files", len(keeping))
    machine = options.name
    return [
        NodePlan(
            id=f"{machine}-{slot}",
            machine=machine,
            zone=options.zone or "",
            data_dir=str(data_dir / "nodes" / str(slot)),
            nodes_on_host=count or len(keeping),
            memory=memory,
            works=slot < count,
            on_ledger_host=ledger_host is not None,
            listen=listen,
            advertise=address,
            port=first_port + slot,
        )
        for slot in (*range(count), *keeping)
    ]


async def _claim(data_dir: Path) -> int:
    backoff = Backoff(LOOK_EVERY_S)
    for attempt in itertools.count():
        try:
            files.make_folder(data_dir)
            lock = files.open_lock(data_dir / "lock")
            break
        except OSError as error:
            if error.errno not in files.NO_ROOM:
                raise InputError(f"cannot use {data_dir} for data: {error.strerror}") from error
            if not attempt:
                log.warning("waiting for room in %s: %s", data_dir, error.strerror)
        await asyncio.sleep(backoff.after_end_s())
    if not files.try_lock(lock):
        os.close(lock)
        raise InputError(f"{data_dir} is in use by another `elastic-cp node`")
    return lock


async def _keep_nodes(plan: Plan, entry: Sequence[str], *, must_start: bool) -> None:
    """The parent restarts its nodes; this restarts the parent. Only the first start may fail for good."""
    backoff = Backoff()
    while True:
        launch, status = Launch(plan, entry), None
        try:
            await _until_listening(launch, must_start=must_start)
            must_start = False
            status = await asyncio.to_thread(launch.process.wait)
            log.warning("the nodes' parent ended with status %d", status)
        finally:
            launch.stop()
        if status == _NAME_IS_TAKEN:
            name = plan.nodes[0].machine
            raise InputError(
                f"another running machine is named {name}; give this one its own name with --machine. "
                f"If this one replaces it, run `elastic-cp cluster drain {name}`, and stop that one first"
            )
        await asyncio.sleep(backoff.after_end_s())


async def _until_listening(launch: Launch, *, must_start: bool) -> None:
    """A node that lacks room, or need not start, is left to the parent, which tries it again."""
    try:
        await asyncio.to_thread(launch.wait)
        log.info("the nodes are listening")
    except ElasticError as error:
        if any(f"[Errno {number}]" in str(error) for number in files.NO_ROOM):
            log.warning("waiting for room, since %s", error)
        elif must_start:
            raise
        else:
            log.error("%s", error)
