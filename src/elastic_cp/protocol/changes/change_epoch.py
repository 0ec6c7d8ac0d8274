"""One epoch of a job that changes a dataset: it claims, finds its intent, writes a version and commits it."""

from functools import partial

from msgspec.structs import replace

from elastic_cp.protocol.changes import claims, intent, next_version
from elastic_cp.protocol.changes.add import add_steps
from elastic_cp.protocol.changes.intent import Intent
from elastic_cp.protocol.changes.next_version import NextVersion
from elastic_cp.protocol.changes.removal import receipts
from elastic_cp.protocol.core.datasets import Change, Changed
from elastic_cp.protocol.core.tasks import beside, both
from elastic_cp.protocol.epochs.view import Recover, View
from elastic_cp.protocol.windows import ranges
from elastic_cp.protocol.windows.versions import current, existing
from elastic_cp.tensor.audit.findings import FailedCheck


class Changing:
    def __init__(self, own: Intent) -> None:
        self._intent, self._view = own, own.view
        self.claimed = own.claimed
        self.inputs = own.inputs
        """The files to read, if there are any."""

    @classmethod
    async def begin(cls, view: View, change: Change) -> "Changing":
        if await claims.change_ahead(view.cluster, view.writer.record):
            raise Recover
        if not view.spec.inputs:
            found, _ = existing(change.dataset, await current(view.cluster.registry, change.dataset))
            if view.writer.record.is_committed:
                return cls(Intent(view, change, found, found))
        with beside(add_steps.listed(view)) as listing:
            earlier = await current(view.cluster.registry, change.dataset)
            finding = ranges.find(view, earlier.current_files() if earlier else ())
            claimed, _ = await both(claims.claim(view, change.dataset), finding)
            await ranges.find(view, claimed.current_files())
            return cls(await intent.of(view, change, claimed, listing))

    async def finish(self) -> None:
        view, writer, dataset = self._view, self._view.writer, self.claimed
        if not writer.record.is_committed:
            dataset, changed = await self.next_version()
            if dataset is self.claimed:
                await writer.write(partial(claims.confirmed, writer, dataset.name, changed))
            else:
                await claims.await_third_copies(view, self.claimed)
                await claims.commit(view, self.claimed, dataset, changed)
        if not writer.record.ended:
            if dataset.erased_in:
                await receipts.leave(view, dataset)
            await writer.write(lambda record: replace(record, state="converged", reason=None))

    async def next_version(self, *, defers: bool = False) -> NextVersion:
        """It has the claimed record itself if there is nothing to commit. `defers` is as in `Rewrite`."""
        view, change, claimed = self._view, self._intent.change, self._intent.claimed
        begun = view.writer.record.changed or Changed(job=view.epoch.job, version=0)
        begun = replace(begun, version=claimed.version, rows=claimed.rows, dry_run=change.dry_run)
        if await self._intent.needs_a_version():
            try:
                return await next_version.write(self._intent, begun, defers=defers)
            except FailedCheck:
                await claims.give_up(view, claimed)
                raise
        if change.reopens and claimed.is_unconfirmed:
            version = claimed.version + 1
            return NextVersion(replace(claimed, reopened_in=version), replace(begun, version=version))
        return NextVersion(claimed, begun)
