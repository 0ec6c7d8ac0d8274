"""A client's side of an export: every file comes from one manifest, checked by its checksums."""

import asyncio
import contextlib
import dataclasses
import secrets
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable, Collection
from functools import partial
from typing import NoReturn

from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.model.block import Array
from elastic_cp.protocol.access.component_order import kept_order
from elastic_cp.protocol.access.control import Control
from elastic_cp.protocol.access.early_labels import HeldLabels
from elastic_cp.protocol.access.file_download import INVENTORY_TIMEOUT_S
from elastic_cp.protocol.access.file_download import ExportStalled as ExportStalled
from elastic_cp.protocol.access.label_files import with_lists, with_quotes
from elastic_cp.protocol.access.parts import Files, Parts
from elastic_cp.protocol.access.patience import Patience
from elastic_cp.protocol.access.render_plan import balanced
from elastic_cp.protocol.core.ports import LedgerUnavailable, Member
from elastic_cp.protocol.core.records import (
    RENEW_HOLD_S,
    SUCCEEDED,
    JobRecord,
    Layout,
    Manifest,
    State,
)
from elastic_cp.protocol.core.tasks import Signal, both, every, first, now
from elastic_cp.protocol.core.wording import some
from elastic_cp.protocol.jobs.edits import HoldVersion, ReleaseVersion, kept_version
from elastic_cp.protocol.nodes.roll_call import RollCall
from elastic_cp.protocol.storage.inventory import Inventory

SHARDS_AT_ONCE, SHARDS_IN_MEMORY = 128, 256
"""Shards that share a link arrive together, so the next ones must be on their way while those are written."""
LAST_SHARE, LEAST_LATE_S = 1 / 4, 0.25


@dataclasses.dataclass(frozen=True)
class Exported:
    record: JobRecord
    layout: Layout
    manifest: Manifest
    weights: Array
    converged: bool
    order: tuple[int, ...]
    """The center's component in each exported column."""
    tally: Array | None = None
    """Of the long mode's members, if it is exported and they have been counted."""


@dataclasses.dataclass(frozen=True)
class Destination:
    write: Callable[..., Awaitable[None]]
    """Takes the path within the result of a file that a node sent, and then each of its pieces."""
    prepare: Callable[[list[str]], None] = lambda folders: None
    """Is told the result's folders before any file is made."""
    staging: str | None = None
    """A folder with a random name, in which nodes that see it call `rendering.write_staged` themselves."""
    omit: Collection[str] = ()
    """Names of modes to leave out."""
    progress: Callable[[int, int], None] = lambda done, total: None
    describe: Callable[[Exported], Awaitable[None]] = lambda exported: asyncio.sleep(0)
    """Runs once the short modes are written, while the long one's rows still arrive."""
    written: Callable[[str], None] = lambda path: None
    """Is told each file that a node wrote itself."""
    begin: Callable[[JobRecord], None] = lambda record: None
    """Is shown the job's record, with the version's layout, before anything is fetched.

    An export that began before the job's end shows it again then.
    """
    labels: dict[int, HeldLabels] = dataclasses.field(default_factory=dict)
    """By shard, those that have come already. They are let go as their files are written."""


async def export(
    control: Control, job: str, version: int | None, destination: Destination, stall_timeout_s: float = 60.0
) -> Exported:
    """Exports the given version, or the latest. After an error, throw away what the destination has."""
    patience = Patience(stall_timeout_s)
    return await patience.during(_export(control, job, version, destination, patience))


async def _export(
    control: Control, job: str, version: int | None, destination: Destination, patience: Patience
) -> Exported:
    key = secrets.token_hex(6)

    async def hold() -> JobRecord:
        edit = HoldVersion(key, version, control.wall_clock())
        return await patience.with_ledger(partial(control.amend, job, edit))

    async def keep_holding() -> NoReturn:
        nonlocal version
        version = manifest.version
        while True:
            await asyncio.sleep(RENEW_HOLD_S)
            await hold()

    record = await patience.with_ledger(partial(control.job, job))
    # The last version of a job that has succeeded is kept until the job is deleted.
    needs_hold = record.state not in SUCCEEDED or kept_version(record, version) is not record.latest
    if needs_hold:
        record = await hold()
        version = record.holds[key].version if key in record.holds else version
    record = record.with_layout_of(version)
    manifest = kept_version(record, version)
    outcome = record.state if manifest is record.manifests[-1] and not manifest.outcome else manifest.outcome
    destination.begin(record)

    rendering = render_version(control, record, manifest, outcome, destination, patience)
    try:
        return await first(rendering, *([keep_holding()] if needs_hold else []))
    finally:
        if needs_hold:
            with contextlib.suppress(InputError, LedgerUnavailable):
                await control.amend(job, ReleaseVersion(key))


