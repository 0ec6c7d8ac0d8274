"""Seeded stories of three or five ledger hosts, with the real decisions and whole logs.

Beyond `test_restart_rules.py`, logs have terms and contents, lineages fork, and one host at a time may get a
strange disk: an old one, a backup taken as it ran, a damaged one, a neighbour's, or another cluster's.
Whatever commits must hold all that was committed, unless the operator gave up the hosts that had it.
"""

import itertools
import random
from collections import Counter
from typing import NamedTuple

import msgspec
import pytest

from elastic_cp.cluster.ledger import lineages, restart_rules
from elastic_cp.cluster.ledger.bootstrap import Resumption, Standing
from elastic_cp.cluster.ledger.etcd_log import Position
from elastic_cp.cluster.ledger.lineages import Flaw, Report


class Broken(Exception):
    pass


class Disk(NamedTuple):
    entries: tuple = ()
    """Each is a term and a value. Those past `logged` are in the database alone."""
    logged: int = 0
    committed: int = 0
    ledger: int = 0
    lineage: tuple = ()
    flaw: Flaw | None = None

    @property
    def end(self):
        return Position(self.entries[self.logged - 1][0], self.logged) if self.logged else None


class Story:
    def __init__(self, seed, count):
        self.draw, self.names, self.values = random.Random(seed), "abcde"[:count], itertools.count()
        self.confirmed, self.lineage, self.term = ((1, "founded"),), (), 1
        self.disks = dict.fromkeys(self.names, Disk(self.confirmed, 1, 1, ledger=1))
        self.seats = {(): set(self.names)}
        self.up, self.voting, self.strange = set(self.names), set(self.names), set()
        self.shelf, self.met = [], Counter()

    def reports(self):
        def report(name, disk):
            standing, seats = (
                Standing(2, "", resumptions=disk.lineage),
                len(self.seats.get(disk.lineage, "abc")),
            )
            votes = name in self.voting
            return Report(standing, disk.end, votes, "", disk.ledger, disk.committed, seats, disk.flaw)

        return {name: report(name, self.disks[name]) for name in sorted(self.up)}

    def is_whole(self, name):
        disk = self.disks[name]
        is_usable = disk.flaw in (None, Flaw.AHEAD) and disk.lineage == self.lineage
        return is_usable and disk.entries[: len(self.confirmed)] == self.confirmed

    def stop(self):
        for name in self.draw.sample(self.names, self.draw.choice([1, 1, 2, len(self.names)])):
            self.up.discard(name)
            self.voting.discard(name)

    def start(self):
        self.up |= set(self.draw.sample(self.names, self.draw.choice([1, 2, len(self.names)])))

    def swap_disk(self):
        name, other = self.draw.sample(self.names, 2)
        if self.strange - {name} or not any(self.is_whole(each) for each in self.names if each != name):
            return
        disk, foreign = self.disks[name], ((99, "foreign"),) * 99
        choices = [
            Disk(),
            Disk(foreign, 99, 99, 2, self.draw.choice([(), (Resumption("", Position(99, 99)),)])),
            self.disks[other]._replace(flaw=Flaw.COPIED),
            disk._replace(flaw=Flaw.DAMAGED),
            *[old for owner, old in self.shelf if owner == name][-4:],
        ]
        self.shelf.append((name, disk))
        self.disks[name], self.strange = self.draw.choice(choices), {name}
        self.voting.discard(name)

    def restore_all_from_running(self):
        if not self.strange:
            self.voting.clear()
            for name, disk in self.disks.items():
                if disk.committed > 1 and self.draw.random() < 0.7:
                    logged = self.draw.randrange(1, disk.committed)
                    self.disks[name] = Disk(disk.entries[: disk.committed], logged, *disk[2:5], Flaw.AHEAD)

    def admit(self):
        reports = self.reports()
        if len(reports) == len(self.names):
            for name in self.draw.sample(self.names, self.draw.choice([1, len(self.names)])):
                if self.disks[name].logged and restart_rules.may_vote(name, reports):
                    self.voting.add(name)

    def go_on_unasked(self):
        reports = self.reports()
        for name in reports:
            if restart_rules.goes_on_unasked(name, reports, len(self.names)):
                if not self.is_whole(name):
                    raise Broken(f"{name} goes on unasked without all that was committed")
                self.met["unasked", self.disks[name].flaw] += 1
                return self.begin_lineage(name, reports)

    def resume(self):
        reports = self.reports()
        self.met["fork"] += len(lineages.sides(reports, len(self.names))) > 1
        recovery_source = restart_rules.recovery_source(reports, len(self.names))
        if recovery_source is None or self.majority(self.lineage) or self.disks[recovery_source].ledger != 1:
            return
        if not self.is_whole(recovery_source) and any(map(self.is_whole, self.up)):
            raise Broken(f"the operator loses what a present host has, by {recovery_source}")
        self.met["gave up"] += not self.is_whole(recovery_source)
        self.begin_lineage(recovery_source, reports)

    def begin_lineage(self, recovery_source, reports):
        disk = self.disks[recovery_source]
        self.lineage = (
            *disk.lineage,
            restart_rules.next_resumption(recovery_source, reports, len(self.names)),
        )
        self.disks[recovery_source] = Disk(
            disk.entries, len(disk.entries), len(disk.entries), disk.ledger, self.lineage
        )
        self.seats[self.lineage], self.voting, self.confirmed = (
            {recovery_source},
            {recovery_source},
            disk.entries,
        )
        self.strange = self.strange - {recovery_source} or {
            n for n in self.names if self.disks[n].lineage != self.lineage
        }
        self.serve()

    def majority(self, lineage):
        voters = sorted(
            n for n in self.voting & self.seats.get(lineage, set()) if self.disks[n].lineage == lineage
        )
        least = len(self.seats.get(lineage, ())) // 2 + 1
        return len(voters) >= least and self.draw.sample(voters, self.draw.randint(least, len(voters)))

    def serve(self):
        for lineage in list(self.seats):
            if majority := self.majority(lineage):
                leader = max(majority, key=lambda name: self.disks[name].end)
                if any(self.disks[name].flaw for name in majority) or not self.is_whole(leader):
                    raise Broken(f"{leader} leads without all that was committed, or a flawed member votes")
                self.term += 1
                self.confirmed = entries = (*self.disks[leader].entries, (self.term, next(self.values)))
                joining = [n for n in sorted(self.up - self.voting) if self.disks[n].ledger in (0, 1)]
                for name in majority + joining[: self.draw.randrange(3)]:
                    self.disks[name] = Disk(
                        entries, len(entries), len(entries) - (name != leader), 1, lineage
                    )
                    self.seats[lineage].add(name)
                    self.voting.add(name)
                    self.strange.discard(name)
                self.met["commits"] += 1

    def tell(self):
        faults = [self.stop, self.swap_disk, self.restore_all_from_running, self.resume]
        for move in self.draw.choices([*faults, *[self.start, self.admit, self.serve] * 2], k=80):
            move()
            if self.draw.random() < 0.2 and not self.majority(self.lineage):
                self.go_on_unasked()
        return self.met


