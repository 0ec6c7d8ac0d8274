"""Fixes a job's list of input files, with their fingerprints and their schema."""

from collections import defaultdict
from collections.abc import Awaitable, Callable, Sequence
from functools import partial

from elastic_cp import objects
from elastic_cp.errors import InputError
from elastic_cp.protocol.core import placement
from elastic_cp.protocol.core.peers import ask
from elastic_cp.protocol.core.ports import Member, Refused
from elastic_cp.protocol.core.records import Inputs, Source
from elastic_cp.protocol.core.tasks import every
from elastic_cp.protocol.epochs.view import Hindrance, Stall, Superseded, View, some
from elastic_cp.protocol.load import census, hung_reads, late_mounts
from elastic_cp.protocol.load import messages as m
from elastic_cp.protocol.load.object_listing import list_in_shares
from elastic_cp.tensor.input import files, reading, search
from elastic_cp.tensor.source import InputFile, Schema

OUTSIDER_TIMEOUT_S = 30.0
MOST_FALSE_ALARMS = 3


async def fixed_inputs(view: View) -> Inputs:
    record, registry = view.writer.record, view.cluster.registry
    if inputs := await registry.inputs(record):
        if not inputs.sources:  # The job has been deleted.
            raise Superseded
        return inputs
    hung_reads.note_reported(view)
    machines = {node.machine for node in view.cluster.members.alive()}
    sources = [Source(upload.file, upload=upload) for upload in record.uploads] or _as_submitted(
        view, await _list(view)
    )
    while True:  # Not a new listing, which would leave out a file that has just gone missing.
        try:
            await refuse_twins(sources, lambda s: view.call(readers(view, s)[0], m.HashInput(s)))
            schema = await _describe(view, sources)
            break
        except Refused as refusal:
            if refusal.code != "unseen":
                raise
            await note_blind(view, sources, refusal)
    names = tuple(mode.name for mode in schema.modes)
    if record.warm_start and sorted(record.warm_start.modes) != sorted(names):
        raise InputError(
            f"the warm start has the modes {', '.join(record.warm_start.modes)}, "
            f"but the input has {', '.join(names)}"
        )
    without = {name for s in sources if not s.machines for name in view.blind.machines.get(s.name, ())}
    return await registry.fix_inputs(
        record, Inputs(tuple(sources), schema, tuple(sorted(machines - without)))
    )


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
        able = [node for node in view.members if node.machine in source.machines]
    if blind := view.blind.machines.get(source.file.path):
        able = [node for node in able if node.machine not in blind]
        if not (able or source.machines or source.upload):  # Drained machines may be the ones that see it.
            able = [node for node in view.members if node.machine not in blind]
    faults = view.blind.faults
    if faults and not source.upload:
        able = [node for node in able if node.machine not in faults] or (able if source.machines else [])
    if able:
        return hung_reads.able_despite(view, able, source) if view.hung else able
    trouble = f"no usable node can read {source.file.path}"
    if said := [text for name, text in faults.items() if name in (source.machines or faults)]:
        raise Hindrance(f"{trouble}: {said[-1]}")
    if blind:
        raise Hindrance(f"{trouble}, which is missing on {some(sorted(blind))}")
    places = source.upload.stored.holders if source.upload else tuple(source.machines or ())
    raise Stall(f"{trouble}, which is on {some(places)}")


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


async def note_blind(view: View, sources: Sequence[Source], refusal: Refused) -> None:
    """A node could not read a file. Learns which machines lack which files, as when a mount is lost.

    Raises InputError if the input itself is at fault: a file has changed, or is gone from wherever it was.
    """

    async def look(node: Member) -> m.Listing:
        try:
            return await view.call(node, m.ListInputs(view.spec.inputs))
        except Refused as refusal:
            if refusal.code != "input":
                raise
            return m.Listing()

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
    for machine, answer in answers.items():
        if (trouble := answer.trouble or next(iter(answer.unmounted), None)) and trouble.is_fault:
            blind.faults[machine] = trouble.text
    if faulty := census.machine_at_fault(
        refusal
    ):  # A listing reads too little of a file to meet every error.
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