async def render_version(
    control: Control,
    record: JobRecord,
    manifest: Manifest,
    outcome: State | None,
    destination: Destination,
    patience: Patience,
) -> Exported:
    async def describe() -> None:
        await rendering.until_short_modes_written()
        await destination.describe(exported)

    whole, layout = await whole_record(control, record, patience), record.layout
    assert layout
    assert whole.layout
    order = await kept_order(control, whole, manifest, patience)
    parts = Parts(
        control, layout, manifest.shards, manifest.norms, order, destination.omit, destination.staging
    )
    exported = Exported(whole, whole.layout, manifest, parts.weights, outcome == "converged", parts.order)
    rendering = _Rendering(control, record.id, manifest.version, parts, destination, patience)
    await both(rendering.run(), describe())
    return dataclasses.replace(exported, tally=parts.tally)


async def whole_record(control: Control, record: JobRecord, patience: Patience) -> JobRecord:
    return await with_quotes(control, await with_lists(control, record, patience))


def basis_of(record: JobRecord) -> object:
    """What a result's files are made from, beside the version itself. It lasts while copies come and go."""
    layout, warm = record.layout, record.warm_start
    return (
        record.spec,
        layout and replace(layout, blocks=None, loaded=True, dictionaries=layout.dictionaries.unplaced()),
        warm and replace(warm, rows=warm.rows.unplaced()),
        record.lists and record.lists.unplaced(),
    )


class _Rendering:
    def __init__(
        self,
        control: Control,
        job: str,
        version: int,
        parts: Parts,
        destination: Destination,
        patience: Patience,
    ) -> None:
        self._control, self._job, self._version = control, job, version
        self._parts, self._destination = parts, destination
        self._left, self._written = parts.wanted(), Signal()
        self._total, self._patience = len(self._left), patience
        self._alive = partial(patience.with_ledger, control.alive)

    async def until_short_modes_written(self) -> None:
        await self._written.until(lambda: all(map(self._parts.is_long, self._left)))

    async def run(self) -> None:
        left, patience = self._left, self._patience
        self._destination.prepare(list(self._parts.folders.values()))
        await self._render_all(await patience.with_ledger(self._parts.as_recorded))
        patience.moved()
        while left:
            before, alive = len(left), await self._alive()
            paths = [folder.path for folder in self._parts.sources]
            await self._render_all(
                await Inventory.take(self._control.network, alive, paths, INVENTORY_TIMEOUT_S)
            )
            if not left:
                return
            kept_version(await patience.with_ledger(partial(self._control.job, self._job)), self._version)
            if len(left) == before and patience.has_run_out:
                shards = some(sorted(left))
                raise ExportStalled(f"no copy of shard {shards} of version {self._version} can be reached")
            await asyncio.sleep(0.25)

    async def _render_all(self, inventory: Inventory) -> None:
        """One try for each shard at each of its holders. The short modes do not queue behind the long one."""
        parts = self._parts
        turns = {is_long: asyncio.Semaphore(SHARDS_AT_ONCE) for is_long in (False, True)}
        rooms = {is_long: asyncio.Semaphore(SHARDS_IN_MEMORY) for is_long in (False, True)}
        alone: dict[Member, asyncio.Lock] = defaultdict(asyncio.Lock)
        held = {shard: list(inventory.of(parts.shards.name(shard))) for shard in sorted(self._left)}
        long = filter(parts.is_long, held)
        planned = balanced({shard: list(filter(inventory.is_usable, held[shard])) for shard in long})
        given = Counter(planned.values())
        roll_call = RollCall(self._alive)
        began, last_few = now(), LAST_SHARE * len(self._left)

        async def render(shard: int) -> None:
            """One of the last few is given to a second holder too, and the first answer stands."""
            holders, writing = held[shard], asyncio.Lock()

            async def once_more() -> None:
                await self._written.until(lambda: len(self._left) <= last_few)
                await asyncio.sleep(max(LEAST_LATE_S, (now() - began) / 2))
                await try_holders(shard, holders, writing)
                await self._written.until(lambda: shard not in self._left)

            await first(try_holders(shard, holders, writing), once_more())

        async def try_holders(shard: int, holders: list[Member], writing: asyncio.Lock) -> None:
            while holders and shard in self._left and not writing.locked():
                if (holder := planned.pop(shard, None)) is None:
                    holder = min(holders, key=lambda node: (not inventory.is_usable(node), given[node]))
                    given[holder] += 1
                holders.remove(holder)
                own_turn = alone[holder] if parts.is_cut_for_memory(shard) else contextlib.nullcontext()
                async with own_turn, rooms[parts.is_long(shard)]:
                    async with turns[parts.is_long(shard)]:
                        labels = self._destination.labels.get(shard)
                        files = await parts.fetch(shard, holder, inventory, roll_call, labels)
                    if files is not None:
                        async with writing:
                            await self._write(shard, files)

        await every(map(render, sorted(held, key=lambda shard: -parts.shards.files[shard].size)))

    async def _write(self, shard: int, files: Files) -> None:
        if shard not in self._left:
            return
        for path, data in files.items():
            if data is None:
                self._destination.written(path)
            else:
                await self._destination.write(path, *(piece.data for piece in data))
        self._left.discard(shard)
        self._destination.labels.pop(shard, None)
        self._patience.moved()
        self._written.notify()
        self._destination.progress(self._total - len(self._left), self._total)
