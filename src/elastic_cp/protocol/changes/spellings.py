"""Refuses an add that brings a second spelling of a label or a key, as a fit of all the files would."""

import operator
from functools import partial, reduce

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.protocol.changes.speller import SearchSpellings, ShowPrecision, ShowSigns, Sought
from elastic_cp.protocol.core.datasets import DatasetRecord
from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.epochs.handouts import hand_out
from elastic_cp.protocol.epochs.view import View
from elastic_cp.protocol.windows import ranges
from elastic_cp.protocol.windows.parts import LocatedTiles
from elastic_cp.tensor.labelling.pairs import PROBES_AT_HAND, Doubt, Probes, searches
from elastic_cp.tensor.scatter.row_format import RowFormat
from elastic_cp.tensor.source import Seen

FEWEST_PROBES = 64


async def stored_signs(view: View, dataset: DatasetRecord, form: RowFormat) -> Seen:
    """For a dataset whose readers did not report them all."""
    shares = await _shares(view, dataset)
    found = await view.calls([(node, ShowSigns(view.epoch, at, form, own)) for at, node, own in shares])
    return Seen(numerals=frozenset().union(*found))


async def refuse_two_spellings(view: View, dataset: DatasetRecord, form: RowFormat, added: int) -> None:
    """The nodes search the rows of the next version, if the signs of its `added` files allow a pair."""

    def merged(replies: list[list[Probes]]) -> tuple[Probes, ...]:
        return tuple(reduce(operator.or_, own) for own in zip(*replies, strict=True))

    due = searches(form.schema, dataset.seen, max(FEWEST_PROBES, PROBES_AT_HAND // form.grid.blocks))
    probes: tuple[Probes, ...] = ()
    are_precise = {
        at: await _precise_files(view, dataset, form, doubt, added)
        for at, search in enumerate(due)
        for doubt in search.doubts
        if doubt.tick
    }
    for step, own in enumerate([due, [search for search in due if search.mode is not None]]):
        if own:
            common = await hand_out(view, view.blocks, Sought(tuple(own), probes, are_precise))
            requests = [
                (node, SearchSpellings(view.epoch, at, form, files, step, common))
                for at, node, files in await _shares(view, dataset)
            ]
            probes = await view.cluster.host.threads.compute(partial(merged, await view.calls(requests)))


async def _precise_files(
    view: View, dataset: DatasetRecord, form: RowFormat, doubt: Doubt, added: int
) -> Array:
    shares = await _shares(view, dataset)
    calls = [(node, ShowPrecision(view.epoch, at, form, own, doubt, added)) for at, node, own in shares]
    return np.asarray(np.bitwise_or.reduce(await view.calls(calls)))


async def _shares(view: View, dataset: DatasetRecord) -> list[tuple[int, Member, tuple[LocatedTiles, ...]]]:
    """Each range with its node and its files."""
    await ranges.find(view, (file for own in dataset.tile_files for file in own.named()))
    located = await ranges.located_by_range(view, dataset.tile_files, len(view.blocks))
    return [(at, view.blocks[at], own) for at, own in enumerate(located)]