async def _describe(view: View, sources: list[Source]) -> Schema:
    shares = defaultdict(list)
    for index, source in enumerate(sources):
        able = readers(view, source)
        shares[able[index % len(able)]].append(source)
    described = await view.each(shares, lambda node: m.Describe(tuple(shares[node]), view.spec.options))
    found = [
        (source.file, schema)
        for node, schemas in described.items()
        for source, schema in zip(shares[node], schemas, strict=True)
        if schema is not None
    ]
    if not found:
        raise InputError(f"{some([source.file.path for source in sources])}: there are no entries")
    start = view.writer.record.warm_start
    fitted = start.modes if start and view.spec.assigns else None
    return reading.merge_schemas(sorted(found, key=lambda pair: pair[0].path), view.spec.options, fitted)


def _as_submitted(view: View, sources: list[Source]) -> list[Source]:
    """A job of an earlier release keeps its choice of files. An assignment only borrows its edition."""
    spec = view.spec
    kept = [each for each in sources if search.was_taken(spec.options.reader_edition, spec.inputs, each.name)]
    return kept if kept and not spec.assigns else sources


async def _list(view: View) -> list[Source]:
    known = [presence.member for presence in view.cluster.members.nodes.values()]
    one_disk = placement.share_a_host(known) and len(view.workers) == len(known) and not view.hung
    if (one_disk or all(map(objects.is_url, view.spec.inputs))) and (found := await list_in_shares(view)):
        return list(map(Source, found))
    answers = await _ask_each_machine(view)
    seen = await late_mounts.as_last_seen(view.cluster.registry, known, answers)
    found_by = census.take(view.spec.inputs, answers, *seen)
    if (sources := found_by.whole()) is None:
        hung = [node for node in _listers(view) if node.machine in view.hung.keys() & found_by.unknown]
        raise Hindrance(
            f"waiting for {some(found_by.unknown)}, which may hold input files{found_by.why()}",
            partial(hung_reads.until_one_lists, view, hung) if hung else None,
        )
    passed_over = {name: each for name, each in found_by.troubles.items() if name not in view.hung}
    if blind := found_by.bare.union(passed_over):
        for source in sources:
            view.blind.machines.setdefault(source.file.path, set()).update(blind)
    if passed_over:
        view.blind.faults |= {name: each.text for name, each in passed_over.items() if each.is_fault}
        said = some(sorted({each.text for each in passed_over.values()}), 1)
        text = f"{said}; other machines read instead of {some(sorted(passed_over))}"
        await view.writer.write(lambda record: view.writer.noted(record, text, failure=True))
    return sources


def _listers(view: View) -> list[Member]:
    machines = placement.by_machine(view.cluster.members.alive())
    return [max(nodes, key=lambda node: node.id in view.by_id) for nodes in machines]


async def _ask_each_machine(view: View) -> dict[str, m.Listing]:
    patterns = view.spec.inputs

    async def listing(node: Member) -> m.Listing | None:
        if node.id not in view.by_id:
            # Its loss does not end the epoch, so it cannot be waited for without end.
            asking = ask(view.cluster.peers, node.address, m.ListInputs(patterns), OUTSIDER_TIMEOUT_S)
            return await view.cluster.members.while_alive(node, asking)
        try:
            return await hung_reads.list_on(view, node, patterns)
        except Refused as refusal:
            if refusal.code != "hung":
                raise
            return m.Listing(trouble=m.Trouble(str(refusal)))

    asked = _listers(view)
    # No machine has objects of its own, and each listing costs requests.
    if all(map(objects.is_url, patterns)):
        asked = sorted(asked, key=lambda node: node.id not in view.by_id)[:2]
    replies = await every(map(listing, asked))
    return {node.machine: reply for node, reply in zip(asked, replies, strict=True) if reply is not None}


async def refuse_twins(sources: Sequence[Source], hash_of: Callable[[Source], Awaitable[str]]) -> None:
    by_file = {source.file: source for source in sources}
    files.refuse_twins({file: await hash_of(by_file[file]) for file in files.suspected_twins(by_file)})
