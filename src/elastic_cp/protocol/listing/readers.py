"""Which nodes read each of a job's files, as machines hang, fail or lose sight of them."""

from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable, Iterable, Sequence
from typing import TypeVar

from elastic_cp.errors import InputError
from elastic_cp.protocol.core import placement
from elastic_cp.protocol.core.ports import Member, Refused
from elastic_cp.protocol.core.records import Source
from elastic_cp.protocol.core.tasks import every
from elastic_cp.protocol.epochs.view import Hindrance, Stall, View, some
from elastic_cp.protocol.listing import hung_reads
from elastic_cp.protocol.listing import messages as m
from elastic_cp.protocol.listing.memory import recall
from elastic_cp.protocol.listing.reads import machine_at_fault
from elastic_cp.protocol.listing.verdict import Verdict
from elastic_cp.tensor.source import InputFile

T = TypeVar("T")
MOST_FALSE_ALARMS = 3


def is_at_hand(view: View, source: Source) -> bool:
    """Whether the file lies where all machines see it, or is an upload that the view's nodes can read."""
    if upload := source.upload:
        return bool(_holders_in(view, upload.name)) and upload.name not in view.inventory.unreadable
    return source.machines is None


def _holders_in(view: View, name: str) -> list[Member]:
    return [node for node in view.inventory.of(name) if node.id in view.by_id]


def readers(view: View, source: Source) -> Sequence[Member]:
    """The view's nodes that can read a file. If there is none, the job stalls."""
    able = view.workers
    if source.upload:
        able = _holders_in(view, source.upload.name)
    elif source.machines is not None:
        able = view.on_machines(source.machines)
    blind, faults = view.blind.machines.get(source.file.path, set()), view.blind.faults
    able = [node for node in able if node.machine not in blind] if blind else able
    if faults and not source.upload:
        able = [node for node in able if node.machine not in faults] or (able if source.machines else [])
    if (blind or faults) and not (able or source.machines or source.upload):  # Drained machines may see it.
        able = [node for node in view.members if node.machine not in {*blind, *faults}]
    if able:
        return hung_reads.able_despite(view, able, source) if view.hung else able
    trouble = f"no usable node can read {source.file.path}"
    if said := [text for name, text in faults.items() if name in (source.machines or faults)]:
        raise Hindrance(f"{trouble}: {said[-1]}")
    if blind:
        raise Hindrance(f"{trouble}, which is missing on {some(sorted(blind))}")
    places = source.upload.stored.holders if source.upload else tuple(source.machines or ())
    raise Stall(f"{trouble}, which is on {some(places)}")


def in_turns(view: View, sources: Iterable[Source]) -> list[Member]:
    """A reader for each file. Each set of readers takes its own turns, since a machine may have every nth."""
    turns: Counter[object] = Counter()
    chosen = []
    for source in sources:
        able = readers(view, source)
        chosen.append(able[turns[key := (able[0].id, len(able))] % len(able)])
        turns[key] += 1
    return chosen


def assigned(view: View, sources: Sequence[Source]) -> dict[Member, list[Source]]:
    shares = defaultdict(list)
    for node, source in zip(in_turns(view, sources), sources, strict=True):
        shares[node].append(source)
    return shares


async def check_readers(view: View, sources: Sequence[Source]) -> None:
    """Before a load, if some reads hang: stalls at once, or else logs which machines are passed over."""
    hung_reads.note_reported(view)
    if not view.hung:
        return
    await hung_reads.try_elsewhere(view, sources)
    paths = hung_reads.hung_paths(view)
    for source in sorted(sources, key=lambda source: source.name not in paths):
        readers(view, source)
    text = f"reading {some(sorted(paths), 1)} hangs on {some(sorted(view.hung))}; other machines read instead"
    await view.writer.write(lambda record: view.writer.noted(record, text, failure=True))


async def by_able_readers(
    view: View, sources: Sequence[Source], ask: Callable[[View, Sequence[Source]], Awaitable[T]]
) -> T:
    """If a machine cannot read a file, another does."""
    while True:
        try:
            return await ask(view, sources)
        except Refused as refusal:
            if refusal.code != "unseen":
                raise
            await note_blind(view, sources, refusal)


async def note_blind(view: View, sources: Sequence[Source], refusal: Refused) -> None:
    """A node could not read a file. Learns which machines lack which files, as when a mount is lost.

    Raises InputError if the input itself is at fault: a file has changed, or is gone from wherever it was.
    """

    async def look(node: Member) -> m.Listing:
        try:
            return await view.call(node, memory.briefed(m.ListInputs(view.spec.inputs), node.machine))
        except Refused as refusal:
            if refusal.code != "input":
                raise
            return m.Listing()

    memory = await recall(view)
    asked = [node for node, *_ in placement.by_machine(view.members) if node.machine not in view.hung]
    answers = dict(zip((node.machine for node in asked), await every(map(look, asked)), strict=True))
    seen = {machine: {file.path: file for file in answer.files} for machine, answer in answers.items()}
    blind, learned = view.blind, False
    # A file that none of these see may be on machines that are down, drained or outside the job's share.
    # It is not if the rest of its input is here.
    members, wanted = view.cluster.members, {source.file.path for source in sources}
    sees_input = any(not wanted.isdisjoint(files) for files in seen.values())
    is_everyone = {node.machine for node in view.members} >= {
        node.machine for node in (view.usable if sees_input else members.known()) if node.works
    }
    troubles = Verdict(answers, answers, memory.record, view.spec.inputs).troubles
    blind.faults |= {machine: trouble.text for machine, trouble in troubles.items() if trouble.is_fault}
    if faulty := machine_at_fault(refusal):  # A listing reads too little of a file to meet every error.
        blind.faults[faulty] = str(refusal)
    for source in sources:
        path, expected = source.file.path, set(source.machines or [*seen, *view.hung])
        found = {machine: seen[machine].get(path) for machine in expected & seen.keys()}
        without = {machine for machine, file in found.items() if file is None}
        if any(file and _stamp(file) != _stamp(source.seen_from(machine)) for machine, file in found.items()):
            raise InputError(f"{path}: the file changed after the job listed it" if faulty else str(refusal))
        if without == expected and without.isdisjoint(blind.faults) and (source.machines or is_everyone):
            raise InputError(f"{path}: the file has vanished" if faulty else str(refusal))
        if faulty and str(refusal).startswith(f"{path}: "):
            without.add(faulty)
        if new := without - blind.machines.get(path, set()):
            blind.machines.setdefault(path, set()).update(new)
            learned = True
    blind.false_alarms += not learned
    if blind.false_alarms >= MOST_FALSE_ALARMS:
        raise (Hindrance if faulty else InputError)(str(refusal))


def _stamp(file: InputFile) -> tuple[int, int, str]:
    return file.size, file.mtime_ns, file.fingerprint
