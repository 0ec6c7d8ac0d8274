"""Fixes a job's list of input files, with their fingerprints and their schema."""

from collections.abc import Awaitable, Callable, Sequence
from functools import partial

from elastic_cp import objects
from elastic_cp.errors import InputError
from elastic_cp.protocol.core import placement
from elastic_cp.protocol.core.datasets import Recognized, VersionRead
from elastic_cp.protocol.core.peers import ask
from elastic_cp.protocol.core.ports import Member, Refused
from elastic_cp.protocol.core.records import Inputs, Source
from elastic_cp.protocol.core.tasks import every
from elastic_cp.protocol.epochs import job_lists
from elastic_cp.protocol.epochs.stragglers import twice_if_late
from elastic_cp.protocol.epochs.view import Hindrance, Superseded, View, some
from elastic_cp.protocol.listing import hung_reads, manifests
from elastic_cp.protocol.listing import messages as m
from elastic_cp.protocol.listing.memory import Memory, is_in_data_folders, recall
from elastic_cp.protocol.listing.readers import assigned, by_able_readers, readers
from elastic_cp.protocol.listing.shares import OUTSIDER_TIMEOUT_S, list_in_shares
from elastic_cp.protocol.listing.union import Found
from elastic_cp.tensor.input import access, batch_reader, files, search
from elastic_cp.tensor.source import InputFile, Schema

FEWEST_SHARING_MACHINES = 9
"""With fewer, each opens all the files of a shared folder, which takes one call less."""


async def fixed_inputs(view: View) -> Inputs:
    record = view.writer.record
    if inputs := await job_lists.inputs(view):
        if not inputs.sources:  # The job has been deleted.
            raise Superseded
        return inputs
    sources, claimed = await listed(view)
    found, start = await described(view, sources, claimed), record.warm_start
    if not found:
        raise InputError(f"{some([source.file.path for source in sources])}: there are no entries")
    fitted = start.modes if start and view.spec.assigns else None
    schema = await view.going_through(
        found, lambda: batch_reader.merge_schemas(found, view.spec.options, fitted)
    )
    return await job_lists.fix_inputs(view, as_inputs(view, sources, schema))


async def listed(view: View) -> tuple[list[Source], set[search.Manifest]]:
    hung_reads.note_reported(view)
    if uploads := view.writer.whole_record.uploads:  # Their client has checked the manifests.
        return [Source(each.file, upload=each) for each in uploads], set()
    sources, claimed = await _list(view)
    return sources, claimed


async def described(
    view: View, sources: list[Source], claimed: set[search.Manifest], passed_over: Sequence[Source] = ()
) -> list[tuple[InputFile, Schema]]:
    """What each file with rows says, in the order of the paths. `passed_over` are listed, but not read."""
    options, able = view.spec.options, partial(readers, view)

    async def look(*_: object) -> list[tuple[InputFile, Schema]]:
        await manifests.check(view.spec.inputs, sources, claimed, options, able, view.call, passed_over)
        if not (options.key or options.allow_overlap):  # A key settles copies exactly.
            await refuse_twins(sources, lambda s: view.call(readers(view, s)[0], m.HashInput(s)))
        return await describe(view, sources)

    # Not a new listing, which would leave out a file that has just gone missing.
    return await by_able_readers(view, sources, look)


def as_inputs(
    view: View,
    sources: Sequence[Source],
    schema: Schema,
    dataset: VersionRead | None = None,
    recognized: Recognized | None = None,
) -> Inputs:
    record, names = view.writer.record, tuple(mode.name for mode in schema.modes)
    if record.warm_start and not view.spec.change and sorted(record.warm_start.modes) != sorted(names):
        raise InputError(
            f"the warm start has the modes {', '.join(record.warm_start.modes)}, "
            f"but the input has {', '.join(names)}"
        )
    without = {name for s in sources if not s.machines for name in view.blind.machines.get(s.name, ())}
    seen_on = tuple(sorted(view.live_machines - without))
    return Inputs(tuple(sources), schema, seen_on, dataset, recognized)


async def describe(view: View, sources: Sequence[Source]) -> list[tuple[InputFile, Schema]]:
    shares, rows = assigned(view, sources), sum(source.file.rows for source in sources)

    async def by(node: Member) -> list[Schema | None]:
        request = m.Describe(tuple(shares[node]), view.spec.options, view.epoch, rows)
        return await twice_if_late(view, node, shares[node], partial(view.call, request=request))

    replies = dict(zip(shares, await every(map(by, shares)), strict=True))
    found = [
        (source.file, schema)
        for node, schemas in replies.items()
        for source, schema in zip(shares[node], schemas, strict=True)
        if schema is not None
    ]
    return sorted(found, key=lambda pair: pair[0].path)


