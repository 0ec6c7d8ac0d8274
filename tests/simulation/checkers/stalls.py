"""P4's first half: a job does not go on saying `running` while one of its owners is down or paused."""

LOOK_EVERY_S = 0.5
SHOWN_WITHIN_S = 5.0
"""In the ledger. What a client is told, also with no leader or ledger, is in `test_stalls_in_time.py`."""


class StallChecker:
    def __init__(self, world):
        self._world = world
        self._owners = {}
        """Their processes, by job and epoch."""
        self._misleading_since = {}
        world.watchers.append(self._notice)
        world.scheduler.after(LOOK_EVERY_S, self._look)

    def _notice(self, happening):
        if (happening.what, happening.name) == ("request", "Serve"):
            epoch = happening.detail.request.epoch
            self._owners.setdefault((epoch.job, epoch.number), []).append(happening.place.process)

    def _look(self):
        world = self._world
        world.scheduler.after(LOOK_EVERY_S, self._look)
        misleading = [
            (record.id, owner, leader)
            for record in world.records.values()
            if record.state == "running"
            for owner in self._owners.get((record.id, record.epoch), ())
            if _is_down(owner) and (leader := self._able_leader())
        ]
        self._misleading_since = {key: self._misleading_since.get(key, world.now) for key in misleading}
        for (job, owner, _), since in self._misleading_since.items():
            if world.now - since > SHOWN_WITHIN_S:
                world.complain(
                    f"P4: job {job} is running, and its owner {owner} has been down since {since} s"
                )

    def _able_leader(self):
        """The leader's process, if it is in a position to write the stall down."""
        world, leader = self._world, self._world.leader
        reaches_ledger = not world.ledger.timeout_chance and leader not in world.ledger.stranded
        able = leader.member == world.lease.leader and not _is_down(leader.process) and reaches_ledger
        return leader.process if able else None


def _is_down(process):
    return process is None or not process.alive or process.paused
