"""A search need not wait for a block that is being brought back, if any other is as fair a sample."""

from collections.abc import Collection, Iterable

from msgspec.structs import replace

from elastic_cp.model.search.samples import Cut
from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.core.records import Found
from elastic_cp.protocol.epochs.view import View

MOST_ABSENT = 1 / 4
"""Of the blocks."""
LEAST_ENTRIES = 12_000_000
"""The samples of a smaller tensor are most of it."""


def to_do_without(view: View, searchers: Iterable[Member], rank: int, found: Found) -> tuple[int, ...]:
    """Empty if the samples stay as they are, as they must once trials have been compared on them."""
    layout, absent = view.writer.record.layout, away(view)
    if found.standings.generations or any(rank in view.opened[node].trials for node in searchers):
        return ()
    if not (layout and layout.alike and layout.problem.has_private_slices):
        return ()
    is_little = layout.problem.totals.nnz >= LEAST_ENTRIES and len(absent) <= MOST_ABSENT * len(view.blocks)
    return absent if is_little else ()


def suffice(view: View, absent: Collection[int]) -> bool:
    """Whether samples without those blocks can be drawn at once."""
    return bool(absent) and set(away(view)).issubset(absent)


def put_in(cuts: tuple[Cut, ...], absent: Collection[int], blocks: int) -> tuple[Cut, ...]:
    def stand_in(cut: Cut) -> Cut:
        later = (block % blocks for block in range(cut.block, cut.block + blocks))
        block = next(block for block in later if block not in absent)
        return replace(cut, block=block, seed=cut.seed + (1 + cut.block) * (1 + blocks))

    return tuple(stand_in(cut) if cut.block in absent else cut for cut in cuts)


def busy_nodes(view: View) -> set[Member]:
    """Those that bring a large block back, which a trial beside it would hold up. Empty if they are many."""
    layout = view.writer.record.layout
    if not layout or layout.epoch == view.epoch.number or layout.problem.totals.nnz < LEAST_ENTRIES:
        return set()
    busy = {view.blocks[block] for block in away(view)}
    return busy if len(busy) <= MOST_ABSENT * len(set(view.blocks)) else set()


def away(view: View) -> tuple[int, ...]:
    return tuple(block for block, node in enumerate(view.blocks) if block not in view.opened[node].blocks)
