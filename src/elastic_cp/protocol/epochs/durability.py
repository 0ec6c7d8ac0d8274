"""The one rule for committing new files, whether of a job's version or of a dataset's.

An epoch's replica holders are fixed at its start, and a node answers a save as soon as two have the file. A
zone or a third machine may have come up since. So the coordinator judges the copies again just before it
commits, among the nodes that can be used then, and has those made that lack. See
journal/judging-at-the-commit.md.
"""

import asyncio
import functools
import itertools
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence

from msgspec.structs import replace

from elastic_cp.protocol.core import placement
from elastic_cp.protocol.core.ports import Member, Refused
from elastic_cp.protocol.core.stored import Folder, Stored
from elastic_cp.protocol.core.tasks import Scope, Signal, every, first
from elastic_cp.protocol.core.zones import only_zone
from elastic_cp.protocol.epochs.view import Recover, View, some
from elastic_cp.protocol.storage.inventory import InTurn, Inventory, copy_to, folders_of, scattered
from elastic_cp.protocol.storage.messages import AwaitCopies, CountCopies, Located
from elastic_cp.protocol.storage.replication import SAVED_AT_COPIES, SLOW_COPY_S, is_saved

MOST_TRIED = 8
"""Machines, for one file, beside the replica holders of the node that saved it."""
FILES_AT_ONCE = 256


def can_be_raised(view: View) -> bool:
    """Whether nodes have come up in this epoch that could keep a third copy, or one in a second zone."""
    usable = view.cluster.members.usable()
    spreads = bool(view.topology.only_zone) and not only_zone(usable)
    return spreads or placement.copy_count(usable) > placement.copy_count(view.usable)


async def secured(view: View, folder: Folder, senders: Sequence[Member] = (), took_s: float = 0.0) -> Folder:
    """A job's new folder, ready for its commit. The arguments are those of `NewFiles`."""
    new = NewFiles(view, folder.saved(), senders, took_s)
    await new.secure()
    return replace(folder, files=tuple((folder.saved() | new.with_more_holders()).values()))


async def secure_again(view: View, folder: Folder) -> None:
    """Before an earlier version is committed under a new number. It may have lost copies since."""
    if (found := await view.take_inventory()).missing(folder):
        raise Recover("a saved version has lost its last copy")
    for name in found.unreadable.intersection(saved := folder.saved()):  # Such a copy must prove itself.
        holders, source = found.of(name), found.source(name, saved[name])
        are_sound = await every(
            view.cluster.members.while_alive(each, copy_to(view.cluster.peers, each, source, set()))
            for each in holders
        )
        found.holders[name] = list(itertools.compress(holders, are_sound))
    files = NewFiles(view, saved, found=found)
    if not files.are_saved():
        await files.copy()
    if not files.are_saved():
        raise Refused("disk", "no other machine takes a copy of an earlier version")


