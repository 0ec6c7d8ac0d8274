"""The operator's side of a ledger that waits: learning why, and telling it to go on without some hosts."""

import asyncio
from collections.abc import Sequence

from elastic_cp.cluster.config import ClusterConfig, connect
from elastic_cp.cluster.ledger import resuming
from elastic_cp.cluster.ledger.etcd_ledger import serves
from elastic_cp.cluster.ledger.etcd_log import Position
from elastic_cp.cluster.ledger.etcd_process import LedgerHost, ledger_hosts_of
from elastic_cp.cluster.ledger.resuming import Report
from elastic_cp.errors import ElasticError, InputError
from elastic_cp.protocol.core.peers import ask
from elastic_cp.protocol.core.ports import Network, Request
from elastic_cp.protocol.core.tasks import every, now

ASK_S = 3.0
UNAIDED_S = 10.0
"""Hosts that all answer get this long to start by themselves."""
PATIENCE_S = 60.0


class AskReport(Request[Report], frozen=True):
    pass


class Resume(Request[bool], frozen=True):
    """The heir begins the generation, and any other host sets its log aside. False if the log has moved."""

    heir: str
    generation: int
    log_end: Position | None


async def ask_reports(network: Network, hosts: Sequence[LedgerHost]) -> dict[str, Report]:
    answers = await every(ask(network, host.gate_address, AskReport(), ASK_S) for host in hosts)
    return {host.hostname: report for host, report in zip(hosts, answers, strict=True) if report}


async def why_waiting(config: ClusterConfig, network: Network) -> list[str]:
    """A line for each ledger host, and what to type. Nothing if none answers."""
    hosts = ledger_hosts_of(config)
    if not (reports := await ask_reports(network, hosts)):
        return []
    said = {name: each.complaint or "ready" for name, each in reports.items()}
    lines = [f"{host.hostname}: {said.get(host.hostname, 'no answer')}" for host in hosts]
    if resuming.heir(reports):
        option = "" if 2 * len(reports) > len(hosts) else " --lose-history"
        command = f"elastic-cp cluster resume --cluster {config.path}{option}"
        lines.append(f"start any host that is down; or give up what only those know, with: {command}")
    return lines


async def resume_ledger(config: ClusterConfig, *, lose_history: bool) -> None:
    """Returns when the ledger serves, with every host that answers as a member."""
    if config.is_local:
        raise InputError(f"{config.path} is a local cluster; start it with `elastic-cp cluster up`")
    hosts, began, has_ordered = ledger_hosts_of(config), now(), False
    async with connect(config) as (network, ledger):
        while now() < began + PATIENCE_S:
            reports = await ask_reports(network, hosts)
            if await serves(ledger):
                if not has_ordered or all(r.votes and not r.standing.is_learner for r in reports.values()):
                    return
            elif not resuming.heir(reports) or (2 * len(reports) <= len(hosts) and not lose_history):
                break
            elif not has_ordered and (len(reports) < len(hosts) or now() > began + UNAIDED_S):
                has_ordered = await _order(network, hosts, reports)
            await asyncio.sleep(0.25)
        if not await serves(ledger):
            lines = await why_waiting(config, network) or ["no ledger host answers"]
            raise ElasticError("\n  ".join(["the ledger has not resumed", *lines]))


async def _order(network: Network, hosts: Sequence[LedgerHost], reports: dict[str, Report]) -> bool:
    """The heir goes last: with the others gone, the absent hosts cannot keep the old generation going."""
    heir, addresses = resuming.heir(reports), {host.hostname: host.gate_address for host in hosts}
    assert heir is not None
    generation = resuming.next_generation(reports)
    for name in sorted(reports, key=lambda name: name == heir):
        if not await ask(
            network, addresses[name], Resume(heir, generation, reports[name].log_end), PATIENCE_S
        ):
            return False
    return True
