"""The coordinator's side of reads of the input that hang: on which machines they do, and who reads instead.

A node refuses with the code `hung` when a read is overdue, which ends the epoch. It names the file again
whenever an epoch opens. The job also remembers the machine until it runs or stalls, since its next view may
have another node there.
"""

import asyncio
import contextlib
from collections.abc import Sequence

from elastic_cp.errors import InputError
from elastic_cp.protocol.core import placement
from elastic_cp.protocol.core.peers import ask
from elastic_cp.protocol.core.ports import Member, Refused
from elastic_cp.protocol.core.records import Source
from elastic_cp.protocol.core.tasks import every, first
from elastic_cp.protocol.epochs.stalls import LONGEST_RETRY_S, LOOK_EVERY_S
from elastic_cp.protocol.epochs.view import Hindrance, View, some
from elastic_cp.protocol.listing import messages as m
from elastic_cp.tensor.input import search

MOST_TRIED_FILES = MOST_WATCHED = 8


def note_reported(view: View) -> None:
    """Takes from the answers to `Open` what concerns this job's input."""
    patterns = [upload.name for upload in view.writer.record.uploads] or view.spec.inputs
    for node, opened in view.opened.items():
        if paths := search.matching(patterns, opened.hung_reads):
            view.hung.setdefault(node.machine, set()).update(paths)


def hung_paths(view: View) -> set[str]:
    return set[str]().union(*view.hung.values())


def able_despite(view: View, able: Sequence[Member], source: Source) -> list[Member]:
    """Those of a file's readers on whose machines no read hangs. If there is none, the job stalls."""
    if sound := [node for node in able if node.machine not in view.hung]:
        return sound
    # A machine's own files may be readable although one of them is not, and then the job needs it.
    if source.machines and (others := [node for node in able if source.name not in view.hung[node.machine]]):
        return others
    machines = some(sorted({node.machine for node in able}))
    raise Hindrance(f"no usable node can read {source.file.path}: reads hang on {machines}")


async def list_on(view: View, node: Member, request: m.ListInputs) -> m.Listing:
    """A listing, whose refusal is noted if it hangs."""
    try:
        return await view.call(node, request)
    except Refused as refusal:
        if refusal.code == "hung":
            view.hung.setdefault(node.machine, set()).update(request.patterns)
        raise


async def until_one_lists(view: View, nodes: Sequence[Member]) -> None:
    """Watches some of the nodes whose listings hung. Each refuses at once while it still does."""

    async def until_listed(node: Member) -> None:
        request, listing = m.ListInputs(view.spec.inputs), None
        while listing is None:
            await asyncio.sleep(LOOK_EVERY_S)
            with contextlib.suppress(InputError):  # That is for the next try to meet.
                listing = await ask(view.cluster.peers, node.address, request, LONGEST_RETRY_S)

    await first(*map(until_listed, nodes[:MOST_WATCHED]))


async def try_elsewhere(view: View, sources: Sequence[Source]) -> None:
    """Has all other machines try the files that hang on some. Otherwise each could cost an epoch."""
    hung = hung_paths(view)
    paths = [source.name for source in sources if source.name in hung and not source.upload]

    async def try_on(node: Member) -> None:
        with contextlib.suppress(Refused):
            await list_on(view, node, m.ListInputs(tuple(paths[:MOST_TRIED_FILES])))

    if paths:
        machines = placement.by_machine(view.members)
        await every(try_on(node) for node, *_ in machines if node.machine not in view.hung)
