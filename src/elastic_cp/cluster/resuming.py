"""Decides when a ledger host that starts with a log may let its member vote.

Nothing on a restored disk says that it is old, and its vote can elect a member that lacks committed history.
So etcd starts only when one of these holds:

the others serve     they have committed without this member, so they have all that it ever acknowledged
all hosts answer     a bare majority with the newest log starts first, so that this log wins the election
witnesses vouch      most machines that are no ledger hosts answer, and know of nothing newer
the operator says so `elastic-cp cluster resume`

Unless the others serve, one witness that knows of newer history forbids the start. A host that was left out
and returns with entries that the ledger went on without must join as a new member.
"""

import asyncio
import logging
import math
import zlib
from collections.abc import Mapping, Sequence
from typing import Any, Protocol

import msgspec

from elastic_cp.cluster.founding import AskStanding, Resumption, Standing, WitnessAt, ask_each
from elastic_cp.protocol.core.messages import AskWitness
from elastic_cp.protocol.core.ports import Network, Position, Request
from elastic_cp.protocol.core.records import Roster
from elastic_cp.protocol.core.tasks import first, now

MOST_WITNESSES = 32
"""All nodes know the same within a heartbeat, so a sample does, and a start costs the same at any size."""
RETRY_S = 0.25
FIRST_CHOICE_S = 10.0
"""How long the hosts that are to start first get to serve by themselves."""

log = logging.getLogger(__name__)


class Report(msgspec.Struct, frozen=True):
    standing: Standing
    log_end: Position | None
    votes: bool
    complaint: str
    """What the host waits for."""


class AskReport(Request[Report], frozen=True):
    pass


class AnnounceResumption(Request[Standing], frozen=True):
    resumption: Resumption


class Resume(Request[Standing], frozen=True):
    """The operator's word, for a host that is waiting."""

    lose_history: bool
    """Even against a witness."""


class Home(Protocol):
    """The host that a gate stands on."""

    @property
    def standing(self) -> Standing: ...

    def amend(self, **changes: Any) -> None:
        """Changes the standing durably. May raise OSError."""

    async def log_end(self) -> Position | None: ...

    async def others_serve(self) -> bool: ...


def choose_witnesses(roster: Roster) -> tuple[WitnessAt, ...]:
    """A node on each ledger host, and on some other machines."""
    present = {member.machine: member for id, member in roster.members.items() if id not in roster.absent}
    members = sorted(present.values(), key=lambda member: zlib.crc32(member.machine.encode()))
    others = [member for member in members if not member.on_ledger_host][:MOST_WITNESSES]
    chosen = others + [member for member in members if member.on_ledger_host]
    return tuple(WitnessAt(member.address, vouches=not member.on_ledger_host) for member in chosen)


def has_forked(standing: Standing, log_end: Position | None, latest: Resumption) -> bool:
    """Whether the log may hold entries that the ledger has gone on without."""
    missed = latest.number - standing.resumed.number
    return log_end is not None and (missed > 1 or (missed == 1 and log_end > latest.at))


