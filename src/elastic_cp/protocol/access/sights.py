"""What a client sees of jobs: the leader's word, or else the ledger's records and why no leader vouches."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from typing import NamedTuple

from elastic_cp.protocol.access.control import NO_COORDINATOR, Control
from elastic_cp.protocol.access.leader_link import LATE_S, LEAST_TIMEOUT_S, NODES_CANNOT_TELL_S, REPEAT_S
from elastic_cp.protocol.core.records import JobRecord
from elastic_cp.protocol.core.tasks import abandon, first
from elastic_cp.protocol.jobs import messages as m
from elastic_cp.protocol.jobs.edits import existing

SILENCE_S = 3.5
"""No answer shows as a stall. That is due within 5 s, and a busy leader must not cause it."""
MOST_NAMED = 128
NO_ANSWER = "no answer from the ledger or the nodes"
NO_NODES = "no node of the cluster is running"


class Sight(NamedTuple):
    record: JobRecord
    progress: m.Progress | None = None
    trouble: str | None = None
    """Why no leader vouches for it."""


async def look(
    control: Control,
    job: str,
    known: JobRecord | None = None,
    *,
    spent_s: float = 0.0,
    patient: bool = False,
) -> Sight:
    """With the `known` record, the leader holds its answer until there is news, or for a moment.

    `patient` waits for silent nodes, to learn whether any is left. `spent_s` count toward the stall.
    """
    link, unvouched = control.link, list[m.Progress | None]()

    async def from_the_leader(failed: asyncio.Event) -> list[Sight] | None:
        request = m.Look(job, known.serial if known else None)
        news = await link.insist(request, failed, held_s=m.HOLD_S if known else 0.0)
        link.learn_candidates(news.candidates)
        if not news.is_vouched:
            unvouched[:] = [news.progress]
            return None
        return [Sight(existing(job, news.record or known), news.progress)]

    async def from_the_ledger() -> list[JobRecord]:
        return [existing(job, await control.ledger_registry.job(job))]

    def tell() -> None:
        if control.on_stall:
            control.on_stall(m.NO_LEDGER if unvouched else NO_COORDINATOR)

    (sight,) = await _seen(
        control, from_the_leader, from_the_ledger, known, spent_s, patient=patient, on_stall=tell
    )
    if unvouched and sight.trouble:
        failure = unvouched[-1].failure if unvouched[-1] else None
        return Sight(sight.record, unvouched[-1], failure or m.NO_LEDGER)
    return sight


async def listing(control: Control, *, unended: bool = False) -> list[Sight]:
    """In the order of submission."""
    rest: tuple[str, ...] = ()
    is_whole = False

    async def from_the_leader(failed: asyncio.Event) -> list[Sight]:
        nonlocal rest
        page = await control.link.insist(m.ListJobs(unended, rest[:MOST_NAMED]), failed)
        rest = (*page.rest, *rest[MOST_NAMED:])
        return [Sight(*each) for each in page.jobs]

    async def from_the_ledger() -> list[JobRecord]:
        nonlocal is_whole
        registry = control.ledger_registry
        records = (await registry.unended_jobs()).values() if unended else await registry.jobs()
        is_whole = True
        return [each for each in records if not each.deleted]

    found: dict[str, Sight] = {}
    while True:
        is_whole, before = False, rest
        seen = await _seen(control, from_the_leader, from_the_ledger, None, 0.0)
        if is_whole and rest is before:
            return seen
        found |= {each.record.id: each for each in seen}
        if not rest:
            return list(found.values())


async def _seen(
    control: Control,
    from_the_leader: Callable[[asyncio.Event], Awaitable[list[Sight] | None]],
    from_the_ledger: Callable[[], Awaitable[list[JobRecord]]],
    known: JobRecord | None,
    spent_s: float,
    *,
    patient: bool = False,
    on_stall: Callable[[], None] | None = None,
) -> list[Sight]:
    """The ledger is read only if the leader is late. A client that follows a job first waits for a takeover.

    `from_the_leader` gives None if the leader cannot vouch. `on_stall` is for a stall without a record.
    """
    link, failed, is_overdue = control.link, asyncio.Event(), asyncio.Event()
    records: list[JobRecord] | None = None
    is_read, trouble = asyncio.Event(), NO_COORDINATOR

    async def look_from_outside() -> bool:
        """Returns whether the leader need not be waited for."""
        nonlocal records, trouble
        if known:
            await link.until_late(is_overdue, NODES_CANNOT_TELL_S)
        elif not link.is_unled:
            await link.until_late(failed, max(0.0, LATE_S - spent_s))
        records = await from_the_ledger()
        is_read.set()
        if all(each.ended for each in records):
            return True
        if not await control.any_node_runs():
            trouble = NO_NODES
        is_lost = failed.is_set() and not any(each.state == "queued" for each in records)
        return not known and (trouble == NO_NODES or is_lost)

    async def keep_asking() -> list[Sight]:
        while (seen := await from_the_leader(failed)) is None:
            is_overdue.set()
            await asyncio.sleep(REPEAT_S)
        return seen

    async def until_certain() -> None:
        await asyncio.wait([outside])
        if not outside.result():
            await asyncio.Future()

    async def unless_it_answers(*ends: Awaitable[object]) -> None:
        await first(asyncio.wait([asking]), *ends)

    outside, asking = asyncio.ensure_future(look_from_outside()), asyncio.ensure_future(keep_asking())
    try:
        with contextlib.suppress(TimeoutError):
            async with link.timeout(LEAST_TIMEOUT_S if link.is_unled and not known else SILENCE_S, spent_s):
                await unless_it_answers(until_certain(), is_overdue.wait())
        if not asking.done():
            if records is None or not all(each.ended for each in records):
                link.note_unled()
            failed.set()
            is_overdue.set()
            if records is None and not known and on_stall:
                on_stall()
            if patient:
                await unless_it_answers(outside)
            elif not known:  # A client that has a record tells of the stall at once.
                await unless_it_answers(is_read.wait(), until_certain())
        if asking.done():
            link.note_vouched()
            return asking.result()
    finally:
        abandon(outside)
        abandon(asking)
    trouble = NO_ANSWER if records is None else trouble
    records = [known] if records is None and known else records
    return [Sight(each, None, None if each.ended else trouble) for each in records or ()]
