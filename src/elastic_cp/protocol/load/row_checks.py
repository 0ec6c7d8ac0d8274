"""Whether the rows that a shuffle has brought are the input's, each once."""

from collections.abc import Mapping, Sequence
from functools import partial

from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.protocol.core import stored_format
from elastic_cp.protocol.core.records import Inputs, Source
from elastic_cp.protocol.epochs.view import Recover, View, some
from elastic_cp.protocol.listing.readers import readers
from elastic_cp.protocol.load import messages as m
from elastic_cp.protocol.load import rewrites, shuffle_steps
from elastic_cp.protocol.load.repeats import SampleRows, sample_rows
from elastic_cp.protocol.load.spellings import refuse_respelled_keys
from elastic_cp.tensor.input.unknown.mode_match import matched
from elastic_cp.tensor.layout.grid import Grid
from elastic_cp.tensor.repeats import verdict
from elastic_cp.tensor.repeats.counts import Equals
from elastic_cp.tensor.repeats.whole_rows import Order, RowSample
from elastic_cp.tensor.scatter.receipts import Receipts, Unsent
from elastic_cp.tensor.source import Schema


def _earlier_receipts(view: View, grid: Grid) -> list[Receipts]:
    drafts = [shuffle_steps.drafted(view)[grid], *shuffle_steps.drafted(view, of_keys=True).values()]
    return [each for own in drafts for nodes in own.values() for each in nodes.values()]


async def require_one_state(view: View, inputs: Inputs, grid: Grid, digests: Mapping[str, str] = {}) -> None:
    """Begins the load again if a file may have been written to between its pieces, with its time put back.

    A new owner, mode or hard link looks the same, so that fails no job. On some mounts it always does,
    so the last reading is judged by its rows. Those of an interrupted one may have lost their digests.
    An add has the `digests` of its whole files, by path.
    """
    if inputs.sources[0].tiles:  # A dataset's files never change.
        return
    request, earlier = m.FindRewritten(view.epoch), _earlier_receipts(view, grid)
    paths = sorted(filter(None, (await view.each(view.members, lambda _: request)).values()))
    is_last = view.writer.record.rewrites >= shuffle_steps.MOST_REREADS
    if paths or await rewrites.since(view, inputs, earlier, digests, doubts=not is_last):
        if paths and is_last:
            raise InputError(f"{paths[0]}: the file keeps changing while it is read; fit a copy of it")
        name = paths[0] if paths else "a file"
        text = f"{name} may have been written to while it was read; reading the input again"
        await view.writer.write(
            lambda old: view.writer.noted(
                replace(old, rereads=old.rereads + 1, rewrites=old.rewrites + 1), text
            )
        )
        raise Recover


async def refuse_repeats(
    view: View, inputs: Inputs, equals: Equals, unsent: Unsent | None = None, *, no_key: bool = False
) -> None:
    """With `unsent`, of all the files, a key in two spellings is refused too."""
    if unsent:
        await refuse_respelled_keys(view, inputs, unsent.seen)
    equals = replace(equals, dropped=unsent.dropped) if unsent else equals
    sources, schema, options = shuffle_steps.in_order(inputs), inputs.schema, view.spec.options
    files = [source.file for source in sources]
    orders = verdict.orders(files, equals, schema, options)
    while orders:
        found = await _sampled(view, sources, orders, schema)
        orders = await view.cluster.host.threads.compute(
            partial(verdict.refuse_repeats, files, found, schema, no_key=no_key)
        )
    view.writer.row_samples.clear()


async def _sampled(
    view: View, sources: Sequence[Source], orders: Sequence[Order], schema: Schema
) -> list[tuple[Order, RowSample]]:
    nodes = {node.address: node for node in view.members}
    request = SampleRows(tuple((sources[order.file], order) for order in orders), schema, view.spec.options)
    name = view.writer.record.reading, stored_format.checksum(stored_format.pack(request))
    return await sample_rows(
        request,
        lambda source: [node.address for node in readers(view, source)],
        lambda address, request: view.call(nodes[address], request),
        view.writer.row_samples.setdefault(name, {}),
    )


def no_entries(view: View, inputs: Inputs) -> InputError:
    options = view.spec.options
    has_outages = options.unknown and not view.spec.change
    widenings = matched(inputs.schema, options).widenings if has_outages else ()
    if options.where:
        return InputError("; ".join([str(options.nothing_passes()), *widenings]))
    names = view.spec.inputs if inputs.sources[0].tiles else [source.file.path for source in inputs.sources]
    text = f"{some(names)}: there are no nonzero entries"
    text += " outside what --unknown declares dark" if has_outages else ""
    return InputError("; ".join([text, *widenings]))
