"""A job's sums as soon as it has loaded, in a result of rank 1 that is made from its margins.

`changes` by a mode needs everything that a load works out, and no fit.
"""

import asyncio
import contextlib
from collections.abc import Collection
from functools import partial

import msgspec
import numpy as np

from elastic_cp.client.api.description import Describer
from elastic_cp.client.api.export_folder import export_into
from elastic_cp.client.api.job import Job
from elastic_cp.client.api.label_facts import dictionary_of
from elastic_cp.client.api.result import Result
from elastic_cp.client.results.held import HeldFolder
from elastic_cp.client.status import OnStatus, Status
from elastic_cp.model.exchange import Score
from elastic_cp.protocol.access import shard_renderer
from elastic_cp.protocol.access.control import Control
from elastic_cp.protocol.access.export_files import Destination, Exported
from elastic_cp.protocol.access.label_files import with_lists, with_quotes
from elastic_cp.protocol.access.patience import Patience
from elastic_cp.protocol.core.records import Manifest, Norms
from elastic_cp.tensor import factor_files
from elastic_cp.tensor.factor_files import mode_folder


class _Loaded(Exception):
    pass


def loaded(job: Job, omit: Collection[str], stall_timeout: float, on_status: OnStatus | None) -> Result:
    """Cancels the job once it has loaded. The result's files last as long as it does."""

    def watch(status: Status) -> None:
        if on_status:
            on_status(status)
        if status.nnz is not None:
            raise _Loaded

    with contextlib.suppress(_Loaded):
        job.wait(stall_timeout=stall_timeout, on_status=watch)
    job.cancel()
    held = HeldFolder()
    (folder := held.folder / shard_renderer.RESULT).mkdir()
    places, describer = (held.folder, ""), Describer(job._control, omit, stall_timeout)
    job._run(
        export_into(
            job._control,
            job.id,
            None,
            describer,
            places,
            stall_timeout,
            None,
            lambda *_: None,
            _export_margins,
        )
    )
    (result := Result(folder)).hold(held)
    return result


async def _export_margins(
    control: Control, job: str, _: int | None, destination: Destination, timeout_s: float
) -> Exported:
    patience = Patience(timeout_s)

    async def export() -> Exported:
        record = await patience.with_ledger(partial(control.job, job))
        destination.begin(record)
        record = await with_quotes(control, await with_lists(control, record, patience))
        layout = record.layout
        assert layout
        modes = {at: mode for at, mode in enumerate(layout.schema.modes) if mode.name not in destination.omit}
        dictionary, total = (
            await dictionary_of(control, job, layout, set(modes), patience),
            layout.problem.totals.absolute,
        )
        destination.prepare([mode_folder(mode.name) for mode in modes.values()])
        for at, mode in modes.items():
            rows, scales = dictionary.margins[at].astype(np.float32)[:, None], np.array([1 / total])
            data = await asyncio.to_thread(
                factor_files.render, dictionary.labels[at], mode.label_type, rows, scales, (0,)
            )
            await destination.write(f"{mode_folder(mode.name)}/part-000000.parquet", memoryview(data))
        manifest = Manifest(
            version=0,
            epoch=layout.epoch,
            step=0,
            shards=layout.dictionaries,
            sequences=(0,),
            score=Score(layout.baseline.null),
            norms=(Norms((1.0,), (1.0,)),) * len(layout.schema.modes),
            controller=msgspec.msgpack.encode({}),
            bytes_exchanged=0,
        )
        exported = Exported(record, layout, manifest, np.array([total]), False, (0,))
        await destination.describe(exported)
        return exported

    return await patience.during(export())
