"""Decides when a ledger host that starts with a log may let its member vote.

Nothing on a restored disk says that it is old, and its vote can elect a member that lacks committed history.
So etcd starts only when one of these holds:

the others serve     they have committed without this member, so they have all that it ever acknowledged
all hosts answer     and those who then vote without the newest log are too few to elect one of their own

Otherwise it takes the operator. The newest log at hand then begins a new *generation* with no other member,
and all other logs are set aside. So logs that may have forked never meet. If all hosts answer and only one
has a log of the latest generation, there is nobody to wait for, and that one does so unasked.
"""

import time
from collections.abc import Mapping

import msgspec

from elastic_cp.cluster.ledger.etcd_log import Position
from elastic_cp.cluster.ledger.founding import Standing


class Report(msgspec.Struct, frozen=True):
    """What a ledger host says of itself."""

    standing: Standing
    log_end: Position | None
    votes: bool
    complaint: str = ""
    """What it waits for."""


def current(reports: Mapping[str, Report]) -> dict[str, Report]:
    """The hosts that take part in the latest generation."""
    members = {name: each for name, each in reports.items() if each.log_end or each.votes}
    latest = max((each.standing.generation for each in members.values()), default=0)
    return {name: each for name, each in members.items() if each.standing.generation == latest}


def may_vote(me: str, reports: Mapping[str, Report]) -> bool:
    """`reports` are of all hosts. They rank themselves alike, so several may decide at once."""
    members = current(reports)
    newest = max((each.log_end for each in members.values() if each.log_end), default=None)
    behind = sorted(
        (each.votes, not each.standing.is_learner, each.log_end or Position(0, 0), name)
        for name, each in members.items()
        if each.log_end != newest
    )
    too_few = max(1, sum(not each.standing.is_learner for each in members.values()) // 2)
    return me in members and me not in [name for *_, name in behind[:-too_few]]


def heir(reports: Mapping[str, Report]) -> str | None:
    """The host from whose log a new generation would begin."""
    ends = {name: each.log_end for name, each in current(reports).items() if each.log_end}
    return max(ends, key=ends.__getitem__, default=None)


def is_sole_heir(me: str, reports: Mapping[str, Report], hosts: int) -> bool:
    """Where most disks are empty, they may only be unmounted, so that is for the operator to judge."""
    logs = sum(each.log_end is not None for each in reports.values())
    return 1 < len(reports) == hosts and 2 * logs > hosts and list(current(reports)) == [me]


def next_generation(reports: Mapping[str, Report]) -> int:
    """By the clock, so that it also follows a generation that only absent hosts know of."""
    return max(int(time.time()), *(each.standing.generation + 1 for each in reports.values()))