def tell(count):
    return sum((Story(seed, count).tell() for seed in range(1500)), Counter())


@pytest.mark.parametrize("count", [3, 4, 5])
def test_no_story_takes_the_ledger_back(count):
    met = tell(count)
    assert all(met[each] > 10 for each in ("commits", "fork", "gave up", ("unasked", Flaw.AHEAD))), met


@pytest.mark.parametrize("hidden", ["ledger", "flaw", "committed"])
def test_each_fact_of_a_report_is_needed(monkeypatch, hidden):
    reports, nothing = Story.reports, {"ledger": 1, "flaw": None, "committed": 0}[hidden]

    def without(story):
        return {n: msgspec.structs.replace(each, **{hidden: nothing}) for n, each in reports(story).items()}

    monkeypatch.setattr(Story, "reports", without)
    with pytest.raises(Broken):
        tell(3)


def report(*tokens, end=(2, 9), votes=False, generation=0, is_learner=False, **facts):
    lineage = tuple(Resumption(token, Position(2, 9)) for token in tokens)
    standing = Standing(2, "", generation=generation, resumptions=lineage, is_learner=is_learner)
    return Report(standing, Position(*end), votes, **{"ledger": 1, "committed": end[1], "seats": 3} | facts)


def test_a_line_in_which_most_hosts_vote_yields_to_no_other():
    reports = {"a": report("x", votes=True), "b": report(votes=True), "c": report(votes=True)}
    assert [restart_rules.rivals(name, reports, 3) for name in "abc"] == [
        (True, []),
        (False, []),
        (False, []),
    ]


def test_a_voter_is_the_heir_rather_than_a_learner_with_the_same_log():
    assert restart_rules.recovery_source({"a": report(), "z": report(is_learner=True)}, 3) == "a"
    assert restart_rules.recovery_source({"z": report(), "a": report(is_learner=True)}, 3) == "z"


def test_an_empty_disk_does_not_vouch_for_an_absent_host():
    empty = Report(Standing(2, ""), None, False)
    assert restart_rules.loses_history({"a": report(), "b": empty}, 3)
    assert not restart_rules.loses_history({"a": report(), "b": report()}, 3)


def test_generations_of_earlier_releases_keep_their_order_unless_most_hosts_have_the_earlier():
    old, new = report(generation=5), report(generation=7)
    assert list(lineages.current({"a": old, "b": new, "c": new}, 3)) == ["b", "c"]
    assert lineages.current({"a": old, "b": old, "c": new}, 3) == {}


def test_the_hosts_alone_cannot_tell_a_restore_with_memory_from_a_pause():
    """So the nodes must notice the loss: see `test_rollback.py`."""
    story = Story(0, 3)
    snapshot = story.disks["a"]
    story.up = story.voting = {"a", "c"}
    after_a_pause = story.reports()
    story.up = story.voting = {"a", "b"}  # c is cut off, and keeps running.
    story.serve()
    story.disks["a"], story.up, story.voting = snapshot, {"a", "c"}, {"a", "c"}
    assert story.reports() == after_a_pause and not any(map(story.is_whole, story.up))
