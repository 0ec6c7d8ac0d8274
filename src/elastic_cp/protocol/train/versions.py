"""Saves pinned steps as versions, while training goes on.

A version is written to two machines and scored from its own rows. Only then is its manifest committed, so a
version that readers can see always has its fit, and a non-finite center is never saved.
"""

import asyncio
import functools
import itertools
import math

import numpy as np
from msgspec.structs import replace

from elastic_cp.model.exchange import Score, Verdict
from elastic_cp.protocol.core import messages as m
from elastic_cp.protocol.core import packing
from elastic_cp.protocol.core.ports import Member, Refused
from elastic_cp.protocol.core.records import JobRecord, Layout, Manifest, Norms, State, Version
from elastic_cp.protocol.core.tasks import Signal, abandon, every, first, now
from elastic_cp.protocol.epochs.view import View
from elastic_cp.protocol.train.steps import Diverged, Pin, Steps

LONGEST_HISTORY = 2000
FIRST_SAVE_AFTER_S = 0.5
FIRST_SAVE_AT_STEP = 3
"""Of an epoch. An earlier one would keep little, compete with the copying of blocks, and put off the next."""
SHORTEST_GAP_S = 1.0
GAP_PER_SAVE = 3.0
"""The wait between saves, in durations of the last one. A save shares its cores with training."""
GAP_PER_SAVE_AFTER_FAILURE = 1.5
"""Failures come in groups, and each costs the training since the last version."""
LONGEST_GAP_S = 120.0
SAVE_AGAIN_S = 1.0
SLOWEST_SAVE_BYTES_PER_S = 10e6
SLOWEST_SAVE_BASE_S = 20.0
DIVERGED_FIT_DROP = 0.1
"""A version that loses this share of the previous one's fit, and at least 0.01, has diverged."""

FINAL_STATES: dict[Verdict, State] = {Verdict.CONVERGED: "converged", Verdict.STOPPED: "stopped"}


