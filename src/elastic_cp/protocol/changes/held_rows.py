"""How many rows a dataset still has of its added files."""

from collections.abc import Collection, Sequence
from functools import partial

import numpy as np

from elastic_cp.protocol.changes.stored_ranges import OfRange, ask_ranges, stored_steps
from elastic_cp.protocol.core.datasets import DatasetRecord
from elastic_cp.protocol.core.ports import Request
from elastic_cp.protocol.core.tasks import every
from elastic_cp.protocol.epochs.session import Session
from elastic_cp.protocol.epochs.view import View
from elastic_cp.protocol.windows.parts import Parts
from elastic_cp.tensor.stored.columns import FILE, each, stored_form
from elastic_cp.tensor.stored.reading import Portion


class CountHeldRows(Request[np.ndarray], OfRange, frozen=True):
    """For each of the added files from `first` to before `end`."""

    first: int
    end: int


async def of_files(view: View, dataset: DatasetRecord, numbers: Collection[int]) -> dict[int, int]:
    if not (numbers and dataset.schema):
        return {}
    first, end, nodes = min(numbers), max(numbers) + 1, view.workers
    files = [own for own in dataset.tile_files if own.inputs[0] < end and first < own.inputs[1]]
    form = stored_form(dataset.schema, dataset.long_mode, len(nodes))
    found = await ask_ranges(view, files, form, partial(CountHeldRows, first=first, end=end), nodes)
    counts = await view.cluster.host.threads.compute(lambda: np.sum(found, axis=0).tolist())
    return {at: counts[at - first] for at in numbers}


async def count(session: Session, parts: Parts, request: CountHeldRows) -> np.ndarray:
    counts = np.zeros(request.end, np.int64)
    files = await every(parts.open(own, [FILE]) for own in request.files)

    def add(portions: Sequence[Portion], low: int, high: int) -> None:
        for cut in (cut for portion in portions for cut in portion.cuts(low, high)):
            numbers = each(cut.numbers(FILE), cut.size)[slice(None) if cut.is_live is None else cut.is_live]
            counts[:] += np.bincount(numbers, minlength=request.end)[: request.end]

    async for step in stored_steps(session, parts, request, files, [FILE]):
        await session.threads.compute(partial(add, *step))
    return counts[request.first :]
