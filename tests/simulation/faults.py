"""Random faults. Each strikes a victim, at a time or at a point of the protocol, and returns its cure."""

import asyncio
import contextlib

import elastic_cp.protocol.node  # noqa: F401 (It defines the requests.)
from elastic_cp.errors import ElasticError
from elastic_cp.protocol.access.machine_removal import forget
from elastic_cp.protocol.core.ports import Request
from tests.simulation import inputs
from tests.simulation.network import Weather

REQUESTS = sorted(
    name for name, kind in Request.kinds.items() if kind.__module__.startswith("elastic_cp.protocol.")
)
"""Not those that other tests define, or a seed would depend on what else has been imported."""
SHORT_S, MEDIUM_S, LONG_S = 0.3, 5.0, 15.0


class Faults:
    def __init__(self, world, expendable, *, subtle=False):
        """`expendable` is a machine that may be destroyed for good, or None.

        `subtle` adds faults that leave a node looking healthy to the leader.
        """
        self._world, self._expendable = world, expendable
        self._draw = world.random("faults")
        self._cures = []
        self._backups = {}
        self._destroyed = []
        self._over = False
        self._subtle = (
            self.cut_from_some,
            self.cut_from_all_but_the_leader,
            self.bulk_cut,
            self.hung_disk,
            self.unmount,
            self.hung_mount,
        ) * subtle
        self._strikes = (
            *(self.kill, self.power_loss, self.pause) * 2,
            *(self.kill_several, self.power_loss_of_all, self.destroy, self.join),
            *(self.isolate, self.one_way_cut, self.cut_pair, self.partition, self.bad_weather),
            *(self.empty_disk, self.old_disk, self.full_disk, self.slow_disk, self.broken_disk),
            *(self.damage, self.straggle),
            *(self.ledger_outage, self.ledger_flaky, self.ledger_cut, self.clock_jump),
            *(*self._subtle, self.bad_sectors, self.hung_input) * 2 * subtle,
        )

    def plan(self, count, within_s):
        """Runs tend to repeat a few kinds, since faults of one kind compound."""
        draw = self._draw
        kinds = draw.sample(self._strikes, draw.choice((2, 4, len(self._strikes))))
        self._world.scheduler.after(draw.uniform(0, within_s / 2), self._back_up)
        for background in (self.bad_weather, self.ledger_flaky):
            if draw.random() < 0.3:
                self._world.counts[f"throughout: {_name(background)}"] += 1
                self._cures.append(background(None))
        for _ in range(count):
            arm = draw.choice((self._strike, self._strike_at_a_point))
            self._world.scheduler.after(within_s * draw.random() ** 2, arm, draw.choice(kinds))

    async def stop(self):
        self._over = True
        for cure in list(self._cures):
            self._cure(cure)
        for place in self._world.places:
            if place.process:
                place.threads.recover()
        if self._destroyed:
            await self._forget()

    def afflict(self, after_s):
        """One fault of the expendable machine that outlasts `stop`. Returns the function that ends it."""
        draw, world, cures = self._draw, self._world, []
        kinds = (self.pause, self.isolate, self.one_way_cut, self.cut_pair, self.ledger_cut, self.crash_loop)
        kinds += (self.stays_off, self.stays_full, self.slow_disk, self.broken_disk)
        kind = draw.choice(kinds + self._subtle * 3)

        def strike():
            world.counts[f"lasting fault: {_name(kind)}"] += 1
            world.note(f"LASTING FAULT {kind.__name__} at {self._expendable}")
            cures.extend(map(kind, world.on(self._expendable)))

        world.scheduler.after(after_s, strike)
        return lambda: [cure() for cure in cures]

    def crash_loop(self, victim):
        period_s = self._draw.uniform(0.5, 5.0)

        def restart():
            nonlocal next_restart
            victim.kill()
            self._start([victim])
            next_restart = self._world.scheduler.after(period_s, restart)

        next_restart = self._world.scheduler.after(0, restart)
        return lambda: next_restart.cancel()

    def stays_off(self, victim):
        return self._power_off([victim])

    def stays_full(self, victim):
        return self._set(victim.platter, "full", True, False)

    def kill(self, victim):
        victim.kill()
        return lambda: self._start([victim])

    def kill_several(self, victim):
        victims = [victim, *self._some()]
        for place in victims:
            place.kill()
        return lambda: self._start(victims)

    def power_loss(self, victim):
        return self._power_off(self._world.on(victim.machine))

    def power_loss_of_all(self, _):
        return self._power_off(list(self._world.places))

    def destroy(self, _):
        self._destroyed = self._world.on(self._expendable)
        self._power_off(self._destroyed)

    def join(self, _):
        self._world.add_place(f"new{len(self._world.places)}", works=self._draw.random() < 0.8).start()

    def pause(self, victim):
        return victim.pause()

    def isolate(self, victim):
        return self._separate([victim], self._others([victim]))

    def partition(self, victim):
        side = [victim, *self._some()]
        return self._separate(side, self._others(side))

    def one_way_cut(self, victim):
        ends = self._draw.sample([[victim], self._others([victim])], 2)
        return self._world.wires.cut(*ends, replies_pass=self._draw.random() < 0.5)

    def cut_pair(self, victim):
        ends = self._draw.sample([[victim], [self._draw.choice(self._others([victim]))]], 2)
        return self._world.wires.cut(*ends, replies_pass=self._draw.random() < 0.5)

    def cut_from_some(self, victim):
        ends = self._draw.sample([[victim], [place for place in self._some() if place is not victim]], 2)
        return self._world.wires.cut(*ends, replies_pass=self._draw.random() < 0.5)

    def cut_from_all_but_the_leader(self, victim):
        far = self._others([victim, self._world.leader])
        return self._world.wires.cut([victim], far, replies_pass=self._draw.random() < 0.5)

    def bulk_cut(self, victim):
        return self._world.wires.cut([victim], self._others([victim]), urgent_pass=True)

    def unmount(self, _):
        """Only the expendable machine, since a file that no machine has rightly fails its job."""
        self._world.unmounted.append(self._expendable)
        return lambda: self._world.unmounted.remove(self._expendable)

    def hung_mount(self, victim):
        return self._world.mounts.hang([victim.machine])

    def hung_input(self, victim):
        """Outlasts the readers' patience, and may strike where no other machine can read instead."""
        world, draw = self._world, self._draw
        machines = [place.machine for place in (victim, *self._some())]
        indices = draw.sample(range(inputs.FILE_COUNT), draw.randint(1, inputs.FILE_COUNT))
        world.scheduler.after(draw.uniform(20, 90), world.mounts.hang(machines, indices))

    def bad_weather(self, _):
        weather = Weather(*map(self._draw.choice, ((0, 0.005, 0.02, 0.2), (0, 0.2, 0.5), (0, 0.02, 0.2))))
        return self._set(self._world.wires, "weather", weather, Weather())

    def empty_disk(self, victim):
        victim.kill()
        victim.platter.become({})
        return lambda: self._start([victim])

    def old_disk(self, victim):
        victim.kill()
        victim.platter.become(self._backups.get(victim, {}))
        return lambda: self._start([victim])

    def full_disk(self, victim):
        cures = [self._set(place.platter, "full", True, False) for place in (victim, *self._some())]
        return lambda: [cure() for cure in cures]

    def broken_disk(self, victim):
        return self._set(victim.platter, "broken", True, False)

    def slow_disk(self, victim):
        return self._set(victim.platter, "latency_s", self._draw.choice((0.3, 3.0)), 0.005)

    def hung_disk(self, victim):
        return victim.platter.hang()

    def bad_sectors(self, victim):
        for file in victim.platter.files.values():
            file.unreadable |= self._draw.random() < 0.5

    def damage(self, victim):
        for file in victim.platter.files.values():
            file.damaged |= self._draw.random() < 0.5

    def straggle(self, victim):
        return self._set(victim, "slowness", 20.0, 1.0)

    def ledger_outage(self, _):
        return self._set(self._world.ledger, "timeout_chance", 1.0, 0.0)

    def ledger_flaky(self, _):
        return self._set(self._world.ledger, "timeout_chance", self._draw.choice((0.1, 0.3)), 0.0)

    def ledger_cut(self, victim):
        self._world.ledger.stranded.append(victim)
        return lambda: self._world.ledger.stranded.remove(victim)

    def clock_jump(self, victim):
        self._draw.choice((victim, self._world.client)).wall_skew_s += self._draw.uniform(-7200, 7200)

    def _point(self):
        what = self._draw.choice(("request", "request", "reply", "reply", "write", "swap"))
        return what, {"write": "", "swap": "jobs/"}.get(what, self._draw.choice(REQUESTS))

    def _strike_at_a_point(self, kind):
        draw, (what, name) = self._draw, self._point()
        skipped = iter(range(draw.choice((0, 0, 1, 3, 8))))

        def is_due(happening):
            return happening.what == what and happening.name.startswith(name) and next(skipped, None) is None

        def strike(happening):
            sender = happening.detail.caller.place if what in ("request", "reply") else happening.place
            victim = draw.choice((happening.place, sender))
            self._strike(kind, None if victim is self._world.client else victim)

        self._world.when(is_due, strike)

    def _strike(self, kind, victim=None):
        if self._over:
            return
        world, draw = self._world, self._draw
        victim = victim or (draw.random() < 0.3 and world.leader) or draw.choice(world.places)
        lasting_s = draw.uniform(0, draw.choice((SHORT_S, MEDIUM_S, LONG_S)))
        world.counts[f"fault: {_name(kind)}"] += 1
        world.note(f"FAULT {kind.__name__} at {victim} for {lasting_s:.2f} s")
        if cure := kind(victim):
            self._cures.append(cure)
            world.scheduler.after(lasting_s, self._cure, cure)

    def _cure(self, cure):
        if cure in self._cures:
            self._cures.remove(cure)
            cure()

    def _back_up(self):
        self._backups = {place: dict(place.platter.files) for place in self._world.places}

    def _start(self, places):
        for place in places:
            if place not in self._destroyed:
                place.start()

    def _power_off(self, places):
        for place in places:
            place.lose_power()
        return lambda: self._start(places)

    def _separate(self, side, others):
        cures = [self._world.wires.cut(side, others), self._world.wires.cut(others, side)]
        return lambda: [cure() for cure in cures]

    def _some(self):
        return self._draw.sample(self._world.places, self._draw.randrange(len(self._world.places)))

    def _others(self, places):
        return [place for place in (*self._world.places, self._world.client) if place not in places]

    @staticmethod
    def _set(thing, name, value, normal):
        setattr(thing, name, value)
        return lambda: setattr(thing, name, normal)

    async def _forget(self):
        """As the operator would. It is refused until the leader has given the machine up."""
        while any(place.id in self._world.roster.members for place in self._destroyed):
            with contextlib.suppress(ElasticError):
                await forget(self._world.control, self._expendable, lose_input=True, lose_files=True)
            await asyncio.sleep(1.0)


def _name(kind):
    return kind.__name__.replace("_", " ")
