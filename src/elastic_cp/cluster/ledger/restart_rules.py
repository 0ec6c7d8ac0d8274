"""Decides when a ledger host that starts with a log may let its member vote, and who begins a new lineage.

Nothing on a restored disk says that it is old, and its vote can elect a member that lacks committed history.
So etcd starts only on a log without a flaw, which knows as many voters as any newer one, and only
when one of these holds:

the others serve     they have committed without this member, so they have all that it ever acknowledged
the others served    the same, on the word of one that still votes, and has served since this host waits
all hosts answer     and those who then vote without the newest log are too few to elect one of their own

Otherwise the *recovery source*, the host with the most history, begins a new lineage with no other member.
The others set their logs aside once it serves. That takes the operator's word, unless all hosts answer,
nothing is lost by it, and the members could never serve as they are.
"""

import secrets
from collections.abc import Iterable

from elastic_cp.cluster.ledger import lineages
from elastic_cp.cluster.ledger.bootstrap import Resumption
from elastic_cp.cluster.ledger.etcd_log import Position
from elastic_cp.cluster.ledger.lineages import Flaw, Report, Reports

_NO_LOG = Position(0, 0)


def may_vote(me: str, reports: Reports) -> bool:
    """`reports` are of all hosts. They rank themselves alike, so several may decide at once."""
    everyone = lineages.current(reports, len(reports))
    members = {name: each for name, each in everyone.items() if each.votes or not each.flaw}
    newest = max((each.log_end for each in members.values() if each.log_end and not each.flaw), default=None)
    if me not in members or newest is None or any(each.is_resuming for each in reports.values()):
        return False
    if any(each.flaw and _knows_more(each, newest) for each in everyone.values()):
        return False
    ahead = [each for each in members.values() if each.log_end == newest]
    if (members[me].log_end or _NO_LOG) < newest and knows_fewer_voters(members[me], ahead):
        return False
    behind = sorted(
        (each.votes, not each.standing.is_learner, each.log_end or _NO_LOG, name)
        for name, each in members.items()
        if (each.log_end or _NO_LOG) < newest
    )
    too_few = max(1, sum(not each.standing.is_learner for each in members.values()) // 2)
    return me not in [name for *_, name in behind[:-too_few]]


def knows_fewer_voters(report: Report, others: Iterable[Report]) -> bool:
    """A log elects by its own seats, of which a backup from after a resumption has only one."""
    return not report.standing.is_learner and 0 < report.seats < max(each.seats for each in others)


def is_vouched_for(me: str, reports: Reports, hosts: int) -> bool:
    """Whether the others have served without this host, though one of them was lost before it looked."""
    mine = lineages.judged(me, reports, hosts)
    if mine.flaw or not mine.wait or any(each.is_resuming for each in reports.values()):
        return False
    peers = (
        r for r in reports.values() if (r.ledger, r.standing.lineage) == (mine.ledger, mine.standing.lineage)
    )
    served = [each for each in peers if each.votes and mine.wait in each.served_during]
    return bool(served) and not knows_fewer_voters(mine, served)


def recovery_source(reports: Reports, hosts: int) -> str | None:
    """The host from whose log, or from whose database if that is ahead, a new lineage would begin."""
    members = lineages.current(reports, hosts)
    able = {name: each for name, each in members.items() if each.log_end and each.flaw in (None, Flaw.AHEAD)}
    if not able:
        return None
    # A database does not tell the term of its last entry, but a log that ends before that entry lacks it.
    needed = max((each.committed for each in able.values() if each.flaw), default=0)
    ranks = {
        name: (_end(each).entry >= needed, _end(each), not each.flaw, not each.standing.is_learner, name)
        for name, each in able.items()
    }
    return max(ranks.values())[-1]


def loses_history(reports: Reports, hosts: int) -> bool:
    """Whether hosts that are silent, lack their disks or are flawed may still hold more than the recovery
    source.
    """
    name, members = recovery_source(reports, hosts), lineages.current(reports, hosts)
    assert name is not None
    chosen = reports[name]
    if 2 * len(reports) <= hosts or any(_knows_more(each, _end(chosen)) for each in members.values()):
        return True
    logs = [each for each in members.values() if each.log_end and each.flaw != Flaw.COPIED]
    witnesses = [each for each in logs if not each.flaw or _end(each) <= _end(chosen)]
    if len(logs) < hosts:  # The disk that such a host voted with may have had more.
        witnesses = [each for each in witnesses if each.flaw not in (Flaw.SUPERSEDED, Flaw.DISPUTED)]
    if len(witnesses) + sum(lineages.has_lost_its_log(each, reports) for each in reports) == hosts:
        return False
    is_all_known = len(reports) == hosts and len(witnesses) == len(logs)
    voters = sum(is_all_known or not each.standing.is_learner for each in witnesses)
    return 2 * voters < (chosen.seats or hosts)


def left_behind(recovery_source: str, reports: Reports) -> list[str]:
    """The hosts with an earlier etcd.

    By running alone, the recovery source raises the ledger to its release.
    """
    return sorted(
        name for name, each in reports.items() if () < each.release < reports[recovery_source].release
    )


def goes_on_unasked(me: str, reports: Reports, hosts: int) -> bool:
    """Where most disks are empty, they may only be unmounted, so that is for the operator to judge."""
    mine, members = reports[me], lineages.current(reports, hosts)
    logs = sum(each.log_end is not None and each.ledger == mine.ledger for each in reports.values())
    if len(reports) < hosts or 2 * logs <= hosts or recovery_source(reports, hosts) != me:
        return False
    if loses_history(reports, hosts) or left_behind(me, reports):
        return False
    able = sum(each.flaw in (None, Flaw.FAILING, Flaw.CONTESTED) for each in members.values())
    if any(votes := [may_vote(name, reports) for name, each in members.items() if not each.flaw]):
        able -= votes.count(False)  # These wait until the others serve.
    return mine.flaw == Flaw.AHEAD or (hosts > 1 and (able == 1 or 2 * able <= mine.seats))


def next_resumption(me: str, reports: Reports, hosts: int) -> Resumption:
    known = lineages.reach(lineages.current(reports, hosts))
    return Resumption(secrets.token_hex(8), Position(known.term, max(known.entry, _end(reports[me]).entry)))


def rivals(me: str, reports: Reports, hosts: int) -> tuple[bool, list[dict[str, Report]]]:
    """For a member that votes: whether it must stop, and else the groups that it stops for if they serve.

    A lineage in which most hosts vote yields to nobody, and every other lineage yields to it.
    """
    mine = reports[me]
    voting = lineages.groups({name: each for name, each in reports.items() if each.votes})
    others = [
        g for g in voting if me not in g and lineages.any_of(g).standing.lineage != mine.standing.lineage
    ]
    others = [group for group in others if lineages.any_of(group).ledger == mine.ledger]
    if any(2 * len(group) > hosts for group in voting):
        return any(2 * len(group) > hosts for group in others), []
    return False, [group for group in others if not lineages.descends(mine, lineages.any_of(group))]


def _knows_more(report: Report, end: Position) -> bool:
    """What a superseded disk has committed, most hosts have since gone on without."""
    return report.flaw != Flaw.SUPERSEDED and report.committed > end.entry


def _end(report: Report) -> Position:
    end = report.log_end or _NO_LOG
    return Position(end.term, max(end.entry, report.committed))