class NewFiles:
    """Files that the view's nodes have saved, and that the ledger is about to name."""

    def __init__(
        self,
        view: View,
        files: Mapping[str, Stored],
        senders: Sequence[Member] = (),
        took_s: float = 0.0,
        found: Inventory | None = None,
    ) -> None:
        """With the `senders` that saved them, in `took_s`, they also get their third copies first.

        A loaded job waits for those until every machine that was asked has refused or hangs. Any other waits
        only while there are more machines to ask. Files that were saved earlier are where they were `found`.
        """
        self._view, self._members, self._files = view, view.cluster.members, files
        self._senders, self._patience_s = senders, max(SLOW_COPY_S, took_s)
        self._holders = {
            name: frozenset(found.of(name) if found else map(view.by_id.__getitem__, file.holders))
            for name, file in files.items()
        }
        self._sent_to: dict[str, set[str]] = defaultdict(set)
        self._tried: dict[str, set[str]] = defaultdict(set)
        """By file, the machines that its sender has asked, and those that were asked from here."""
        self._receiving: list[Member] = []
        self._under_way: list[Member] = []
        """The replica holders that have yet to answer a sender, and the targets that have yet to answer here.
        """
        self._ended, self._caller = Signal(), InTurn(view.cluster.peers)

    def are_saved(self) -> bool:
        return not self._short(self._files, SAVED_AT_COPIES)

    def with_more_holders(self) -> dict[str, Stored]:
        """Those with copies that were not yet made when they were saved."""
        return {
            name: replace(file, holders=tuple(sorted(node.id for node in self._holders[name])))
            for name, file in self._files.items()
            if len(self._holders[name]) > len(file.holders)
        }

    async def secure(self) -> None:
        """Ends the epoch if another zone can be used and takes no copy.

        The next one has replica holders there.
        """
        await self.copy()
        if not self.are_saved():
            raise Recover("a second zone can be used again, and has not taken its copies")
        if zone := only_zone(self._members.usable()):
            await self._view.writer.note_zones(zone)
        if self._view.is_insured and (short := self._wanting(self._files)):
            asked, holders = self._sent_to[short[0]] | self._tried[short[0]], self._holders[short[0]]
            if without := sorted(asked - {node.machine for node in holders}):
                await self._view.say_once(f"saving on only two machines, since {some(without)} took no copy")

    async def copy(self) -> None:
        scope = Scope()
        try:
            if self._wanting(self._files):
                await self._ask_senders(self._patience_s)
            await self._view.confirm()
            while self._wanting(self._files) and await self._copy_more(scope):
                await self._ask_senders(0.0)
                await self._view.confirm()
        finally:
            scope.close()

    def _wanting(self, names: Iterable[str]) -> list[str]:
        copies = placement.copy_count(self._members.usable()) if self._senders else SAVED_AT_COPIES
        return self._short(names, copies)

    def _short(self, names: Iterable[str], copies: int) -> list[str]:
        """A copy outside the view counts while its node can be used, since no drain would wait for it."""
        usable = self._members.usable()
        counted, zones = {*usable, *self._view.members}, {node.zone: node for node in usable}.values()

        @functools.cache
        def are_enough(holders: frozenset[Member]) -> bool:
            machines = {node.machine: node for node in holders & counted}.values()
            return len(machines) >= copies and is_saved(machines, [*machines, *zones])

        return [name for name in names if not are_enough(self._holders[name])]

    async def _ask_senders(self, within_s: float) -> None:
        asking, by_id = CountCopies(self._paths, within_s), self._view.by_id
        answers = await self._view.each(self._senders, lambda _: asking) if self._senders else {}
        receiving = set[str]()
        for name, outcomes in itertools.chain.from_iterable(each.items() for each in answers.values()):
            self._holders[name] |= {
                by_id[replica_holder] for replica_holder, has_it in outcomes.items() if has_it
            }
            self._sent_to[name] = {by_id[replica_holder].machine for replica_holder in outcomes}
            receiving.update(replica_holder for replica_holder, has_it in outcomes.items() if has_it is None)
        self._receiving = [by_id[replica_holder] for replica_holder in sorted(receiving)]

    @functools.cached_property
    def _paths(self) -> tuple[str, ...]:
        return tuple(folders_of(self._files))

    async def _copy_more(self, scope: Scope) -> bool:
        """Asks one more machine for files that lack a copy, and waits a while. False if none is coming."""
        members = self._members
        generation, usable = members.generation, members.usable()
        names = sorted(self._wanting(self._files), key=lambda name: len(self._tried[name]))[:FILES_AT_ONCE]
        view, under_way = self._view, len(self._under_way)
        for name in names:
            if target := self._target(name, usable):
                self._tried[name].add(target.machine)
                self._under_way.append(target)
                scope.spawn(self._copy(name, target))
        if not (self._under_way or self._receiving):
            return False
        if len(self._under_way) == under_way and not view.is_insured and self.are_saved():
            view.short_version = (view.writer.record.version or 0) + 1
            return False
        waits = [self._lose_patience(), members.changed.until(lambda: members.generation != generation)]
        if self._under_way:
            waits.append(self._ended.until(lambda: not self._under_way or not self._wanting(names)))
        if self._receiving:
            waits.append(self._await_senders())
        if len(self._under_way) == under_way:
            return not await first(*waits, self._until_all_hang())
        await first(*waits)
        return True

    async def _until_all_hang(self) -> bool:
        """A disk that has answered late before would take longer to refuse."""
        while True:
            await asyncio.sleep(SLOW_COPY_S)
            awaited = list(dict.fromkeys([*self._receiving, *self._under_way]))
            waits = await self._view.disk_waits(awaited) if self.are_saved() else {}
            if awaited and all(node in waits and waits[node].is_hung for node in awaited):
                return True

    async def _lose_patience(self) -> None:
        """Each further machine is asked after twice as long."""
        await asyncio.sleep(self._patience_s)
        self._patience_s *= 2

    async def _await_senders(self) -> None:
        await self._view.each(self._senders, lambda _: AwaitCopies(self._paths))

    def _target(self, name: str, usable: Sequence[Member]) -> Member | None:
        holders, tried = self._holders[name], self._tried[name]
        if len(tried) >= MOST_TRIED:
            return None
        asked = tried | self._sent_to[name] | {node.machine for node in holders}
        crowded = "" if only_zone(usable) else only_zone(n for n in holders if self._members.is_alive(n))
        others = (
            node for node in itertools.chain(scattered(name, usable), usable) if node.machine not in asked
        )
        return next((node for node in others if not crowded or node.zone != crowded), None)

    async def _copy(self, name: str, target: Member) -> None:
        addresses = tuple(sorted(node.address for node in self._holders[name]))
        copying = copy_to(self._caller, target, Located(name, self._files[name].checksum, addresses), set())
        try:
            if await self._members.while_alive(target, copying):
                self._holders[name] |= {target}
        finally:
            self._under_way.remove(target)
            self._ended.notify()
