"""Saves pinned steps as versions, while training goes on.

A version is written to two machines and scored from its own rows. Only then is its manifest committed, so a
version that readers can see always has its fit, and a non-finite center is never saved.

A rank's fit never ends on a version whose objective is above an earlier one's:
- Every version is committed, better or worse, since it holds the fit's progress. The best one is kept.
- A final center that is worse than the best is not committed. The best is committed again as the latest, and
  the next epoch refits its private rows. If even that is worse, the best as it stands is the final version.
- A center that is clearly worse is no evidence that the best has converged, so the fit trains on from there.
- Only if every copy of the best is lost does the fit end on a worse version, and then as stopped.
"""

import asyncio
import itertools
import math
from collections.abc import Iterable, Mapping, Sequence
from typing import Never

import numpy as np
from msgspec.structs import replace

from elastic_cp.model.block import Array
from elastic_cp.model.exchange import Score, Verdict
from elastic_cp.model.prediction.interval import HeldOut, interval
from elastic_cp.model.scoring.objective import CLEARLY_WORSE, is_clearly_short
from elastic_cp.protocol.assignment.range_assignment import Assignment, is_scored_whole
from elastic_cp.protocol.core import placement, stored_format
from elastic_cp.protocol.core.peers import ask
from elastic_cp.protocol.core.ports import Member, Refused
from elastic_cp.protocol.core.records import JobRecord, Layout, Manifest, Norms, State
from elastic_cp.protocol.core.stored import Folder
from elastic_cp.protocol.core.tasks import Signal, abandon, beside, both, every, first, now
from elastic_cp.protocol.epochs import durability, thin_links
from elastic_cp.protocol.epochs.fairness import SHARE_BESIDE_PRIORITY
from elastic_cp.protocol.epochs.messages import Confirm, GetRoom
from elastic_cp.protocol.epochs.view import REPEATED_ANSWER_S, View, some
from elastic_cp.protocol.load import room
from elastic_cp.protocol.storage.messages import AwaitCopies
from elastic_cp.protocol.storage.replication import SLOW_COPY_S
from elastic_cp.protocol.train import epoch_start, predictive_scores, previews, ranks, whole_scores
from elastic_cp.protocol.train import messages as m
from elastic_cp.protocol.train.steps import Diverged, Pin, Steps

FIRST_SAVE_AFTER_S = 0.5
FIRST_SAVE_AT_STEP = 3
"""After the latest version. An earlier one would keep little, and put off the next."""
SHORTEST_GAP_S = 1.0
GAP_PER_SAVE = 10.0
"""The training between saves, in durations of one. A save shares its cores with training, and a recovery
needs it only if no worker is left with the shared rows."""
EXPECTED_SAVE_BYTES_PER_S = 50e6
"""Of a host, for all copies, until a save has been timed."""
LONGEST_GAP_S = 120.0
SAVE_AGAIN_S = 1.0
SLOWEST_SAVE_BYTES_PER_S = 0.25e6
"""Of a host's rows. They cross its link twice, which other jobs may be filling."""
SLOWEST_SAVE_BASE_S = 20.0
SLOW_HOLDER_S = 3.0
"""A save that has waited so long for one machine says so."""
SAME_REST = 0.005
"""Objectives within this part of the gain on the null model belong to one optimum. "Converged" allows 1%."""
NOISE_IN_STANDARD_ERRORS = 2.0
MOST_SECOND_TRIES = 2
"""Counted with the setbacks. After so many, a fit that converges clearly below its best is stopped."""

WRITING = (m.SaveShards, previews.PackShards, Confirm)
SCORING = (m.ScoreBlock, m.CrossValidate, m.FitAfresh)
FINAL_STATES: dict[Verdict, State] = {Verdict.CONVERGED: "converged", Verdict.STOPPED: "stopped"}


class Outdone(Exception):
    """The final center is worse than a saved version, which is now the latest."""

    def __init__(self, earned: State | None) -> None:
        self.earned = earned
        """The state to end in once that version's private rows are refitted. None: it must be trained on."""


