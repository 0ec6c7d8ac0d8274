"""Which machines may fail together, and so when a file's copies are far enough apart. Pure functions.

A file is *saved* once it is in two failure domains: two zones, or two machines if only one zone can be used.
A machine without a zone is a domain of its own.

Its copies are *spread* if they are in two declared zones. Where declarations do not settle it, they must
reach over more than half of the machines in the order of names, since neighbours often share a rack.
"""

import functools
import re
from collections import Counter
from collections.abc import Collection, Iterable
from typing import Protocol, TypeAlias

from elastic_cp.protocol.core.ports import Member

Domain: TypeAlias = tuple[str, str]


class Zoned(Protocol):
    @property
    def zone(self) -> str: ...


def only_zone(members: Iterable[Zoned]) -> str:
    """The declared zone that all of them are in, or "" if there is none."""
    zones = {member.zone for member in members}
    return zones.pop() if len(zones) == 1 else ""


@functools.lru_cache(maxsize=1 << 14)
def name_order(name: str) -> str:
    """Numbers count as numbers, so that node9 and node10 are neighbours."""
    return re.sub("[0-9]+", lambda digits: digits[0].zfill(20), name) + "\0" + name


class Topology:
    """The machines that can be used, among which copies are to be spread."""

    def __init__(self, usable: Collection[Member], *, by_names: bool = True) -> None:
        self._by_names = by_names
        names = sorted({member.machine for member in usable}, key=name_order)
        self._places = {name: place for place, name in enumerate(names)}
        self._is_one_host = len({member.host for member in usable}) == 1
        self.only_zone = only_zone(usable)
        self._key = tuple(names), by_names, self._is_one_host, self.only_zone

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Topology) and self._key == other._key

    def __hash__(self) -> int:
        return hash(self._key)

    def domain(self, member: Member) -> Domain:
        return member.zone, "" if member.zone and not self.only_zone else member.machine

    def are_spread(self, holders: Collection[Member]) -> bool:
        """Holders on machines that cannot be used do not count."""
        counted = [holder for holder in holders if holder.machine in self._places]
        if self._is_one_host or len({holder.zone for holder in counted} - {""}) >= 2:
            return True
        if not counted or (only_zone(counted) and not self.only_zone):
            return False
        places = [self._places[holder.machine] for holder in counted]
        return not self._by_names or 2 * (max(places) - min(places) + 1) > len(self._places)


def cluster_notes(known: Collection[Member], usable: Collection[Member]) -> list[str]:
    """Lines for the operator on where the zones protect less than they seem to."""
    notes = []
    if (zone := only_zone(usable)) and not only_zone(known):
        notes.append(f"only zone {zone} can be used, so new copies stay in it until another is back")
    unzoned = sorted({member.machine for member in usable if not member.zone}, key=name_order)
    if unzoned and any(member.zone for member in known):
        which = unzoned[0] + (f" and {len(unzoned) - 1} more have" if unzoned[1:] else " has")
        notes.append(f"{which} no zone, and may fail with one that others have; give every machine --zone")
    return notes


def ledger_notes(zones: Iterable[str], hosts: int) -> list[str]:
    """A line for each zone without which the ledger has no majority. `zones` are those of its hosts."""
    return [
        f"zone {zone} has {count} of the ledger's {hosts} hosts, so the ledger would not outlive it"
        for zone, count in sorted(Counter(zones).items())
        if zone and 2 * count >= hosts
    ]
