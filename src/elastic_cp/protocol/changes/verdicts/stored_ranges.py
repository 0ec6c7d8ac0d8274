"""Questions about a dataset's stored rows, of which each node answers for one range of hashes."""

from collections.abc import Callable, Iterable, Sequence
from functools import partial
from typing import NamedTuple, TypeAlias, TypeVar

import msgspec

from elastic_cp.protocol.changes.notes import Added
from elastic_cp.protocol.core.datasets import DatasetRecord, TileFile
from elastic_cp.protocol.core.ports import Epoch, Member, Request
from elastic_cp.protocol.core.records import Inputs
from elastic_cp.protocol.core.tasks import every
from elastic_cp.protocol.epochs.session import Session
from elastic_cp.protocol.epochs.view import View
from elastic_cp.protocol.windows import ranges
from elastic_cp.protocol.windows.parts import LocatedTiles, Parts, rows_between
from elastic_cp.tensor.scatter.row_format import RowFormat
from elastic_cp.tensor.stored.file_reader import Cut, OpenFile, cuts_of, rows_like, steps
from elastic_cp.tensor.stored.range_rewrite import STEP_ROWS, Plan
from elastic_cp.tensor.stored.rows import bounds

T = TypeVar("T")
Cuts: TypeAlias = Iterable[tuple[OpenFile, Cut]]
ROWS_READ_AT_ONCE = 1 << 21


class Add(NamedTuple):
    """One whose files are written, with the versions around it and the `earlier` input files."""

    before: DatasetRecord
    after: DatasetRecord
    plan: Plan
    inputs: Inputs
    earlier: Sequence[Added]


class OfRange(msgspec.Struct, frozen=True, eq=False):
    """The first fields of such a request."""

    epoch: Epoch
    block: int
    form: RowFormat
    files: tuple[LocatedTiles, ...]


async def ask_ranges(
    view: View,
    files: Sequence[TileFile],
    form: RowFormat,
    request: Callable[[Epoch, int, RowFormat, tuple[LocatedTiles, ...]], Request[T]],
    nodes: Sequence[Member] = (),
) -> list[T]:
    """By default, the ranges are those of the view's blocks."""
    nodes = nodes or view.blocks
    await ranges.find(view, (file for own in files for file in own.named()))
    located = await ranges.located_by_range(view, files, len(nodes))
    return await view.calls(
        [(nodes[at], request(view.epoch, at, form, own)) for at, own in enumerate(located)]
    )


async def visit_rows(
    session: Session, parts: Parts, request: OfRange, columns: list[int], look: Callable[[Cuts], None]
) -> None:
    """Calls `look` in a thread for each step of the range's hashes, with its rows of all files."""
    files = await every(parts.open(own, columns) for own in request.files)
    wanted = [(*own, columns) for own in zip(request.files, files, strict=True)]
    ends, tiles = bounds(request.block, request.form.grid.blocks), [own.tiles for own in request.files]
    for span in steps(*ends, rows_between(tiles, *ends), ROWS_READ_AT_ONCE):
        portions = await parts.portions(wanted, *span, session.pool)
        at_once = await session.threads.compute(partial(rows_like, STEP_ROWS, portions))
        for step in steps(*span, rows_between(tiles, *span), at_once):
            cuts = ((files[at], cut) for at, cut in cuts_of(enumerate(portions), *step))
            await session.threads.compute(partial(look, cuts))