class Versions:
    def __init__(
        self,
        view: View,
        layout: Layout,
        steps: Steps,
        earned: State | None = None,
        assignment: Assignment | None = None,
    ) -> None:
        self._earned, self._assignment = earned, assignment
        self._view = view
        self._layout = layout
        self._steps = steps
        self._pin: Pin | None = None
        self._overdue: str | None = None
        self._hung: list[str] = []
        self._pinned, self._previewed = Signal(), Signal()
        self._preview: Manifest | None = None
        self._pinned_at, self._idle_s = now(), 0.0
        expected_s = placement.copy_count(view.members) * self._bytes_a_host() / EXPECTED_SAVE_BYTES_PER_S
        self._gap_s = _gap_s(expected_s, FIRST_SAVE_AFTER_S)
        self._first_step = (latest.step if (latest := view.writer.record.latest) else 0) + FIRST_SAVE_AT_STEP

    def wants_pin(self) -> bool:
        steps = self._steps
        if self._view.writer.deferral.lasts:
            return False
        return (
            self._pin is None and now() - steps.saved_at >= self._gap_s and steps.step + 1 >= self._first_step
        )

    def hurry(self) -> None:
        self._gap_s = 0.0

    def take(self, pin: Pin) -> None:
        self._pin, self._pinned_at = pin, now()
        self._pinned.notify()

    async def preview(self) -> Manifest | None:
        if self._preview is None:
            await self._previewed.wait(previews.HOLD_S)
        return self._preview

    def overdue(self) -> str | None:
        """Why saves seem to have stopped, if they do."""
        return _too_long(self._hung) if self._hung else self._overdue

    async def _name_what_is_slow(self, pin: Pin) -> Never:
        """Beside a job with priority, scoring has only a part of each second. Writing needs little of it."""
        view = self._view
        allowed_s = SLOWEST_SAVE_BASE_S + self._bytes_a_host() / SLOWEST_SAVE_BYTES_PER_S
        spent_s = own_s = 0.0
        look_at_s = allowed_s
        while True:
            await asyncio.sleep(1.0)
            spent_s += 1.0
            own_s += SHARE_BESIDE_PRIORITY if view.cluster.allocation.why_slowed(view.epoch.job) else 1.0
            if spent_s < look_at_s:
                continue
            look_at_s, has_had_time = spent_s + SLOWEST_SAVE_BASE_S, own_s >= allowed_s
            late = await view.laggards(WRITING + SCORING if has_had_time else WRITING)
            slow = sorted(set(await every(self._holding_up(machine, pin) for machine in late)))
            slow = slow or sorted(
                {replica_holder.machine for replica_holder in await self._awaited(view.owners, pin)}
            )
            if slow or (has_had_time and not self._overdue):
                self._overdue = _too_long(slow)

    async def _name_holders(self, pin: Pin) -> Never:
        """A copy may only be slow, which is no stall.

        But then its replica holder's disk can tell its room.
        """
        view, began, slow = self._view, now(), list[str]()
        try:
            while True:
                await asyncio.sleep(SLOW_COPY_S)
                replica_holders = await self._awaited(view.owners, pin)
                await every(
                    ask(view.down, each.address, GetRoom(), REPEATED_ANSWER_S) for each in replica_holders
                )
                before, slow = slow, sorted({each.machine for each in replica_holders})
                if now() - began < SLOW_HOLDER_S:
                    continue
                self._hung = await view.with_silent_disks(replica_holders)
                if len(slow) == 1 and slow == before and not (self._hung or view.obstacle):
                    await view.say_once(f"a save is waiting for {slow[0]}, which is slow to take its copy")
        finally:
            self._hung = []

    async def _awaited(self, senders: Iterable[Member], pin: Pin) -> list[Member]:
        """The replica holders to which their copies are on the way."""
        view, asking = self._view, AwaitCopies((self._path(pin),), at_once=True)
        answers = await every(
            ask(view.down, node.address, asking, REPEATED_ANSWER_S) for node in dict.fromkeys(senders)
        )
        return [
            view.by_id[replica_holder]
            for replica_holder in sorted(
                {replica_holder for each in answers for replica_holder in each or ()}
            )
        ]

    async def _holding_up(self, machine: str, pin: Pin) -> str:
        """The late machine itself, unless it only waits for its copies in another zone."""
        nodes = [node for node in self._view.members if node.machine == machine]
        awaited = await self._awaited(nodes, pin)
        is_one = len({replica_holder.machine for replica_holder in awaited}) == 1
        return awaited[0].machine if is_one and awaited[0].zone != nodes[0].zone else machine

    def _path(self, pin: Pin) -> str:
        return stored_format.folder_path(self._view.epoch, pin.step, "version")

    async def run(self) -> None:
        """Returns when the final version is committed."""
        await first(self._keep_saving(), self._heed_thin_links())

    async def _heed_thin_links(self) -> None:
        problem = self._layout.problem
        save_s = await thin_links.crossing_s(self._view, 4 * problem.settings.rank * sum(problem.shape))
        if self._gap_s:
            self._gap_s = _gap_s(save_s, self._gap_s)
        await asyncio.Future()

    async def _keep_saving(self) -> None:
        while True:
            await self._pinned.until(lambda: self._pin)
            pin = self._pin
            assert pin is not None
            if pin.verdict in FINAL_STATES:
                self._view.writer.enter("save")
            manifest = await self._write_unless_replaced(pin)
            if manifest is None:
                continue
            if pin.verdict in FINAL_STATES:
                if pin.doubt:  # Also of a version that the job has gone back to.
                    self._earned = self._earned and "stopped"
                    await self._note(pin.doubt)
                return await self._end(manifest, pin.verdict)
            await self._commit(manifest)
            if self._pin is pin:
                self._gap_s = _gap_s(now() - self._pinned_at - self._idle_s, SHORTEST_GAP_S)
                self._pin, self._steps.saved_at, self._steps.saving = None, now(), False

    async def _note(self, text: str) -> None:
        await self._view.writer.write(lambda record: self._view.writer.noted(record, text))

    def _bytes_a_host(self) -> float:
        problem, hosts = self._layout.problem, len({node.host for node in self._view.members})
        return 4 * problem.settings.rank * sum(problem.shape) / hosts

    async def _write_unless_replaced(self, pin: Pin) -> Manifest | None:
        """The final step replaces a pin whose save is under way."""

        async def replaced() -> None:
            await self._pinned.until(lambda: self._pin is not pin)

        try:
            return await first(replaced(), self._write(pin), self._name_what_is_slow(pin))
        except Refused:
            if self._pin is pin:
                raise
            return None
        finally:
            self._overdue = None

    async def _write(self, pin: Pin) -> Manifest:
        view, layout = self._view, self._layout
        path, began, is_final = self._path(pin), now(), pin.verdict in FINAL_STATES
        is_previewed = is_final and previews.is_previewed(view.writer.record)
        scoring = asyncio.ensure_future(self._score(pin))

        async def save() -> tuple[m.SavedShards, float]:
            with beside(self._name_holders(pin)):
                return await self._save_shards(pin, path, is_previewed), now() - began

        async def validate(shards: m.SavedShards | None) -> tuple[Mapping[int, Array], list[HeldOut]]:
            """A preview's norms stand, since another round would add them up in another order."""
            norms = (shards or await self._make_preview(pin)).norms
            sums = _checked(norms)[0]
            if is_final:
                view.cluster.numerics.check_final(layout.problem, pin.controller, sums)
            return norms, await predictive_scores.terms(view, layout, pin.step, sums, is_final, scoring)

        try:
            if is_previewed:
                (norms, validated), (saved, took_s) = await both(validate(None), save())
            else:
                saved, took_s = await save()
                norms, validated = await validate(saved)
            shards, score = view.folder(path, [saved.stored]), await scoring
        finally:
            abandon(scoring)
        if not math.isfinite(score.loss):
            raise Diverged
        score = layout.baseline.possible(score)
        # The job depends on a version from its commit on, so that waits for the third copies too.
        began = now()
        shards = await first(durability.secured(view, shards, view.owners, took_s), self._name_holders(pin))
        self._idle_s = now() - began
        return replace(
            self._unscored(pin, shards, norms),
            score=score,
            objective=view.cluster.numerics.objective(layout.problem, score.loss, *_checked(norms)),
            predictive_interval=interval(layout.baseline, score.loss, validated),
        )

    def _unscored(self, pin: Pin, shards: Folder, norms: Mapping[int, Array]) -> Manifest:
        record = self._view.writer.record
        return Manifest(
            version=(record.version or 0) + 1,
            epoch=self._view.epoch.number,
            step=pin.step,
            shards=shards,
            sequences=pin.sequences,
            score=Score(self._layout.baseline.null),
            norms=tuple(Norms(*map(tuple, norms[mode].tolist())) for mode in sorted(norms)),
            controller=pin.controller,
            bytes_exchanged=pin.bytes_exchanged,
            undone_exchanges=record.latest.undone_exchanges if record.latest else 0.0,
        )

    async def _make_preview(self, pin: Pin) -> m.SavedShards:
        view, path = self._view, self._path(pin)
        request = previews.PackShards(view.epoch, pin.step, path)
        packed = await view.total([(node, request) for node in dict.fromkeys(view.owners)])
        _checked(packed.norms)
        files = tuple(packed.stored[index] for index in range(len(packed.stored)))
        self._preview = self._unscored(pin, Folder(path, files), packed.norms)
        self._previewed.notify()
        return packed

    async def _save_shards(self, pin: Pin, path: str, is_previewed: bool) -> m.SavedShards:
        view = self._view

        async def weigh() -> int:
            weighing = m.WeighShards(view.epoch, pin.step)
            return await view.total([(node, weighing) for node in dict.fromkeys(view.owners)])

        async def save_on(node: Member) -> m.SavedShards:
            for attempt in itertools.count():
                try:
                    return await view.call(node, replace(request, attempt=attempt))
                except Refused as refusal:
                    if refusal.code != "disk":
                        raise
                    await room.check_refusal(view, self._layout, weigh)
                    view.obstacle = view.obstacle or f"a version cannot be saved on two machines ({refusal})"
                await asyncio.sleep(SAVE_AGAIN_S)
            raise AssertionError

        request = m.SaveShards(view.epoch, pin.step, path, 0, is_previewed)
        try:
            saved = await view.total([(node, request) for node in dict.fromkeys(view.owners)])
        except Refused:  # Asked again, each node repeats its own outcome.
            saved = request.add(await every(map(save_on, dict.fromkeys(view.owners))))
        view.obstacle = None
        return saved

    async def _score(self, pin: Pin) -> Score:
        view = self._view
        if self._assignment and is_scored_whole(self._layout):
            return await whole_scores.score(view, self._assignment, pin)
        return await view.total(
            [
                (node, m.ScoreBlock(view.epoch, pin.step, block, block in pin.named))
                for block, node in enumerate(view.blocks)
            ]
        )

    async def _end(self, manifest: Manifest, verdict: Verdict) -> None:
        """Commits the final version, unless a better one is yet to be refitted or trained on."""
        record = self._view.writer.record
        state, best = self._earned or FINAL_STATES[verdict], record.best
        if best is None or _objective(manifest) <= _objective(best):
            return await self._commit(manifest, state)
        if await epoch_start.is_given_up(self._view, best):
            await self._note(f"the fit came to rest below version {best.version}, which no live node has")
            return await self._commit(manifest, "stopped")
        again = replace(
            best,
            version=manifest.version,
            epoch=manifest.epoch,
            step=manifest.step,
            bytes_exchanged=manifest.bytes_exchanged,
            repeats=best.version,
            undone_exchanges=manifest.exchanges - best.exchanges + best.undone_exchanges,
        )
        if self._earned or best is not record.latest:
            await durability.secure_again(self._view, best.shards)
        if self._earned:
            return await self._commit(again, state)
        if best is not record.latest:
            await self._commit(again)
        note = f"the fit came to rest below version {best.version}; going back to that"
        await self._view.writer.write(
            lambda record: self._view.writer.noted(replace(record, rolled_back_in=record.epoch), note)
        )
        if state == "converged" and self._clearly_worse(manifest, best):
            # That the worse center rests says nothing of the better one.
            raise Outdone(None if record.setbacks < MOST_SECOND_TRIES else "stopped")
        raise Outdone(state)

    def _clearly_worse(self, manifest: Manifest, best: Manifest) -> bool:
        gain = abs(self._layout.baseline.null - best.score.loss)
        noise = NOISE_IN_STANDARD_ERRORS * math.sqrt(best.score.variance + manifest.score.variance)
        deviance = self._layout.baseline.null - self._layout.baseline.saturated
        return (
            _objective(manifest) - _objective(best) > SAME_REST * max(gain, CLEARLY_WORSE * deviance) + noise
        )

    async def _commit(self, manifest: Manifest, final: State | None = None) -> None:
        writer, layout = self._view.writer, self._layout
        if writer.uncommitted:
            await writer.uncommitted.confirmed.wait()
        if final and is_clearly_short(layout.problem, layout.baseline, manifest.score, _objective(manifest)):
            final = "stopped"

        def change(record: JobRecord) -> JobRecord:
            if found := self._view.unsaved_search:
                record = replace(record, searches={manifest.rank: replace(found, models=())})
            if final is None:
                return record.with_version(manifest).pruned()
            return ranks.with_final(writer, record, manifest, final)

        await writer.write(change)


def _checked(norms: Mapping[int, Array]) -> Array:
    """The sums and then the squares, each by mode and component."""
    found = np.array([norms[mode] for mode in sorted(norms)]).swapaxes(0, 1)
    if not np.isfinite(found).all():
        raise Diverged
    return found


def _too_long(machines: Sequence[str]) -> str:
    return "saving a version is taking too long" + (f": waiting for {some(machines)}" if machines else "")


def _gap_s(save_s: float, least_s: float) -> float:
    return min(LONGEST_GAP_S, max(least_s, GAP_PER_SAVE * save_s))


def _objective(manifest: Manifest) -> float:
    assert manifest.objective is not None
    return manifest.objective
