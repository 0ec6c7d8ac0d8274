"""The operator's side of a ledger that waits: learning why, and telling it to go on without some hosts.

The hosts are asked what they hear of each other, so one that only this client cannot reach is not given up.
"""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Sequence

from elastic_cp.cluster.config import ClusterConfig, connect
from elastic_cp.cluster.ledger import lineages, restart_rules
from elastic_cp.cluster.ledger.etcd_ledger import EtcdLedger, serves
from elastic_cp.cluster.ledger.etcd_process import LedgerHost, ledger_hosts_of
from elastic_cp.cluster.ledger.ledger_peers import (
    ASK_S,
    PATIENCE_S,
    AskReports,
    Resume,
    ask_reports,
    current_reports,
)
from elastic_cp.cluster.ledger.lineages import Flaw, Report, Reports
from elastic_cp.cluster.network.sockets import split_address
from elastic_cp.errors import ElasticError, InputError
from elastic_cp.protocol.core import distance, loss_consent
from elastic_cp.protocol.core.peers import ask
from elastic_cp.protocol.core.ports import LedgerUnavailable, Network
from elastic_cp.protocol.core.registry import Registry
from elastic_cp.protocol.core.tasks import both, every, now
from elastic_cp.protocol.core.zones import ledger_notes

CONNECT_S = 1.0
UNAIDED_S = 10.0
"""For hosts that all answer to start by themselves, and for silent ones to answer before a refusal."""


async def why_waiting(config: ClusterConfig, network: Network) -> list[str]:
    """A line for each ledger host, and what to do. Nothing if none runs.

    A host that runs is never given up for its silence, since a busy cluster or an upgrade looks the same.
    """
    reports, _ = await _current_survey(config, network)
    hosts = ledger_hosts_of(config)
    silent = [host for host in hosts if host.hostname not in reports]
    mute = [host.hostname for host, runs in zip(silent, await every(map(_runs, silent)), strict=True) if runs]
    if not (reports or mute):
        return []
    said = {name: _state(each, "ready") for name, each in reports.items()}
    said |= dict.fromkeys(mute, "no answer, though it runs")
    states = [f"{host.hostname}: {said.get(host.hostname, 'no answer')}" for host in hosts]
    if mute:
        return [
            *states,
            f"{', '.join(mute)} may be busy or paused, or have another release or other keys",
            "wait, or finish the upgrade of all machines and clients; restart a host that hangs",
        ]
    return states + _advice(reports, len(hosts), f"elastic-cp cluster resume --cluster {config.path}")


async def _runs(host: LedgerHost) -> bool:
    """Whether its port takes a connection, which needs nothing of the process but that it exists."""
    try:
        async with distance.timeout(CONNECT_S):
            stream, _ = await asyncio.get_running_loop().create_connection(
                asyncio.Protocol, *split_address(host.gate_address)
            )
    except OSError:
        return False
    stream.abort()
    return True


async def members_out(config: ClusterConfig, network: Network) -> list[str]:
    """A line for each ledger host that does not serve, which nothing else shows while the others do."""
    hosts = ledger_hosts_of(config)
    reports, (serving, following) = await both(
        current_reports(config, network),
        both(
            every(member_serves(config, each) for each in hosts),
            every(_follows(config, each) for each in hosts),
        ),
    )
    if hosts != ledger_hosts_of(config):
        return await members_out(config, network)
    said = {name: _state(each, "its etcd does not answer") for name, each in reports.items()}
    out = [
        f"ledger host {host.hostname} is slow: it has a leader, but committed nothing within {ASK_S:.0f} s"
        if follows
        else f"ledger host {host.hostname} does not serve: {said.get(host.hostname, 'no answer')}"
        for host, is_serving, follows in zip(hosts, serving, following, strict=True)
        if not is_serving
    ]
    return out + ledger_notes((each.zone for each in reports.values()), len(hosts)) + _outdated(config)


def _outdated(config: ClusterConfig) -> list[str]:
    if config.replacements == config.file.replacements or config.replacements in config.recorded():
        return []
    return [
        f"{config.path} names a ledger host that was replaced; copy the file that `cluster replace` wrote"
    ]


