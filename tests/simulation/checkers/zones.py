"""P1 where there are zones: what the ledger keeps was durable in two, unless the job has said otherwise."""

import math

from tests.simulation.checkers.records import kept_files


def shared_zone(zones):
    first, *others = zones
    return first if first and all(other == first for other in others) else None


class ZoneChecker:
    """A watcher of the world."""

    def __init__(self, world):
        self._world = world
        self._seen, self._uploading = set(), set()
        self._said = {}
        """By job: its latest event about zones."""
        self._excused = set()
        """Jobs and epochs in which the roster knew of only one zone."""

    def __call__(self, happening):
        if happening.what != "swap" or (record := happening.detail) is None:
            return
        world = self._world
        if len({member.zone for member in world.roster.members.values()}) < 2:
            self._excused.add((record.id, record.epoch))
        for event in record.events:
            if event.text.startswith("zones: "):
                self._said[record.id] = event.text
        new = kept_files(record).keys() - self._seen
        self._seen |= new
        is_upload = record.id in self._uploading
        (self._uploading.add if record.uploading else self._uploading.discard)(record.id)
        if is_upload or happening.place is world.client or (record.id, record.epoch) in self._excused:
            return
        for name in sorted(new):
            copies = [file for file in world.written[name] if file.durable_at < math.inf]
            zone = shared_zone(world.zones.get(file.place.machine) for file in copies)
            world.counts[f"files saved in {'one zone' if zone else 'two zones'}"] += 1
            if zone and f"only {zone} can be used" not in self._said.get(record.id, ""):
                world.complain(f"P1: {name} is committed, and was never durable outside zone {zone}")


def declare(world, zones):
    """A letter for each machine in turn, and "-" for one without a zone. Returns the world."""
    world.zones = {f"m{number}": zone for number, zone in enumerate(zones) if zone != "-"}
    world.watchers.append(ZoneChecker(world))
    return world
