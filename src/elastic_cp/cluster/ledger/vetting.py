"""Compares an heir's database with those of the other hosts, before they all take it for their own.

A database has no checksums, but a log has. Where two databases differ, each side has a voice for every host
that holds the same writes, and one more if its own log has them. At a tie neither can be trusted.
"""

import asyncio
import enum
from collections.abc import Iterable
from pathlib import Path

from elastic_cp.cluster.ledger import etcd_database, etcd_log
from elastic_cp.cluster.ledger.etcd_database import Writes
from elastic_cp.cluster.ledger.fellows import AskLogged, AskWrites, Fellows
from elastic_cp.protocol.core.tasks import every

MOST_LOOKED_UP = 16
"""Each search reads the whole log. Later differences follow from the first, as writes succeed or fail."""


class Verdict(enum.IntEnum):
    """On the heir's database. The highest against any one host counts."""

    SOUND = enum.auto()
    TIED = enum.auto()
    UNHEARD = enum.auto()
    DAMAGED = enum.auto()


async def verdict(folder: Path, fellows: Fellows, names: Iterable[str]) -> Verdict:
    """No etcd may run on these hosts. Raises Damaged or OSError if the heir's database cannot be read."""
    if not (names := list(names)):
        return Verdict.SOUND
    mine = await asyncio.to_thread(etcd_database.writes, folder)
    answers = await every(fellows.ask(name, AskWrites()) for name in names)
    others = {name: each for name, each in zip(names, answers, strict=True) if each is not None}
    if len(others) < len(names):
        return Verdict.UNHEARD

    async def against(name: str, theirs: Writes) -> Verdict:
        if not (revisions := await asyncio.to_thread(differences, mine, theirs)):
            return Verdict.SOUND
        first = tuple(revisions[:MOST_LOOKED_UP])
        if (in_their_log := await fellows.ask(name, AskLogged(first))) is None:
            return Verdict.UNHEARD
        lead = await asyncio.to_thread(is_logged, folder, first) - in_their_log
        for third in (each for other, each in others.items() if other != name):
            if max(third, default=0) >= revisions[-1]:
                lead += all(third.get(each) == mine.get(each) for each in revisions)
                lead -= all(third.get(each) == theirs.get(each) for each in revisions)
        return Verdict.SOUND if lead > 0 else Verdict.DAMAGED if lead else Verdict.TIED

    return max(await every(against(name, theirs) for name, theirs in others.items()))


def differences(one: Writes, other: Writes) -> list[int]:
    """The revisions that neither a lag nor the dropping of overwritten values explains."""
    found = set()
    for this, that in ((one, other), (other, one)):
        end, their_last = max(that, default=0), _last_revisions(that)
        for key, revision in _last_revisions(this).items():
            is_dropped = revision not in that and their_last.get(key, 0) > revision
            if revision <= end and not is_dropped and that.get(revision) != this[revision]:
                found.add(revision)
    return sorted(found)


def _last_revisions(writes: Writes) -> dict[bytes, int]:
    return {writes[revision][0]: revision for revision in sorted(writes)}


def readable_writes(folder: Path) -> Writes:
    """A database that cannot be read contradicts nobody."""
    try:
        return etcd_database.writes(folder)
    except (etcd_database.Damaged, OSError):
        return {}


def is_logged(folder: Path, revisions: tuple[int, ...]) -> bool:
    """Whether the database has a write at each, and the log has that write too."""
    try:
        found = [(key, value) for at, key, value in etcd_database.records(folder) if at in revisions]
        return len(found) == len(revisions) and all(etcd_log.has_write(folder, *each) for each in found)
    except (etcd_database.Damaged, OSError):
        return False
