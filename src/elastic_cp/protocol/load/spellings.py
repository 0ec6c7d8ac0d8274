"""Has the keys read again where their signs allow one key in two spellings, and refuses such a pair."""

import itertools
from collections import defaultdict
from functools import reduce
from operator import or_

from elastic_cp.protocol.core.ports import Request
from elastic_cp.protocol.core.records import Inputs, Source
from elastic_cp.protocol.epochs.view import View
from elastic_cp.protocol.listing.readers import readers
from elastic_cp.tensor.labelling.pairs import Probes, Search, of_the_key
from elastic_cp.tensor.source import InputOptions, Schema, Seen


class SearchKeys(Request[Probes], frozen=True):
    pieces: tuple[tuple[Source, int], ...]
    schema: Schema
    options: InputOptions
    search: Search
    probes: Probes | None
    """None in the step that collects them."""
    vouches: bool = False


async def refuse_respelled_keys(view: View, inputs: Inputs, seen: Seen) -> None:
    for search in of_the_key(inputs.schema, seen):
        probes = await _step(view, inputs, search, None)
        if search.tick:
            probes = await not_vouched_for(view, inputs, search, probes)
        await _step(view, inputs, search, probes)


async def not_vouched_for(view: View, inputs: Inputs, search: Search, probes: Probes) -> Probes:
    """Those that no file with precise times has."""
    return probes - await _step(view, inputs, search, probes, vouches=True)


async def _step(
    view: View, inputs: Inputs, search: Search, probes: Probes | None, *, vouches: bool = False
) -> Probes:
    if probes and not probes.hashes:
        return probes
    shares, turns = defaultdict(list), itertools.count()
    for source in inputs.sources:
        able = readers(view, source)
        for piece in range(source.file.pieces):
            shares[able[next(turns) % len(able)]].append((source, piece))
    common = inputs.schema, view.spec.options, search, probes, vouches
    found = await view.each(shares, lambda node: SearchKeys(tuple(shares[node]), *common))
    return await view.cluster.host.threads.compute(lambda: reduce(or_, found.values(), Probes()))
