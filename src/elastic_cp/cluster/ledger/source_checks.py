"""Compares a recovery source's or a leader's database with those of the other hosts, before any takes it for
its own.

A database has no checksums, but a log has. Where two databases differ, each side has a voice for every host
that holds the same writes, and one more if its own log has them. At a tie neither can be trusted.
"""

import asyncio
import contextlib
import enum
import zlib
from collections.abc import Awaitable, Callable, Iterable, Mapping
from pathlib import Path

from elastic_cp.cluster.ledger import etcd_database, etcd_log
from elastic_cp.cluster.ledger.database_comparison import own_copy
from elastic_cp.cluster.ledger.etcd_database import Writes, last_revision
from elastic_cp.cluster.ledger.etcd_ledger import EtcdLedger, is_removable
from elastic_cp.cluster.ledger.ledger_peers import AskAllLogged, AskLogged, AskWrites, LedgerPeers
from elastic_cp.cluster.ledger.lineages import Reports
from elastic_cp.protocol.core.ports import LedgerUnavailable
from elastic_cp.protocol.core.tasks import both, every

MOST_LOOKED_UP = 16
"""Each search reads the whole log. Later differences follow from the first, as writes succeed or fail."""


class Verdict(enum.IntEnum):
    """On one host's database. The highest against any one host counts."""

    SOUND = enum.auto()
    TIED = enum.auto()
    UNHEARD = enum.auto()
    DAMAGED = enum.auto()


async def verdict(folder: Path, peers: LedgerPeers, names: Iterable[str]) -> Verdict:
    """On a recovery source, while no etcd runs. Raises Damaged or OSError if its database cannot be read."""

    async def logged(name: str, revisions: tuple[int, ...]) -> bool | None:
        if name == peers.me:
            return await asyncio.to_thread(is_logged, folder, revisions)
        return await peers.ask(name, AskLogged(revisions))

    if not (names := list(names)):
        return Verdict.SOUND
    mine = await asyncio.to_thread(etcd_database.writes, folder)
    answers = await every(peers.ask(name, AskWrites()) for name in names)
    others = {name: each for name, each in zip(names, answers, strict=True) if each is not None}
    if len(others) < len(names):
        return Verdict.UNHEARD
    return await _judge(peers.me, others | {peers.me: mine}, differences, logged)


async def is_safe_to_join(peers: LedgerPeers, serving: Reports) -> bool:
    """A newcomer gets the leader's database. So a leader that is not sound hands over to a member that is.

    Members that cannot be read are no reason to stay out. Raises LedgerUnavailable.
    """

    async def logged(name: str, revisions: tuple[int, ...]) -> bool | None:
        found = {write: value for write, value in held[name].items() if write[0] in revisions}
        asked = AskAllLogged(tuple((key, value) for (_, key), value in found.items()))
        return {at for at, _ in found} == set(revisions) and await peers.ask(name, asked)

    names = [name for name, each in serving.items() if not each.standing.is_learner]
    if len(names) < 2:
        return True
    async with contextlib.AsyncExitStack() as stack:
        members = {name: await stack.enter_async_context(peers.ledger([name])) for name in names}
        try:
            asked = await every(
                each.gateway.post_patiently("maintenance/status", {}) for each in members.values()
            )
            revision = min(int(each["header"]["revision"]) for each in asked)
            held = {name: await _contents(member, revision) for name, member in members.items()}
        except LedgerUnavailable:
            return True
        writes: dict[str, Writes] = {
            name: {write: zlib.crc32(value) for write, value in each.items()} for name, each in held.items()
        }
        sound = [name for name in names if await _judge(name, writes, _unequal, logged) is Verdict.SOUND]
        states = dict(zip(names, asked, strict=True))
        for name, state in states.items():
            if sound and name not in sound and state.get("leader") == state["header"]["member_id"]:
                successor = {"targetID": states[sound[0]]["header"]["member_id"]}
                await members[name].gateway.post_patiently("maintenance/transfer-leadership", successor)
    return bool(sound)


async def _contents(member: EtcdLedger, revision: int) -> dict[tuple[int, bytes], bytes]:
    return {(at, key): value async for at, key, value in own_copy(member, revision, with_values=True)}


async def _judge(
    who: str,
    writes: Mapping[str, Writes],
    differ: Callable[[Writes, Writes], list[int]],
    logged: Callable[[str, tuple[int, ...]], Awaitable[bool | None]],
) -> Verdict:
    async def against(name: str) -> Verdict:
        if not (revisions := await asyncio.to_thread(differ, writes[who], writes[name])):
            return Verdict.SOUND
        first = tuple(revisions[:MOST_LOOKED_UP])
        in_own_log, in_their_log = await both(logged(who, first), logged(name, first))
        if in_own_log is None or in_their_log is None:
            return Verdict.UNHEARD
        lead = in_own_log - in_their_log
        for third in (writes[each] for each in writes.keys() - {who, name}):
            if last_revision(third) >= revisions[-1]:
                theirs, mine, other = (_at(each, revisions) for each in (third, writes[who], writes[name]))
                lead += (theirs == mine) - (theirs == other)
        return Verdict.SOUND if lead > 0 else Verdict.DAMAGED if lead else Verdict.TIED

    return max(await every(map(against, writes.keys() - {who})))


def differences(one: Writes, other: Writes) -> list[int]:
    """The revisions that neither a lag nor the dropping of overwritten values and removed keys explains."""
    found = set()
    for this, that in ((one, other), (other, one)):
        end, their_last = last_revision(that), _last_revisions(that)
        lags = last_revision(this) < end
        for key, revision in _last_revisions(this).items():
            write = revision, key
            may_be_gone = is_removable(key) and (lags or this[write] is None)
            is_dropped = write not in that and (
                their_last[key] > revision if key in their_last else may_be_gone
            )
            if revision <= end and not is_dropped and that.get(write, -1) != this[write]:
                found.add(revision)
    return sorted(found)


def _unequal(one: Writes, other: Writes) -> list[int]:
    """Read at one revision, two members have the same."""
    return sorted({revision for (revision, _), _ in one.items() ^ other.items()})


def _last_revisions(writes: Writes) -> dict[bytes, int]:
    return {key: revision for revision, key in sorted(writes)}


def _at(writes: Writes, revisions: Iterable[int]) -> Writes:
    wanted = set(revisions)
    return {write: checksum for write, checksum in writes.items() if write[0] in wanted}


def readable_writes(folder: Path) -> Writes:
    """A database that cannot be read contradicts nobody."""
    try:
        return etcd_database.writes(folder)
    except (etcd_database.Damaged, OSError):
        return {}


def is_logged(folder: Path, revisions: tuple[int, ...]) -> bool:
    """Whether the database has a write at each, and the log has that write too."""
    try:
        found = [each for each in etcd_database.records(folder) if each[0] in revisions]
    except (etcd_database.Damaged, OSError):
        return False
    return {at for at, _, _ in found} == set(revisions) and are_all_logged(folder, (own[1:] for own in found))


def are_all_logged(folder: Path, writes: Iterable[tuple[bytes, bytes]]) -> bool:
    try:
        return all(etcd_log.has_write(folder, key, value) for key, value in writes)
    except OSError:
        return False
