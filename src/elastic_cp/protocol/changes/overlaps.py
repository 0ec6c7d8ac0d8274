"""Whether an add without a key brings rows that the dataset has.

New files are held against the earlier ones that they share the most rows with, by the verdict of a fit. Those
may be gone, so the stored columns are also judged by themselves, and without dates a sketch of the others.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Sequence

import numpy as np
from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.protocol.changes import looking
from elastic_cp.protocol.changes.notes import Added
from elastic_cp.protocol.core.ports import Refused
from elastic_cp.protocol.core.records import Inputs, Source
from elastic_cp.protocol.epochs.view import View
from elastic_cp.protocol.listing.inputs import describe
from elastic_cp.protocol.load import judging, shuffling
from elastic_cp.tensor.repeats.counts import Equals
from elastic_cp.tensor.repeats.sketches import Sketch, level_for, sketch_of
from elastic_cp.tensor.repeats.verdict import DEVIATIONS, SUSPECT_SHARE, told_apart
from elastic_cp.tensor.repeats.whole_rows import Order, RowSample
from elastic_cp.tensor.stored.overlaps import Overlap, largest
from elastic_cp.tensor.stored.rewriting import Counts

MOST_PAIRS = 8
BURSTS = 2
"""Taps come in bursts, so chance may make so many times as many rows equal as at another time."""
_ADVICE = "Say --allow-overlap if all count; or begin a dataset with --key, where the last of each key counts"


async def refuse_stored_rows(
    view: View, name: str, inputs: Inputs, added: Sequence[Added], counts: Sequence[Counts]
) -> None:
    pieces, (shared, chance, either, amid) = shuffling.pieces_of(inputs), (Counter[int]() for _ in range(4))
    for own in counts if inputs.schema.dated_mode else ():
        shared.update(own.equal_to_stored)
        chance.update(own.equal_by_chance)
        either.update(own.equal_either_way)
        amid.update(own.amid_stored)

    def refuse_but_for(excused: Collection[int]) -> None:
        for piece, rows in shared.most_common():
            file = pieces[piece][0].file
            if piece not in excused and rows > max(
                SUSPECT_SHARE * file.rows, min(DEVIATIONS**2, file.rows - 1)
            ):
                raise InputError(
                    f"{file.path}: {rows:,} of its rows equal rows that dataset {name} has, "
                    f"in every column that it keeps, and would count twice. {_ADVICE}"
                )

    # Without a column of cards, rows are equal by chance. Only whole rows tell then.
    crowded = {at for at, rows in chance.items() if shared[at] <= BURSTS * rows + DEVIATIONS * rows**0.5}
    refuse_but_for(crowded)
    overlaps = await view.cluster.host.threads.compute(
        lambda: largest((overlap for own in counts for overlap in own.overlaps), MOST_PAIRS)
    )
    pairs = {overlap: (pieces[overlap.piece][0], added[overlap.file]) for overlap in overlaps}
    judged, distinct = await _refuse_as_a_fit_would(view, inputs, pairs)
    alike = {own.piece for own, (new, old) in pairs.items() if not {new.file.path, old.path} <= distinct}
    proven = {own.piece for own in pairs} - alike
    # Where chance would explain that every row is equal, repeats cannot be told from it.
    # The rows that chance does meet are also judged alone, since those of quiet places would thin them out.
    sparse = {at for at in crowded if BURSTS * shared[at] <= amid[at] and BURSTS * either[at] <= chance[at]}
    crowded &= sparse | proven
    unjudged = {overlap.piece for overlap, (_, earlier) in pairs.items() if earlier.path not in judged}
    refuse_but_for(crowded - unjudged if len(pairs) < MOST_PAIRS else ())
    for overlap, (source, earlier) in pairs.items():
        was_excused = overlap.piece in crowded and shared[overlap.piece] > SUSPECT_SHARE * source.file.rows
        if (earlier.path in judged and not was_excused) or not overlap.is_a_copy:
            continue
        new = (await _sketches(view, inputs, [source])).get(source.file.path) if earlier.sketch else None
        if not (new and earlier.sketch and new.rules_out_a_copy(earlier.sketch)):
            raise InputError(
                f"{source.file.path} and {earlier.name(overlap.file)}, which dataset {name} has, share rows "
                f"in every column that it keeps, which would count twice. {_ADVICE}"
            )


async def sketched(view: View, inputs: Inputs, added: list[Added]) -> list[Added]:
    schema = inputs.schema
    if schema.key or schema.dated_mode or not schema.others:
        return added
    found = await _sketches(view, inputs, inputs.sources)
    return [replace(own, sketch=found.get(own.file.path)) for own in added]


async def _sketches(view: View, inputs: Inputs, sources: Sequence[Source]) -> dict[str, Sketch | None]:
    """By path."""
    levels = [level_for(own.file.rows) for own in sources]
    orders = [
        Order(at, piece, 0.5 ** levels[at])
        for at, own in enumerate(sources)
        for piece in range(own.file.pieces)
    ]
    samples = defaultdict(list)
    for order, sample in await judging.sampled(view, sources, orders, inputs.schema):
        samples[order.file].append(sample)
    return await view.cluster.host.threads.compute(
        lambda: {
            sources[at].file.path: sketch_of(RowSample.union(own), inputs.schema, levels[at])
            for at, own in samples.items()
            if not any(sample.wanted for sample in own)
        }
    )


async def _refuse_as_a_fit_would(
    view: View, inputs: Inputs, pairs: dict[Overlap, tuple[Source, Added]]
) -> tuple[set[str], set[str]]:
    """Returns the paths of the files that could be read, and of those whose whole rows prove to differ."""
    found = await looking.find(view, [(new, [old.path]) for new, old in pairs.values() if not old.is_table])
    sources, shared = dict[str, Source](), Counter[str]()
    for overlap, (new, old) in pairs.items():
        if (there := found.get(old.path)) and there.file.fingerprint == old.file.fingerprint:
            there = replace(there, file=replace(there.file, partitions=old.file.partitions))
            sources |= {new.file.path: new, old.path: there}
            shared.update({own.file.path: overlap.shared_of(own.file.rows) for own in (new, there)})
    if not any(rows > SUSPECT_SHARE * sources[path].file.rows for path, rows in shared.items()):
        return set(sources), set()
    both = replace(inputs, sources=tuple(sources.values()))
    rows = np.array([0 if piece else shared[own.file.path] for own, piece in shuffling.pieces_of(both)])
    try:
        described = await describe(view, both.sources)
        others = set(inputs.schema.others).intersection(*(own.others for _, own in described))
        others -= others.intersection(*(own.numbering for _, own in described))
        both = replace(both, schema=replace(inputs.schema, others=tuple(sorted(others)), is_one_table=False))
    except Refused as refusal:  # It has gone just now, or was written before an option was given.
        if refusal.code not in ("unseen", "input"):
            raise
        return set(), set()
    try:
        last = await judging.refuse_repeats(view, both, Equals.by_piece(int(rows.sum()) // 2, rows, rows > 0))
    except Refused as refusal:
        if refusal.code != "unseen":
            raise
        return set(), set()
    numbers = await view.cluster.host.threads.compute(lambda: told_apart(last))
    return set(sources), {shuffling.in_order(both)[at].file.path for at in numbers}
