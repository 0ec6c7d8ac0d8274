"""In a refresh, a node opens its block of the window as soon as it has written its own range.

While the week is read, the coordinator guesses what the fit will ask, and names the old files of each range.
The node reads those. It later adds the files that it writes, and the rows that it cancels. So the opening
runs beside the slower nodes' writing, and the leader's work on the new version. See
journal/a-head-start-for-the-window.md. Rules:
- The guess decides nothing. `OpenWindow` takes the block only if it asks the same of the same files.
- A range's rows are cancelled only by its own node, so the lists of other ranges need not be known.
- A guess that is wrong, or an opening that fails, costs only processor time.
"""

import asyncio
import contextlib
import math
from collections import defaultdict
from collections.abc import Iterable
from typing import NamedTuple

from msgspec.structs import astuple, replace

from elastic_cp.errors import InputError
from elastic_cp.protocol.changes import messages as m
from elastic_cp.protocol.changes.change_epoch import Changing
from elastic_cp.protocol.changes.rewriter import Rewriting
from elastic_cp.protocol.core import placement
from elastic_cp.protocol.core.ports import Epoch, Refused, Request
from elastic_cp.protocol.core.records import Spec
from elastic_cp.protocol.core.tasks import abandon, beside, few_at_a_time
from elastic_cp.protocol.core.timeline import span
from elastic_cp.protocol.epochs.allocation import block_count
from elastic_cp.protocol.epochs.handouts import received
from elastic_cp.protocol.epochs.session import Session
from elastic_cp.protocol.epochs.view import Stall, View
from elastic_cp.protocol.load import grid_choice, open_steps
from elastic_cp.protocol.load.messages import Prepare
from elastic_cp.protocol.load.opener import Known, OpenWindow, files_of, open_block, open_file
from elastic_cp.protocol.storage.messages import Located
from elastic_cp.protocol.windows import ranges, versions
from elastic_cp.protocol.windows.parts import FILES_AT_ONCE, LocatedTiles, Parts, rows_between
from elastic_cp.protocol.windows.shared import SHARE_FOR_BLOCKS
from elastic_cp.tensor.blocks.tile_opener import Opened
from elastic_cp.tensor.scatter.receipts import Unsent
from elastic_cp.tensor.stored.columns import range_grid
from elastic_cp.tensor.stored.file_reader import Portion
from elastic_cp.tensor.stored.window import Question

ROW_BYTES = 12
"""While a block is opened."""


class OpenAhead(Request[None], frozen=True):
    """Answered at once."""

    epoch: Epoch
    guess: OpenWindow
    """With the files of the version before."""
    reads_early: bool
    """On one host no node waits for the network, and holding whole files costs fresh pages."""

    @property
    def block(self) -> int:
        return self.guess.block


async def give(view: View, changing: Changing, fit: Spec) -> None:
    """Runs beside the add, whose spec the view has. Any trouble is left for the fit to meet."""
    dataset, added = changing.claimed, changing.inputs
    if not (dataset.schema and added) or view.writer.losses() or fit.options.where:
        return  # Nothing can be guessed, or the fit is likely to be cut in another way.
    await view.is_shuffling.wait()
    said, change = view.writer.whole_record.said or fit.options, view.spec.change
    assert change is not None
    before = max(filter(None, (dataset.before, change.before)), default=None)
    dataset = replace(dataset, before=before, schema=replace(dataset.schema, key=added.schema.key))
    with contextlib.suppress(InputError, Refused, Stall):
        dataset = await versions.with_lists(view, dataset)
        inputs, options = await view.cluster.host.threads.compute(
            lambda: versions.window_of(dataset.name, dataset, said, is_fit=True)
        )
        fit, count = replace(fit, options=options), len(view.blocks)
        most = min(len(view.unburdened), len(ranges.all_homes(view)))
        most = count if grid_choice.shares_cores(view, count) else most
        wanted = math.prod(fit.grid) if fit.grid else block_count(view.writer.record, most, dataset.rows)
        if (mode := open_steps.long_mode_of(inputs, fit)) is None or wanted != count:
            return
        grid = range_grid(len(inputs.schema.modes), mode, count)
        form, question = open_steps.asked(inputs, fit, grid)
        guesses = await open_steps.requests(view, inputs, form, question, range(count), dataset.rows)
        early = not placement.share_a_host(view.blocks)
        await view.calls([(view.blocks[own.block], OpenAhead(view.epoch, own, early)) for own in guesses])


