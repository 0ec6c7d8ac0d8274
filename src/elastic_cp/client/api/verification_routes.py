"""`verify`, of files or of a dataset."""

import contextlib
from collections.abc import Iterator
from functools import partial
from typing import TYPE_CHECKING, Any

import msgspec
from msgspec.structs import replace

from elastic_cp import resources
from elastic_cp.client import workers
from elastic_cp.client.indices import counted_as
from elastic_cp.client.input_names import cluster_of_dataset, dataset_in
from elastic_cp.client.options import Location
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.tables import as_paths
from elastic_cp.client.unknown import given_cells
from elastic_cp.client.verify import by_ranges
from elastic_cp.client.verify.entries import Input, OnStep, UnknownLabel, require_whole
from elastic_cp.client.verify.verification import Verification, reader_note, recompute
from elastic_cp.errors import InputError
from elastic_cp.tensor.input.files import local_files
from elastic_cp.tensor.source import InputOptions

if TYPE_CHECKING:
    from elastic_cp.client.api.cluster import Cluster
    from elastic_cp.client.api.stored_rows import StoredRows
    from elastic_cp.protocol.access.windows import FoundWindow

_FOR_WORKERS = (__name__, "elastic_cp.client.api.cluster", "elastic_cp.client.api.stored_rows")


def verify(
    result: ResultFolder | Location,
    data: Any,
    *,
    cluster: "Cluster | Location | None" = None,
    memory_bytes: int | None = None,
    on_step: OnStep | None = None,
) -> Verification:
    """`data` is what was fitted, in any form that `fit` takes. A dataset is fetched from `cluster`.

    Entries take about 8 bytes each. If they need more than `memory_bytes`, by default a quarter of the
    machine's, the input is read several times. The factors are held in memory besides.
    """
    folder = result if isinstance(result, ResultFolder) else ResultFolder(result)
    summary, tell = folder.summary, on_step or (lambda step, done: None)
    tell("reading the factors", 0.0)

    def of_dataset(stored: "StoredRows") -> Verification:
        own, now = summary.dataset, stored.record
        moved = own and own.name == now.name and own.version != now.version
        note = (
            [f"it is of version {own.version}, and {now.name} is now at {now.version}"]
            if own and moved
            else []
        )
        try:
            connect = partial(_reconnected, nodes.config.path, stored.window, summary.loss_name)
            with resources.thread_pool() as pool:
                found = by_ranges.recompute(folder, stored, connect, mapped, memory_bytes, tell) or recompute(
                    folder, by_ranges.StoredInput(summary, stored, pool), None, memory_bytes, tell
                )
        except UnknownLabel as error:
            raise UnknownLabel("; ".join([str(error), *note])) from None
        return found if found.agrees else replace(found, disagreements=[*found.disagreements, *note])

    if name := dataset_in(data):
        require_whole(folder)
        options = summary.dated_as_fitted(msgspec.convert(summary.options, InputOptions))
        options = replace(options, modes=options.modes or folder.modes)
        with workers.started(_FOR_WORKERS, summary.nnz) as mapped:
            from elastic_cp.client.api.cluster import connected

            with connected(cluster or cluster_of_dataset(data)) as nodes:
                return nodes.read_dataset(name, options, summary.loss_name, of_dataset)
    data = given_cells(data) if summary.only_given else data
    with as_paths(counted_as(folder, data)) as paths, resources.thread_pool() as pool:
        try:
            source = Input(folder, local_files(paths), pool)
            source.settle((), memory_bytes, tell)
            found = recompute(folder, source, len(source.superseded), memory_bytes, tell)
        except (InputError, UnknownLabel) as error:
            error.args = (f"{error}{reader_note(summary)}",)
            raise
    if summary.dataset and not found.agrees:
        why = (
            f"it is of dataset {summary.dataset.name}, whose adds, drops and erasures may have left rows out"
        )
        return replace(found, disagreements=[*found.disagreements, why])
    return found


@contextlib.contextmanager
def _reconnected(cluster: Location, window: "FoundWindow", loss: str) -> Iterator["StoredRows"]:
    from elastic_cp.client.api.cluster import Cluster
    from elastic_cp.client.api.stored_rows import StoredRows

    with Cluster(cluster) as own:
        yield StoredRows(own._control, own._bridge, window.record.name, window.options, loss, window)
