"""Keeps each machine's note in the ledger of what it has mounted where, which outlasts the machine's disks.

A job does without an absent machine, or a missing mount, only if that was the others' shared folder. The
first node looks when the mount table changes or a bare mount point gets a file, and any node after a listing,
which may have met a new link. A mount that goes stays noted, since it may have held input.
"""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator, Callable, Mapping, Sequence
from functools import partial
from typing import Never, Protocol

from msgspec.structs import replace

from elastic_cp.protocol.core.ports import Host, Member
from elastic_cp.protocol.core.records import Mounts
from elastic_cp.protocol.core.registry import Registry
from elastic_cp.protocol.listing.messages import Listing
from elastic_cp.tensor.input.access import is_within
from elastic_cp.tensor.input.whereabouts import is_a_server

LOOK_EVERY_S = 2.0
MOST_SOURCES = 500
_NEVER_SEEN = "a disk"

log = logging.getLogger(__name__)


class Points(Protocol):
    def recall(self, sources: Mapping[str, str]) -> None: ...

    def without_mounts(self) -> tuple[list[str], list[str]]:
        """The mount points that are plain folders: the empty ones, and the others."""

    def sources(self) -> tuple[dict[str, str], dict[str, str], set[str], list[str]]:
        """The `servers` and `sources` of `Mounts` at present, where own disks are expected, and `bare`."""


class Noting:
    def __init__(self, points: Points) -> None:
        self._points, self._recalled, self._has_listed = points, asyncio.Event(), asyncio.Event()

    @contextlib.asynccontextmanager
    async def listing(self) -> AsyncIterator[None]:
        await self._recalled.wait()  # A node's own notes may lie on the very disk that is missing.
        yield
        self._has_listed.set()

    async def run(self, host: Host, mount_table: Callable[[], object] | None) -> Never:
        """Only the machine's first node is given the table."""
        registry, table, latest = Registry(host.ledger), object(), None
        plain = list[str](), list[str]()
        self._points.recall(noted := _seen(await registry.mounts(host.me.machine)))
        self._recalled.set()
        while True:
            try:
                before, table = table, mount_table() if mount_table else table
                is_due = table != before or self._has_listed.is_set()
                self._has_listed.clear()
                if is_due or (mount_table and any(plain)):
                    # What is written under a share that is not mounted is input that only this machine has.
                    earlier, plain = plain, await host.threads.mounted(self._points.without_mounts)
                    is_due |= plain != earlier
                if is_due:
                    filled = plain[1]
                    seen = await host.threads.mounted(lambda: (dict(host.disks()), *self._points.sources()))
                    if (seen, filled) != latest:
                        starter = host.me if mount_table else None
                        await registry.change_mounts(
                            host.me.machine, partial(_renewed, starter, filled, *seen)
                        )
                        self._points.recall(noted := noted | seen[2])
                        latest = seen, filled
            except OSError as error:
                log.warning("cannot note this machine's mounts: %s", error)
                table = object()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(LOOK_EVERY_S if mount_table else None):
                    await self._has_listed.wait()


def _seen(note: Mounts) -> dict[str, str]:
    return {point: source for point, source in note.sources.items() if source != _NEVER_SEEN}


def _renewed(
    starter: Member | None,
    filled: list[str],
    disks: dict[str, str],
    servers: dict[str, str],
    mounted: dict[str, str],
    expected: set[str],
    bare: list[str],
    old: Mounts,
) -> Mounts:
    def merged(*tables: dict[str, str]) -> dict[str, str]:
        newest = [each for table in tables for each in table.items() if each[0].isprintable()]
        kept = set(list(dict(reversed(newest)))[:MOST_SOURCES])
        return {point: source for point, source in newest if point in kept}

    if starter and starter.incarnation != old.incarnation:
        old = Mounts(starter.incarnation, dict(starter.disks), {}, old.sources)
    sources = merged(dict.fromkeys(sorted(expected), _NEVER_SEEN), _seen(old), mounted)
    lacking = tuple(point for point in bare if point in sources)
    # Where a server's folder has gone, the files that lie there now are the machine's own, also by its links.
    gone = {sources[point] for point in filled if is_a_server(sources.get(point, ""))}
    own = {name: _NEVER_SEEN for name, source in old.servers.items() if source in gone}
    return Mounts(old.incarnation, old.disks | own | disks, merged(old.servers, servers), sources, lacking)


def lacked_with(note: Mounts, point: str) -> dict[str, str]:
    """The sources that a machine lacks if it lacks this mount: that one, and its own disks within it."""
    return {
        each: source
        for each, source in note.sources.items()
        if each == point or (is_within(each, point) and not is_a_server(source))
    }


def _as_if_mounted(note: Mounts) -> Mounts:
    """A machine that is away is judged as it was when it ran: by what belongs at its bare mount points."""
    lacked = {each: source for point in note.bare for each, source in lacked_with(note, point).items()}
    servers = {point: source for point, source in lacked.items() if is_a_server(source)}
    return replace(
        note, disks=lacked | dict.fromkeys(servers, "") | note.disks, servers=servers | note.servers
    )


async def as_last_seen(
    registry: Registry, known: Sequence[Member], answers: Mapping[str, Listing]
) -> tuple[Sequence[Member], dict[str, Mounts]]:
    """With the noted mounts, and the notes by machine. They are read only if some list may not be whole."""
    whole = {machine for machine, answer in answers.items() if not (answer.trouble or answer.unmounted)}
    if all(node.machine in whole for node in known):
        return known, {}
    starts = {node.incarnation for node in known}
    notes = {name: _as_if_mounted(note) for name, note in (await registry.noted_mounts()).items()}
    disks = {name: tuple(sorted(n.disks.items())) for name, n in notes.items() if n.incarnation in starts}
    return [replace(node, disks=disks.get(node.machine, node.disks)) for node in known], notes
