"""A restarted ledger host that did not see the others serve takes the word of one of them."""

import os
import runpy
from collections import Counter

import pytest
from msgspec.structs import replace

from elastic_cp.cluster.ledger import restart_rules
from elastic_cp.cluster.ledger.ledger_peers import LedgerPeers
from tests.cluster.machines import Machines
from tests.cluster.test_ledger_disks import kill, start
from tests.cluster.test_machines import count_up
from tests.cluster.test_restart_stories import Broken, Story


def test_the_ledger_outlives_a_host_that_is_lost_just_after_it_began_to_serve(tmp_path):
    lost, staying, slow = machines = Machines(tmp_path, nodes=0)
    with machines:
        count_up(machines)
        kill(*machines)
        spawn = slow._spawn
        slow._spawn = lambda words, environment: spawn([__name__, *words[1:]], environment)
        start(slow, until="no answer from", LOOKS_AFTER=str(tmp_path / "lost"))
        start(lost, staying, until="this member serves")
        assert count_up(machines) == 2
        lost.kill()
        assert "this member serves" not in slow.log()
        (tmp_path / "lost").touch()
        assert count_up(machines) == 3


class Vouching(Story):
    """Hosts wait anew whenever they have stopped, lost their vote or got another disk."""

    def __init__(self, seed, count):
        super().__init__(seed, count)
        self.waits, self.served_during = {}, {}

    def wait_of(self, name):
        if name not in self.waits or self.waits[name][0] is not self.disks[name]:
            self.waits[name] = self.disks[name], f"{name} {next(self.values)}"
        return self.waits[name][1]

    def stop(self):
        """One host, which may come back with an old disk."""
        name = self.draw.choice(self.names)
        self.up, self.voting = self.up - {name}, self.voting - {name}
        self.waits.pop(name, None)
        self.served_during.pop(name, None)
        self.shelf.append((name, self.disks[name]))
        if not self.strange and self.draw.random() < 0.5:
            self.disks[name] = self.draw.choice([disk for owner, disk in self.shelf if owner == name])
            self.strange = {name}

    def serve(self):
        voting, term, waits = (
            set(self.voting),
            self.term,
            tuple(map(self.wait_of, sorted(self.up - self.voting))),
        )
        super().serve()
        for name in voting:
            if self.disks[name].end.term > term:
                self.served_during[name] = waits

    def admit(self):
        reports = {
            name: replace(each, wait=self.wait_of(name), served_during=self.served_during.get(name, ()))
            for name, each in self.reports().items()
        }
        for name in sorted(self.up - self.voting):
            if self.disks[name].logged and restart_rules.is_vouched_for(name, reports, len(self.names)):
                self.voting.add(name)
                self.met["vouched for"] += len(reports) < len(self.names)
        super().admit()

    def tell(self):
        for move in self.draw.choices([self.stop, self.start, self.admit, self.serve], k=80):
            move()
        return self.met


def tell(count):
    return sum((Vouching(seed, count).tell() for seed in range(1500)), Counter())


@pytest.mark.parametrize("count", [3, 5])
def test_no_story_takes_the_ledger_back(count):
    assert tell(count)["vouched for"] > 10


def test_one_does_if_a_word_on_an_earlier_wait_counts(monkeypatch):
    monkeypatch.setattr(Vouching, "wait_of", lambda _, name: name)
    with pytest.raises(Broken):
        tell(3)


if __name__ == "__main__":  # A host that answers, and is too slow to look at the others until it is told to.
    serving = LedgerPeers.serving

    async def late(peers, reports):
        return await serving(peers, reports) if os.path.exists(os.environ["LOOKS_AFTER"]) else None

    def held_back(rule):
        return lambda *arguments: os.path.exists(os.environ["LOOKS_AFTER"]) and rule(*arguments)

    LedgerPeers.serving = late
    restart_rules.may_vote, restart_rules.is_vouched_for = map(
        held_back, (restart_rules.may_vote, restart_rules.is_vouched_for)
    )
    runpy.run_module("tests.cluster.machines", run_name="__main__")
