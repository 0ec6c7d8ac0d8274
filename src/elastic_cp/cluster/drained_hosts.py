"""Whether the ledger can do without its drained hosts. Only the hosts know which of them serve."""

import asyncio
from collections.abc import Sequence

from msgspec.structs import replace

from elastic_cp.cluster.config import ClusterConfig
from elastic_cp.cluster.ledger.etcd_process import ledger_hosts_of
from elastic_cp.cluster.ledger.ledger_peers import ASK_S, current_reports
from elastic_cp.cluster.ledger.lineages import current
from elastic_cp.cluster.ledger.operator_commands import member_serves
from elastic_cp.cluster.network import addresses, sockets
from elastic_cp.protocol.core.ports import Network
from elastic_cp.protocol.core.tasks import both, every
from elastic_cp.protocol.jobs.messages import NodeStatus


async def with_ledger(
    config: ClusterConfig, network: Network, nodes: Sequence[NodeStatus], slowness_s: float = 0.0
) -> list[NodeStatus]:
    """The nodes, with the ledger in the way of drained hosts that it needs. All of them may be stopped."""
    staying = {node.member.machine for node in nodes if node.alive and not node.drained}
    leaving = {
        node.member.machine: sockets.split_address(node.member.address)[0]
        for node in nodes
        if node.member.on_ledger_host and node.drained and node.member.machine not in staying
    }
    if not leaving:
        return list(nodes)
    hosts, patience_s = ledger_hosts_of(config), ASK_S + 2 * slowness_s
    reports, serving = await both(
        current_reports(config, network), every(member_serves(config, host, patience_s) for host in hosts)
    )
    if hosts != ledger_hosts_of(config):
        return await with_ledger(config, network, nodes, slowness_s)
    holding = current(reports, len(hosts)).items()
    voters = {name for name, each in holding if each.votes and not each.flaw and not each.standing.is_learner}
    voters &= {host.hostname for host, serves in zip(hosts, serving, strict=True) if serves}
    found = await asyncio.to_thread(addresses.resolve_those_known, [host.hostname for host in hosts])
    if voters <= found.keys():  # The roster's word on a stopped machine may be older than its replacement.
        running = {node.member.machine for node in nodes if node.alive}
        leaving = {name: at for name, at in leaving.items() if name in running or at in found.values()}
    idle = [address for name, address in found.items() if name not in voters]
    left = max(0, len(voters) - sum(address not in idle for address in leaving.values()))
    if 2 * left > len(hosts):
        return list(nodes)
    reason = (
        f"it keeps the ledger, which needs {len(hosts) // 2 + 1} of {len(hosts)} hosts and would have {left}"
    )
    return [
        replace(node, in_the_way=(*node.in_the_way, reason)) if node.member.machine in leaving else node
        for node in nodes
    ]
