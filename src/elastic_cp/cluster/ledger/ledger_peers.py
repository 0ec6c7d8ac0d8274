"""What ledger hosts ask of each other, and what an operator's command asks of them."""

import contextlib
from collections.abc import AsyncIterator, Container, Iterable, Sequence
from typing import TypeVar

import msgspec

from elastic_cp.cluster.config import ClusterConfig
from elastic_cp.cluster.ledger import lineages
from elastic_cp.cluster.ledger.etcd_database import Writes
from elastic_cp.cluster.ledger.etcd_ledger import EtcdLedger, serves
from elastic_cp.cluster.ledger.etcd_log import Position
from elastic_cp.cluster.ledger.etcd_process import LedgerHost, ledger_hosts_of
from elastic_cp.cluster.ledger.lineages import Report, Reports
from elastic_cp.protocol.core.peers import ask
from elastic_cp.protocol.core.ports import Network, Request
from elastic_cp.protocol.core.tasks import every, first_found

T = TypeVar("T")

ASK_S = 3.0
PATIENCE_S = 60.0


class AskReport(Request[Report], frozen=True):
    pass


class AskReports(Request[dict[str, Report]], frozen=True):
    """Of all that the host can reach, which the caller may not."""


class Resume(Request[bool], frozen=True):
    """The recovery source begins a lineage, if by its own view it should.

    Any other host passes this on to it.
    """

    recovery_source: str = msgspec.field(name="heir")
    loses_history: bool


class Halt(Request[bool], frozen=True):
    """From a recovery source: stop voting, and keep the log.

    False if the log has moved, as it does while it serves.
    """

    log_end: Position | None


class AskWrites(Request[Writes], frozen=True):
    """From a recovery source, once this host has halted."""


class AskLogged(Request[bool], frozen=True):
    """Whether the log bears out what the database has at these revisions."""

    revisions: tuple[int, ...]


class AskAllLogged(Request[bool], frozen=True):
    """The same for keys and values that were read from the running member."""

    writes: tuple[tuple[bytes, bytes], ...]


async def ask_reports(network: Network, hosts: Sequence[LedgerHost]) -> dict[str, Report]:
    answers = await every(ask(network, host.gate_address, AskReport(), ASK_S) for host in hosts)
    return {host.hostname: report for host, report in zip(hosts, answers, strict=True) if report}


async def current_reports(config: ClusterConfig, network: Network) -> dict[str, Report]:
    """Of today's hosts, for a client whose cluster file may name earlier ones."""
    while True:
        reports = await ask_reports(network, hosts := ledger_hosts_of(config))
        for each in reports.values():
            config.learn(each.replacements)
        if hosts == ledger_hosts_of(config):
            return reports


class LedgerPeers:
    """The ledger hosts, as one of them sees them."""

    def __init__(self, config: ClusterConfig, network: Network, me: LedgerHost) -> None:
        self._config = config
        self._network = network
        self.me = me.hostname
        self._ever_asked = self.hosts

    @property
    def hosts(self) -> dict[str, LedgerHost]:
        return {host.hostname: host for host in ledger_hosts_of(self._config)}

    @property
    def others(self) -> list[LedgerHost]:
        return [host for name, host in self.hosts.items() if name != self.me]

    def host(self, name: str) -> LedgerHost:
        """Also one that has been replaced since it reported."""
        return (self._ever_asked | self.hosts)[name]

    async def reports(self, among: Container[str]) -> dict[str, Report]:
        """A host that has yet to hear of a replacement counts as silent. A replaced one hears nobody."""
        self._ever_asked |= self.hosts
        found = await ask_reports(self._network, [host for host in self.others if host.hostname in among])
        for each in found.values():
            self._config.learn(each.replacements)
        hosts, known = self.hosts.keys(), self._config.replacements
        return {n: r for n, r in found.items() if r.replacements == known and {n, self.me} <= hosts}

    async def order(self, name: str, order: Resume | Halt) -> bool:
        return bool(await self.ask(name, order))

    async def ask(self, name: str, request: Request[T]) -> T | None:
        return await ask(self._network, self.host(name).gate_address, request, PATIENCE_S)

    async def serving(self, reports: Reports) -> dict[str, Report] | None:
        """The other hosts that vote in a lineage which commits now."""
        voting = {name: each for name, each in reports.items() if each.votes and name != self.me}
        groups = lineages.groups(voting)
        most = [group for group in groups if 2 * len(group) > len(self.hosts)]
        return await self.first_serving(most or groups)

    async def first_serving(self, groups: Iterable[dict[str, Report]]) -> dict[str, Report] | None:
        async def probe(group: dict[str, Report]) -> dict[str, Report] | None:
            if 2 * len(group) <= min(each.seats for each in group.values()):
                return None  # Too few, and a probe that fails takes seconds.
            async with self.ledger(group) as ledger:
                return group if await serves(ledger) else None

        return await first_found(map(probe, groups))

    def ledger(self, names: Iterable[str]) -> contextlib.AbstractAsyncContextManager[EtcdLedger]:
        return self.ledger_at([self.host(name).client_address for name in names])

    @contextlib.asynccontextmanager
    async def ledger_at(self, addresses: Sequence[str]) -> AsyncIterator[EtcdLedger]:
        assert self._config.caller_tls is not None
        ledger = EtcdLedger(addresses, self._config.caller_tls)
        try:
            yield ledger
        finally:
            await ledger.close()

    def silent(self, reports: Reports) -> str:
        silent = [name for name in self.hosts if name not in reports]
        return f"; no answer from {', '.join(silent)}" if silent else ""
