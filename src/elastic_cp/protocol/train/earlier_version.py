"""A warm start's private rows, from the version that its earlier job left on the same nodes.

They spare a Poisson fit about a third of its first pass's inner steps. They are only a cache: whoever lacks
them starts from even rows, and nobody waits for them or copies them. They are the earlier job's own files, so
deleting that job removes them. A row is taken only for a label that the new tensor has.
"""

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.protocol.core import stored_format
from elastic_cp.protocol.core.peers import ask
from elastic_cp.protocol.core.records import JobRecord, Layout, Spec
from elastic_cp.protocol.core.registry import Registry
from elastic_cp.protocol.core.stored import Folder
from elastic_cp.protocol.core.tasks import both
from elastic_cp.protocol.core.timeline import span
from elastic_cp.protocol.epochs.session import Session
from elastic_cp.protocol.epochs.view import View
from elastic_cp.protocol.storage.messages import Get
from elastic_cp.protocol.train.messages import EarlierShard
from elastic_cp.protocol.train.owner import StoredShard
from elastic_cp.tensor.labelling.dictionary import Dictionary

LEAST_SLICES = 1 << 15
READ_TIMEOUT_S = 2.0
"""For a disk that hangs."""


async def earlier_job(registry: Registry, spec: Spec, layout: Layout) -> JobRecord | None:
    """If it is still there and was cut in the same way."""
    earlier, problem = spec.earlier, layout.problem
    is_worth = problem.has_private_slices and problem.shape[problem.slice_mode] >= LEAST_SLICES
    record = await registry.job(earlier.job) if earlier and earlier.job and is_worth else None
    return record if record and record.layout and _cut(record.layout) == _cut(layout) else None


async def earlier_shards(view: View, layout: Layout) -> dict[int, EarlierShard]:
    """By private shard."""
    earlier, record = view.spec.earlier, await earlier_job(view.cluster.registry, view.spec, layout)
    if not (earlier and record and record.layout and record.latest):
        return {}
    # The weights tell that this version is the result, and in which order it was exported.
    weights = np.prod([norms.sums for norms in record.latest.norms], axis=0)
    order = np.abs(weights - np.array(earlier.weights)[:, None]).argmin(axis=1)
    if sorted(order) != list(range(len(weights))) or not np.allclose(weights[order], earlier.weights, 1e-9):
        return {}
    rows, labels, places = record.latest.shards, record.layout.dictionaries, tuple(np.argsort(order).tolist())
    return {
        shard: EarlierShard(get_of(rows, shard), get_of(labels, shard), places)
        for shard in range(layout.sharding.count)
        if layout.sharding.is_private(shard)
    }


def get_of(folder: Folder, shard: int) -> Get:
    return Get(folder.name(shard), folder.files[shard].checksum)


def _cut(layout: Layout) -> object:
    grid = layout.grid
    return layout.sharding, grid.slice_mode, grid.bounds, grid.in_hash_order


def begin_to_continue(session: Session, shard: int, earlier: EarlierShard, own: Dictionary) -> None:
    """For the shard's worker alone, which fits them in place. The center's would have to be copied."""
    session.continued[shard] = session.scope.spawn(continued_rows(session, earlier, own))


async def take_continued(session: Session, block: int, mode: int) -> Array | None:
    first, *more = session.blocks[block].spans[mode]
    task = session.continued.pop(first.shard, None)
    rows = await session.scope.outcome(task) if task and not more else None
    return rows[mode] if rows else None


async def continued_rows(session: Session, earlier: EarlierShard, own: Dictionary) -> dict[int, Array] | None:
    """For a private shard with these labels. None unless this node has both files."""
    me, (mode,) = session.host.me.address, own.labels
    rows, labels = await both(
        *(ask(session.peers, me, each, READ_TIMEOUT_S) for each in (earlier.rows, earlier.dictionary))
    )
    if rows is None or labels is None:
        return None

    def continued() -> dict[int, Array] | None:
        if (sparse := stored_format.unpack(rows, StoredShard).sparse.get(mode)) is None:
            return None
        known, wanted = (
            stored_format.unpack(labels, Dictionary).labels[mode].hashes(),
            own.labels[mode].hashes(),
        )
        return {mode: sparse.continued(known, wanted, own.margins[mode], np.array(earlier.places))}

    with span("take the earlier rows"):
        return await session.threads.compute(continued)