def _state(report: Report, otherwise: str) -> str:
    """A full disk comes first, since what etcd does there looks like a fault of its data."""
    if report.lacks_room:
        return "; ".join(filter(None, ["its disk is nearly full", report.complaint]))
    return report.complaint or otherwise


async def member_serves(config: ClusterConfig, host: LedgerHost, patience_s: float = ASK_S) -> bool:
    """A host that may vote still says so while its etcd fails or hangs."""
    async with _asking(config, host, patience_s) as ledger:
        await ledger.read("probe")
        return True
    return False


async def _follows(config: ClusterConfig, host: LedgerHost) -> bool:
    """Whether its member has a vote and a leader. The answer waits for no disk."""
    async with _asking(config, host, ASK_S) as ledger:
        status = await ledger.gateway.post_patiently("maintenance/status", {})
        return bool(int(status.get("leader", 0))) and not status.get("isLearner")
    return False


@contextlib.asynccontextmanager
async def _asking(config: ClusterConfig, host: LedgerHost, patience_s: float) -> AsyncIterator[EtcdLedger]:
    """The block just ends if the member fails, or is too late."""
    assert config.caller_tls is not None
    ledger = EtcdLedger([host.client_address], config.caller_tls)
    try:
        with contextlib.suppress(LedgerUnavailable, TimeoutError):
            async with distance.timeout(patience_s):
                yield ledger
    finally:
        await ledger.close()


def _advice(reports: Reports, hosts: int, command: str) -> list[str]:
    sides = lineages.sides(reports, hosts)
    if len(sides) > 1:
        which = " | ".join(", ".join(side) for side in sides)
        return [
            f"these hosts hold different ledgers, and each may have jobs that the others lack: {which}",
            "start each host on its right data directory; or stop those that you give up, and ask again",
        ]
    if full := sorted(name for name, each in reports.items() if each.lacks_room):
        return [f"make room on {', '.join(full)}, start any host that is down, and ask again"]
    voters = [each for side in sides for each in side.values() if each.votes and not each.standing.is_learner]
    if voters and 2 * len(voters) > (max(each.seats for each in voters) or hosts):
        return [
            "enough hosts are ready, so the ledger is busy, or its disks or its network are slow",
            "wait, and try again; if that lasts, see to those, and restart one host at a time",
        ]
    if (recovery_source := restart_rules.recovery_source(reports, hosts)) is None:
        names = [name for side in sides for name in side]
        disputed = [name for name in names if lineages.judged(name, reports, hosts).flaw == Flaw.DISPUTED]
        if disputed:
            return [
                f"the disks of {', '.join(disputed)} are not all the ones that they last voted with",
                "start any host that is down; or stop the host whose disk is out of date, and ask again",
            ]
        if tied := [name for name in names if reports[name].flaw == Flaw.CONTESTED]:
            return [
                f"the databases of {', '.join(tied)} differ, and another host's would show which is sound",
                "start any host that is down; or stop the host whose disk you trust least, and ask again",
            ]
        mend = f"mend the data of {', '.join(names)}; or stop them to give it up, and ask again"
        return [mend] if names else []
    if behind := restart_rules.left_behind(recovery_source, reports):
        return [
            f"{', '.join(behind)} could not join a ledger that resumes from {recovery_source}, "
            "whose etcd is newer",
            "start any host that is down; or give all hosts one release of etcd, and ask again",
        ]
    empty = [name for name, each in sorted(reports.items()) if not each.log_end]
    if not restart_rules.loses_history(reports, hosts):
        if len(reports) == hosts < 2 * len(empty):
            return [
                f"{', '.join(empty)} have no log, and may have had saved work that the others lack",
                f"put their logs back if you have them; or go on from what is left, with: {command}",
            ]
        if len(reports) == hosts > 2 * len(empty):
            return ["all hosts answer, so the ledger starts by itself; wait, and try again"]
        return [
            "start every host that is down, as after an upgrade; only if one cannot be started,"
            f" go on without it, with: {command}"
        ]
    if 2 * len(empty) > hosts:
        return [
            f"{', '.join(empty)} have no log, and may have had saved work that the others lack;"
            " if their disks are only unmounted, mount them and restart those hosts",
            "start any host that is down; only if those disks are gone for good,"
            f" give up what only they held, with: {command} --lose-history",
        ]
    return [
        "start any host that is down, and mend any whose data is at fault, since they may hold saved work;"
        f" only if they are off for good, give up what only those know, with: {command} --lose-history"
    ]