class Gate:
    def __init__(self, home: Home, network: Network, me: str, hosts: Mapping[str, str]) -> None:
        """`hosts` has each ledger host's address by its name. This one's name is `me`."""
        self.votes = False
        """A disk is not swapped under a running process, so this outlasts restarts of etcd alone."""
        self._home = home
        self._network = network
        self._me = me
        self._others = {name: address for name, address in hosts.items() if name != me}
        self._majority = len(hosts) // 2 + 1
        self._word: Resume | None = None
        self._complaint = ""
        self._present: tuple[list[str], float] = ([], 0.0)
        """The hosts that answer, and since when."""

    async def answer(self, request: Request[Any]) -> Report | Standing:
        match request:
            case AskReport():
                return await self._report()
            case AnnounceResumption():
                await self._adopt(request.resumption)
            case Resume() if not self.votes:
                log.warning("the operator has told the ledger to resume")
                self._word = request
        return self._home.standing

    async def wait(self) -> bool:
        """Returns when etcd may start. False means without its log, and the others are serving then."""
        if not self.votes:
            self._present = ([], now())
            self.votes = await first(self._until_others_serve(), self._until_safe())
            self._word, self._complaint = None, ""
        return self.votes

    async def is_left_out(self) -> bool:
        """Whether the ledger has resumed without some of this host's entries."""
        standings = await ask_each(self._network, self._others.values(), AskStanding())
        return not await self._adopt(self._latest([self._home.standing, *filter(None, standings)]))

    def complain(self, text: str) -> None:
        if text != self._complaint:
            log.warning("%s", text)
            self._complaint = text

    async def _report(self) -> Report:
        log_end = await self._home.log_end()
        return Report(self._home.standing, log_end, self.votes, "" if self.votes else self._complaint)

    def _latest(self, standings: Sequence[Standing]) -> Resumption:
        """One that a majority is known to lack was announced, and came to nothing."""
        held = sorted(standing.resumed for standing in standings)
        limit = held[self._majority - 1].number if len(held) >= self._majority else math.inf
        return max(resumption for resumption in held if resumption.number <= limit)

    async def _adopt(self, resumption: Resumption) -> bool:
        if resumption.number > self._home.standing.resumed.number:
            if has_forked(self._home.standing, await self._home.log_end(), resumption):
                return False
            self._home.amend(resumed=resumption)
        return True

    async def _until_others_serve(self) -> bool:
        while not await self._home.others_serve():
            await asyncio.sleep(RETRY_S)
        return not await self.is_left_out()

    async def _until_safe(self) -> bool:
        while complaint := await self._objection():
            self.complain(complaint)
            await asyncio.sleep(RETRY_S)
        return True

    async def _objection(self) -> str | None:
        answers = await ask_each(self._network, self._others.values(), AskReport())
        reports = {name: report for name, report in zip(self._others, answers, strict=True) if report}
        reports[self._me] = await self._report()
        absent = [name for name in self._others if name not in reports]
        silence = f"; no answer from {', '.join(absent)}" if absent else ""
        latest = self._latest([report.standing for report in reports.values()])
        ends = {
            name: report.log_end
            for name, report in reports.items()
            if report.log_end and not has_forked(report.standing, report.log_end, latest)
        }
        voters = self._voters(reports, ends)
        if self._me not in voters or len(voters) < self._majority:
            return f"waiting for a majority of the ledger's members to serve{silence}"
        # Whichever majority of the voters elects a leader, its log ends here or later.
        assured = sorted(ends[name] for name in voters)[self._majority - 1]

        known = await self._hear_witnesses(reports)
        newer = [witness.address for witness, position in known.items() if position and position > assured]
        if newer and not (self._word and self._word.lose_history):
            return (
                f"the ledger's logs are older than what the node at {newer[0]} has seen{silence}."
                " `elastic-cp cluster resume --lose-history` gives the newer history up"
            )
        await self._adopt(latest)
        if not (absent or newer) and assured == max(ends.values()):
            return None
        vouching = [position is not None for witness, position in known.items() if witness.vouches]
        if 2 * sum(vouching) <= len(vouching) and not self._word:
            return (
                f"waiting for all the ledger hosts, since one may have a newer log{silence}."
                " `elastic-cp cluster resume` goes on without it"
            )
        resumption = latest if latest.at == assured else Resumption(latest.number + 1, assured)
        told = [self._others[name] for name in voters if name != self._me]
        standings = await ask_each(self._network, sorted(told), AnnounceResumption(resumption))
        agreed = sum(each is not None and each.resumed.number == resumption.number for each in standings)
        if agreed + 1 < self._majority or not await self._adopt(resumption):
            return f"waiting for a majority of the ledger's members to serve{silence}"
        log.warning("the ledger resumes from term %d, entry %d%s", *assured, silence)
        return None

    def _voters(self, reports: Mapping[str, Report], ends: Mapping[str, Position]) -> set[str]:
        """Those who vote already, and the newest logs up to a majority. In the end, this host as well."""
        if sorted(reports) != self._present[0]:
            self._present = (sorted(reports), now())
        voting = {name for name in ends if reports[name].votes}
        ranked = sorted(ends, key=lambda name: (ends[name], name in voting, name), reverse=True)
        voters = voting | set(ranked[:1])
        for name in ranked:
            if len(voters) < self._majority:
                voters.add(name)
        if self._me in voters or self._me not in ends or now() - self._present[1] < FIRST_CHOICE_S:
            return voters
        return voting | {self._me}

    async def _hear_witnesses(self, reports: Mapping[str, Report]) -> dict[WitnessAt, Position | None]:
        witnesses = sorted({witness for report in reports.values() for witness in report.standing.witnesses})
        answers = await ask_each(self._network, [witness.address for witness in witnesses], AskWitness())
        return dict(zip(witnesses, answers, strict=True))
