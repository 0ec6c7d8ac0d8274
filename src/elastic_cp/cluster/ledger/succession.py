"""A recovery source begins a new lineage. Until the last step nothing is changed, on this host or any other.

1. The recovery source's etcd has stopped, and its reports say that it is resuming, so no host starts to vote.
2. Every host that answers stops voting. The recovery source must still be the recovery source by the logs
that they are left with.
3. Its database is compared with theirs, which are about to be replaced by it.
4. etcd runs alone on a copy of the recovery source's data, where no client finds it, until it has served.
5. If the others are as they were, the copy takes the original's place.

The copy's log starts anew at a snapshot. So members that join get the database, and never replay the empty
entries which stand in for those that only the database had.
"""

import asyncio
import dataclasses
from collections.abc import Awaitable, Callable

from elastic_cp.cluster.ledger import etcd_database, etcd_log, lineages, restart_rules, source_checks
from elastic_cp.cluster.ledger.etcd_ledger import serves
from elastic_cp.cluster.ledger.etcd_process import EtcdProcess
from elastic_cp.cluster.ledger.ledger_peers import Halt, LedgerPeers
from elastic_cp.cluster.ledger.lineages import Flaw, Report, Reports
from elastic_cp.cluster.ledger.member_folder import MemberFolder
from elastic_cp.cluster.network import sockets
from elastic_cp.protocol.core.tasks import every, first

TRIAL_S = 300.0


class Unfit(Exception):
    """etcd cannot begin a lineage from this host's data."""

    def __init__(self, reason: str, flaw: Flaw = Flaw.FAILING) -> None:
        super().__init__(reason)
        self.flaw = flaw


def should_begin(me: str, reports: Reports, hosts: int, *, loses_history: bool) -> bool:
    is_recovery_source = restart_rules.recovery_source(reports, hosts) == me
    return is_recovery_source and (loses_history or not restart_rules.loses_history(reports, hosts))


async def begin_lineage(
    etcd: EtcdProcess,
    folder: MemberFolder,
    peers: LedgerPeers,
    present: Reports,
    look: Callable[[Reports], Awaitable[dict[str, Report]]],
    *,
    loses_history: bool,
) -> bool:
    """False if the `present` hosts are no longer as the decision found them. Raises Unfit."""
    me, hosts = peers.me, len(peers.hosts)
    others = [name for name in present if name != me]

    async def resumable() -> Reports | None:
        reports = await look(present)
        if reports.keys() != present.keys() or any(
            reports[n].votes or reports[n].is_resuming for n in others
        ):
            return None
        return reports if should_begin(me, reports, hosts, loses_history=loses_history) else None

    if not all(await every(peers.order(name, Halt(present[name].log_end)) for name in others)):
        return False
    if not (reports := await resumable()):
        return False
    try:
        if not await _is_vetted(folder, peers, reports):
            return False
        last = await asyncio.to_thread(folder.copy_to_next)
        await _serve_alone(dataclasses.replace(etcd, folder=folder.next), peers, last)
        if reports := await resumable():
            folder.take_next(restart_rules.next_resumption(me, reports, hosts))
        return bool(reports)
    except (OSError, etcd_database.Damaged) as error:
        raise Unfit(str(error) or "etcd does not serve") from error
    finally:
        folder.discard_next()


async def _is_vetted(folder: MemberFolder, peers: LedgerPeers, reports: Reports) -> bool:
    members = lineages.current(reports, len(peers.hosts))
    comparable = (None, Flaw.AHEAD, Flaw.CONTESTED, Flaw.FAILING)
    names = [name for name, each in members.items() if name != peers.me and each.flaw in comparable]
    verdict = await source_checks.verdict(folder.path, peers, names)
    if verdict is source_checks.Verdict.DAMAGED:
        folder.flaw = Flaw.DIFFERS
        raise Unfit(Flaw.DIFFERS.value, Flaw.DIFFERS)
    if verdict is source_checks.Verdict.TIED:
        raise Unfit(Flaw.CONTESTED.value, Flaw.CONTESTED)
    return verdict is source_checks.Verdict.SOUND


async def _serve_alone(etcd: EtcdProcess, peers: LedgerPeers, last: int) -> None:
    async def until_it_has_a_snapshot() -> None:
        async with peers.ledger_at([sockets.join_address(etcd.listen, ports[0])]) as ledger:
            while True:
                found = await asyncio.to_thread(etcd_log.read, etcd.folder)
                # A snapshot counts once a later write has noted that its entry is committed.
                if await serves(ledger) and found and found.snapshot > last:
                    return
                await asyncio.sleep(0.05)

    with sockets.listen(etcd.listen, 0) as one, sockets.listen(etcd.listen, 0) as other:
        ports = one.getsockname()[1], other.getsockname()[1]
    running = asyncio.create_task(etcd.run_alone(*ports))
    try:
        async with asyncio.timeout(TRIAL_S):
            status = await first(asyncio.shield(running), until_it_has_a_snapshot())
    finally:
        running.cancel()
        await asyncio.wait([running])
    if status is not None:
        raise Unfit(f"etcd ended with status {status}")