async def _list(view: View) -> tuple[list[Source], set[search.Manifest]]:
    known = [presence.member for presence in view.cluster.members.nodes.values()]
    one_disk = placement.share_a_host(known) and len(view.workers) == len(known) and not view.hung
    is_one_place = one_disk or all(map(objects.is_url, view.spec.inputs))
    memory = await recall(view)
    if is_one_place or _is_widely_shared(view, memory):
        working, prompt = {node.machine for node in view.workers}, set(view.cluster.members.prompt())
        others = [node for node in _listers(view) if node.machine not in working and node in prompt]
        listed, claimed = await list_in_shares(view, () if is_one_place else others)
        if listed and await _are_folders_in_order(view, memory):
            return list(map(Source, listed)), claimed
    found = await _find(view, m.ListInputs(view.spec.inputs), memory)
    if (sources := found.whole()) is None:
        waited_for = found.waited_for()
        hung = [node for node in _listers(view) if node.machine in view.hung.keys() & waited_for]
        raise Hindrance(
            f"waiting for {some(waited_for) or 'another machine'}, which may hold input files{found.why()}",
            partial(hung_reads.until_one_lists, view, hung) if hung else None,
        )
    passed_over = {name: each for name, each in found.verdict.troubles.items() if name not in view.hung}
    for source in sources:
        if blind := found.verdict.without(source.file.path) - view.hung.keys():
            view.blind.machines.setdefault(source.file.path, set()).update(blind)
    if passed_over:
        view.blind.faults |= {name: each.text for name, each in passed_over.items() if each.is_fault}
        said = some(sorted({each.text for each in passed_over.values()}), 1)
        text = f"{said} ; other machines read instead of {some(sorted(passed_over))}"
        await view.writer.write(lambda record: view.writer.noted(record, text, failure=True))
    return sources, found.manifests


def _is_widely_shared(view: View, memory: Memory) -> bool:
    """Whether many machines would open the same files, by what is declared of the folders."""
    if view.hung or len({node.machine for node in view.workers}) < FEWEST_SHARING_MACHINES:
        return False
    declared = view.cluster.host.declared.changed_by(memory.record.changes).folders

    def is_shared(pattern: str) -> bool:
        near = [
            own
            for own in declared
            if access.is_within(pattern, own.path) or search.may_lead_into(pattern, own.path)
        ]
        return bool(near) and not any(own.on or own.is_assumed for own in near)

    return all(map(is_shared, view.spec.inputs))


async def _are_folders_in_order(view: View, memory: Memory) -> bool:
    """A listing in shares looks at no stamps."""
    if not is_in_data_folders(view):
        return True
    verdict = (await _find(view, m.ListInputs(view.spec.inputs, most_files=1), memory)).verdict
    return not (verdict.awaited or verdict.unseen or verdict.refusals or verdict.troubles)


async def _find(view: View, request: m.ListInputs, memory: Memory) -> Found:
    """A slow or silent machine is not asked if the listing would be whole with that machine down."""
    members = view.cluster.members

    async def find_on(asked: list[Member]) -> Found:
        answers = await _ask_each_machine(view, asked, request, memory)
        machines = {presence.member.machine for presence in members.nodes.values()}
        return await memory.conclude(view.cluster.registry, request.patterns, answers, machines)

    prompt = set(members.prompt())
    if (quick := [node for node in _listers(view) if node in prompt]) != _listers(view):
        found = await find_on(quick)
        if not (found.is_open or found.unmatched or found.verdict.refusals or found.verdict.troubles):
            return found
    return await find_on(_listers(view))


def _listers(view: View) -> list[Member]:
    machines = placement.by_machine(view.cluster.members.alive())
    return [max(nodes, key=lambda node: node.id in view.by_id) for nodes in machines]


async def _ask_each_machine(
    view: View, asked: list[Member], request: m.ListInputs, memory: Memory
) -> dict[str, m.Listing]:
    async def listing(node: Member) -> m.Listing | None:
        own = memory.briefed(request, node.machine)
        if node.id not in view.by_id:
            # Its loss does not end the epoch, so it cannot be waited for without end.
            asking = ask(view.cluster.peers, node.address, own, OUTSIDER_TIMEOUT_S)
            return await view.cluster.members.while_alive(node, asking)
        try:
            return await hung_reads.list_on(view, node, own)
        except Refused as refusal:
            if refusal.code != "hung":
                raise
            return m.Listing(trouble=m.Trouble(str(refusal)))

    # No machine has objects of its own, and each listing costs requests.
    if all(map(objects.is_url, request.patterns)):
        asked = sorted(asked, key=lambda node: node.id not in view.by_id)[:2]
    replies = await every(map(listing, asked))
    return {node.machine: reply for node, reply in zip(asked, replies, strict=True) if reply is not None}


async def refuse_twins(sources: Sequence[Source], hash_of: Callable[[Source], Awaitable[str]]) -> None:
    by_file = {source.file: source for source in sources}
    files.refuse_twins({file: await hash_of(by_file[file]) for file in files.suspected_twins(by_file)})
