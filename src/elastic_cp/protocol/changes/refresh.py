"""A refresh: one job that adds files to a dataset, and fits the version that this makes.

It first writes that version, as any add does. It then fits it, as a rule in the same epoch, while
`commit_beside` waits for the disks and commits it. Rules:
- The add is committed only once the fit is loaded. So a refused period changes nothing, and drops no day.
- The job saves no version before its record says that the add is confirmed.
- Only the coordinator that wrote the version can commit it. If that fails, or another coordinator finds a pin
  without a commit, the job begins again. So whatever a confirmed job has loaded is of the committed version.
- If a node is lost, the commit goes on with the next epoch's nodes, provided that they have every new file.
- A job that begins again finds the ranges that the nodes have written, and writes only the others.
"""

import asyncio
from functools import partial

from msgspec.structs import replace

from elastic_cp.protocol.changes import claims
from elastic_cp.protocol.changes.change_epoch import Changing
from elastic_cp.protocol.core.datasets import Changed, DatasetRecord
from elastic_cp.protocol.core.ports import Refused
from elastic_cp.protocol.core.records import Inputs, Spec
from elastic_cp.protocol.core.stored import Stored
from elastic_cp.protocol.core.tasks import Signal, first
from elastic_cp.protocol.epochs.uncommitted import Uncommitted
from elastic_cp.protocol.epochs.view import JobWriter, Recover, View
from elastic_cp.protocol.load import open_steps
from elastic_cp.protocol.storage.late_saves import AwaitSaves
from elastic_cp.protocol.storage.replication import SAVED_AT_COPIES
from elastic_cp.protocol.windows.versions import pinned


class Refresh:
    """The part of a job's coordinator that sees its add through. It does nothing for other jobs."""

    def __init__(self, writer: JobWriter) -> None:
        self._writer = writer
        self._written: asyncio.Future[tuple[View, DatasetRecord, DatasetRecord, Changed]] = asyncio.Future()
        self._view: View
        """That of the latest epoch."""
        self._opened = Signal()

    @property
    def is_adding(self) -> bool:
        record = self._writer.record
        return bool(record.spec and record.spec.add and not (record.is_added or self._writer.uncommitted))

    async def take_over(self, view: View) -> None:
        """An earlier coordinator or epoch may have left a fit of a version that it had yet to commit."""
        self._view = view
        self._opened.notify()
        if self.is_adding and self._writer.record.pin:
            await claims.begin_again(self._writer, "its coordinator was lost")
        own, is_alive = self._writer.uncommitted, view.cluster.members.is_alive
        if own and not all(is_alive(node) for nodes in own.unsaved.values() for node in nodes):
            await own.saved.wait()

    async def add(self, view: View, changing: Changing, fit: Spec) -> Inputs:
        """Writes the next version, and returns its fit's inputs. They are yet to be fixed and located."""
        writer, claimed = self._writer, changing.claimed
        # A job that has begun again waits for the disks, and so meets their troubles as any add does.
        defers = writer.record.run == 0 and not fit.options.where
        dataset, changed = await changing.next_version(defers=defers)
        if dataset is claimed:
            await writer.write(partial(claims.confirmed, writer, dataset.name, changed))
        else:
            files = (own for own in dataset.current_files() if len(own.stored.holders) < SAVED_AT_COPIES)
            folder, by_id = claimed.claim_folder, view.by_id
            new = {own.name: [by_id[own.stored.holders[0]]] for own in files if own.name.startswith(folder)}
            writer.uncommitted = Uncommitted(claimed.followed_by(dataset), new)
            self._written.set_result((view, claimed, dataset, changed))
        view.spec, own = fit, writer.uncommitted
        writer.enter("list")
        view.opened = {node: replace(opened, drafts=None) for node, opened in view.opened.items()}
        for name in [name for name, nodes in view.inventory.holders.items() if not nodes]:
            del view.inventory.holders[name]  # A fit can do with a damaged copy, so it looks again.
        inputs = await pinned(view)
        if own and open_steps.long_mode_of(inputs, fit) is None:  # Its readers open the files by their paths.
            await own.saved.wait()
        return inputs

    async def commit_beside(self) -> None:
        """Runs beside all of the job's epochs, and never returns."""
        view, claimed, dataset, changed = await self._written

        async def until_one_is_lost() -> None:
            members = view.cluster.members
            await members.changed.until(lambda: not all(map(members.is_alive, view.members)))

        while self._writer.uncommitted:
            try:
                await first(self._commit(view, claimed, dataset, changed), until_one_is_lost())
            except (Recover, Refused) as error:
                if all(map(view.cluster.members.is_alive, view.members)):
                    await claims.begin_again(self._writer, str(error) or "its claim or its copies were lost")
            if self._writer.uncommitted:
                await self._opened.until(lambda: self._view is not view)  # noqa: B023
                view = self._view
        await asyncio.Future()

    async def _commit(self, view: View, claimed: DatasetRecord, new: DatasetRecord, changed: Changed) -> None:
        own, saved = self._writer.uncommitted, dict[str, Stored]()
        assert own is not None and claimed.claimed_by is not None
        writers, awaiting = (
            {node for nodes in own.unsaved.values() for node in nodes},
            AwaitSaves(claimed.claimed_by),
        )
        for files in (
            await view.each(filter(writers.__contains__, view.members), lambda _: awaiting)
        ).values():
            saved |= files
        if view.epoch != claimed.claimed_by:
            new_files = [file for file in new.current_files() if file.name.startswith(claimed.open_folders)]
            saved = {name: file.stored for name, file in (await claims.found_again(view, new_files)).items()}
        assert saved.keys() >= own.unsaved.keys()
        own.saved.set()
        await claims.await_third_copies(view, claimed)
        await claims.commit(view, claimed, new.with_holders(saved), changed, own.loaded)
        self._writer.uncommitted = None
        own.confirmed.set()
