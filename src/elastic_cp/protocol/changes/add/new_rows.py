"""An add's rows: bringing them to the nodes of their ranges, and refusing what a fit of all files would."""

from collections.abc import Awaitable, Callable, Mapping, Sequence
from functools import partial
from typing import TypeAlias

from msgspec.msgpack import encode
from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from elastic_cp.protocol.changes import messages as m
from elastic_cp.protocol.changes.add import add_steps, file_checks, file_order
from elastic_cp.protocol.changes.intent import Intent
from elastic_cp.protocol.changes.notes import Added
from elastic_cp.protocol.changes.verdicts import overlaps, spellings
from elastic_cp.protocol.changes.verdicts.stored_ranges import Add
from elastic_cp.protocol.core.datasets import DatasetRecord
from elastic_cp.protocol.core.records import Inputs
from elastic_cp.protocol.core.tasks import both
from elastic_cp.protocol.listing.readers import check_readers
from elastic_cp.protocol.load import grid_choice, row_checks, shuffle_steps
from elastic_cp.tensor.input.formats.lines import codec_of
from elastic_cp.tensor.layout.grid import Grid
from elastic_cp.tensor.source import BY_ADD
from elastic_cp.tensor.stored import facts
from elastic_cp.tensor.stored.range_rewrite import Plan

Digests: TypeAlias = tuple[str, str | None]
"""Of a file's bytes, and of its plain ones if it is compressed."""


async def place(intent: Intent, inputs: Inputs) -> tuple[Grid, Callable[[], Awaitable[dict[str, Digests]]]]:
    """The ranges, and the shuffle of the rows with all their seconds. It gives the files' digests by path.

    The rows count only after `require_one_state`.
    """
    view, dataset = intent.view, intent.dataset
    inputs = replace(inputs, schema=facts.with_precision(inputs.schema, by_minute=False))
    view.writer.enter("survey")
    await check_readers(view, inputs.sources)
    sources = shuffle_steps.in_order(inputs)
    plan = [own.file for own in sources], inputs.schema, view.spec.options, view.writer.record.rewrites
    view.add_reading = await view.going_through(
        sources, lambda: xxh3_64_intdigest(encode(plan, order="sorted"))
    )
    resumed = grid_choice.resume(view, inputs)
    grid, vocabularies = (resumed, {}) if resumed else await add_steps.place(view, dataset, inputs)
    packed = [own for own in sources if codec_of(own.file.path)]
    shuffle = partial(shuffle_steps.shuffle, view, inputs, grid, range(grid.blocks), vocabularies)

    async def gather() -> dict[str, Digests]:
        view.writer.enter("shuffle")
        digests, plain = await both(
            file_checks.digests_beside(view, sources, shuffle), file_checks.unpacked_digests(view, packed)
        )
        return {path: (own, plain.get(path)) for path, own in digests.items()}

    return grid, gather


def noted(intent: Intent) -> list[Added]:
    """The files that are read, as yet without their digests."""
    spec, sources = intent.view.spec, shuffle_steps.in_order(intent.inputs) if intent.inputs else ()
    is_table, is_by_add = "from_memory" in spec.notes, spec.options.order == BY_ADD
    read = (Added(own.file, "", own.file.path, is_table, is_by_add) for own in sources)
    return [file_order.as_added(intent.dataset, intent.notes, own) for own in read]


def with_digests(files: Sequence[Added], digests: Mapping[str, Digests]) -> list[Added]:
    return [replace(own, digest=digests[own.path][0], plain_digest=digests[own.path][1]) for own in files]


async def judge(intent: Intent, inputs: Inputs, new: DatasetRecord, plan: Plan, reply: m.Rewritten) -> None:
    """Refuses repeats, overlaps and second spellings. `new` is the next version, whose files are written."""
    view, options, earlier = intent.view, intent.view.spec.options, intent.notes.added
    counts, seen = reply.counts, reply.unsent.seen
    if not intent.dataset.exists:  # Later files need not have the labels again.
        options.require_matches(seen, has_entries=bool(counts.rows_by_day))
        options.require_lists_used(seen)
    if inputs.schema.key or not new.equal_rows_are_usual:
        await row_checks.refuse_repeats(view, inputs, counts.equals, reply.unsent, no_key=new.no_key)
    if not inputs.schema.key and intent.guards_overlaps(
        inputs.schema
    ):  # Merged files meet the new rows in any case.
        await view.cluster.host.threads.compute(
            lambda: overlaps.refuse_stored_rows(intent.dataset, inputs, earlier, counts)
        )
    await spellings.refuse_two_spellings(view, Add(intent.dataset, new, plan, inputs, earlier))
