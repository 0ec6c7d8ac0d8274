"""Fixes a job's list of input files, with their fingerprints and their schema."""

from collections import defaultdict
from collections.abc import Awaitable, Callable, Sequence

from msgspec.structs import replace

from elastic_cp import objects
from elastic_cp.errors import InputError
from elastic_cp.protocol.core import placement
from elastic_cp.protocol.core.peers import ask
from elastic_cp.protocol.core.ports import Member, Refused
from elastic_cp.protocol.core.records import Inputs, Source
from elastic_cp.protocol.core.tasks import every
from elastic_cp.protocol.epochs.view import Hindrance, Stall, Superseded, View, some
from elastic_cp.protocol.load import hung_reads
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
    sources = [Source(upload.file, upload=upload) for upload in record.uploads] or await _list(view)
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
    return await registry.fix_inputs(record, Inputs(tuple(sources), schema))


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
    if able:
        return hung_reads.able_despite(view, able, source) if view.hung else able
    trouble = f"no usable node can read {source.file.path}"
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
    """A node did not find a file. Learns which machines lack which files, as when a mount is lost.

    Raises InputError if the input itself is at fault: a file has changed, or is gone from wherever it was.
    """

    async def look(node: Member) -> dict[str, InputFile]:
        try:
            return {file.path: file for file in await view.call(node, m.ListInputs(view.spec.inputs))}
        except Refused as refusal:
            if refusal.code != "input":
                raise
            return {}

    asked = [node for node, *_ in placement.by_machine(view.members) if node.machine not in view.hung]
    seen = dict(zip((node.machine for node in asked), await every(map(look, asked)), strict=True))
    blind, learned = view.blind, False
    for source in sources:
        path, expected = source.file.path, set(source.machines or [*seen, *view.hung])
        found = {machine: seen[machine].get(path) for machine in expected & seen.keys()}
        without = {machine for machine, file in found.items() if file is None}
        changed = any(file not in (None, source.seen_from(machine)) for machine, file in found.items())
        if changed or without == expected:
            raise InputError(str(refusal))
        if new := without - blind.machines.get(path, set()):
            blind.machines.setdefault(path, set()).update(new)
            learned = True
    blind.false_alarms += not learned
    if blind.false_alarms >= MOST_FALSE_ALARMS:
        raise InputError(str(refusal))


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


async def _list(view: View) -> list[Source]:
    known = [presence.member for presence in view.cluster.members.nodes.values()]
    one_disk = placement.share_a_host(known) and len(view.workers) == len(known) and not view.hung
    if (one_disk or all(map(objects.is_url, view.spec.inputs))) and (found := await list_in_shares(view)):
        return list(map(Source, found))
    listings, hangs = await _ask_each_machine(view)
    sources, unmatched, absent = compare(view.spec.inputs, listings, known)
    if absent and (hangs or not placement.share_a_host(known)):
        why = f": {some(sorted(hangs), 1)}" if hangs else ""
        raise Hindrance(f"waiting for {some(absent)}, which may hold input files{why}")
    if unmatched:
        raise InputError(f"{unmatched[0]}: no table file is there, on any machine")
    return sources


def compare(
    patterns: Sequence[str], listings: dict[Member, list[InputFile]], known: Sequence[Member]
) -> tuple[list[Source], list[str], list[str]]:
    """The files, the patterns that match none, and the machines without a listing that may hold more."""
    copies: dict[str, dict[str, InputFile]] = defaultdict(dict)
    for node, listing in listings.items():
        for file in listing:
            copies[file.path][node.machine] = file
    sources = [_source(copies[path], len(listings)) for path in sorted(copies)]

    unmatched = [
        pattern
        for pattern in patterns
        if pattern not in copies and not any(search.matches(pattern, path) for path in copies)
    ]
    # Where several machines answer and all see the very same files, they lie on a shared path.
    shared = len(listings) > 1 and not unmatched and all(source.machines is None for source in sources)
    absent = {node.machine for node in known} - {node.machine for node in listings}
    return sources, unmatched, [] if shared else sorted(absent)


async def _ask_each_machine(view: View) -> tuple[dict[Member, list[InputFile]], list[str]]:
    """The listings of those that answer, and the complaints of those whose listings hang."""
    patterns, hangs = view.spec.inputs, []

    async def listing(node: Member) -> list[InputFile] | None:
        if node.id not in view.by_id:
            # Its loss does not end the epoch, so it cannot be waited for without end.
            return await ask(view.cluster.peers, node.address, m.ListInputs(patterns), OUTSIDER_TIMEOUT_S)
        try:
            return await hung_reads.list_on(view, node, patterns)
        except Refused as refusal:
            if refusal.code != "hung":
                raise
            hangs.append(str(refusal))
            return None

    machines = placement.by_machine(view.cluster.members.alive())
    asked = [max(nodes, key=lambda node: node.id in view.by_id) for nodes in machines]
    if all(
        map(objects.is_url, patterns)
    ):  # No machine has objects of its own, and each listing costs requests.
        asked = sorted(asked, key=lambda node: node.id not in view.by_id)[:2]
    replies = await every(map(listing, asked))
    return {node: reply for node, reply in zip(asked, replies, strict=True) if reply is not None}, hangs


def _source(copies: dict[str, InputFile], machines: int) -> Source:
    (machine, file), *others = copies.items()
    for other_machine, other in others:
        if replace(other, mtime_ns=file.mtime_ns) != file:
            raise InputError(
                f"{file.path} differs between {machine} and {other_machine}. If it is being written, wait; "
                "if they are different parts of the input, give them different names"
            )
    if len(copies) == machines and all(other == file for _, other in others):
        return Source(file)
    return Source(file, {machine: copy.mtime_ns for machine, copy in copies.items()})


async def refuse_twins(sources: Sequence[Source], hash_of: Callable[[Source], Awaitable[str]]) -> None:
    by_file = {source.file: source for source in sources}
    files.refuse_twins({file: await hash_of(by_file[file]) for file in files.suspected_twins(by_file)})
