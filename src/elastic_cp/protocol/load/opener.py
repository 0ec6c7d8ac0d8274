"""A node's part in loading from a dataset: opening a block from the tiles of its range."""

from collections.abc import Awaitable, Callable, Mapping
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from elastic_cp.model.block import Array
from elastic_cp.protocol.core.ports import Epoch, Request
from elastic_cp.protocol.core.tasks import both, few_at_a_time
from elastic_cp.protocol.epochs.handouts import Handout, received
from elastic_cp.protocol.epochs.session import Session
from elastic_cp.protocol.load.drafts import Drafts
from elastic_cp.protocol.windows import progress, ranges
from elastic_cp.protocol.windows.parts import FILES_AT_ONCE, PORTION_ROWS, LocatedTiles, Parts, rows_between
from elastic_cp.tensor.blocks.builder import BlockBuilder
from elastic_cp.tensor.blocks.draft import Draft
from elastic_cp.tensor.blocks.tile_opener import Opened
from elastic_cp.tensor.layout.needs import portion_rows
from elastic_cp.tensor.scatter.receipts import Stretch, Unsent
from elastic_cp.tensor.scatter.row_format import RowFormat
from elastic_cp.tensor.stored.file_reader import OpenFile, Portion, steps
from elastic_cp.tensor.stored.rows import bounds
from elastic_cp.tensor.stored.window import Question, Window
from elastic_cp.tensor.stored.window_opener import BUCKET_ROWS, WindowOpener


class OpenWindow(Request[None], frozen=True):
    """Leaves the node with a draft of the block, as a shuffle of one piece would."""

    epoch: Epoch
    block: int
    form: RowFormat
    question: Handout
    files: tuple[LocatedTiles, ...]
    rows: int = 0
    """That all the job's blocks are expected to keep."""
    shared_files: Handout | None = None
    """In the place of `files`: those of the block and its neighbours."""

    @property
    def ends(self) -> tuple[int, int]:
        return bounds(self.block, self.form.grid.blocks)


Ahead = Callable[[OpenWindow, Question], Awaitable[tuple[Opened, Unsent] | None]]
"""Gives the block if it was begun before it was asked for."""


async def files_of(session: Session, request: OpenWindow) -> tuple[LocatedTiles, ...]:
    if not request.shared_files:
        return request.files
    files = await received(session, request.shared_files, list[LocatedTiles])
    return ranges.meeting(files, request.block, request.form.grid.blocks)


async def open_window(
    session: Session, parts: Parts, drafts: Drafts, ahead: Ahead, request: OpenWindow
) -> None:
    question = await received(session, request.question, Question)
    request = replace(request, files=await files_of(session, request))
    read = [[(file.name, file.stored.checksum) for file in own.tiles.named()] for own in request.files]
    key = (
        request.block,
        request.form.grid,
        request.form.summed,
        question,
        read,
    )  # Holders change with repairs.
    pool = session.pool_for_loading(request.form.grid, request.rows)

    async def open_anew() -> tuple[Opened, Unsent]:
        if found := await ahead(request, question):
            return found
        async with parts.holding_small(request.files):
            return await open_block(session, parts, request, question)

    opened, unsent = await parts.shared.get(key, pool, open_anew)
    builder = BlockBuilder(request.form, request.block)
    builder.adopt(opened)
    drafts.by_block[request.block] = draft = Draft(builder, request.form.pieces)
    draft.accept([Stretch(0, 0, opened.rows, unsent)], None)


class Known(NamedTuple):
    """What a node has at hand of some of a block's files, by their names."""

    read: Mapping[str, Portion] = {}
    """The block's whole part."""
    cancelled: Mapping[str, Array] = {}
    """Rows that the file's list may yet lack."""


async def open_file(
    parts: Parts, located: LocatedTiles, ends: tuple[int, int], question: Question
) -> OpenFile:
    is_within = ends[0] <= located.tiles.low and located.tiles.high <= ends[1]
    return await parts.open(located, question.read_columns, with_sums=is_within)


async def open_block(
    session: Session, parts: Parts, request: OpenWindow, question: Question, known: Known | None = None
) -> tuple[Opened, Unsent]:
    form, compute, ends, columns = request.form, session.threads.compute, request.ends, question.read_columns
    (whole, cancelled), names = known or Known(), [own.file.name for own in request.files]

    async def open_one(name: str, located: LocatedTiles) -> OpenFile:
        file = whole[name].file if name in whole else await open_file(parts, located, ends, question)
        return file.cancelling(cancelled[name]) if name in cancelled else file

    files = await few_at_a_time(map(open_one, names, request.files), FILES_AT_ONCE)
    window = await compute(lambda: Window(question, files))
    most_rows = sum(file.index.rows_between(*ends) for file in files)
    pool = session.pool_for_loading(form.grid, most_rows * form.grid.blocks)
    opener = await compute(lambda: WindowOpener(form, window, files, most_rows, pool))

    async def read(step: tuple[int, int]) -> list[Portion]:
        pairs = zip(request.files, files, strict=True)
        wanted = [(own, file, columns) for own, file in pairs if own.file.name not in whole]
        new = iter(await parts.portions(wanted, *step, pool))
        return [
            whole[at].of(file) if at in whole else next(new) for at, file in zip(names, files, strict=True)
        ]

    def open_buckets(step: tuple[int, int], portions: list[Portion]) -> None:
        rows = rows_between((own.tiles for own in request.files), *step)
        for bucket in steps(*step, rows, BUCKET_ROWS * opener.buckets_at_once):
            opener.open_range(portions, *bucket)

    step, *later = steps(*ends, most_rows, min(PORTION_ROWS, portion_rows(pool.budget)))
    portions = await read(step)
    for following in later:
        _, portions = await both(compute(partial(open_buckets, step, portions)), read(following))
        progress.note_step(session, ends, step := following)
    await compute(partial(open_buckets, step, portions))
    opened, unsent = await compute(opener.finish), window.take_unsent()
    return replace(opened, rows=window.kept, audit=unsent.seen.audit), unsent