class _Begun(NamedTuple):
    guess: OpenWindow
    question: Question
    folder: str
    """That of the change."""
    cancelled_in: set[str]
    opening: asyncio.Task[tuple[Opened, Unsent]]

    def serves(self, request: OpenWindow, question: Question) -> bool:
        earlier = {own.tiles.file.name: own.tiles.cancelled for own in self.guess.files}
        is_alike = astuple(request.form) == astuple(self.guess.form) and question == self.question
        if not is_alike or _names(request.files) != earlier.keys():
            return False

        def has_its_list(own: LocatedTiles) -> bool:
            name, listed, before = own.file.name, own.tiles.cancelled, earlier[own.file.name]
            if listed and listed.name.startswith(f"{self.folder}/"):
                return True
            return name not in self.cancelled_in and (listed and listed.name) == (before and before.name)

        return all(map(has_its_list, request.files))


class HeadStart:
    def __init__(self, session: Session, parts: Parts, rewriting: Rewriting) -> None:
        self._session, self._parts, self._rewriting = session, parts, rewriting
        self._written = defaultdict[int, asyncio.Future[tuple[m.Rewrite, m.Rewritten]]](asyncio.Future)
        self._begun: dict[int, _Begun] = {}
        self._is_too_late = False

    async def rewrite(self, request: m.Rewrite) -> m.Rewritten:
        reply = await self._rewriting.rewrite(request)
        if not request.part:
            self._written[request.block].set_result((request, reply))
        return reply

    async def open_ahead(self, request: OpenAhead) -> None:
        self._session.scope.spawn(self._begin(request.guess, reads_early=request.reads_early))

    def noting(self, plan: Prepare) -> Prepare:
        """A fit's plan ends the openings of blocks that it places elsewhere."""
        if plan.opens_ranges:
            self._is_too_late, me = True, self._session.host.me.address
            for block, own in list(self._begun.items()):
                if (own.guess.form.grid, plan.destinations.get(block)) != (plan.form.grid, me):
                    abandon(self._begun.pop(block).opening)
        return plan

    async def take(self, request: OpenWindow, question: Question) -> tuple[Opened, Unsent] | None:
        if begun := self._begun.pop(request.block, None):
            if begun.serves(request, question):
                with contextlib.suppress(InputError, Refused):
                    return await self._session.scope.outcome(begun.opening)
            abandon(begun.opening)
        return None

    async def _begin(self, guess: OpenWindow, *, reads_early: bool) -> None:
        session = self._session
        question, old = await received(session, guess.question, Question), await files_of(session, guess)
        room = SHARE_FOR_BLOCKS * session.host.me.memory_bytes  # The job has yet to reserve any.
        if ROW_BYTES * rows_between((own.tiles for own in old), *guess.ends) > room:
            return
        # A file that reaches beyond the block could have any share of its rows there.
        early = [own for own in old if reads_early and ROW_BYTES * own.tiles.rows <= room]
        with beside(self._read(early, guess.ends, question)) as reading:
            asked, written = await self._written[guess.block]
            days = versions.days_read(question.dataset, question.schema, question.options)
            gone, here = _names(asked.replaced), (session.host.me.address,)
            new = tuple(
                LocatedTiles(own, Located(own.file.name, own.file.stored.checksum, here), None)
                for own in written.files
                if versions.is_read(own, days)
            )
            files = (*(own for own in old if own.file.name not in gone), *new)
            cancelled = {
                name: (await self._rewriting.get_cancelled(m.GetCancelled(session.epoch, name))).rows()
                for name in _names(files).intersection(written.cancelled)
            }
            guess = replace(guess, files=files)

            async def open_all() -> tuple[Opened, Unsent]:
                with span("open ahead", block=guess.block):
                    known = Known(await reading, cancelled)
                    return await open_block(session, self._parts, guess, question, known)

            if not self._is_too_late:
                opening = session.scope.spawn(open_all())
                self._begun[guess.block] = _Begun(guess, question, asked.folder, {*cancelled}, opening)
                await asyncio.wait([opening])

    async def _read(
        self, files: Iterable[LocatedTiles], ends: tuple[int, int], question: Question
    ) -> dict[str, Portion]:
        async def read(located: LocatedTiles) -> tuple[str, Portion]:
            file = await open_file(self._parts, located, ends, question)
            return located.file.name, await self._parts.portion(located, file, question.read_columns, *ends)

        with span("read ahead"):
            return dict(await few_at_a_time(map(read, files), FILES_AT_ONCE))


def _names(files: Iterable[LocatedTiles]) -> set[str]:
    return {own.file.name for own in files}
