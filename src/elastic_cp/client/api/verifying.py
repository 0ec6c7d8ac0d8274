"""`verify`, of files or of a dataset."""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import TYPE_CHECKING, Any

import msgspec
from msgspec.structs import replace

from elastic_cp import resources
from elastic_cp.client.input_names import cluster_of_dataset, dataset_in
from elastic_cp.client.options import Location
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.tables import as_paths
from elastic_cp.client.unknown import given_cells
from elastic_cp.client.verify.entries import Input, OnStep, Rows, UnknownLabel, files_of
from elastic_cp.client.verify.verification import Verification, recompute
from elastic_cp.tensor.source import Batch, InputOptions

if TYPE_CHECKING:
    from elastic_cp.client.api.cluster import Cluster
    from elastic_cp.client.api.stored_rows import StoredRows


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
            with resources.thread_pool() as pool:
                found = recompute(folder, _Stored(folder, stored, pool), None, memory_bytes, tell)
        except UnknownLabel as error:
            raise UnknownLabel("; ".join([str(error), *note])) from None
        return found if found.agrees else replace(found, disagreements=[*found.disagreements, *note])

    if name := dataset_in(data):
        from elastic_cp.client.api.cluster import connected

        options = msgspec.convert(summary.options, InputOptions)
        options = replace(options, modes=options.modes or folder.modes)
        with connected(cluster or cluster_of_dataset(data)) as nodes:
            return nodes.read_dataset(name, options, summary.loss_name, of_dataset)
    data = given_cells(data) if summary.only_given else data
    with as_paths(data) as paths, resources.thread_pool() as pool:
        source = Input(folder, files_of(folder, paths), pool)
        source.settle((), memory_bytes, tell)
        found = recompute(folder, source, len(source.superseded), memory_bytes, tell)
    if summary.dataset and not found.agrees:
        why = (
            f"it is of dataset {summary.dataset.name}, whose adds, drops and erasures may have left rows out"
        )
        return replace(found, disagreements=[*found.disagreements, why])
    return found


class _Stored(Rows):
    def __init__(self, result: ResultFolder, stored: "StoredRows", pool: ThreadPoolExecutor) -> None:
        super().__init__(result, pool)
        self._stored, self.schema, self.pieces, self.rows = (
            stored,
            stored.schema,
            stored.pieces(),
            stored.rows,
        )

    def batches(self, piece: int) -> Iterator[Batch]:
        return self._stored.read(self.pieces[piece], self.schema)
