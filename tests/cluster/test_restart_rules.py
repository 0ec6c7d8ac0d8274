"""Every order of kills, old disks, empty disks, partitions and resumptions, with the real decisions.

Of Raft the model keeps this: any majority of the seats that vote can elect the newest log among them, and
commit or not. Logs are known by their order alone, and hosts are alike, so there are finitely many states.
A disk may go back or be emptied while another member still has all that was committed.
`test_restart_stories.py` adds Raft's terms, forks, and disks that are damaged or belong elsewhere.
"""

import itertools
from typing import NamedTuple

import pytest

from elastic_cp.cluster.ledger import lineages, restart_rules
from elastic_cp.cluster.ledger.bootstrap import Resumption, Standing
from elastic_cp.cluster.ledger.etcd_log import Position

EMPTY, WHOLE = 0, 100
"""A log of WHOLE or more has all that was committed."""


class Host(NamedTuple):
    log: int = WHOLE
    votes: bool = True
    seated: bool = True
    is_learner: bool = False
    is_current: bool = True


BLANK = Host(EMPTY, votes=False)


class Broken(Exception):
    pass


def canonical(hosts):
    # Nothing tells the logs of an earlier generation apart, and they may end later than any.
    stale, blank = Host(1, False, False, False, False), BLANK._replace(seated=False)
    hosts = [host if host.is_current else stale if host.log else blank for host in hosts]
    logs = sorted({host.log for host in hosts if host.is_current} - {EMPTY})
    order = {log: 2 * place + 2 for place, log in enumerate(log for log in logs if log < WHOLE)}
    order |= {log: WHOLE + place for place, log in enumerate(log for log in logs if log >= WHOLE)}
    return tuple(
        sorted(host._replace(log=order.get(host.log, EMPTY)) if host.is_current else host for host in hosts)
    )


def reports(hosts, present):
    def report(host):
        lineage = (Resumption("", Position(2, 0)),) * host.is_current
        standing = Standing(1, "", resumptions=lineage, is_learner=host.is_learner)
        end = Position(2 - host.is_current, host.log) if host.log else None
        return lineages.Report(standing, end, host.votes, seats=sum(each.seated for each in hosts))

    return {str(each): report(hosts[each]) for each in present}


def changed(hosts, which, **changes):
    return [host._replace(**changes) if each in which else host for each, host in enumerate(hosts)]


