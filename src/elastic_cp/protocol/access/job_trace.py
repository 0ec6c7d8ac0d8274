"""A job's timeline from all nodes, in the Trace Event Format that Perfetto opens."""

import asyncio
import itertools
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

from msgspec.structs import replace

from elastic_cp.protocol.access.control import PROBES_AT_ONCE, Control
from elastic_cp.protocol.core.peers import ask
from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.core.records import JobRecord, Phase
from elastic_cp.protocol.core.tasks import every
from elastic_cp.protocol.core.timeline import GetTimeline, TimedSpan

ASK_TIMEOUT_S = 10.0


async def trace(control: Control, job: str) -> dict[str, Any]:
    """The phases and events come from the ledger. Nodes that do not answer are listed as missing."""
    record, members = await control.job(job), [node.member for node in await control.nodes()]
    turns = asyncio.Semaphore(PROBES_AT_ONCE)

    async def spans_of(member: Member) -> list[TimedSpan] | None:
        async with turns:
            asked_at = control.wall_clock()
            reply = await ask(control.network, member.address, GetTimeline(job), ASK_TIMEOUT_S)
        if reply is None or reply.node != member.id:
            return None
        # A node's clock is corrected only as far as the call proves it wrong.
        shift_s = min(max(reply.now, asked_at), control.wall_clock()) - reply.now
        return [replace(each, start=each.start + shift_s, end=each.end + shift_s) for each in reply.spans]

    replies = dict(zip((member.id for member in members), await every(map(spans_of, members)), strict=True))
    return {
        "traceEvents": list(_events(record, {node: spans for node, spans in replies.items() if spans})),
        "displayTimeUnit": "ms",
        "metadata": {
            "job": job,
            "submitted_at": record.submitted_at,
            "missing_nodes": [node for node in replies if replies[node] is None],
        },
    }


def gapless(record: JobRecord) -> list[Phase]:
    """The job's phases from its submission on, with the times in which no coordinator had it."""
    phases: list[Phase] = []
    reached = record.submitted_at
    for phase in record.phases:
        if phase.start > reached:
            phases.append(Phase("takeover" if phases else "submit", reached, phase.start))
        if phase.end > reached:
            phases.append(replace(phase, start=max(phase.start, reached)))
            reached = phase.end
    return phases


def _events(record: JobRecord, by_node: Mapping[str, Sequence[TimedSpan]]) -> Iterator[dict[str, Any]]:
    """A process for the job and one for each node. Times are microseconds since the submission."""

    def micros(time: float) -> int:
        return round(1e6 * (time - record.submitted_at))

    def bar(pid: int, tid: int, each: Phase | TimedSpan) -> dict[str, Any]:
        start, end = micros(each.start), micros(each.end)
        return {"ph": "X", "pid": pid, "tid": tid, "name": each.name, "ts": start, "dur": max(0, end - start)}

    def label(kind: str, pid: int, tid: int, name: str) -> dict[str, Any]:
        return {"ph": "M", "pid": pid, "tid": tid, "name": f"{kind}_name", "args": {"name": name}}

    tids = itertools.count(len(by_node) + 2)
    yield label("process", 1, 1, f"job {record.id}")
    yield label("thread", 1, 1, "phases")
    yield from (bar(1, 1, phase) for phase in gapless(record))
    for event in record.events:
        yield {"ph": "i", "s": "p", "pid": 1, "tid": 1, "name": event.text, "ts": micros(event.time)}
    for pid, (node, spans) in enumerate(by_node.items(), 2):
        yield label("process", pid, pid, node)
        for lane in _lanes(spans):
            yield label("thread", pid, tid := next(tids), lane[0].name)
            for each in lane:
                yield bar(pid, tid, each) | {"args": {**each.details, "cpu_ms": round(1e3 * each.cpu_s, 3)}}


def _lanes(spans: Sequence[TimedSpan]) -> list[list[TimedSpan]]:
    """Each has spans of one name that do not overlap, as the format demands of a thread."""
    by_name: dict[str, list[list[TimedSpan]]] = defaultdict(list)
    for each in sorted(spans, key=lambda each: each.start):
        lanes = by_name[each.name]
        if free := next((lane for lane in lanes if lane[-1].end <= each.start), None):
            free.append(each)
        else:
            lanes.append([each])
    return [lane for lanes in by_name.values() for lane in lanes]
