"""One epoch of a job that changes a dataset: it claims, finds its intent, writes a version and commits it."""

from msgspec.structs import replace

from elastic_cp.protocol.changes import claims, intent, next_version
from elastic_cp.protocol.changes.add import add_steps
from elastic_cp.protocol.changes.intent import Intent
from elastic_cp.protocol.changes.next_version import NextVersion
from elastic_cp.protocol.changes.removal import receipts
from elastic_cp.protocol.core.datasets import Change, Changed, DatasetRecord
from elastic_cp.protocol.core.records import JobRecord
from elastic_cp.protocol.core.tasks import beside
from elastic_cp.protocol.epochs.view import Recover, View
from elastic_cp.protocol.windows import ranges
from elastic_cp.protocol.windows.versions import current, existing


class Changing:
    def __init__(self, own: Intent) -> None:
        self._intent, self._view = own, own.view
        self.claimed = own.claimed
        self.inputs = own.inputs
        """The files to read, if there are any."""

    @classmethod
    async def begin(cls, view: View, change: Change) -> "Changing":
        if await claims.change_ahead(view.cluster.registry, view.writer.record):
            raise Recover
        if not view.spec.inputs:
            existing(change.dataset, await current(view.cluster.registry, change.dataset))
        with beside(add_steps.listed(view)) as listing:
            if claims.committed(claimed := await claims.claim(view, change.dataset), view.epoch.job):
                return cls(Intent(view, change, claimed, claimed))
            await ranges.find(view, claimed.current_files())
            return cls(await intent.of(view, change, claimed, listing))

    async def finish(self) -> None:
        view, change, claimed = self._view, self._intent.change, self._intent.claimed
        dataset, changed = await self.next_version()
        if dataset is not claimed:
            await claims.await_third_copies(view, claimed.claim_folder)
            await claims.commit(view, claimed, dataset, changed)
        if change.erases and dataset.erased_in and not change.dry_run:
            await receipts.leave(view, dataset)

        def ended(record: JobRecord) -> JobRecord:
            record = replace(record, state="converged", reason=None, changed=changed)
            return view.writer.noted(record, outcome(dataset, changed))

        await view.writer.write(ended)

    async def next_version(self, *, defers: bool = False) -> NextVersion:
        """It has the claimed record itself if there is nothing to commit. `defers` is as in `Rewrite`."""
        view, change, claimed = self._view, self._intent.change, self._intent.claimed
        if earlier := claims.committed(claimed, view.epoch.job):
            return NextVersion(claimed, earlier)
        begun = view.writer.record.changed or Changed(job=view.epoch.job, version=0)
        begun = replace(begun, version=claimed.version, rows=claimed.rows, dry_run=change.dry_run)
        if await self._intent.needs_a_version():
            return await next_version.write(self._intent, begun, defers=defers)
        if change.reopens and claimed.is_unconfirmed:
            version = claimed.version + 1
            return NextVersion(replace(claimed, reopened_in=version), replace(begun, version=version))
        return NextVersion(claimed, begun)


def outcome(dataset: DatasetRecord, changed: Changed) -> str:
    """A line for the job's log."""
    if changed.dry_run:
        return f"dataset {dataset.name} is unchanged after a dry run"
    return f"dataset {dataset.name} has {changed.rows:,} rows in version {changed.version}"
