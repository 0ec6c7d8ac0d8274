"""Has the keys read again where their signs allow one key in two spellings, and refuses such a pair."""

import itertools
from collections import defaultdict
from functools import partial, reduce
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


async def refuse_respelled_keys(view: View, inputs: Inputs, seen: Seen) -> None:
    for search in of_the_key(inputs.schema, seen):
        await _run(view, inputs, search)


async def _run(view: View, inputs: Inputs, search: Search) -> None:
    shares, turns = defaultdict(list), itertools.count()
    for source in inputs.sources:
        able = readers(view, source)
        for piece in range(source.file.pieces):
            shares[able[next(turns) % len(able)]].append((source, piece))
    request = partial(SearchKeys, schema=inputs.schema, options=view.spec.options, search=search)
    found = await view.each(shares, lambda node: request(tuple(shares[node]), probes=None))
    probes = await view.cluster.host.threads.compute(lambda: reduce(or_, found.values(), Probes()))
    await view.each(shares, lambda node: request(tuple(shares[node]), probes=probes))