class Versions:
    def __init__(self, view: View, layout: Layout, steps: Steps) -> None:
        self.saved = Signal()
        self._view = view
        self._layout = layout
        self._steps = steps
        self._pin: Pin | None = None
        self._pinned = Signal()
        self._due_at = now() + FIRST_SAVE_AFTER_S
        self._pinned_at = now()
        recovered = view.epoch.number > layout.epoch
        self._gap_per_save = GAP_PER_SAVE_AFTER_FAILURE if recovered else GAP_PER_SAVE

    def wants_pin(self) -> bool:
        return self._pin is None and now() >= self._due_at and self._steps.sealed + 1 >= FIRST_SAVE_AT_STEP

    def hurry(self) -> None:
        self._due_at = now()

    def take(self, pin: Pin) -> None:
        self._pin, self._pinned_at = pin, now()
        self._pinned.notify()

    def overdue(self) -> str | None:
        """Why saves seem to have stopped, if they do."""
        problem, hosts = self._layout.problem, len({node.host for node in self._view.members})
        size_bytes = 4 * problem.settings.rank * sum(problem.shape) / hosts
        if (
            self._pin
            and now() - self._pinned_at > SLOWEST_SAVE_BASE_S + size_bytes / SLOWEST_SAVE_BYTES_PER_S
        ):
            return "saving a version is taking too long: a disk or a link is very slow"
        return None

    async def run(self) -> None:
        """Returns when the final version is committed."""
        while True:
            await self._pinned.until(lambda: self._pin)
            pin = self._pin
            assert pin is not None
            if pin.verdict in FINAL_STATES:
                self._view.writer.enter("save")
            manifest = await self._write_unless_replaced(pin)
            if manifest is None:
                continue
            await self._view.writer.write(functools.partial(self._commit, manifest=manifest, pin=pin))
            if pin.verdict in FINAL_STATES:
                return
            self.saved.notify()
            if self._pin is pin:
                gap_s = min(
                    LONGEST_GAP_S, max(SHORTEST_GAP_S, self._gap_per_save * (now() - self._pinned_at))
                )
                self._pin, self._due_at, self._steps.saving = None, now() + gap_s, False

    async def _write_unless_replaced(self, pin: Pin) -> Manifest | None:
        """The final step replaces a pin whose save is under way."""

        async def replaced() -> None:
            await self._pinned.until(lambda: self._pin is not pin)

        try:
            return await first(replaced(), self._write(pin))
        except Refused:
            if self._pin is pin:
                raise
            return None

    async def _write(self, pin: Pin) -> Manifest:
        view, layout = self._view, self._layout
        path = packing.folder_path(view.epoch, pin.step, "version")
        scoring = asyncio.ensure_future(self._score(pin))
        try:
            saved = await self._save_shards(pin, path)
            score = await scoring
        finally:
            abandon(scoring)
        norms = _add_norms(len(layout.problem.shape), saved)
        self._check(score, norms)
        await view.confirm()
        return Manifest(
            version=(view.writer.record.version or 0) + 1,
            epoch=view.epoch.number,
            step=pin.step,
            shards=view.folder(path, [{shard: each.stored for shard, each in saved.items()}]),
            sequences=pin.sequences,
            score=score,
            norms=norms,
            controller=pin.controller,
            bytes_exchanged=pin.bytes_exchanged,
        )

    async def _save_shards(self, pin: Pin, path: str) -> dict[int, m.SavedShard]:
        view = self._view

        async def save_on(node: Member) -> dict[int, m.SavedShard]:
            for attempt in itertools.count():
                try:
                    return await view.call(node, m.SaveShards(view.epoch, pin.step, path, attempt))
                except Refused as refusal:
                    if refusal.code != "disk":
                        raise
                    view.obstacle = f"a version cannot be saved on two machines ({refusal})"
                await asyncio.sleep(SAVE_AGAIN_S)
            raise AssertionError

        replies = await every(map(save_on, dict.fromkeys(view.owners)))
        view.obstacle = None
        return {shard: each for reply in replies for shard, each in reply.items()}

    async def _score(self, pin: Pin) -> Score:
        view, problem = self._view, self._layout.problem
        terms = await every(
            view.call(node, m.ScoreBlock(view.epoch, pin.step, block, self._steps.owners_of(block), problem))
            for block, node in enumerate(view.blocks)
        )
        return Score(sum(term.loss for term in terms), sum(term.variance for term in terms))

    def _check(self, score: Score, norms: tuple[Norms, ...]) -> None:
        if not math.isfinite(score.loss) or not np.isfinite([each.squares for each in norms]).all():
            raise Diverged
        if latest := self._view.writer.record.latest:
            before = self._layout.baseline.fit(latest.score.loss)
            if self._layout.baseline.fit(score.loss) < before - max(0.01, DIVERGED_FIT_DROP * abs(before)):
                raise Diverged

    def _commit(self, record: JobRecord, manifest: Manifest, pin: Pin) -> JobRecord:
        view, loss = self._view, manifest.score.loss
        fit = self._layout.baseline.fit(loss)
        line = Version(
            manifest.version, loss, fit, record.fit_seconds, manifest.exchanges, manifest.bytes_exchanged
        )
        final = FINAL_STATES.get(pin.verdict)
        history = (*record.history[-LONGEST_HISTORY + 1 :], line)
        record = replace(record, manifests=(*record.manifests, manifest), history=history)
        if final is None:
            return record.pruned()
        assert record.layout is not None
        record = replace(record, state=final, reason=None, layout=replace(record.layout, blocks=None))
        return view.writer.noted(
            record.pruned(), f"{final} at version {manifest.version}, with a fit of {fit:.5f}"
        )


def _add_norms(modes: int, saved: dict[int, m.SavedShard]) -> tuple[Norms, ...]:
    added = []
    for mode in range(modes):
        terms = [each.norms[mode] for each in saved.values() if mode in each.norms]
        sums, squares = np.sum([(term.sums, term.squares) for term in terms], axis=0).tolist()
        added.append(Norms(tuple(sums), tuple(squares)))
    return tuple(added)
