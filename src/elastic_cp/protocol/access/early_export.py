"""An export that begins from a job's preview, and stands only if the job ends on that very version."""

import asyncio
import dataclasses
from functools import partial
from typing import Never

from elastic_cp.errors import ElasticError
from elastic_cp.protocol.access.control import Control
from elastic_cp.protocol.access.export_files import (
    Destination,
    Exported,
    basis_of,
    render_version,
    whole_record,
)
from elastic_cp.protocol.access.patience import Patience
from elastic_cp.protocol.core.peers import ask
from elastic_cp.protocol.core.records import SUCCEEDED, JobRecord, Manifest
from elastic_cp.protocol.core.tasks import both
from elastic_cp.protocol.train.previews import AwaitPreview, is_previewed


class Previewed(Exception):
    """Ends the wait for a job, so that its export can begin."""

    def __init__(self, export: "EarlyExport") -> None:
        self.export = export


class Abandoned(Exception):
    """Throw away what the destination has. The job itself may be well, and is exported once it has ended."""


async def watch_for_a_preview(control: Control, record: JobRecord | None) -> Never:
    """One try, beside one look at the job. Raises `Previewed`."""
    if record and is_previewed(record) and (lease := control.link.lease):
        preview = await ask(control.network, lease.leader.address, AwaitPreview(record.id), None)
        if preview:
            raise Previewed(EarlyExport(record, preview))
    while True:
        await asyncio.Future()


class EarlyExport:
    def __init__(self, record: JobRecord, preview: Manifest) -> None:
        self._record, self._preview = record, preview
        self._ended: asyncio.Future[JobRecord] = asyncio.get_running_loop().create_future()

    def heed(self, record: JobRecord) -> None:
        """Must be shown the job's record once that has ended."""
        if record.ended and not self._ended.done():
            self._ended.set_result(record)

    async def export(
        self, control: Control, _job: str, _version: int | None, destination: Destination, timeout_s: float
    ) -> Exported:
        """As `export_files.export`. Its only error is `Abandoned`."""
        patience = Patience(timeout_s)
        destination.begin(self._record)
        rendering = partial(render_version, control, self._record, self._preview, None, destination, patience)

        async def confirmed() -> JobRecord:
            if not self._is_end(record := await asyncio.shield(self._ended)):
                raise Abandoned
            destination.begin(record)
            patience.moved()
            return await whole_record(control, record, patience)

        try:
            exported, record = await patience.during(both(rendering(), confirmed()))
        except (ElasticError, OSError) as error:
            raise Abandoned from error
        assert record.latest
        converged = (record.latest.outcome or record.state) == "converged"
        return dataclasses.replace(exported, record=record, manifest=record.latest, converged=converged)

    def _is_end(self, record: JobRecord) -> bool:
        if record.state not in SUCCEEDED or record.latest is None:
            return False
        return _sources(record, record.latest) == _sources(self._record, self._preview)


def _sources(record: JobRecord, manifest: Manifest) -> object:
    """All that the exported files are made from."""
    return manifest.shards.unplaced(), manifest.norms, basis_of(record)
