"""The work of one epoch: from wherever the job stands to the end of its rank, if nothing goes wrong."""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import AsyncIterator, Callable
from functools import partial

from elastic_cp.protocol.changes import head_start
from elastic_cp.protocol.changes.change_epoch import Changing
from elastic_cp.protocol.changes.refresh import Refresh
from elastic_cp.protocol.changes.verdicts import late_options
from elastic_cp.protocol.core.ports import Refused
from elastic_cp.protocol.core.records import Inputs, State
from elastic_cp.protocol.core.tasks import beside, first, now
from elastic_cp.protocol.epochs import durability, job_lists
from elastic_cp.protocol.epochs.allocation import ROWS_A_NODE
from elastic_cp.protocol.epochs.stragglers import HANDING_OVER_S
from elastic_cp.protocol.epochs.view import (
    Recover,
    View,
)
from elastic_cp.protocol.jobs import old_fits
from elastic_cp.protocol.jobs.fit import Fit, Training
from elastic_cp.protocol.jobs.warm_beginning import WarmBeginning
from elastic_cp.protocol.listing.readers import note_blind
from elastic_cp.protocol.load import load_steps, open_steps
from elastic_cp.protocol.train import epoch_start, ranks
from elastic_cp.protocol.train.dictionary_rebuild import make_lost_labels
from elastic_cp.protocol.windows.versions import job_inputs, located


class Attempt:
    def __init__(self, view: View, refresh: Refresh) -> None:
        self.view, self._writer, self._refresh = view, view.writer, refresh
        self.inputs: Inputs | None = None
        """Of a job that is yet to be loaded. Once a refresh has written its add, they are its fit's."""
        self._spec = view.spec
        self._changing: Changing | None = None
        self._fit: Fit | None = None
        self._unfixed: Inputs | None = None
        """Those of a refresh's fit, until they are in the ledger."""

    @property
    def training(self) -> Training | None:
        return self._fit.training if self._fit else None

    def end_training(self) -> None:
        self._fit = None

    @property
    def changes_a_large_dataset(self) -> bool:
        """Then even a small add has work wherever the files lie."""
        return self._changing is not None and self._changing.claimed.rows >= ROWS_A_NODE * len(
            self.view.usable
        )

    @property
    def has_added(self) -> bool:
        return self._unfixed is not None

    @property
    def opens_ranges(self) -> bool:
        """Then a fit needs no shuffle, of which an epoch can have only one."""
        return bool(self.inputs and open_steps.long_mode_of(self.inputs, self.view.spec) is not None)

    @property
    def is_searching(self) -> bool:
        """And so free to take other nodes, unless one of them has returned and may be slow."""
        members = self.view.cluster.members
        doubted = (
            node for node in members.usable() if node in members.speeds.unheard or members.is_slow(node)
        )
        return bool(self._fit and self._fit.is_searching) and set(self.view.usable).issuperset(doubted)

    def roles(self) -> dict[str, set[str]]:
        view, roles = self.view, defaultdict(set)
        for node in view.blocks:
            roles[node.id].add("worker")
        for shard, node in enumerate(view.owners):
            if view.sharding and not view.sharding.is_private(shard):
                roles[node.id].add("owner")
        return roles

    async def look(self) -> None:
        """Opens the epoch, and finds the job's input or its stored files."""
        await self._let_the_lead_go()
        await self.view.open()
        await job_lists.load(self.view)
        await self._refresh.take_over(self.view)
        self._spec = self.view.spec
        if self._refresh.is_adding and self._spec.add:
            self.view.spec = self._spec.add
        if layout := self._writer.record.layout:
            await old_fits.restart_if_old(self._writer, layout)
            return epoch_start.require_files(self.view, layout)
        self._writer.enter("list")
        async with self._past_blind_machines():
            if change := self.view.spec.change:
                self._changing = await Changing.begin(self.view, change)
            self.inputs = self._changing.inputs if self._changing else await job_inputs(self.view)
        if self.inputs and not self._changing:
            await late_options.refuse_of_fit(self.view, self.inputs)

    async def fit(self, earned: State | None, on_running: Callable[[], None]) -> None:
        await self.view.cluster.last_copies.give_way(self._show_the_wait)
        try:
            await first(self._work(earned, on_running), self._leave_for_last_copies())
        except Refused:
            await self._let_the_lead_go()  # Its own nodes have stopped work for that.
            raise

    async def fix_inputs(self) -> None:
        if self._unfixed:
            await job_lists.fix_inputs(self.view, self._unfixed)
            self._unfixed = None

    def _show_the_wait(self, why: str) -> None:
        self.view.obstacle = why

    async def _leave_for_last_copies(self) -> None:
        raise Recover(await self.view.cluster.last_copies.until_lasting())

    async def _let_the_lead_go(self) -> None:
        if (left_s := self.view.cluster.members.speeds.leader_slow_at + HANDING_OVER_S - now()) > 0:
            await asyncio.sleep(left_s)

    async def _work(self, earned: State | None, on_running: Callable[[], None]) -> None:
        view, writer = self.view, self._writer
        await writer.note_zones(view.topology.only_zone)
        if self._changing:
            async with self._past_blind_machines():
                if not self._spec.add:
                    return await self._changing.finish()
                with beside(head_start.give(view, self._changing, self._spec)):
                    self._unfixed = await self._refresh.add(view, self._changing, self._spec)
                self.inputs, self._changing = await located(view, self._unfixed), None
                return await late_options.refuse_of_fit(view, self.inputs)
        if ranks.are_fitted(writer.record):
            await durability.secure_again(view, writer.record.finals[writer.record.rank].shards)
            return await ranks.conclude(writer)
        if writer.record.layout:
            await make_lost_labels(view, writer.record.layout)
        if writer.record.setbacks > ranks.MOST_SETBACKS:
            earned = "stopped"
            await self._go_back_to_the_best()
        if writer.record.setbacks > ranks.MOST_SETBACKS + 1 and writer.record.latest:
            await durability.secure_again(view, writer.record.latest.shards)
            return await ranks.end_given_up(writer)
        async with self._past_blind_machines():
            with contextlib.closing(WarmBeginning(view)) as warm:
                if self.inputs:
                    await load_steps.load(view, self.inputs, partial(self._while_building, warm), warm.begin)
                layout = writer.record.layout
                assert layout is not None
                warm.note_loaded()
                self._fit = Fit(view, layout.at_rank(writer.record.rank), earned, warm)
                await self._fit.run(on_running)

    async def _while_building(self, warm: WarmBeginning) -> None:
        warm.fetch_rows()
        await self.fix_inputs()

    async def _go_back_to_the_best(self) -> None:
        """Ends the epoch, unless that version is the latest already, or is lost."""
        view, writer, best = self.view, self._writer, self._writer.record.best
        if best is None or best is writer.record.latest:
            return
        if await epoch_start.is_given_up(view, best):
            text = f"no live node has version {best.version}; stopping with the latest"
            return await writer.write(lambda record: writer.noted(record, text))
        await durability.secure_again(view, best.shards)
        await ranks.go_back(writer, best)
        raise Recover

    @contextlib.asynccontextmanager
    async def _past_blind_machines(self) -> AsyncIterator[None]:
        """A machine that cannot see a file fails no job if another can. The next epoch reads it there."""
        try:
            yield
        except Refused as refusal:
            if refusal.code != "unseen":
                raise
            await note_blind(self.view, (await job_inputs(self.view)).sources, refusal)
            raise Recover(str(refusal)) from None
