"""Gives each block its unknown cells. The coordinator folds the list once the labels are known."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from elastic_cp.errors import InputError
from elastic_cp.model.block import Array
from elastic_cp.model.mask import Mask
from elastic_cp.model.null_model import with_null_model
from elastic_cp.model.problem import Problem
from elastic_cp.protocol.core import stored_format
from elastic_cp.protocol.core.stored import Folder
from elastic_cp.protocol.core.tasks import every
from elastic_cp.protocol.epochs.view import View
from elastic_cp.protocol.load.messages import Unobserved
from elastic_cp.protocol.storage.messages import Get
from elastic_cp.protocol.storage.retrieval import Fetch
from elastic_cp.tensor.days.two_columns import require_placed
from elastic_cp.tensor.input.unknown.cell_weights import Folded, Folding, require_few
from elastic_cp.tensor.input.unknown.declared import note_on_dark_rows
from elastic_cp.tensor.labelling.dictionary import Dictionary, joined
from elastic_cp.tensor.layout.grid import Sharding
from elastic_cp.tensor.source import NOTHING_SEEN, InputOptions, Schema, Seen

MOST_LABELS = 4_000_000
"""Of a mode that the list names. Every node gets a number for each."""


class Masking(NamedTuple):
    unobserved: Unobserved
    dark_cells: int = 0
    named_days: Sequence[int] = ()
    notes: Sequence[str] = ()
    mask: Mask | None = None


class Loaded(NamedTuple):
    """A tensor whose rows fall on these `days`."""

    schema: Schema
    problem: Problem
    sharding: Sharding
    dictionaries: Folder
    layer_sizes: tuple[tuple[int, ...], ...]
    days: Sequence[int]
    day_shares: Sequence[tuple[int, float]] = ()


async def masking(view: View, tensor: Loaded, seen: Seen = NOTHING_SEEN) -> Masking:
    options, problem, compute = view.spec.options, tensor.problem, view.cluster.host.threads.compute
    only_given = problem.settings.only_given
    plain = Masking(Unobserved(only_given), (math.prod(problem.shape) - problem.totals.nnz) * only_given)
    if options.unknown is None:
        return await _with_open_parts(view, tensor, plain)
    folding = await compute(lambda: Folding(tensor.schema, options, tensor.days, tensor.day_shares))
    folding.require_one_time()
    if options.dated_by and folding.is_timed and folding.modes:
        require_placed(tensor.schema, seen, options.dated_by, are_whole_days=folding.lists_whole_days)
    notes = [f"--unknown: {note}" for note in folding.rows.notes]
    if folding.modes:
        notes += [f"--unknown: {note}" for note in folding.rows.widenings]
    if seen.dark_rows:
        notes.append(note_on_dark_rows(seen.dark_rows))
    if only_given:
        if folding.rows.weights.any():
            raise InputError(
                "--absent unknown counts each given cell in full, so --unknown can have no weights"
            )
        return plain._replace(notes=notes)
    if seen.dark_rows:
        await compute(folding.require_something_left)
    if not folding.modes:
        notes.append(f"--unknown matches nothing{folding.dates}, so all counts as observed")
        return await _with_open_parts(view, tensor, plain._replace(notes=notes))
    for mode in (mode for mode in folding.modes if problem.shape[mode] > MOST_LABELS):
        raise InputError(
            f"--unknown cannot name labels of {tensor.schema.modes[mode].name}, which has over "
            f"{MOST_LABELS:,}; --leave-out removes such labels altogether"
        )
    whole = await _dictionary(view, tensor, folding.modes)

    def fold() -> Masking:
        found = folding.folded({mode: labels.to_arrow() for mode, labels in whole.labels.items()})
        folding.require_like_weekdays(found)
        said = [*notes, *_notes(found, folding, options)]
        if not len(found.cells):
            return plain._replace(named_days=found.named_days, notes=said)
        mask = with_null_model(found.modes, found.cells, found.weights, list(whole.margins.values()))
        return _masked(tensor, mask, plain._replace(named_days=found.named_days, notes=said))

    return await _with_open_parts(view, tensor, await compute(fold))


def _masked(tensor: Loaded, mask: Mask, rest: Masking) -> Masking:
    unobserved = Unobserved(False, stored_format.pack(mask), tensor.layer_sizes)
    return rest._replace(unobserved=unobserved, dark_cells=mask.dark_cells(tensor.problem.shape), mask=mask)


async def _with_open_parts(view: View, tensor: Loaded, listed: Masking) -> Masking:
    if view.spec.open_parts is None:
        return listed
    (name, parts), mask, shape = view.spec.open_parts, listed.mask, tensor.problem.shape
    days = [mode.name for mode in tensor.schema.modes].index(name)
    modes = sorted({days, *(mask.modes if mask else ())})
    require_few(math.prod(shape[mode] for mode in modes))
    whole = await _dictionary(view, tensor, modes)

    def weigh() -> Masking:
        labels, margins = whole.labels[days].to_arrow().to_pylist(), whole.margins[days]
        own = np.array([parts.get(str(label), 1.0) for label in labels])
        # A dark cell can hold no row, so a closed weekday's few rows stand for their part of a day.
        own = np.where(own > 0, own, margins / (margins[own > 0].mean() or 1) * own.max()).clip(max=1)
        cells = np.indices([shape[mode] for mode in modes], np.uint32).reshape(len(modes), -1)
        weights = own[cells[modes.index(days)]]
        weights *= mask.at([cells[modes.index(mode)] for mode in mask.modes]) if mask else 1
        if not (is_short := weights < 1).any():
            return listed
        found = with_null_model(modes, cells.T[is_short], weights[is_short], list(whole.margins.values()))
        return _masked(tensor, found, listed)

    return await view.cluster.host.threads.compute(weigh)


def _notes(found: Folded, folding: Folding, options: InputOptions) -> list[str]:
    assert options.unknown
    lacking = f"the input has no {', no '.join(found.unmatched)}"
    may_lack = options.unknown.is_inherited or options.where or options.leave_out
    if found.unmatched and not (found.used or may_lack):
        raise InputError(f"--unknown matches nothing: {lacking}; check the spelling, or omit the option")
    dark, rows = np.count_nonzero(found.weights == 0), len(np.unique(folding.rows.numbers))
    notes = [
        f"--unknown: {found.used:,} of its rows apply{folding.dates}; of the cells of {folding.names}, "
        f"{dark:,} were not observed and {len(found.weights) - dark:,} only in part"
    ]
    if found.used < rows:
        cause = lacking if found.unmatched else "they declare labels dark throughout, which the input lacks"
        notes.append(f"--unknown: {rows - found.used:,} of its rows match nothing: {cause}")
    return notes


async def _dictionary(view: View, tensor: Loaded, modes: Sequence[int]) -> Dictionary:
    host = view.cluster.host

    async def fetch(shard: int) -> Array:
        file = view.inventory.locate(tensor.dictionaries, shard)

        async def is_sound(data: Array) -> bool:
            return stored_format.checksum(data) == file.checksum

        request = Get(file.name, file.checksum)
        return await Fetch(view.cluster.peers, host.me.address, file, request, is_sound).run(insist=True)

    shards = range(tensor.sharding.count)
    files = await every(fetch(shard) for shard in shards if set(tensor.sharding.modes_of(shard)) & {*modes})
    return await host.threads.compute(
        lambda: joined([stored_format.unpack(own, Dictionary) for own in files], modes)
    )