async def resume_ledger(config: ClusterConfig, *, lose_history: bool) -> None:
    """Starts the ledger if it waits. Only `lose_history` is a consent to what it has lost."""
    distance.measure(asyncio.get_running_loop())
    has_ordered = not config.is_local and await _until_serving(config, lose_history)
    async with connect(config) as (_, ledger):
        registry = Registry(ledger, PATIENCE_S)
        rollback = await registry.rollback()
        if rollback.lost and not lose_history:
            raise ElasticError(rollback.reason)
        if config.is_local and not rollback.lost:
            raise InputError(f"{config.path} is a local cluster; start it with `elastic-cp cluster up`")
        if lose_history:
            await loss_consent.give(registry, is_loss_known=bool(rollback.lost) or has_ordered)


async def _until_serving(config: ClusterConfig, lose_history: bool) -> bool:
    """With every host that answers and can join it as a member. Returns whether a new line was ordered."""
    hosts, began, has_ordered = ledger_hosts_of(config), now(), False
    async with connect(config) as (network, ledger):
        while now() < began + PATIENCE_S:
            is_serving, (reports, reached) = await both(serves(ledger), _current_survey(config, network))
            if is_serving:
                if not has_ordered or _have_joined(reports, len(hosts)):
                    return has_ordered
            elif not has_ordered:
                recovery_source = restart_rules.recovery_source(reports, len(hosts))
                may_start = len(reports) == len(hosts) and now() < began + UNAIDED_S
                if (
                    recovery_source is None
                    or restart_rules.left_behind(recovery_source, reports)
                    or (not lose_history and restart_rules.loses_history(reports, len(hosts)))
                ):
                    if now() >= began + UNAIDED_S:
                        break
                elif not may_start:
                    host = next((host for host in reached if host.hostname == recovery_source), reached[0])
                    order = Resume(recovery_source, lose_history)
                    has_ordered = bool(await ask(network, host.gate_address, order, PATIENCE_S))
            await asyncio.sleep(0.25)
        if not await serves(ledger):
            said = await why_waiting(config, network) or ["no ledger host answers"]
            raise ElasticError("\n  ".join(["the ledger has not resumed", *said]))
        return has_ordered


def _have_joined(reports: Reports, hosts: int) -> bool:
    members = lineages.current(reports, hosts)
    ledgers = {0, *(each.ledger for each in members.values())}
    expected = {n: r for n, r in reports.items() if r.ledger in ledgers and r.flaw != Flaw.MISSING}
    return bool(members) and all(
        name in members and each.votes and not each.standing.is_learner for name, each in expected.items()
    )


async def _current_survey(
    config: ClusterConfig, network: Network
) -> tuple[dict[str, Report], list[LedgerHost]]:
    """Of today's hosts, though the cluster file or some of the hosts may still name earlier ones."""
    while True:
        reports, reached = await _survey(network, hosts := ledger_hosts_of(config))
        for report in reports.values():
            config.learn(report.replacements)
        if hosts == ledger_hosts_of(config):
            names = {host.hostname for host in hosts}
            return {name: each for name, each in reports.items() if name in names}, reached


async def _survey(
    network: Network, hosts: Sequence[LedgerHost]
) -> tuple[dict[str, Report], list[LedgerHost]]:
    """The reports of all hosts that anybody can reach, and the hosts that this client can."""

    async def heard_by(host: LedgerHost) -> dict[str, Report]:
        if not (own := await ask_reports(network, [host])):
            return {}
        return await ask(network, host.gate_address, AskReports(), 2 * ASK_S) or own

    heard = dict(zip(hosts, await every(map(heard_by, hosts)), strict=True))
    reports = {name: report for each in heard.values() for name, report in each.items()}
    return reports, [host for host in hosts if heard[host]]
