"""A client's side of an export: every file comes from one manifest, checked by its checksums."""

import asyncio
import contextlib
import secrets
from collections import Counter
from collections.abc import Awaitable, Callable, Collection, Iterable
from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace

from elastic_cp.errors import ElasticError, InputError
from elastic_cp.model.block import Array
from elastic_cp.model.losses import loss_named
from elastic_cp.protocol.access.control import Control
from elastic_cp.protocol.core import messages as m
from elastic_cp.protocol.core import placement
from elastic_cp.protocol.core.peers import ask
from elastic_cp.protocol.core.ports import LedgerUnavailable, Member, Refused, Unreachable
from elastic_cp.protocol.core.records import (
    RENEW_HOLD_S,
    SUCCEEDED,
    Folder,
    Hold,
    JobRecord,
    Layout,
    Manifest,
)
from elastic_cp.protocol.core.tasks import Signal, both, every, first, now
from elastic_cp.protocol.epochs.view import some
from elastic_cp.protocol.nodes.roll_call import RollCall
from elastic_cp.protocol.storage.inventory import Inventory
from elastic_cp.tensor.factor_files import mode_folder

SHARDS_AT_ONCE = 64
INVENTORY_TIMEOUT_S = 5.0
GREETINGS_AT_ONCE = 16
GREET_EVERY_S = 45.0
"""Well within the time after which an idle connection is closed."""


class ExportStalled(ElasticError):
    """No copy of some shard of the version can be reached."""


@dataclass(frozen=True)
class Exported:
    record: JobRecord
    layout: Layout
    manifest: Manifest
    weights: Array
    converged: bool
    order: tuple[int, ...]
    """The center's component in each exported column."""


@dataclass(frozen=True)
class Destination:
    write: Callable[[str, memoryview], Awaitable[None]]
    """Takes a file that a node sent, by its path within the result."""
    prepare: Callable[[list[str]], None] = lambda folders: None
    """Is told the result's folders before any file is made."""
    staging: str | None = None
    """A folder with a random name, in which nodes that see it call `rendering.write_staged` themselves."""
    omit: Collection[str] = ()
    """Names of modes to leave out."""
    progress: Callable[[int, int], None] = lambda done, total: None
    describe: Callable[[Exported], Awaitable[None]] = lambda exported: asyncio.sleep(0)
    """Runs once the short modes are written, while the long one's rows still arrive."""


async def export(
    control: Control, job: str, version: int | None, destination: Destination, stall_timeout_s: float = 60.0
) -> Exported:
    """Exports the given version, or the latest. After an error, throw away what the destination has."""
    key = secrets.token_hex(6)

    async def hold() -> JobRecord:
        def change(record: JobRecord) -> JobRecord:
            wanted = record.holds[key].version if key in record.holds else version
            held = Hold(_manifest(record, wanted).version, control.wall_clock())
            return replace(record, holds=record.holds | {key: held})

        return await control.update(job, change)

    async def keep_holding() -> None:
        nonlocal version
        version = manifest.version
        while True:
            await asyncio.sleep(RENEW_HOLD_S)
            await hold()

    def release(record: JobRecord) -> JobRecord:
        holds = {other: held for other, held in record.holds.items() if other != key}
        return replace(record, holds=holds).pruned()

    record = await control.job(job)
    # The last version of a job that has succeeded is kept until the job is deleted.
    needs_hold = record.state not in SUCCEEDED or _manifest(record, version) is not record.latest
    if needs_hold:
        record = await hold()
        version = record.holds[key].version if key in record.holds else version
    manifest, layout = _manifest(record, version), record.layout
    assert layout is not None
    outcome = record.state if manifest is record.manifests[-1] and not manifest.outcome else manifest.outcome

    async def describe() -> None:
        await rendering.until_short_modes_written()
        await destination.describe(exported)

    try:
        weights, scales, order = _normalise(layout, manifest)
        exported = Exported(record, layout, manifest, weights, outcome == "converged", order)
        rendering = _Rendering(control, job, layout, manifest, destination, scales, order)
        work: list[Awaitable[object]] = [both(rendering.run(stall_timeout_s), describe())]
        await first(*work, *([keep_holding()] if needs_hold else []))
    finally:
        if needs_hold:
            with contextlib.suppress(InputError, LedgerUnavailable):
                await control.update(job, release)
    return exported


async def keep_connected(control: Control) -> None:
    """Opens a connection to every node for an export to come, since hundreds of handshakes take seconds."""
    turns = asyncio.Semaphore(GREETINGS_AT_ONCE)

    async def greet(member: Member) -> None:
        async with turns:
            await ask(control.network, member.address, m.Greet(), INVENTORY_TIMEOUT_S)

    while True:
        with contextlib.suppress(LedgerUnavailable):
            if not placement.share_a_host(alive := await control.alive()):
                await every(map(greet, alive))
        await asyncio.sleep(GREET_EVERY_S)


def _manifest(record: JobRecord, version: int | None) -> Manifest:
    kept = {manifest.version: manifest for manifest in record.manifests}
    if not kept:
        raise InputError(f"job {record.id} has no saved version; it is {record.state}")
    if version is not None and version not in kept:
        raise InputError(f"job {record.id} keeps version {some(list(kept))}, and not version {version}")
    return kept[max(kept) if version is None else version]