def majorities(hosts):
    seats = [each for each, host in enumerate(hosts) if host.seated]
    voting = [each for each in seats if hosts[each].votes and hosts[each].is_current]
    for size in range(len(seats) // 2 + 1, len(voting) + 1):
        yield from itertools.combinations(voting, size)


def committed(hosts, by):
    """The others keep their order, below the new entry. The next generation's order starts afresh."""
    order = {log: place for place, log in enumerate(sorted({EMPTY, *(host.log for host in hosts)}))}
    return changed([host._replace(log=order[host.log]) for host in hosts], by, log=WHOLE)


def admissions(hosts):
    """Any of those who may vote by the same reports go ahead."""
    said = reports(hosts, range(len(hosts)))
    may = [
        i
        for i, host in enumerate(hosts)
        if host.log and not host.votes and restart_rules.may_vote(str(i), said)
    ]
    if not all(hosts[each].is_current for each in may):
        raise Broken(f"a log of an earlier generation votes: {hosts}")
    for size in range(1, len(may) + 1):
        for some in itertools.combinations(may, size):
            yield changed(hosts, some, votes=True)


def service(hosts):
    for majority in majorities(hosts):
        leader = max(majority, key=lambda each: hosts[each].log)
        if hosts[leader].log < WHOLE:
            raise Broken(f"the ledger goes back: {hosts}")
        yield changed(hosts, [leader], log=2 * WHOLE)
        yield (after := committed(hosts, majority))
        for each, host in enumerate(hosts):
            if host.votes and host.is_learner and host.is_current and not host.seated:
                yield changed(committed(hosts, (*majority, each)), [each], seated=True)
            elif (
                not host.votes
                and host.log
                and str(each) in lineages.current(reports(after, range(len(hosts))), len(hosts))
            ):
                yield changed(after, [each], votes=True)
            elif not host.votes and not any(h.is_learner and not h.seated for h in hosts if h is not host):
                yield changed(after, [each], **Host(seated=False, is_learner=True)._asdict())


def faults(hosts):
    for each, host in enumerate(hosts):
        yield changed(hosts, [each], votes=False)
        if host.seated and host.is_learner and host.votes:
            yield changed(hosts, [each], is_learner=False)
        if any(other.log >= WHOLE and other.seated for other in hosts[:each] + hosts[each + 1 :]):
            for log in {EMPTY, 1, *(other.log for other in hosts if other.log < min(host.log, WHOLE))}:
                if log < host.log:
                    yield changed(
                        hosts, [each], log=log, votes=False, is_learner=host.is_learner and bool(log)
                    )


def resumptions(hosts):
    """Without the absent hosts' history, so that the recovery source's log is whole by definition."""
    for size in range(len(hosts) // 2 + 1, len(hosts) + 1):
        for present in itertools.combinations(range(len(hosts)), size):
            if (
                recovery_source := restart_rules.recovery_source(reports(hosts, present), len(hosts))
            ) is None:
                continue
            whole = [each for each in present if hosts[each].log >= WHOLE and hosts[each].is_current]
            if whole and int(recovery_source) not in whole:
                raise Broken(f"the operator loses what a present host has: {hosts}")
            after = [host._replace(is_current=False, seated=False) for host in hosts]
            after = changed(after, present, **BLANK._replace(seated=False)._asdict())
            yield changed(after, [int(recovery_source)], **Host()._asdict())


def going_on_alone(hosts):
    said = reports(hosts, range(len(hosts)))
    for each, host in enumerate(hosts):
        if host.votes and restart_rules.goes_on_unasked(str(each), said, len(hosts)):
            if host.log < WHOLE:
                raise Broken(f"a host goes on alone without all that was committed: {hosts}")
            after = [other._replace(is_current=False, seated=False) for other in hosts]
            yield changed(after, [each], **Host()._asdict())


EVERY_MOVE = (admissions, service, faults, resumptions, going_on_alone)


def is_within_bounds(hosts):
    """Three hosts are explored whole. Five have up to two lengths of log that are whole, and one newcomer."""
    whole = {host.log for host in hosts if host.log >= WHOLE}
    return len(hosts) == 3 or (len(whole) <= 2 and sum(host.is_learner for host in hosts) <= 1)


def explore(count, moves):
    seen = waiting = {canonical([Host()] * count)}
    while waiting:
        waiting = {canonical(after) for hosts in waiting for move in moves for after in move(hosts)} - seen
        waiting = set(filter(is_within_bounds, waiting))
        seen = seen | waiting
    return seen


@pytest.mark.parametrize("count", [3, 4, 5])
def test_no_order_takes_the_ledger_back(count):
    assert len(explore(count, EVERY_MOVE)) > 100


@pytest.mark.parametrize("count", [3, 5])
def test_hosts_that_all_answer_serve_unaided_if_one_at_most_is_being_replaced(count):
    """A member that restarts in the second in which another joins may need the operator."""
    for hosts in explore(count, (admissions, service, faults)):
        is_joining = any(host.is_learner and host.votes for host in hosts)
        if sum(not (host.log and host.seated) or host.is_learner for host in hosts) <= 1 and not is_joining:
            assert any(map(list, map(majorities, [hosts, *admissions(hosts)]))), hosts


def test_four_hosts_that_all_answer_serve_unaided_in_the_middle_of_a_replacement():
    """If two of four seats lag, the newest log goes on alone."""
    for hosts in explore(4, (admissions, service, faults)):
        is_joining = any(host.is_learner and host.votes for host in hosts)
        if sum(not (host.log and host.seated) or host.is_learner for host in hosts) <= 1 and not is_joining:
            assert any([*majorities(then), *going_on_alone(then)] for then in [hosts, *admissions(hosts)]), (
                hosts
            )


def test_three_hosts_that_all_answer_serve_unaided_after_any_resumptions_too():
    for hosts in explore(3, EVERY_MOVE):
        if sum(not host.log for host in hosts) <= 1 and not any(host.is_learner for host in hosts):
            assert any([*majorities(then), *going_on_alone(then)] for then in [hosts, *admissions(hosts)])


@pytest.mark.parametrize("count", [3, 4, 5])
@pytest.mark.parametrize(
    "bug",
    [
        lambda rule, me, said: me in lineages.current(said, len(said)),
        lambda rule, me, said: rule(
            me, {n: lineages.Report(r.standing, r.log_end, False) for n, r in said.items()}
        ),
        lambda rule, me, said: rule(
            me, {n: lineages.Report(Standing(1, ""), r.log_end, r.votes) for n, r in said.items()}
        ),
    ],
    ids=["all start at once", "running members are not counted", "generations are ignored"],
)
def test_planted_bugs_are_caught(monkeypatch, count, bug):
    rule = restart_rules.may_vote
    monkeypatch.setattr(restart_rules, "may_vote", lambda me, said: bug(rule, me, said))
    with pytest.raises(Broken):
        explore(count, EVERY_MOVE)
