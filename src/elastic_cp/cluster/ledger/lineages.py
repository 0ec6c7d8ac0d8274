"""Says which of the hosts' logs belong together, and which of them the ledger goes on from.

A log belongs to one *ledger*, which a founding made, and to one *lineage* of that ledger's resumptions. Only
within a lineage can the ends of logs be compared. No clock takes part.

of two ledgers     the one counts that most hosts have
of two lineages       the one counts that was resumed from the other, if it knew of all that the other has
                   committed, or if most hosts have joined it since
anything else      is a fork: each side may hold what the other lacks, and only the operator can choose

A restore of all hosts forks a lineage without a resumption. So a disk does not count if most hosts have seen
its host vote in a *incarnation*, a start, that the disk does not know of. Members that vote together tell
each other of all incarnations and forget none, so an unknown incarnation is never one from the disk's own
past. Fewer witnesses leave the disk *disputed*, since two disks from either side of a restore accuse each
other alike. That is so while a host is silent or has lost its log, and whenever the logs show that the disk
is not merely old.
"""

import enum
from collections import defaultdict
from collections.abc import Mapping

import msgspec

from elastic_cp.cluster.ledger.bootstrap import Lineage, Standing
from elastic_cp.cluster.ledger.etcd_log import Position
from elastic_cp.cluster.ledger.replacements import Replacement


class Flaw(enum.Enum):
    """Why a member cannot vote with its log."""

    AHEAD = "its database is ahead of its log, as in a backup of a running host"
    DAMAGED = "its database or its log is damaged"
    COPIED = "its data directory is another ledger host's, or a copy of one"
    SUPERSEDED = "its host has voted with another disk since"
    DISPUTED = "another host has seen it vote with a different disk, so one of the two disks is out of date"
    UNSEATED = "it has joined under an identity that has no seat"
    DIFFERS = "its database differs from those of the other members"
    CONTESTED = "its database differs from another host's, and nothing shows which of them is damaged"
    FAILING = "etcd keeps failing on its data"
    MISSING = "its disk is not mounted"
    REPLACED = "its log is not on the disk that this host last used"


class Report(msgspec.Struct, frozen=True):
    """What a ledger host says of itself."""

    standing: Standing
    log_end: Position | None
    votes: bool
    complaint: str = ""
    """What it waits for."""
    ledger: int = 0
    """0 while it has no log. One on a replaced disk tells its ledger, but has no end, so it never counts."""
    committed: int = 0
    """The last entry that its log or its database shows to be committed."""
    seats: int = 0
    """How many members have a vote, by its database. 0 if that cannot be read."""
    flaw: Flaw | None = None
    is_resuming: bool = False
    """It is about to begin a lineage, so nobody may start to vote."""
    lacks_room: bool = False
    """Its disk is so full that etcd may fail, whatever its data."""
    release: tuple[int, ...] = ()
    """The major and minor number of its etcd."""
    zone: str = ""
    replacements: tuple[Replacement, ...] = ()
    """Those of ledger hosts that it has heard of."""
    hosts_on_file: tuple[str, ...] = ()
    """The ledger hosts that it would wait for after a restart."""
    wait: str = ""
    """Names its present wait to vote with its log, if it is in one."""
    served_during: tuple[str, ...] = ()
    """The others' waits that had begun before its member last came to serve."""


Reports = Mapping[str, Report]


def groups(reports: Reports) -> list[dict[str, Report]]:
    """The hosts that have a log, by ledger and lineage, the largest group first."""
    found: dict[tuple[int, Lineage], dict[str, Report]] = defaultdict(dict)
    for name, each in sorted(reports.items()):
        if each.log_end:
            found[each.ledger, each.standing.lineage][name] = each
    return sorted(found.values(), key=len, reverse=True)


def sides(reports: Reports, hosts: int) -> list[dict[str, Report]]:
    """The groups that no other has taken the place of. More than one are a fork."""
    found = groups(reports)
    for ledger in {each.ledger for each in reports.values()}:
        same = [group for group in found if any_of(group).ledger == ledger]
        if 2 * sum(map(len, same)) > hosts:
            found = same
    return [group for group in found if not any(_replaces(other, group, hosts) for other in found)]


def current(reports: Reports, hosts: int) -> dict[str, Report]:
    """The hosts that take part in the lineage that counts. None do at a fork."""
    if len(found := sides(reports, hosts)) != 1:
        return {}
    lineage = any_of(found[0]).standing.lineage
    starting = {
        n: r for n, r in reports.items() if r.votes and not r.log_end and r.standing.lineage == lineage
    }
    return starting | {name: judged(name, reports, hosts) for name in found[0]}


def judged(name: str, reports: Reports, hosts: int) -> Report:
    """A host's report, with the flaw that only the others can see."""

    def is_superseded(name: str) -> bool:
        return not reports[name].votes and 2 * len(_accusers(name, reports)) > hosts

    own = reports[name]
    if is_superseded(name):
        return msgspec.structs.replace(own, flaw=Flaw.SUPERSEDED)
    if not own.log_end or own.flaw not in (None, Flaw.AHEAD):
        return own
    lacks_witness = sum(bool(each.log_end) and each.ledger == own.ledger for each in reports.values()) < hosts
    for other in _accusers(name, reports):
        # A disk that is only from its host's past has the shorter log, and accuses nobody in turn.
        is_fork = name in _accusers(other, reports) or own.log_end > (reports[other].log_end or own.log_end)
        if (lacks_witness or is_fork) and not is_superseded(other):
            return msgspec.structs.replace(own, flaw=Flaw.DISPUTED)
    return own


def has_lost_its_log(name: str, reports: Reports) -> bool:
    """For good, since the disk that had it is there. An empty data directory may only lack its disk."""
    own = reports[name]
    if own.log_end or own.flaw:
        return False
    if any(_accuses(own, n, each) or _accuses(each, name, own) for n, each in reports.items()):
        return False
    return bool(own.standing.served_with or own.standing.was_removed)


def _accusers(name: str, reports: Reports) -> list[str]:
    own = reports[name]
    return [n for n, each in reports.items() if each.ledger == own.ledger and _accuses(each, name, own)]


def _accuses(witness: Report, name: str, accused: Report) -> bool:
    """Whether it has seen that host vote in an incarnation that its disk does not know of."""
    known = set(accused.standing.incarnations)
    return bool(known) and not known.issuperset(witness.standing.incarnations_seen.get(name, ()))


def any_of(group: Reports) -> Report:
    return next(iter(group.values()))


def descends(later: Report, earlier: Report) -> bool:
    new, old = later.standing, earlier.standing
    if later.ledger != earlier.ledger or new.lineage == old.lineage:
        return False
    if new.generation != old.generation:
        return new.generation > old.generation and not old.resumptions
    return new.resumptions[: len(old.resumptions)] == old.resumptions


def reach(group: Reports) -> Position:
    """The highest term of these logs, and the last entry that one knows to be committed."""
    terms = [each.log_end.term for each in group.values() if each.log_end]
    return Position(max(terms), max(each.committed for each in group.values()))


def _replaces(later: Reports, earlier: Reports, hosts: int) -> bool:
    new, old = any_of(later), any_of(earlier)
    if not descends(new, old):
        return False
    if 2 * len(later) > hosts:
        return True
    if new.standing.generation != old.standing.generation:
        return False  # Format 1 did not note how far the logs went.
    known, found = new.standing.resumptions[len(old.standing.resumptions)].after, reach(earlier)
    return found.term <= known.term and found.entry <= known.entry