def _normalise(layout: Layout, manifest: Manifest) -> tuple[Array, Array, tuple[int, ...]]:
    """The weights in their exported order, each mode's column scales, and that order."""
    if loss_named(layout.problem.settings.loss).nonnegative:
        norms = np.array([each.sums for each in manifest.norms])
    else:
        norms = np.sqrt([each.squares for each in manifest.norms])
    weights = norms.prod(axis=0)
    order = np.arange(len(weights)) if layout.problem.warm else np.argsort(-weights, kind="stable")
    return weights[order], 1 / np.where(norms > 0, norms, np.inf), tuple(order.tolist())


def _as_recorded(folders: Iterable[Folder], alive: list[Member]) -> Inventory:
    by_id = {member.id: member for member in alive}
    return Inventory(
        {
            name: [by_id[holder] for holder in file.holders if holder in by_id]
            for folder in folders
            for name, file in folder.saved().items()
        }
    )


class _Rendering:
    def __init__(
        self,
        control: Control,
        job: str,
        layout: Layout,
        manifest: Manifest,
        destination: Destination,
        scales: Array,
        order: tuple[int, ...],
    ) -> None:
        names = [mode.name for mode in layout.schema.modes]
        if unknown := [name for name in destination.omit if name not in names]:
            raise InputError(f"there is no mode {unknown[0]}; the modes are {', '.join(names)}")
        self._control, self._job = control, job
        self._layout, self._manifest, self._destination = layout, manifest, destination
        self._scales, self._order = scales, order
        self._folders = {
            mode: mode_folder(name) for mode, name in enumerate(names) if name not in destination.omit
        }
        sharding = layout.sharding
        self._left = {
            each for each in range(sharding.count) if self._folders.keys() & sharding.modes_of(each)
        }
        self._written = Signal()

    async def until_short_modes_written(self) -> None:
        await self._written.until(lambda: all(map(self._is_long, self._left)))

    def _is_long(self, shard: int) -> bool:
        return self._layout.sharding.modes_of(shard) == (self._layout.grid.slice_mode,)

    async def run(self, stall_timeout_s: float) -> None:
        self._destination.prepare(list(self._folders.values()))
        left, folders = self._left, (self._manifest.shards, self._layout.dictionaries)
        total = len(left)
        # The ledger is nearly always right about the holders, and asking waits for the slowest node.
        await self._render_all(_as_recorded(folders, await self._control.alive()), total)
        moved_at = now()
        while left:
            before = len(left)
            alive = await self._control.alive()
            paths = [folder.path for folder in folders]
            inventory = await Inventory.take(self._control.network, alive, paths, INVENTORY_TIMEOUT_S)
            await self._render_all(inventory, total)
            if not left:
                return
            _manifest(await self._control.job(self._job), self._manifest.version)
            if len(left) < before:
                moved_at = now()
            elif now() - moved_at > stall_timeout_s:
                shards, version = some(sorted(left)), self._manifest.version
                raise ExportStalled(f"no copy of shard {shards} of version {version} can be reached")
            await asyncio.sleep(0.25)

    async def _render_all(self, inventory: Inventory, total: int) -> None:
        """One try for each shard at each of its holders."""
        left = self._left
        turns = {kind: asyncio.Semaphore(SHARDS_AT_ONCE) for kind in (False, True)}
        given: Counter[Member] = Counter()
        roll_call = RollCall(self._control.alive)

        async def render(shard: int) -> None:
            holders = list(inventory.of(self._manifest.shards.name(shard)))
            while holders:
                holder = min(holders, key=lambda node: given[node])
                holders.remove(holder)
                given[holder] += 1
                async with turns[self._is_long(shard)]:
                    lost = roll_call.until_lost(holder.incarnation)
                    files = await first(self._ask(holder, inventory, shard), lost)
                    if files is None:
                        continue
                    for path, data in files.items():
                        await self._destination.write(path, data.data)
                left.discard(shard)
                self._written.notify()
                self._destination.progress(total - len(left), total)
                return

        # The largest first, so that they are spread evenly.
        await every(map(render, sorted(left, key=lambda shard: -self._manifest.shards.files[shard].size)))

    async def _ask(self, holder: Member, inventory: Inventory, shard: int) -> dict[str, Array] | None:
        layout = self._layout
        modes = {
            mode: m.Column(
                f"{self._folders[mode]}/part-{shard:06d}.parquet",
                layout.schema.modes[mode].label_type,
                self._scales[mode],
                # Most other losses are scored on a sample of cells, which `verify` finds by the rows' order.
                regroup=layout.problem.settings.loss == "poisson",
            )
            for mode in layout.sharding.modes_of(shard)
            if mode in self._folders
        }
        rows, dictionary = (
            inventory.locate(self._manifest.shards, shard),
            inventory.locate(layout.dictionaries, shard),
        )
        # After a warm start the client compares the short modes with their earlier selves, so it needs them.
        is_compared = layout.problem.warm and not self._is_long(shard)
        staging = None if is_compared else self._destination.staging
        request = m.Render(rows, dictionary, modes, self._order, staging)
        try:
            return await self._control.network.call(holder.address, request)
        except Unreachable:
            return None
        except Refused as refusal:
            if refusal.code == "internal":
                raise ElasticError(f"{holder.id} could not export shard {shard}: {refusal}") from None
            return None
